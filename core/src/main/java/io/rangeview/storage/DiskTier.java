package io.rangeview.storage;

import io.rangeview.schema.KeyRange;

/**
 * The durable records of a store, below its memory layer. It changes only by checkpoints, bulk writes and installed files, and each of
 * those <em>commits</em> raises the version of its snapshots. Thread-safe.
 */
public interface DiskTier {
    /** Returns the snapshot of the latest commit, which the caller must close. All callers share it, so this never blocks. */
    TierSnapshot getSnapshot();

    /** Blocks until the records of {@code source} are durable. A crash keeps all or none of them for each range. One call runs at a time. */
    void writeCheckpoint(CheckpointSource source);

    /** Returns the epoch up to which later snapshots include all records in {@code keys}. Never blocks. */
    long getEvictableEpoch(KeyRange keys);

    /** See {@link Store#openBulkWriter}. All keys lie in {@code range}. */
    BulkWriter openBulkWriter(RangeBounds range, long precedingFlushNumber);
}
