package io.rangeview.raft;

import java.util.HashSet;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One campaign for pre-votes or for votes. Pre-vote requests disturb nobody, so they repeat at the heartbeat interval.
 *
 * <p>Vote requests leave while the candidate's own vote is still being synced; it leads only after that sync.
 *
 * <p>A candidate that has a quorum of votes then asks those voters to <em>confirm</em> that they still hold them. The
 * votes arrive at different times, so a voter may have restarted from an old disk, and been verified in an earlier term,
 * before the last vote was cast. That voter does not confirm. One that loses its vote after confirming it cannot be
 * verified or elected in an earlier term: the other votes were durable by then, and every quorum without it has one.
 *
 * <p>One of at most three voters needs no confirmation, because it is in every quorum that lacks another voter.
 */
final class Candidate implements Role {
    private static final int YIELD_TICKS = 3;
    private static final int MAX_VOTERS_WITHOUT_CONFIRMATION = 3;

    /** @param voterIds the nodes whose votes had arrived before the confirmation was requested; no other counts */
    private record Confirmation(Set<Long> voterIds, VoteTally tally) {}

    private final Replica replica;
    private final boolean isPreVote;
    private final VoteTally votes;
    private final Set<Long> unsyncedVoterIds = new HashSet<>();
    private final LongPredicate isExcused;
    private @Nullable Confirmation confirmation;
    private int remainingTicks;
    private boolean isRequestDue = true;
    private boolean hasRejection;
    private boolean hasYielded;
    private int remainingYieldTicks;

    Candidate(Replica replica, boolean isPreVote) {
        this.replica = replica;
        this.isPreVote = isPreVote;
        votes = new VoteTally(replica);
        isExcused = replica.isDiskLost.or(unsyncedVoterIds::contains);
        remainingTicks = isPreVote ? replica.drawElectionTicks() : replica.drawCampaignTicks();
    }

    @Override
    public long getLeaderId() {
        return Replica.NO_NODE;
    }

    /** Repeats the pre-vote or confirmation requests at the next flush. */
    void repeatRequests() {
        isRequestDue |= isPreVote || confirmation != null;
    }

    /** Lets a simultaneous pre-candidate go first, once, so that the two do not split the vote. */
    void yieldToCompetitor() {
        if (isPreVote && !hasYielded) {
            hasYielded = true;
            remainingYieldTicks = YIELD_TICKS;
        }
    }

    @Override
    public void handleMessage(long senderId, Message message) {
        if (message instanceof Message.UnsyncedVote vote && vote.campaignId() == votes.requestId) {
            unsyncedVoterIds.add(senderId);
        } else if (message instanceof Message.VoteResponse response) {
            handleResponse(senderId, response);
        }
    }

    @Override
    public boolean handleTick(boolean isHeartbeatDue) {
        remainingYieldTicks = Math.max(remainingYieldTicks - 1, 0);
        if (isHeartbeatDue) {
            repeatRequests();
        }
        if (replica.isHardStateDurable() && --remainingTicks <= 0) {
            if (!isPreVote && !hasRejection && confirmation == null) {
                replica.recordUnansweredCampaign();
            }
            replica.becomeFollower(replica.getTerm(), Replica.NO_NODE).shortenElectionTimeout(0);
        }
        return true;
    }

    @Override
    public void flush() {
        if (!votes.hasQuorum(isExcused)) {
            requestVotesIfDue();
        } else if (isPreVote) {
            if (remainingYieldTicks == 0) {
                replica.becomeCandidate();
            }
        } else if (replica.isHardStateDurable()) {
            if (!needsConfirmation()
                    || (confirmation != null && confirmation.tally().hasQuorum(isExcused))) {
                replica.becomeLeader();
            } else if (confirmation == null || isRequestDue) {
                requestConfirmations();
            }
        }
    }

    private void handleResponse(long senderId, Message.VoteResponse response) {
        if (response.isVerified()) {
            replica.unverifiedVoterIds.remove(senderId);
        } else {
            replica.unverifiedVoterIds.add(senderId);
        }
        if (response.campaignId() == votes.requestId) {
            if (response.isGranted()) {
                votes.recordGrant(senderId, response.isVerified());
            } else if (!isPreVote && confirmation == null) {
                // The vote may be split. A pre-vote is harmless if it is not.
                hasRejection = true;
                int retryTicks = replica.random.nextInt(2, 2 + 2 * replica.options.heartbeatTicks());
                remainingTicks = Math.min(remainingTicks, retryTicks);
            }
        } else if (confirmation != null
                && response.campaignId() == confirmation.tally().requestId
                && response.isGranted()) {
            confirmation.tally().recordGrant(senderId, response.isVerified() && votes.hasVerifiedGrant(senderId));
        }
    }

    private boolean needsConfirmation() {
        Membership membership = replica.getMembership();
        return membership.isJoint()
                || membership.voters().size() > MAX_VOTERS_WITHOUT_CONFIRMATION
                || !membership.isVoter(replica.id);
    }

    private void requestVotesIfDue() {
        if (!isRequestDue || confirmation != null) {
            return;
        }
        isRequestDue = false;
        Message request =
                new Message.VoteRequest(replica.getTerm(), votes.requestId, isPreVote, replica.log.getLastPosition());
        sendToVoters(request, _ -> true);
    }

    /** Starts again if further votes have arrived, so that they can replace a voter that has failed since its vote. */
    private void requestConfirmations() {
        isRequestDue = false;
        if (confirmation == null) {
            remainingTicks = replica.drawElectionTicks();
        }
        Set<Long> voterIds = votes.copyGrantingIds();
        if (confirmation == null || !confirmation.voterIds().equals(voterIds)) {
            confirmation = new Confirmation(voterIds, new VoteTally(replica));
        }
        sendToVoters(
                new Message.VoteConfirmationRequest(replica.getTerm(), confirmation.tally().requestId),
                voterIds::contains);
    }

    private void sendToVoters(Message request, LongPredicate isRecipient) {
        Membership membership = replica.getMembership();
        for (long nodeId : membership.listMembers()) {
            if (nodeId != replica.id && membership.isVoter(nodeId) && isRecipient.test(nodeId)) {
                replica.output.sendMessage(nodeId, request);
            }
        }
    }
}
