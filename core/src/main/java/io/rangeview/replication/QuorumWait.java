package io.rangeview.replication;

import io.rangeview.raft.Membership;
import io.rangeview.raft.RaftNode;
import io.rangeview.replication.QuorumStatus.WaitCause;
import io.rangeview.runtime.ShardRuntime;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Tracks what one replica waits for while its group has no quorum, and ends the wait on {@link DiskEvidence} or on an
 * operator's confirmation. No timeout ends it. A voter whose disk is stalled counts as unreachable.
 */
final class QuorumWait {
    /** Longer than an election, so that a wait is not reported during one. */
    private static final int REPORT_DELAY_TICKS = 40;

    /** Longer than the interval between two refusals of a snapshot. */
    private static final int REPORTED_WAIT_TICKS = 200;

    /** Longer than the interval between two ticks of a base replica. */
    private static final int REPORTED_MISMATCH_TICKS = 20;

    private final int groupId;
    private final boolean isFirstOpen;
    private final NodeAvailability availability;
    private final Supplier<DiskEvidence> evidence;

    /** The voters that an operator has excused. Each stays until it is reachable, the log has excluded it, or another member starts. */
    private final LongHashSet excusedNodeIds = new LongHashSet();

    private List<Long> reportedNodeIds = List.of();
    private @Nullable WaitCause reportedCause;
    private int remainingReportTicks;
    private int remainingMismatchTicks;
    private long leaderlessTicks;

    QuorumWait(int groupId, boolean isFirstOpen, NodeAvailability availability, Supplier<DiskEvidence> evidence) {
        this.groupId = groupId;
        this.isFirstOpen = isFirstOpen;
        this.availability = availability;
        this.evidence = evidence;
    }

    /** Returns whether quorums may form without the voter although the log has not excluded it. */
    boolean isExcused(long nodeId) {
        return (excusedNodeIds.contains(nodeId) || evidence.get().isDiskLost(nodeId))
                && !availability.isAvailable(nodeId);
    }

    /** Ignores a wait that an available node will end, so that it hides no other. */
    void reportWait(WaitCause cause, List<Long> nodeIds) {
        if (isResolved(cause, nodeIds) && isReportCurrent()) {
            return;
        }
        reportedCause = cause;
        reportedNodeIds = nodeIds;
        remainingReportTicks = REPORTED_WAIT_TICKS;
    }

    void reportMismatch() {
        remainingMismatchTicks = REPORTED_MISMATCH_TICKS;
    }

    void handleConnection(long nodeId) {
        excusedNodeIds.remove(nodeId);
    }

    /** The operator has confirmed only the disks of the processes that ran at that time. */
    void handlePeerStart(long nodeId, RaftNode node) {
        if (node.getMembership().isMember(nodeId)) {
            revokeConfirmation();
        }
    }

    void revokeConfirmation() {
        excusedNodeIds.clear();
    }

    void verifySoleVoter(RaftNode node) {
        if (node.isUnverifiedSoleVoter() && evidence.get().isSoleVoterCurrent(groupId, isFirstOpen)) {
            node.markVerified();
        }
    }

    void handleTick(RaftNode node) {
        leaderlessTicks = node.getLeaderId() == ShardRuntime.NO_NODE ? leaderlessTicks + 1 : 0;
        remainingReportTicks = Math.max(0, remainingReportTicks - 1);
        remainingMismatchTicks = Math.max(0, remainingMismatchTicks - 1);
        verifySoleVoter(node);
        if (!excusedNodeIds.isEmpty() && node.isMembershipCommitted()) {
            excusedNodeIds.removeAll(node.getMembership().excludedVoters());
        }
    }

    /** Acts on an operator's statement that no reachable node runs on an old copy of its disk. */
    void confirmDisks(RaftNode node) {
        if (node.isUnverifiedSoleVoter()) {
            node.markVerified();
        } else if (node.getMembership().hasMajority(availability::isAvailable)) {
            excusedNodeIds.addAll(listAwaitedVoters(node.getMembership()));
        }
    }

    /** Returns null if the replica is verified, does not wait, and counts every voter. */
    @Nullable
    QuorumStatus findStatus(RaftNode node, boolean isLogCopyPending) {
        Membership membership = node.getMembership();
        WaitCause cause = leaderlessTicks >= REPORT_DELAY_TICKS ? findWaitCause(node) : null;
        if (cause == null && isCommitAwaitingStalledVoter(membership)) {
            cause = WaitCause.UNREACHABLE_VOTER;
        }
        if (cause == null && isReportCurrent()) {
            cause = reportedCause;
        }
        if (cause == null && remainingMismatchTicks > 0) {
            cause = WaitCause.UNCONFIRMED_SOURCE;
        }
        if (cause == null
                && !isLogCopyPending
                && node.isVerified()
                && membership.suspendedVoters().isEmpty()) {
            return null;
        }
        List<Long> awaitedNodeIds = switch (cause) {
            case NO_MAJORITY -> listUnreachableVoters(membership);
            case UNREACHABLE_VOTER -> listAwaitedVoters(membership);
            case UNCONFIRMED_SOURCE, DAMAGED_ROWS ->
                isReportCurrent() ? reportedNodeIds : listUnreachableVoters(membership);
            case SOLE_VOTER -> List.of();
            case null -> List.of();
        };
        return new QuorumStatus(
                groupId, node.isVerified(), membership.suspendedVoters(), cause, awaitedNodeIds, isLogCopyPending);
    }

    /** A stalled voter acknowledges heartbeats, so the group keeps its leader although a suspension prevents every commit. */
    private boolean isCommitAwaitingStalledVoter(Membership membership) {
        List<Long> suspendedIds = membership.suspendedVoters();
        return !suspendedIds.isEmpty()
                && membership.hasMajority(availability::isAvailable)
                && !membership.hasMajority(nodeId -> availability.isAvailable(nodeId) && !suspendedIds.contains(nodeId))
                && listAwaitedVoters(membership).stream().anyMatch(availability::isDiskStalled);
    }

    private boolean isReportCurrent() {
        return remainingReportTicks > 0 && !isResolved(reportedCause, reportedNodeIds);
    }

    private boolean isResolved(@Nullable WaitCause cause, List<Long> nodeIds) {
        return cause == WaitCause.UNCONFIRMED_SOURCE && nodeIds.stream().anyMatch(availability::isAvailable);
    }

    private @Nullable WaitCause findWaitCause(RaftNode node) {
        Membership membership = node.getMembership();
        if (node.isUnverifiedSoleVoter()) {
            return WaitCause.SOLE_VOTER;
        }
        if (!membership.voters().isEmpty() && !membership.hasMajority(availability::isAvailable)) {
            return WaitCause.NO_MAJORITY;
        }
        return node.mayNeedAllVoters() && !listAwaitedVoters(membership).isEmpty() ? WaitCause.UNREACHABLE_VOTER : null;
    }

    private List<Long> listAwaitedVoters(Membership membership) {
        return listUnreachableVoters(membership).stream()
                .filter(nodeId -> !membership.excludedVoters().contains(nodeId) && !isExcused(nodeId))
                .toList();
    }

    private List<Long> listUnreachableVoters(Membership membership) {
        return membership.listMembers().stream()
                .filter(nodeId -> membership.isVoter(nodeId) && !availability.isAvailable(nodeId))
                .toList();
    }
}
