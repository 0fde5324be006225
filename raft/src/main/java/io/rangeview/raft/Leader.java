package io.rangeview.raft;

import java.util.HashSet;
import java.util.List;

/** The leader of one term. It sends entries while its own copy is still being synced, and counts that copy after. */
final class Leader implements Role {
    private static final byte[] EMPTY_PAYLOAD = new byte[0];
    private static final int REPEATED_STEP_DOWN_TIMEOUT_FACTOR = 10;

    private final Replica replica;
    private final MemberTable members;
    private final LeadershipConfirmations confirmations;
    private final LeadershipTransfer transfer;
    private final VoterExclusion exclusion;
    private final WitnessDeferral deferral;
    private final ReplacementLogging replacements;
    private final long termStartIndex;
    private boolean isHeartbeatDue = true;
    private boolean isVoter;
    private int removedTicks;
    private int cutOffTicks;
    private long commitIndexAtLastHeartbeat;

    /** The commit index one to two heartbeat intervals ago. A member that holds it is caught up. */
    private long recentCommitIndex;

    Leader(Replica replica) {
        this.replica = replica;
        termStartIndex = replica.log.getLastIndex() + 1;
        replica.log.append(new Entry(termStartIndex, replica.getTerm(), EntryType.NO_OP, EMPTY_PAYLOAD));
        members = new MemberTable(replica);
        deferral = new WitnessDeferral(replica, members);
        adoptMembership();
        confirmations = new LeadershipConfirmations(replica, members, termStartIndex);
        transfer = new LeadershipTransfer(replica, members);
        exclusion = new VoterExclusion(replica, members);
        replacements = new ReplacementLogging(replica, members);
    }

    @Override
    public long getLeaderId() {
        return replica.id;
    }

    long computeUnusedIndex() {
        return members.computeUnusedIndex();
    }

    long proposeCommand(byte[] command) {
        return transfer.isInProgress() || replica.witness != null ? -1 : appendEntry(EntryType.COMMAND, command);
    }

    boolean changeMembership(Membership target) {
        Membership current = replica.getMembership();
        boolean hasCountedMajority =
                target.hasMajority(nodeId -> !current.suspendedVoters().contains(nodeId));
        if (!mayChangeMembership() || !hasCountedMajority) {
            return false;
        }
        boolean hasSameVoters = new HashSet<>(current.voters()).equals(new HashSet<>(target.voters()));
        List<Long> outgoingVoters = hasSameVoters ? List.of() : current.voters();
        appendMembership(current.withNodes(target, outgoingVoters));
        return true;
    }

    boolean transferLeadership(long nodeId) {
        return transfer.startTransfer(nodeId);
    }

    boolean isExclusionWaived(long nodeId) {
        return exclusion.isWaived(nodeId);
    }

    void nominateSuccessor() {
        transfer.sendFinalTimeoutNow();
    }

    long computeRedundantIndex() {
        return Math.max(members.computeRedundantIndex(), replacements.computeLoggedIndex());
    }

    void setReplacementLogStart(long index) {
        replacements.setSharedIndex(index);
    }

    boolean hasLoggingReplacement() {
        return replacements.hasReplacementWith(getCaughtUpIndex());
    }

    long computePinnedIndex() {
        return members.computePinnedIndex();
    }

    boolean isCaughtUp(long nodeId) {
        ReplicationStream stream = members.findStream(nodeId);
        if (stream == null) {
            return nodeId == replica.id;
        }
        return members.isResponsive(stream)
                && stream.progress.isVerified()
                && stream.progress.matchIndex.getValue() >= getCaughtUpIndex();
    }

    void handleLoadedEntries(EntryLoad load, List<Entry> entries) {
        ReplicationStream stream = members.findStream(load.followerId());
        if (stream != null) {
            stream.handleLoadedEntries(entries);
        }
    }

    WitnessDeferral getDeferral() {
        return deferral;
    }

    void handleDisconnection(long nodeId) {
        if (members.findStream(nodeId) != null) {
            deferral.endDeferral();
        }
    }

    /** Sends a heartbeat to a member that has reconnected, to find what it has missed. */
    void handleReconnection(long nodeId) {
        ReplicationStream stream = members.findStream(nodeId);
        if (stream != null) {
            stream.sendHeartbeat(0);
        }
    }

    @Override
    public void handleMessage(long senderId, Message message) {
        ReplicationStream stream = members.findStream(senderId);
        if (stream == null) {
            return;
        }
        switch (message) {
            case Message.Acknowledgement acknowledgement ->
                stream.handleAcknowledgement(acknowledgement, members.getTickCount());
            case Message.Rejection rejection -> stream.handleRejection(rejection);
            case Message.ReadIndexRequest request ->
                confirmations.addRead(senderId, request.requestId(), request.isVerified());
            case Message.VerificationRequest request -> confirmations.addVerification(senderId, request.requestId());
            case Message.ConnectionResponse response -> exclusion.recordConnection(response.nodeId());
            case Message.ExclusionRequest _ -> stream.progress.stoppingTick = members.getTickCount();
            case Message.FromLeader _,
                    Message.VoteRequest _,
                    Message.VoteConfirmationRequest _,
                    Message.VoteResponse _,
                    Message.UnsyncedVote _,
                    Message.FenceRequest _,
                    Message.FenceResponse _ -> {}
        }
    }

    @Override
    public boolean handleTick(boolean isHeartbeatTick) {
        members.handleTick();
        transfer.handleTick(isHeartbeatTick);
        boolean hasDeferralEnded = deferral.handleTick();
        if (!isHeartbeatTick) {
            return hasDeferralEnded;
        }
        isHeartbeatDue = true;
        recentCommitIndex = commitIndexAtLastHeartbeat;
        commitIndexAtLastHeartbeat = replica.log.getCommitIndex();
        deferral.handleHeartbeat(getCaughtUpIndex());
        replica.setReplicatedIndex(members.computeReplicatedIndex());
        if (!replica.getMembership().witnesses().isEmpty()) {
            members.announceRetention();
            replacements.sendLogBases();
        }
        exclusion.requestConnections();
        removedTicks += isRemoved() ? replica.options.heartbeatTicks() : 0;
        if (removedTicks > replica.options.minElectionTicks()
                || members.computeTicksWithoutQuorum() > replica.options.quorumTimeoutTicks()
                || isExcusedWithUnsendableEntries()) {
            replica.becomeFollower(replica.getTerm(), Replica.NO_NODE);
        } else {
            stepDownIfCutOffFromFullVoters();
        }
        return true;
    }

    /** The other voters may commit without this leader's stalled disk, but only under a leader that can send them entries. */
    private boolean isExcusedWithUnsendableEntries() {
        return replica.isDiskStalled.test(replica.id)
                && replica.isDiskLost.test(replica.id)
                && replica.getSendableIndex() < replica.log.getLastIndex();
    }

    /**
     * Witnesses keep this leader's quorum, but a command needs a second full voter. So it steps down if it reaches none, while the witnesses
     * reach two. One that is elected again tries less often, because those two may not reach each other either.
     */
    private void stepDownIfCutOffFromFullVoters() {
        cutOffTicks = isCutOffFromFullVoters() ? cutOffTicks + replica.options.heartbeatTicks() : 0;
        int timeoutFactor = replica.isYielding() ? REPEATED_STEP_DOWN_TIMEOUT_FACTOR : 1;
        if (cutOffTicks >= timeoutFactor * replica.options.getExclusionTicks()) {
            replica.yieldLeadership();
        }
    }

    private boolean isCutOffFromFullVoters() {
        return replica.witness == null
                && !members.hasResponsiveFullVoter()
                && members.getStreams().stream()
                                .filter(stream ->
                                        stream.isFullVoter && exclusion.isReachedByOtherVoter(stream.followerId))
                                .count()
                        >= 2;
    }

    @Override
    public void flush() {
        advanceCommitIndex();
        if (isHeartbeatDue || exclusion.isTransitionPending()) {
            advanceExclusion();
        }
        for (ReplicationStream stream : members.getStreams()) {
            if (members.isResponsive(stream) && (isHeartbeatDue || !deferral.isDeferred(stream))) {
                stream.sendUpdates();
            }
        }
        confirmations.answerConfirmedRequests();
        if (replica.reads.isRequestDue()) { // After the answers, which end the request in flight.
            confirmations.addRead(replica.id, replica.reads.startRequest(), true);
            confirmations.answerConfirmedRequests(); // A single voter needs no round.
        }
        if (isHeartbeatDue || confirmations.isRoundDue()) {
            sendHeartbeats();
        }
        if (!transfer.isInProgress() && (isRemoved() || (!replica.isEligible() && !transfer.wasRecentlyAbandoned()))) {
            transfer.startTransferToBestVoter(getCaughtUpIndex());
        }
        transfer.sendTimeoutNowAfterEntries();
    }

    private void advanceCommitIndex() {
        ReplicaLog log = replica.log;
        if (log.getCommitIndex() < log.getLastIndex() && members.mayHaveQuorumAfter(log.getCommitIndex())) {
            long quorumIndex = members.computeQuorumIndex();
            // Counting replicas commits only entries of the current term (Raft paper, figure 8).
            if (quorumIndex >= termStartIndex) {
                log.commitTo(quorumIndex);
            }
        }
        Membership membership = replica.getMembership();
        if (membership.isJoint() && isMembershipSettled()) {
            appendMembership(membership.withNodes(membership, List.of()));
        }
    }

    private void advanceExclusion() {
        Membership next = exclusion.findNextMembership(getCaughtUpIndex());
        if (next != null && mayChangeMembership()) {
            appendMembership(next);
        }
    }

    private void sendHeartbeats() {
        long round = confirmations.startRound();
        for (ReplicationStream stream : members.getStreams()) {
            if (isHeartbeatDue || replica.getMembership().isVoter(stream.followerId)) {
                stream.sendHeartbeat(round);
            }
        }
        isHeartbeatDue = false;
    }

    private boolean mayChangeMembership() {
        return !transfer.isInProgress()
                && isMembershipSettled()
                && !replica.getMembership().isJoint()
                && !isRemoved();
    }

    private boolean isMembershipSettled() {
        return replica.log.getMemberships().isLatestCommitted() && replica.log.getCommitIndex() >= termStartIndex;
    }

    private boolean isRemoved() {
        return !isVoter && isMembershipSettled();
    }

    private long getCaughtUpIndex() {
        return Math.max(termStartIndex, recentCommitIndex);
    }

    private void appendMembership(Membership membership) {
        appendEntry(EntryType.MEMBERSHIP, membership.toBytes());
        adoptMembership();
    }

    private void adoptMembership() {
        members.updateMembers();
        deferral.endDeferral();
        isVoter = replica.getMembership().isVoter(replica.id);
    }

    private long appendEntry(EntryType type, byte[] payload) {
        long index = replica.log.getLastIndex() + 1;
        replica.log.append(new Entry(index, replica.getTerm(), type, payload));
        return index;
    }
}
