package io.rangeview.raft;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Hands leadership to another voter: proposals stop, the target is sent the remaining entries, then it is told to campaign. A transfer
 * that has not ended the term within an election timeout, or whose target falls silent, is abandoned.
 */
final class LeadershipTransfer {
    /** Proposals wait during a transfer, so its target gets less time than a member needs to count as responsive. */
    private static final long MAX_MISSED_HEARTBEATS = 2;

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

    /** Returns whether a transfer was abandoned so recently that proposals need their turn before the next. */
    boolean wasRecentlyAbandoned() {
        return deadlineTick != 0 && members.getTickCount() < deadlineTick + replica.options.minElectionTicks();
    }

    /**
     * Starts a transfer to the voter with the longest log, if that reaches {@code minIndex}. A new voter is the last choice, because
     * it may have many entries to apply before it can answer a write.
     */
    void startTransferToBestVoter(long minIndex) {
        if (!startTransfer(findBestVoter(minIndex, stream -> !stream.isNewVoter))) {
            startTransfer(findBestVoter(minIndex, stream -> stream.isNewVoter));
        }
    }

    /** Tells the best voter to campaign, although it may lack entries; a voter with a longer log then takes over. */
    void sendFinalTimeoutNow() {
        long successorId = target == null ? findBestVoter(0, _ -> true) : target.followerId;
        if (successorId != Replica.NO_NODE) {
            replica.output.sendMessage(successorId, new Message.TimeoutNow(replica.getTerm()));
        }
    }

    void handleTick(boolean isHeartbeatDue) {
        isTimeoutNowDue |= isHeartbeatDue;
        if (target != null && (members.getTickCount() >= deadlineTick || !canLead(target))) {
            target = null;
            deadlineTick = members.getTickCount();
        }
    }

    /** The message follows the last entry at once. Waiting for its acknowledgement would cost a slow leader a round trip. */
    void sendTimeoutNowAfterEntries() {
        if (target != null && isTimeoutNowDue && target.hasSentAllEntries()) {
            isTimeoutNowDue = false;
            replica.output.sendMessage(target.followerId, new Message.TimeoutNow(replica.getTerm()));
            if (!replica.getMembership().isVoter(replica.id)) {
                // A removed leader gets no vote request, so only the rejection of a heartbeat tells it of the new term.
                target.sendHeartbeat(0);
            }
        }
    }

    private long findBestVoter(long minIndex, Predicate<ReplicationStream> filter) {
        long bestId = Replica.NO_NODE;
        long bestIndex = minIndex - 1;
        for (ReplicationStream stream : members.getStreams()) {
            if (stream.progress.matchIndex.getValue() > bestIndex && filter.test(stream) && canLead(stream)) {
                bestId = stream.followerId;
                bestIndex = stream.progress.matchIndex.getValue();
            }
        }
        return bestId;
    }

    /** A witness can propose nothing, so even an ineligible full voter is a better leader. */
    private boolean canLead(ReplicationStream stream) {
        if (isAwaitingSuspendedVoter()) {
            return isReady(stream) && stream.progress.isEligible() && !isSuspended(stream);
        }
        return isReady(stream)
                && (stream.progress.isEligible()
                        || (replica.witness != null && stream.isFullVoter && !hasEligibleVoter()));
    }

    /** A new witness leader first lets the full voters that it reaches count again, because the previous leader may reach none of them. */
    private boolean isAwaitingSuspendedVoter() {
        return replica.witness != null
                && members.getTickCount() < replica.options.getExclusionTicks()
                && members.getStreams().stream()
                        .anyMatch(stream -> stream.isFullVoter
                                && isSuspended(stream)
                                && replica.isConnected.test(stream.followerId));
    }

    private boolean isSuspended(ReplicationStream stream) {
        return replica.getMembership().suspendedVoters().contains(stream.followerId);
    }

    private boolean hasEligibleVoter() {
        return members.getStreams().stream().anyMatch(stream -> stream.progress.isEligible() && isReady(stream));
    }

    private boolean isReady(ReplicationStream stream) {
        long silentTicks = members.getTickCount() - stream.progress.responseTick.getValue();
        return stream.progress.isVerified()
                && silentTicks <= MAX_MISSED_HEARTBEATS * replica.options.heartbeatTicks()
                && replica.getMembership().voters().contains(stream.followerId);
    }
}
