package io.rangeview.view.subscriber;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.flow.ServiceLimits;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The base ranges whose proofs are old because they have no leader: by a source's report, or because this node reaches no majority of
 * their replicas. Not thread-safe.
 */
final class StoppedRanges {
    /** Covers the move of a feed to another source, and the time from an election to the first proof. */
    private static final long RETENTION_NANOS = ServiceLimits.MAX_VIEW_LAG_NANOS / 2;

    private final SubscriberEnvironment environment;
    private final Map<Integer, Long> endNanosByRange = new HashMap<>();

    StoppedRanges(SubscriberEnvironment environment) {
        this.environment = environment;
    }

    void addRanges(BitSet leaderlessRanges) {
        leaderlessRanges.stream().forEach(this::addRange);
    }

    boolean containsRange(int baseRange) {
        List<RangePlacement> placements = environment.getMetadata().ranges();
        if (baseRange < placements.size()
                && !placements.get(baseRange).hasLiveMajority(environment.transport()::isReachable)) {
            addRange(baseRange);
        }
        Long endNanos = endNanosByRange.get(baseRange);
        return endNanos != null && environment.runtime().getNowNanos() - endNanos < 0;
    }

    /** A proof needs the delta chains of two replicas, so no change of the source or the leader makes those of such a range timely. */
    boolean dependsOnSlowReplica(int baseRange) {
        List<RangePlacement> placements = environment.getMetadata().ranges();
        if (baseRange >= placements.size()) {
            return false;
        }
        List<Long> replicaIds = placements.get(baseRange).replicas();
        long slowCount = replicaIds.stream().filter(environment.isSlow()::test).count();
        return slowCount > 0 && replicaIds.size() - slowCount < 2;
    }

    private void addRange(int baseRange) {
        endNanosByRange.put(baseRange, environment.runtime().getNowNanos() + RETENTION_NANOS);
    }
}
