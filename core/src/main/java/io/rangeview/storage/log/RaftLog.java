package io.rangeview.storage.log;

import io.rangeview.raft.Entry;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.Executor;

/**
 * The entries and hard state of all Raft groups of a node. Thread-safe, but only one thread changes a given group. No
 * method blocks on the disk except {@link #readEntries}.
 *
 * <p>Changes take effect in memory at once and become durable in the order of the calls, so a crash loses a suffix of
 * them. Writing starts at {@link #requestSync}: call it once per loop turn, after that turn's changes.
 */
public interface RaftLog {
    /** Returns the groups that have a hard state or a position, in ascending order. */
    List<Integer> getGroupIds();

    /** Returns the group's current state, including changes that are not durable yet. */
    StoredGroup getGroup(int groupId);

    /**
     * Appends consecutive {@code entries}. The first index must be in {@code (baseIndex, lastIndex + 1]}; held entries
     * from that index on are replaced.
     */
    void append(int groupId, List<Entry> entries);

    void saveHardState(int groupId, StoredHardState hardState);

    /** Saves the small state of a group that has no store. It outlives the group's entries. */
    void saveGroupValue(int groupId, byte[] value);

    /** Returns an empty array if no value was saved. */
    byte[] getGroupValue(int groupId);

    /**
     * Discards all entries of the group, so that its next entry has {@code index + 1}, and resets its release indexes to
     * {@code index}. The hard state stays. To keep the entries after a snapshot, call {@link #release} instead.
     */
    void resetToSnapshot(int groupId, long index, long term);

    /** Discards all entries of the group and keeps its hard state. */
    default void removeEntries(int groupId) {
        resetToSnapshot(groupId, 0, 0);
    }

    /**
     * Runs {@code callback} on {@code executor} once all earlier changes are durable. Callbacks are passed to their
     * executors in the order of the calls. After a disk failure the executor gets a task that throws instead.
     */
    void requestSync(Executor executor, Runnable callback);

    /** States how far apart the turns of an event loop now are. The time between syncs follows it. */
    void setTurnIntervalNanos(long intervalNanos);

    /**
     * Makes the next sync also store the sync count outside the segments, before its callbacks run, so that a later start detects
     * the loss of any earlier change. It costs a second sync.
     */
    void requireDurableSyncCount();

    /** Returns the bytes of changes that are not durable yet. Callers bound this by refusing new work. */
    long getUnsyncedBytes();

    /**
     * Reads consecutive entries from {@code firstIndex} to at most {@code lastIndex}, durable or not. It stops once the
     * payloads reach {@code maxBytes}, but not before the first entry. Blocks on the disk.
     *
     * @return an empty list if the entry at {@code firstIndex} is not held
     */
    List<Entry> readEntries(int groupId, long firstIndex, long lastIndex, int maxBytes);

    /**
     * Allows old entries to be deleted, which raises the group's {@code baseIndex} at some later time. Both indexes are
     * inclusive, and start at {@code baseIndex} when the log is opened. Cheap.
     *
     * @param durableIndex entries above it are never deleted, because the state machine would need them after a crash
     * @param replicatedIndex entries above it are kept for a lagging follower until the log reaches its size limit
     */
    void release(int groupId, long durableIndex, long replicatedIndex);

    /**
     * Keeps the entries above {@code pinnedIndex} up to a higher size limit, for a follower that is copying a snapshot or
     * catching up. Without them it would have to copy again. {@link Long#MAX_VALUE} pins nothing. Takes effect with the
     * next {@link #release}.
     */
    void pinEntries(int groupId, long pinnedIndex);

    /** Returns the group's {@code baseIndex}: the highest index that is no longer held. Cheap. */
    long getBaseIndex(int groupId);

    /**
     * Returns the groups whose {@code durableIndex} keeps the log above its target size, in ascending order. Poll it a
     * few times a second, and have those state machines flush.
     */
    List<Integer> getBlockingGroupIds();

    /** Returns the size above which the log keeps no entry for a follower that does not respond. */
    long getMaxBytes();

    /**
     * Returns whether a group's required entries hold the log above {@link #getMaxBytes}, and {@link #relocateChunk} should copy some of them
     * to its end now. Both write records that a build without feature version 8 cannot read.
     */
    boolean prepareRelocation();

    /** Call it once after each successful {@link #prepareRelocation}, and before the next. It blocks on the disk. */
    void relocateChunk();

    /** Returns the number of syncs that this log has completed since it was created. A crash never lowers it. */
    long getSyncCount();

    /** Returns what {@link #getSyncCount} was when the log was opened. */
    long getSyncCountAtStart();

    /** Saves a value that belongs to the node instead of a group, such as the highest sync count seen from a peer. */
    void saveNodeValue(long key, long value);

    void removeNodeValue(long key);

    /** Returns a copy of the saved node values. */
    SortedMap<Long, Long> getNodeValues();

    /** Lowers the log's size limits toward {@code byteCount}, or restores them. Entries above a {@code durableIndex} always stay. Cheap. */
    void limitDiskBytes(long byteCount);

    /** Returns the size of the log's files. */
    long getDiskBytes();
}
