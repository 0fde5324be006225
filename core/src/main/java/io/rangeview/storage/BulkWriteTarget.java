package io.rangeview.storage;

import io.rangeview.schema.KeyRange;
import java.util.function.LongFunction;

/** The memory layer, as one {@link BulkWriter} of a {@link DiskTier} uses it. The writer's thread calls it, and the methods may block. */
public interface BulkWriteTarget {
    /** See {@link Store#getBulkWriteBytes}. */
    int getBulkWriteBytes();

    /**
     * Runs {@code commit}, which gives the tier rows in {@code keys}. Before that it completes the preceding flush of {@link
     * Store#openBulkWriter}, and any with a range deletion in {@code keys}, and waits while the tier is {@link Backlog#NEAR_STALL}.
     * Afterwards it discards what it has cached of {@code keys}.
     */
    void commitRows(KeyRange keys, Runnable commit);

    /** As {@link Store#write} of the result of {@code planner}, which is used like that of {@link DiskTier#deduplicateWrites}, once. */
    void writePlanned(LongFunction<WriteSet> planner);
}
