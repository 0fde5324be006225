package io.rangeview.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Lets a replica serve reads without a leader, when a voter has died while others were excluded, and those have returned. They cannot count
 * again without the dead voter, so no leader can be elected. But the exclusions leave a <em>bare majority</em> of counted voters, each of which
 * is in every {@link Quorum}. So nothing can be committed without this replica, and no lease is needed.
 *
 * <p>A read gets the commit index if all of these hold:
 *
 * <ol>
 *   <li>The replica is verified, and is counted in its latest membership, which has a bare majority.
 *   <li>Its commit index includes all that a leader has committed. Either it was itself the leader of the current term, or the log of a verified,
 *       counted voter, usually its own, ends at that index.
 *   <li>A majority of the voters, verified or not, has reported since the read began that its logs have no later entry that could be
 *       committed. That covers a replica that was excused without its knowledge, and is therefore not in every quorum.
 *   <li>The wall clocks of that majority show that this machine has not been reverted to a snapshot of its memory, in which it was verified.
 * </ol>
 *
 * <p>A follower's log usually ends after its commit index, and the dead leader may have acknowledged those entries. So the leader of a bare
 * majority sends only entries that it has synced ({@link Replica#getSendableIndex}). An entry that the other counted voters have synced in the
 * leader's term is then committed by the ordinary rule, and the survivor commits it. It first raises its term, so that the leader, if it is
 * alive, confirms no read at a lower index.
 *
 * <p>Invariant: a survivor serves only committed entries, and all that any leader has committed.
 *
 * <p>The entries that it has committed itself are <em>in doubt</em>: a former leader behind a partition may be a survivor too, at a lower
 * commit index. The higher term ends that, unless the voter between them has lost the term with its disk. So a linearizable read must not depend
 * on an entry after {@link #getLeaderCommitIndex}. See journal/design/fenced-survivor.md.
 */
final class FencedSurvivor {
    private static final long MAX_CLOCK_LEAD_MICROS = TimeUnit.SECONDS.toMicros(1);
    private static final long NO_INDEX = -1;

    private final Replica replica;
    private final ReplicaLog log;
    private final FenceEnvironment environment;
    private final ReadRequests reads;
    private final Map<Long, Message.FenceResponse> reportsByVoterId = new HashMap<>();

    /** The last leader that this replica has followed while fencing was enabled, and its term. */
    private long followedLeaderId;

    private long followedTerm;

    /** The wall clock minus the monotonic clock, from before this replica could be a survivor. */
    private long wallOffsetMicros;

    private int leaderlessTicks;
    private boolean isConfirmed;

    /** Committed once the hard state is durable. */
    private long pendingCommitIndex;

    private long leaderCommitIndex = NO_INDEX;

    FencedSurvivor(Replica replica, FenceEnvironment environment) {
        this.replica = replica;
        this.log = replica.log;
        this.environment = environment;
        this.reads = new ReadRequests(replica.reads.getSentId(), environment::completeFencedReads);
        recordWallOffset();
    }

    /** Returns whether a read has been confirmed since the replica lost its leader, so that further ones probably will be. */
    boolean isServing() {
        return isConfirmed && mayServe();
    }

    long addRead() {
        return reads.addRead();
    }

    /** Returns the commit index without the entries that are in doubt. */
    long getLeaderCommitIndex() {
        return leaderCommitIndex == NO_INDEX ? log.getCommitIndex() : leaderCommitIndex;
    }

    void handleLeader(long leaderId) {
        if (environment.isFencingEnabled()) {
            followedLeaderId = leaderId;
            followedTerm = replica.getTerm();
        }
        leaderlessTicks = 0;
        isConfirmed = false;
        pendingCommitIndex = 0;
        leaderCommitIndex = NO_INDEX;
        reportsByVoterId.clear();
    }

    /** Returns whether {@link #flush} has work as a result. */
    boolean handleHeartbeatTick() {
        if (!replica.isVerified() || !replica.getMembership().hasBareMajority()) {
            recordWallOffset();
        }
        long leaderId = replica.getRole().getLeaderId();
        if (leaderId != Replica.NO_NODE) {
            if (followedTerm != replica.getTerm()) {
                handleLeader(leaderId);
            }
            return false;
        }
        leaderlessTicks =
                Math.min(leaderlessTicks + replica.options.heartbeatTicks(), replica.options.minElectionTicks());
        if (!mayServe()) {
            isConfirmed = false;
            return false;
        }
        if (!isConfirmed) {
            reads.addRead();
        }
        reads.retryUnanswered();
        return true;
    }

    /** Reports this replica's log, and adopts the sender's commit index, so that two state machines can compare their results. */
    void handleRequest(long senderId, Message.FenceRequest request) {
        LogPosition committed = request.committed();
        if (isLeaderless() && log.getTerms().contains(committed.index(), committed.term())) {
            pendingCommitIndex = Math.max(pendingCommitIndex, committed.index());
        }
        if (!replica.getHardState().isLogDiscarded()) {
            replica.output.sendMessage(senderId, createReport(request.requestId()));
        }
    }

    void handleResponse(long senderId, Message.FenceResponse response) {
        long clockLeadMicros = response.wallClockMicros() - environment.getMonotonicMicros() - wallOffsetMicros;
        if (reads.isUnanswered(response.requestId()) && clockLeadMicros < MAX_CLOCK_LEAD_MICROS) {
            reportsByVoterId.merge(
                    senderId, response, (first, second) -> second.requestId() > first.requestId() ? second : first);
        }
    }

    void flush() {
        if (!isLeaderless()) {
            return;
        }
        if (pendingCommitIndex > log.getCommitIndex() && replica.isHardStateDurable()) {
            leaderCommitIndex = getLeaderCommitIndex();
            log.commitTo(pendingCommitIndex);
        }
        if (!mayServe()) {
            return;
        }
        reportsByVoterId.put(replica.id, createReport(reads.getSentId()));
        commitSyncedEntries();
        answerConfirmedReads();
        if (reads.isRequestDue()) {
            var request = new Message.FenceRequest(
                    replica.getTerm(), reads.startRequest(), log.getPosition(log.getCommitIndex()));
            for (long voterId : replica.getMembership().voters()) {
                if (voterId != replica.id) {
                    replica.output.sendMessage(voterId, request);
                }
            }
        }
    }

    private boolean isLeaderless() {
        return replica.getRole().getLeaderId() == Replica.NO_NODE;
    }

    private boolean mayServe() {
        Membership membership = replica.getMembership();
        return leaderlessTicks >= replica.options.minElectionTicks()
                && replica.isVerified()
                && replica.witness == null
                && membership.hasBareMajority()
                && membership.isCountedVoter(replica.id)
                && environment.isFencingEnabled();
    }

    /** Counts the syncs in the leader's stead. The leader's own needs no report. */
    private void commitSyncedEntries() {
        long term = replica.getTerm();
        if (term != followedTerm || followedLeaderId == replica.id) {
            return;
        }
        long index = log.getDurableIndex();
        for (long voterId : listCountedVoters()) {
            Message.FenceResponse report = reportsByVoterId.get(voterId);
            if (voterId != followedLeaderId) {
                if (report == null || report.term() != term || report.last().term() != term) {
                    return;
                }
                index = Math.min(index, report.durableIndex());
            }
        }
        if (index > log.getCommitIndex()
                && log.getTerms().getTerm(index) == term
                && isLatestMembershipAt(index)
                && findMajorityRequestId(log.getPosition(index)) > 0) {
            pendingCommitIndex = index;
            replica.becomeFollower(term + 1, Replica.NO_NODE);
        }
    }

    private void answerConfirmedReads() {
        LogPosition committed = log.getPosition(log.getCommitIndex());
        boolean isLastLeader = replica.hasLedCurrentTerm() && committed.term() == replica.getTerm();
        long requestId = isLastLeader
                ? findMajorityRequestId(log.getLastPosition())
                : Math.min(findMajorityRequestId(committed), findCountedVoterRequestId(committed));
        if (reads.isUnanswered(requestId)) {
            isConfirmed = true;
            reads.handleResponse(requestId, committed.index());
        }
    }

    /** Returns the latest request after which a majority of the voters had no log that is more recent than {@code limit}, or 0. */
    private long findMajorityRequestId(LogPosition limit) {
        List<Long> voters = replica.getMembership().voters();
        List<Long> requestIds = listRequestIds(voters, report -> !report.last().isMoreRecentThan(limit));
        return requestIds.size() > voters.size() / 2 ? requestIds.reversed().get(voters.size() / 2) : 0;
    }

    /** Returns the latest request after which the log of a verified, counted voter ended at {@code committed}, or 0. */
    private long findCountedVoterRequestId(LogPosition committed) {
        List<Long> requestIds = listRequestIds(
                listCountedVoters(),
                report -> report.isVerified() && report.last().equals(committed));
        return requestIds.isEmpty() || !isLatestMembershipAt(committed.index()) ? 0 : requestIds.getLast();
    }

    /** Returns the request ids of the reports of {@code voterIds} that satisfy {@code filter}, in ascending order. */
    private List<Long> listRequestIds(List<Long> voterIds, Predicate<Message.FenceResponse> filter) {
        return reportsByVoterId.entrySet().stream()
                .filter(entry -> voterIds.contains(entry.getKey()) && filter.test(entry.getValue()))
                .map(entry -> entry.getValue().requestId())
                .sorted()
                .toList();
    }

    private boolean isLatestMembershipAt(long index) {
        return index == log.getLastIndex() || log.getMemberships().isLatestCommitted();
    }

    private List<Long> listCountedVoters() {
        Membership membership = replica.getMembership();
        return membership.voters().stream().filter(membership::isCountedVoter).toList();
    }

    private Message.FenceResponse createReport(long requestId) {
        return new Message.FenceResponse(
                replica.getTerm(),
                requestId,
                log.getLastPosition(),
                log.getDurableIndex(),
                replica.isVerified(),
                environment.getWallClockMicros());
    }

    private void recordWallOffset() {
        wallOffsetMicros = environment.getWallClockMicros() - environment.getMonotonicMicros();
    }
}
