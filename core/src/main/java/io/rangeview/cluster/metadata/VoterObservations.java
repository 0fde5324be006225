package io.rangeview.cluster.metadata;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The members that each voter or learner of the metadata group has recently reported as unavailable. They tell a broken link from a dead node. Not thread-safe. */
final class VoterObservations {
    /** Three intervals of {@link NodeReporter}. */
    private static final long MAX_REPORT_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Reports also name a node that has stalled briefly, until shortly after its return. */
    private static final long MIN_BROKEN_LINK_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A link that fails again within this time has not recovered. */
    private static final long MIN_RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The times of the first and the last report that name a node, with no gap of {@link #MIN_RECOVERY_NANOS} between them. */
    private record Outage(long startNanos, long lastReportNanos) {}

    private record Observation(List<Long> unavailableIds, Map<Long, Outage> outagesByNodeId, long receivedNanos) {}

    private final Map<Long, Observation> observationsByVoterId = new HashMap<>();

    void recordObservation(long voterId, List<Long> unavailableIds, long nowNanos) {
        Observation previous = observationsByVoterId.get(voterId);
        Map<Long, Outage> outages = previous == null ? new HashMap<>() : previous.outagesByNodeId();
        outages.values().removeIf(outage -> nowNanos - outage.lastReportNanos() >= MIN_RECOVERY_NANOS);
        for (long nodeId : unavailableIds) {
            Outage outage = outages.get(nodeId);
            outages.put(nodeId, new Outage(outage == null ? nowNanos : outage.startNanos(), nowNanos));
        }
        observationsByVoterId.put(voterId, new Observation(unavailableIds, outages, nowNanos));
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

    /** Returns whether either node reports the other as unavailable, in an {@link Outage} of at least {@link #MIN_BROKEN_LINK_NANOS}. */
    boolean isLinkBroken(long firstId, long secondId, long nowNanos) {
        return hasReportedBrokenLink(firstId, secondId, nowNanos) || hasReportedBrokenLink(secondId, firstId, nowNanos);
    }

    /** Returns null if the voter has not reported recently. */
    @Nullable
    List<Long> findUnavailableIds(long voterId, long nowNanos) {
        Observation observation = findRecentObservation(voterId, nowNanos);
        return observation == null ? null : observation.unavailableIds();
    }

    private boolean hasReportedBrokenLink(long voterId, long peerId, long nowNanos) {
        Observation observation = findRecentObservation(voterId, nowNanos);
        if (observation == null || !observation.unavailableIds().contains(peerId)) {
            return false;
        }
        Outage outage = observation.outagesByNodeId().get(peerId);
        return outage != null && outage.lastReportNanos() - outage.startNanos() >= MIN_BROKEN_LINK_NANOS;
    }

    private @Nullable Observation findRecentObservation(long voterId, long nowNanos) {
        Observation observation = observationsByVoterId.get(voterId);
        return observation == null || nowNanos - observation.receivedNanos() > MAX_REPORT_AGE_NANOS
                ? null
                : observation;
    }
}
