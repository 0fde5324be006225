package io.rangeview.raft;

import org.jspecify.annotations.Nullable;

/**
 * Hands leadership to another voter: proposals stop, the target catches up, then it is told to campaign. A transfer
 * that has not ended the term within an election timeout is abandoned.
 */
final class LeadershipTransfer {
    private final Replica replica;
    private final MemberTable members;
    private @Nullable ReplicationStream target;
    private long deadlineTick;
    private boolean isTimeoutNowDue;

    LeadershipTransfer(Replica replica, MemberTable members) {
        this.replica = replica;
        this.members = members;
    }

    boolean isInProgress() {
        return target != null;
    }

    /** Returns whether a transfer to the node is now in progress. */
    boolean startTransfer(long nodeId) {
        ReplicationStream stream = members.findStream(nodeId);
        if (target == null && stream != null && canLead(stream)) {
            target = stream;
            deadlineTick = members.getTickCount() + replica.options.minElectionTicks();
            isTimeoutNowDue = true;
        }
        return target != null && target.followerId == nodeId;
    }

    /** Starts a transfer to the voter with the longest log, if that reaches {@code minIndex}. */
    void startTransferToBestVoter(long minIndex) {
        // The pause after an abandoned transfer lets proposals through.
        if (deadlineTick != 0 && members.getTickCount() < deadlineTick + replica.options.minElectionTicks()) {
            return;
        }
        long bestId = Replica.NO_NODE;
        long bestIndex = minIndex - 1;
        for (ReplicationStream stream : members.getStreams()) {
            if (stream.progress.matchIndex.getValue() > bestIndex && canLead(stream)) {
                bestId = stream.followerId;
                bestIndex = stream.progress.matchIndex.getValue();
            }
        }
        startTransfer(bestId);
    }

    void handleTick(boolean isHeartbeatDue) {
        isTimeoutNowDue |= isHeartbeatDue;
        if (target != null && (members.getTickCount() >= deadlineTick || !canLead(target))) {
            target = null;
        }
    }

    void sendTimeoutNowIfCaughtUp() {
        if (target != null && isTimeoutNowDue && target.progress.matchIndex.getValue() == replica.log.getLastIndex()) {
            isTimeoutNowDue = false;
            replica.output.sendMessage(target.followerId, new Message.TimeoutNow(replica.getTerm()));
        }
    }

    private boolean canLead(ReplicationStream stream) {
        return stream.progress.isEligible()
                && stream.progress.isVerified()
                && members.isResponsive(stream)
                && replica.getMembership().voters().contains(stream.followerId);
    }
}
