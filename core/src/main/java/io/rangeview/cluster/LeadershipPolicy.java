package io.rangeview.cluster;

import io.rangeview.raft.Membership;
import io.rangeview.replication.RaftGroup;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Transport;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves the leadership of one range from this node to the first replica that is ready: reachable, caught up, accepting
 * the range and not slow (I18). The preferred leader comes first, then the replicas in the preferred site. The order of the others varies with the range,
 * so a dead or slow node's ranges spread over all its peers. Only the shard's event loop calls it.
 *
 * <p>Writes wait during a transfer, so its target must have been ready for a while, unless this node is slow.
 *
 * <p>Only the leader sends entries to the target of a move, so a node that cannot reach that target is not ready.
 */
final class LeadershipPolicy {
    private static final long MIN_READY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The least time between two transfers of the range by this node, unless it is slow. */
    private static final long TRANSFER_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long SLOW_TRANSFER_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** Longer than a restart of the target of a move. */
    private static final long MOVE_TARGET_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final int range;
    private final ShardRuntime runtime;
    private final Transport transport;
    private final LongPredicate isSlow;
    private final LongPredicate acceptsLeadership;
    private final LongPredicate isInPreferredSite;
    private long targetId = ShardRuntime.NO_NODE;
    private long targetReadyNanos;
    private long lastTransferNanos;
    private long moveTargetReachableNanos;
    /** The target of the move during which this node last transferred the leadership. */
    private long transferredMoveTargetId = ShardRuntime.NO_NODE;

    LeadershipPolicy(
            int range,
            ShardRuntime runtime,
            Transport transport,
            LongPredicate isSlow,
            LongPredicate acceptsLeadership,
            LongPredicate isInPreferredSite) {
        this.range = range;
        this.runtime = runtime;
        this.transport = transport;
        this.isSlow = isSlow;
        this.acceptsLeadership = acceptsLeadership;
        this.isInPreferredSite = isInPreferredSite;
        this.lastTransferNanos = runtime.getNowNanos() - TRANSFER_INTERVAL_NANOS;
        this.moveTargetReachableNanos = runtime.getNowNanos();
    }

    /** Reports that this node cannot transfer the leadership now, so that a later target starts its wait anew. */
    void clearTarget() {
        targetId = ShardRuntime.NO_NODE;
    }

    /** Records whether this node reaches the target of {@code move}, and returns whether it has not done so for the timeout. */
    boolean observeMoveTarget(@Nullable ReplicaMove move) {
        if (move == null) {
            transferredMoveTargetId = ShardRuntime.NO_NODE;
        }
        if (move == null || move.step() == ReplicaMove.Step.ABORTING || transport.isReachable(move.targetId())) {
            moveTargetReachableNanos = runtime.getNowNanos();
        }
        return isMoveBlocked();
    }

    /** Starts a transfer from this node, which leads {@code group}, if one is due, and returns whether it did. */
    boolean transferIfDue(RangePlacement placement, RaftGroup group) {
        long nowNanos = runtime.getNowNanos();
        long bestId = findBestReplica(placement, group);
        if (bestId != targetId) {
            targetId = bestId;
            targetReadyNanos = nowNanos;
        }
        long sinceTransferNanos = nowNanos - lastTransferNanos;
        boolean isDue = isSlow.test(runtime.nodeId())
                ? sinceTransferNanos >= SLOW_TRANSFER_INTERVAL_NANOS
                : sinceTransferNanos >= TRANSFER_INTERVAL_NANOS
                        && nowNanos - targetReadyNanos >= MIN_READY_NANOS
                        && !isExclusionPending(group)
                        && (isMoveBlocked() || !hasRegainedLeadershipDuring(placement.move()));
        if (!isDue || targetId == runtime.nodeId() || !group.transferLeadership(targetId)) {
            return false;
        }
        lastTransferNanos = nowNanos;
        ReplicaMove move = placement.move();
        transferredMoveTargetId = move == null ? ShardRuntime.NO_NODE : move.targetId();
        return true;
    }

    private boolean isMoveBlocked() {
        return runtime.getNowNanos() - moveTargetReachableNanos >= MOVE_TARGET_TIMEOUT_NANOS;
    }

    /** The better replica may have returned the leadership because it cannot reach the target of {@code move}. */
    private boolean hasRegainedLeadershipDuring(@Nullable ReplicaMove move) {
        return move != null && move.targetId() == transferredMoveTargetId;
    }

    /** A transfer would delay the voter's exclusion, until which the range survives no reboot. */
    private boolean isExclusionPending(RaftGroup group) {
        Membership membership = group.getMembership();
        return membership.voters().stream()
                .filter(nodeId -> nodeId != runtime.nodeId() && !transport.isReachable(nodeId))
                .anyMatch(nodeId -> !membership.excludedVoters().contains(nodeId) && !group.isExclusionWaived(nodeId));
    }

    /** Returns this node if no replica is ready. */
    private long findBestReplica(RangePlacement placement, RaftGroup group) {
        if (isReady(placement.preferredLeaderId(), group)) {
            return placement.preferredLeaderId();
        }
        List<Long> replicas = placement.replicas();
        for (long nodeId : replicas) {
            if (isInPreferredSite.test(nodeId) && isReady(nodeId, group)) {
                return nodeId;
            }
        }
        int preferredSlot = replicas.indexOf(placement.preferredLeaderId());
        // Ranges with equal replicas and leaders have numbers at regular distances, so no fixed bit would divide them.
        int direction = Integer.bitCount(range * 0x9E3779B9) % 2 == 0 ? 1 : -1;
        for (int distance = 1; distance <= replicas.size(); distance++) {
            long nodeId = replicas.get(Math.floorMod(preferredSlot + direction * distance, replicas.size()));
            if (isReady(nodeId, group)) {
                return nodeId;
            }
        }
        return runtime.nodeId();
    }

    private boolean isReady(long nodeId, RaftGroup group) {
        return !isSlow.test(nodeId)
                && (nodeId == runtime.nodeId()
                        ? !isMoveBlocked()
                        : transport.isReachable(nodeId) && acceptsLeadership.test(nodeId) && group.isCaughtUp(nodeId));
    }
}
