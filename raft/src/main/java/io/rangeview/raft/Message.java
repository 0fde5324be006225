package io.rangeview.raft;

import java.util.List;

/**
 * A message between two replicas of one group. Every message carries its sender's current term.
 *
 * <p>Replication is pipelined. The leader sends {@link Append}s without waiting; the follower sends one {@link
 * Acknowledgement} per sync. A lost message shows as a mismatch in the next {@link Append} or {@link Heartbeat}, whose
 * {@link Rejection} rewinds the stream. Each rewind starts a new {@code generation}, so that the rejections of the
 * other messages in flight are ignored.
 */
public sealed interface Message {
    long term();

    /** A message that only the leader of {@link #term} sends. */
    sealed interface FromLeader extends Message {}

    /** Entries that follow {@code previous}. */
    record Append(long term, long generation, LogPosition previous, long commitIndex, List<Entry> entries)
            implements FromLeader {}

    /**
     * An empty append that is always acknowledged.
     *
     * @param round echoed by the follower to confirm leadership
     * @param replicatedIndex the highest index that all members hold; later entries are worth keeping
     * @param isLogStart whether the leader has nothing before {@code previous}, so that a mismatch needs a snapshot
     */
    record Heartbeat(
            long term,
            long generation,
            LogPosition previous,
            long commitIndex,
            long round,
            long replicatedIndex,
            boolean isLogStart)
            implements FromLeader {}

    /** Gives a witness that lacks the base of the leader's log that position, which is all that a snapshot would give it. See also {@link ReplacementLogging}. */
    record LogBase(long term, AppliedPosition position) implements FromLeader {}

    /**
     * Tells a witness which entries the full replicas may need from it.
     *
     * @param redundantIndex two full voters hold the committed log up to here, so the witness keeps all later entries
     * @param pinnedIndex all responsive members hold the log up to here
     */
    record Retention(long term, long redundantIndex, long pinnedIndex) implements FromLeader {}

    /** A new commit index when there are no entries to carry it. Never acknowledged. */
    record Commit(long term, long commitIndex) implements FromLeader {}

    /** Tells the target of a leadership transfer to campaign without a pre-vote. */
    record TimeoutNow(long term) implements FromLeader {}

    /** Answers a {@link ReadIndexRequest} once leadership is confirmed. */
    record ReadIndexResponse(long term, long requestId, long readIndex) implements FromLeader {}

    /** Answers a {@link VerificationRequest} once leadership is confirmed. */
    record VerificationResponse(long term, long requestId, long lastIndex) implements FromLeader {}

    /** Asks whether the recipient is connected to a voter that the leader cannot reach; see {@link VoterExclusion}. */
    record ConnectionRequest(long term, long nodeId) implements FromLeader {}

    /** Affirms a {@link ConnectionRequest}. There is no negative answer. */
    record ConnectionResponse(long term, long nodeId) implements Message {}

    /**
     * A follower's state.
     *
     * @param round the highest heartbeat round received
     * @param durableIndex the follower's log is durable and equal to the leader's up to here
     */
    record Acknowledgement(long term, long round, long durableIndex, boolean isVerified, boolean isEligible)
            implements Message {}

    /** Reports a mismatch. {@code hint} is the follower's last entry that may match the leader's log. */
    record Rejection(long term, long generation, LogPosition hint) implements Message {}

    /** Asks for a read index. A verified voter's request also confirms leadership, for this request only. */
    record ReadIndexRequest(long term, long requestId, boolean isVerified) implements Message {}

    /** Asks for the index that an unverified replica must hold to count in quorums again. */
    record VerificationRequest(long term, long requestId) implements Message {}

    /**
     * Asks for a vote in {@code term}, or for a pre-vote in {@code term + 1}. A pre-vote changes no state.
     *
     * @param campaignId random, so that a response to a campaign before a restart never counts
     */
    record VoteRequest(long term, long campaignId, boolean isPreVote, LogPosition last) implements Message {}

    /**
     * Asks whether the recipient still holds its vote for the sender in {@code term}; see {@link Candidate}.
     *
     * @param requestId the {@code campaignId} of the response
     */
    record VoteConfirmationRequest(long term, long requestId) implements Message {}

    /** Answers a {@link VoteRequest} or a {@link VoteConfirmationRequest}. */
    record VoteResponse(long term, long campaignId, boolean isGranted, boolean isVerified) implements Message {}

    /**
     * A vote that its sender's stalled disk has not stored yet. It shows that the sender holds no promise against the candidate, so
     * a unanimous {@link Quorum} need not wait for it. It counts toward no majority.
     */
    record UnsyncedVote(long term, long campaignId) implements Message {}

    /** Announces the sender's planned stop; see {@link VoterExclusion}. It repeats at the heartbeat interval. */
    record ExclusionRequest(long term) implements Message {}

    /** Asks for the end of the recipient's log; see {@link FencedSurvivor}. {@code committed} is the sender's last committed entry. */
    record FenceRequest(long term, long requestId, LogPosition committed) implements Message {}

    /** Answers a {@link FenceRequest}. The sender's log ends at {@code last}, and is synced up to {@code durableIndex}. */
    record FenceResponse(
            long term, long requestId, LogPosition last, long durableIndex, boolean isVerified, long wallClockMicros)
            implements Message {}
}
