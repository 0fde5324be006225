package io.rangeview.cluster.metadata;

import io.rangeview.replication.RaftGroup;
import io.rangeview.runtime.ShardRuntime;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the leadership of the metadata group away from a node that is slow, whose disk is stalled, or that reaches fewer members than another
 * voter. One with a stalled disk completes no command of its planner, and a member that the leader cannot reach submits none. Not thread-safe.
 */
final class MetadataLeadershipPolicy {
    private static final Logger LOGGER = LoggerFactory.getLogger(MetadataLeadershipPolicy.class);
    /** Longer than the voters take to agree that a node has died or returned. */
    private static final long TRANSFER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ShardRuntime runtime;
    private long observedTerm;
    private long delayStartNanos;

    MetadataLeadershipPolicy(ShardRuntime runtime) {
        this.runtime = runtime;
    }

    /** Starts a transfer from this node, which leads {@code group}, once a better voter has existed for the whole delay. */
    void transferIfDue(
            RaftGroup group, Set<Long> unavailableIds, LongPredicate isSlow, VoterObservations observations) {
        long nowNanos = runtime.getNowNanos();
        long targetId = findBetterVoter(group, unavailableIds, isSlow, observations);
        if (targetId == ShardRuntime.NO_NODE || observedTerm != group.getTerm()) {
            observedTerm = group.getTerm();
            delayStartNanos = nowNanos;
        } else if (nowNanos - delayStartNanos >= TRANSFER_DELAY_NANOS
                && group.isCaughtUp(targetId)
                && group.transferLeadership(targetId)) {
            delayStartNanos = nowNanos;
            LOGGER.warn(
                    "Handing the metadata leadership to node {}, because this node is slow, or nodes {} are unreachable from here or have a stalled disk",
                    targetId,
                    unavailableIds);
        }
    }

    private long findBetterVoter(
            RaftGroup group, Set<Long> unavailableIds, LongPredicate isSlow, VoterObservations observations) {
        long bestId = ShardRuntime.NO_NODE;
        int minCost = unavailableIds.contains(runtime.nodeId())
                ? Integer.MAX_VALUE
                : computeCost(unavailableIds.size(), isSlow.test(runtime.nodeId()));
        for (long voterId : group.getMembership().voters()) {
            List<Long> reportedIds = observations.findUnavailableIds(voterId, runtime.getNowNanos());
            if (voterId != runtime.nodeId()
                    && !unavailableIds.contains(voterId)
                    && reportedIds != null
                    && computeCost(reportedIds.size(), isSlow.test(voterId)) < minCost
                    && canWinElection(group, reportedIds)) {
                bestId = voterId;
                minCost = computeCost(reportedIds.size(), isSlow.test(voterId));
            }
        }
        return bestId;
    }

    /** Slowness decides only between voters that reach equally many members. */
    private static int computeCost(int unavailableCount, boolean isSlow) {
        return 2 * unavailableCount + (isSlow ? 1 : 0);
    }

    /** A leader with a stalled disk still confirms reads, which is better than no leader. */
    private static boolean canWinElection(RaftGroup group, List<Long> unavailableIds) {
        List<Long> suspendedIds = group.getMembership().suspendedVoters();
        return group.getMembership()
                .hasMajority(nodeId -> !unavailableIds.contains(nodeId) && !suspendedIds.contains(nodeId));
    }
}
