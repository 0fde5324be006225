package io.rangeview.raft;

import java.util.List;

/**
 * The effects of a {@link RaftNode}. No method may block or call back into the node.
 *
 * <p>The three write methods must become durable in the order of the calls. Messages need no ordering against writes:
 * the node withholds a message until {@link RaftNode#handleSync} has reported the writes that it depends on.
 */
public interface RaftOutput {
    /** Sends {@code message}, which may be lost, duplicated or reordered. */
    void sendMessage(long recipientId, Message message);

    void saveHardState(HardState hardState);

    /** Writes consecutive entries, replacing any at the same or a higher index. */
    void appendEntries(List<Entry> entries);

    /** Discards all entries, so that the log continues after {@code base}. */
    void resetLog(LogPosition base);

    /** Starts a read, whose result goes to {@link RaftNode#handleLoadedEntries}. */
    void loadEntries(EntryLoad load);

    /** Reports that the leader's log starts after this replica's, at {@code minIndex}. Repeats with heartbeats. */
    void requireSnapshot(long minIndex);

    /** Completes every read whose id from {@link RaftNode#requestReadIndex} is at most {@code readId}. */
    void completeReads(long readId, long readIndex);
}
