package io.rangeview.storage;

import io.rangeview.schema.KeyRange;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;

/**
 * The durable records of a store, below its memory layer. It changes only by checkpoints, bulk writes and installed files, and each of
 * those <em>commits</em> raises the version of its snapshots. Thread-safe.
 *
 * <p>Invariant: once {@link #writeCheckpoint} has returned, every later snapshot includes all of that checkpoint, and no earlier one any
 * of it. So the memory layer may then evict all records up to the checkpoint's epoch.
 */
public interface DiskTier extends AutoCloseable {
    /**
     * Returns the snapshot of the latest commit, which the caller must close. All callers share it, so this never blocks. It pins files, so
     * the memory layer must not cache it.
     */
    TierSnapshot getSnapshot();

    /**
     * Blocks until the records of {@code source} are durable. A crash keeps all or none of them for each range. One call runs at a time,
     * with flush numbers that count from 1 without a gap, and none follows a failure.
     */
    void writeCheckpoint(CheckpointSource source);

    /**
     * Returns a function from a flush number to the writes that the memory layer stores for that flush. In those, a large cell that the
     * tier has already may be a reference for {@link TierSnapshot#resolveLargeCell}. This call hashes the values. The function is cheap, and
     * that flush's checkpoint must not start until its result is stored. Neither waits for the disk.
     */
    default LongFunction<WriteSet> deduplicateWrites(WriteSet writes) {
        return _ -> writes;
    }

    /** See {@link Store#openBulkWriter}. All keys lie in {@code range}, which is {@link RangeBounds#ALL_TOKENS} in the view store. */
    BulkWriter openBulkWriter(RangeBounds range, BulkWriteTarget target);

    /** Never blocks. */
    default TierRange forRange(RangeBounds bounds) {
        return TierRange.WITHOUT_OWN_FILES;
    }

    /** Throws the failure of an earlier commit, or the corruption that the maintenance has found. Writers call it. Never blocks. */
    default void checkNoFailure() {}

    /** Updates the backlog and the sizes, and lets go of obsolete files. One thread calls it, after each commit and every few seconds. */
    default void refreshStatistics() {}

    /** Returns how far compactions or merges lag, as of the last {@link #refreshStatistics}. Never blocks. */
    default Backlog getBacklog() {
        return Backlog.NONE;
    }

    /** Returns whether the disk has room for a checkpoint of {@code byteCount}. One that has failed cannot be repeated. Never blocks. */
    default boolean hasSpaceForCheckpoint(long byteCount) {
        return true;
    }

    /** Returns whether the disk is so full that deletions should be checkpointed early. Never blocks. */
    default boolean isDiskFull() {
        return false;
    }

    /** See {@link Store#getDiskBytes}. */
    long getDiskBytes();

    /** As {@link Store#getPendingDiskBytes}, without the next checkpoints. */
    default long getPendingDiskBytes() {
        return 0;
    }

    /** As {@link Store#getCompactionReserveBytes}, once {@code unflushedBytes} have been checkpointed too. */
    default long computeCompactionReserveBytes(long unflushedBytes) {
        return 0;
    }

    /** See {@link Store#estimateRowBytes}. */
    default long estimateRowBytes(KeyRange keys) {
        return 0;
    }

    /** See {@link Store#estimateOverwriteBytes}. */
    default long estimateOverwriteBytes(KeyRange keys) {
        return 0;
    }

    /** Returns the steps of a {@link FileCheck}, which pin nothing. Each skips a file that has become obsolete, and returns the bytes that it has read. */
    default List<LongSupplier> listFileChecks() {
        return List.of();
    }

    /** See {@link Store#setRangeHandler}. */
    default void setRangeHandler(RangeHandler handler) {}

    /** See {@link Store#startMaintenance}. */
    default void startMaintenance(MaintenancePacer pacer) {}

    /** See {@link Store#reclaimNextRangeDeletions}. */
    default void reclaimNextRangeDeletions() {}

    /** No commit may be running. Later reads of the files throw a {@link StorageException}. */
    @Override
    void close();
}
