package io.rangeview.storage.blob;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Decides when the references are counted again. Writes are blind, so nothing else tells how much garbage a file holds.
 * Thread-safe.
 */
final class CollectionSchedule {
    /** Each cell that is written then costs at most 20 steps of a count, which is about as much as writing it. */
    private static final double MAX_UNCOUNTED_FRACTION = 0.05;

    /** Sharing spends a part of its savings on fewer counts. */
    private static final double MAX_UNCOUNTED_BYTES_PER_DUPLICATE_BYTE = 0.2;

    /** The size of deleted cells is only estimated, so any change is counted in the end, for 0.2% of a core. */
    private static final long MIN_INTERVAL_NANOS_PER_REFERENCE = 200_000;

    /** Covers the flush of a deletion and the next count. */
    private static final long RECLAIM_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(3);

    private boolean isCountRequested = true;
    private boolean hasChanges;
    private long writtenBytes;
    private long maxWrittenBytes;
    private long deletionCount;
    private long maxDeletionCount;
    private long dueNanos;
    private long rangeDeletionCount;
    private OptionalLong reclaimStartNanos = OptionalLong.empty();

    synchronized void startReclaimPeriod(long nowNanos) {
        reclaimStartNanos = OptionalLong.of(nowNanos);
    }

    synchronized boolean isInReclaimPeriod(long nowNanos) {
        return reclaimStartNanos.isPresent() && nowNanos - reclaimStartNanos.getAsLong() < RECLAIM_PERIOD_NANOS;
    }

    synchronized void recordDeletions(long count) {
        deletionCount += count;
    }

    synchronized void recordChanges(long byteCount, boolean hasRangeDeletion) {
        hasChanges = true;
        writtenBytes += byteCount;
        isCountRequested |= hasRangeDeletion;
        rangeDeletionCount += hasRangeDeletion ? 1 : 0;
    }

    /** Returns the number of flushes that have deleted a key range. */
    synchronized long getRangeDeletionCount() {
        return rangeDeletionCount;
    }

    /** Returns whether to count now. If so, later changes belong to the next count. */
    synchronized boolean startCountIfDue(long nowNanos) {
        boolean hasManyChanges = writtenBytes > maxWrittenBytes || deletionCount > maxDeletionCount;
        boolean isDue = isCountRequested || (hasChanges && (hasManyChanges || nowNanos - dueNanos >= 0));
        if (isDue) {
            isCountRequested = false;
            hasChanges = false;
            writtenBytes = 0;
            deletionCount = 0;
        }
        return isDue;
    }

    synchronized void recordCount(long referenceCount, long liveBytes, long duplicateBytes, long nowNanos) {
        maxWrittenBytes =
                (long) (MAX_UNCOUNTED_FRACTION * liveBytes + MAX_UNCOUNTED_BYTES_PER_DUPLICATE_BYTE * duplicateBytes);
        maxDeletionCount = (long) (MAX_UNCOUNTED_FRACTION * referenceCount);
        dueNanos = nowNanos + referenceCount * MIN_INTERVAL_NANOS_PER_REFERENCE;
    }
}
