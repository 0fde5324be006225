package io.rangeview.replication;

import io.rangeview.raft.Entry;
import java.util.List;

/**
 * The user of one {@link RaftGroup}. The host calls it on the shard's event loop, never inside a method of the group or
 * the host, so it may call both, except from {@link #handleAppend}.
 */
public interface StateMachine {
    /** Reports that {@link RaftGroup#getCommittedEntries} may return more entries, or that {@link RaftGroup#computeRedundantIndex} has risen. */
    void handleCommit();

    /** Announces entries that the log has appended, and that may never be committed. It runs inside the host, so it may only query the group. */
    default void handleAppend(List<Entry> entries) {}

    /** Returns whether the group must open as after {@link RaftGroup#retainEntriesAfter} with 0. */
    default boolean retainsLogAtOpening() {
        return false;
    }

    /** Reports that the leader, the term or this replica's role changed. */
    void handleLeaderChange();

    /**
     * Reports that the log cannot bring the state machine up to date. It pulls a snapshot with an index of at least
     * {@code minIndex} from a peer, makes it durable and calls {@link RaftGroup#restoreFromSnapshot}. The call repeats
     * until then.
     */
    void handleSnapshotRequired(long minIndex);

    /** Reports that this group blocks log deletion. It flushes, then calls {@link RaftGroup#setDurableIndex}. */
    void handleFlushRequired();
}
