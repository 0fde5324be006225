package io.rangeview.cluster.metadata;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The members that each voter or learner of the metadata group has recently reported as unavailable. They tell a broken link from a dead node. Not thread-safe. */
final class VoterObservations {
    /** Three intervals of {@link NodeReporter}. */
    private static final long MAX_REPORT_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Observation(List<Long> unavailableIds, long receivedNanos) {}

    private final Map<Long, Observation> observationsByVoterId = new HashMap<>();

    void recordObservation(long voterId, List<Long> unavailableIds, long nowNanos) {
        observationsByVoterId.put(voterId, new Observation(unavailableIds, nowNanos));
    }

    /** Returns whether more than half of {@code voterIds} reach the node. It counts itself only if another voter reaches it. */
    boolean isAvailableToMajority(long nodeId, List<Long> voterIds, long nowNanos) {
        long observerCount = voterIds.stream()
                .filter(voterId -> {
                    List<Long> unavailableIds = findUnavailableIds(voterId, nowNanos);
                    return voterId != nodeId && unavailableIds != null && !unavailableIds.contains(nodeId);
                })
                .count();
        return observerCount > 0 && observerCount + (voterIds.contains(nodeId) ? 1 : 0) > voterIds.size() / 2;
    }

    /** Returns whether either node has recently reported the other as unavailable. */
    boolean isLinkBroken(long firstId, long secondId, long nowNanos) {
        return Objects.requireNonNullElse(findUnavailableIds(firstId, nowNanos), List.of())
                        .contains(secondId)
                || Objects.requireNonNullElse(findUnavailableIds(secondId, nowNanos), List.of())
                        .contains(firstId);
    }

    /** Returns null if the voter has not reported recently. */
    @Nullable
    List<Long> findUnavailableIds(long voterId, long nowNanos) {
        Observation observation = observationsByVoterId.get(voterId);
        return observation == null || nowNanos - observation.receivedNanos() > MAX_REPORT_AGE_NANOS
                ? null
                : observation.unavailableIds();
    }
}
