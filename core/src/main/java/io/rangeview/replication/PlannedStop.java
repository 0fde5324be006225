package io.rangeview.replication;

import io.rangeview.codec.FeatureVersions;
import io.rangeview.raft.Membership;
import io.rangeview.runtime.ShardRuntime;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;

/**
 * Delays a shard's planned stop until each of its groups has excluded this node, or an absent voter in its stead. The node returns
 * unverified. Without an exclusion, a death just before or after its stop would then make the group wait for the dead node, for reads too.
 *
 * <p>Invariant: the wait is bounded, and affects only availability. It is omitted where it cannot help, as when all nodes stop.
 */
public final class PlannedStop {
    public static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** Longer than an election. A group without a leader for this long excludes nobody. */
    private static final long MAX_LEADER_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int MIN_VOTERS_FOR_EXCLUSION = 3;

    private final HostContext host;
    private final Collection<HostedGroup> groups;
    private final LongPredicate isStopping;
    private final IntConsumer callback;
    private final long nodeId;
    private final long startNanos;

    /** {@code groups} is a live view, and {@code isStopping} tests a peer. {@code callback} gets the number of groups that are still unsafe at the timeout, or 0. */
    PlannedStop(HostContext host, Collection<HostedGroup> groups, LongPredicate isStopping, IntConsumer callback) {
        this.isStopping = isStopping;
        this.host = host;
        this.groups = groups;
        this.callback = callback;
        this.nodeId = host.runtime().nodeId();
        this.startNanos = host.runtime().getNowNanos();
    }

    void pollGroups() {
        if (mayRequestExclusion()) {
            groups.forEach(HostedGroup::requestExclusion);
        }
        int unsafeCount = (int) groups.stream().filter(this::isWaitUseful).count();
        if (unsafeCount == 0 || getElapsedNanos() >= MAX_WAIT_NANOS) {
            callback.accept(unsafeCount);
        } else {
            host.runtime().loop().schedule(POLL_INTERVAL_NANOS, this::pollGroups);
        }
    }

    private boolean isWaitUseful(RaftGroup group) {
        Membership membership = group.getMembership();
        if (host.isDiskNeverRestored()
                || !membership.isVoter(nodeId)
                || membership.voters().size() < MIN_VOTERS_FOR_EXCLUSION
                || !membership.hasMajority(voterId -> voterId == nodeId || isStaying(voterId))
                || (group.getLeaderId() == ShardRuntime.NO_NODE && getElapsedNanos() >= MAX_LEADER_WAIT_NANOS)) {
            return false;
        }
        if (!group.isMembershipCommitted()) {
            return true;
        }
        if (membership.excludedVoters().contains(nodeId)) {
            return false;
        }
        if (membership.suspendedVoters().stream().anyMatch(this::isStaying)) {
            return true; // That voter is about to count again, and can then replace this one.
        }
        if (membership.hasBareMajority()) {
            return false;
        }
        // No leader excludes itself.
        return (!group.isLeader() && mayRequestExclusion())
                || membership.voters().stream()
                        .anyMatch(voterId -> !host.availability().isReachable(voterId)
                                && !membership.excludedVoters().contains(voterId));
    }

    private boolean mayRequestExclusion() {
        return host.featureVersion().getAsInt() >= FeatureVersions.DATA_PATH;
    }

    private boolean isStaying(long voterId) {
        return voterId != nodeId && host.availability().isAvailable(voterId) && !isStopping.test(voterId);
    }

    private long getElapsedNanos() {
        return host.runtime().getNowNanos() - startNanos;
    }
}
