package io.rangeview.replication;

import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.Membership;
import io.rangeview.raft.RaftNode;
import io.rangeview.replication.QuorumStatus.WaitCause;
import java.util.List;
import java.util.function.LongConsumer;

/** This node's replica of one Raft group. Not thread-safe: only the shard's event loop calls it. */
public interface RaftGroup {
    boolean isLeader();

    /** Returns the leader that this replica follows, itself included, or 0 if it knows none. */
    long getLeaderId();

    long getTerm();

    long getCommitIndex();

    long getLastIndex();

    /** Returns the last membership in the log, committed or not. */
    Membership getMembership();

    /** Returns {@link Membership#withoutWitnesses} of {@link #getMembership}, without allocating it. */
    Membership getMembershipWithoutWitnesses();

    /** Returns the committed index up to which a leader may acknowledge writes. With witnesses, two full replicas must have synced it. */
    long computeRedundantIndex();

    /** See {@link RaftNode#setReplacementLogStart}. It has no effect before feature version 8. */
    void setReplacementLogStart(long index);

    /** Keeps the entries after {@code index} on the disk, as a witness does, until a call with {@link Long#MAX_VALUE}. */
    void retainEntriesAfter(long index);

    /** Returns whether this replica leads, and the log of a replacement that has no rows yet holds the recent commits. */
    boolean hasLoggingReplacement();

    /** Returns whether the witnesses can keep further entries until the replacement has its rows. */
    boolean hasRoomForReplacementLog();

    /** Returns whether {@link #getMembership} is committed and not joint. */
    boolean isMembershipCommitted();

    /** Returns whether this replica counts in majorities. After a start it does not, until its disk proves current. */
    boolean isVerified();

    /** Returns whether this replica's log has held all committed entries at some time since it was opened. */
    boolean hasCaughtUp();

    /** Returns whether this replica leads, and does not intend to exclude the voter although that is absent. */
    boolean isExclusionWaived(long nodeId);

    /** Shows in the status, for some seconds, a wait of the state machine that concerns {@code nodeIds}. */
    void reportWait(WaitCause cause, List<Long> nodeIds);

    /** Shows in the status, for a second, that this replica differs from another and that only a further voter can decide. */
    void reportMismatch();

    /**
     * Appends {@code command} in the current term. It is committed if the committed entry at the returned index has
     * that term.
     *
     * @return the entry's index, or -1 if this replica is not the leader or is transferring leadership
     */
    long propose(byte[] command);

    /** Reports that the proposed entry at {@code index} tests expiries at {@code timeMicros}. Reads of a later second wait for it. */
    void addExpiryBarrier(long index, long timeMicros);

    /** Returns the size of the entries after the commit index, by which the caller limits its proposals. */
    long getUncommittedBytes();

    /** Returns whether so many bytes wait for this node's disk that the caller must refuse new writes. */
    boolean isLogFull();

    /**
     * Obtains an index that is at least that of every entry committed before this call. Works on a leader, follower or
     * learner. Concurrent requests share rounds.
     *
     * @param callback called once, never inside this call, with the index, or with -1 after the group's removal or about 500 ms; a new leader gets the request again
     */
    void requestReadIndex(LongConsumer callback);

    /** Returns whether this replica has no leader, but is in every quorum, and so can serve reads. */
    boolean isFencedSurvivor();

    /**
     * As {@link #requestReadIndex}, but a fenced survivor answers too. The entries after {@link #getLeaderCommitIndex} are then committed, but a later
     * read on another replica may miss them.
     */
    void requestFencedReadIndex(LongConsumer callback);

    /** Returns the commit index, without the entries that only a fenced survivor is known to have committed. */
    long getLeaderCommitIndex();

    /**
     * Returns consecutive committed entries of all types from {@code afterIndex + 1}: at most {@code maxBytes}, but at
     * least one entry. The list is empty if there is none, or while they are loading from disk, in which case {@link
     * StateMachine#handleCommit} follows.
     */
    List<Entry> getCommittedEntries(long afterIndex, int maxBytes);

    /** Returns whether {@link #getCommittedEntries} takes the entries after {@code afterIndex} from memory, and so may be repeated. */
    default boolean hasCachedEntriesAfter(long afterIndex) {
        return false;
    }

    /** Reports the last applied entry, so that earlier entries may leave memory. */
    void setAppliedIndex(long index);

    /** Reports the last entry whose effects survive a crash, so that earlier entries may leave the disk. */
    void setDurableIndex(long index);

    /**
     * Reports that the state machine now durably holds {@code position}. Later log entries stay if the log matches
     * {@code position}. The term, the vote and acknowledged entries are never taken back.
     */
    void restoreFromSnapshot(AppliedPosition position);

    /**
     * Sets whether this replica should lead; the default is true. An ineligible replica still appends and votes. It
     * campaigns only after the others have failed to elect a leader, and as leader hands over as soon as it can.
     */
    void setEligibleForLeadership(boolean isEligible);

    /**
     * Starts a change to {@code target}, which must not be joint. A change of voters passes through a joint membership,
     * which the leader leaves by itself. A leader that {@code target} removes hands over afterward.
     *
     * @return false if this replica is not the leader, or cannot start a change yet
     */
    boolean changeMembership(Membership target);

    /**
     * Starts a transfer of leadership, which is abandoned after an election timeout.
     *
     * @return false if this replica is not the leader, or {@code nodeId} is not another responsive, eligible voter
     */
    boolean transferLeadership(long nodeId);

    /** Returns whether this replica is the leader, and the node responds and holds the recently committed entries. */
    boolean isCaughtUp(long nodeId);
}
