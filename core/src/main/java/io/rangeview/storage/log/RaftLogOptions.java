package io.rangeview.storage.log;

/**
 * The size limits and pacing of a {@link SegmentedRaftLog}.
 *
 * @param segmentBytes the size after which the next frame starts a new segment
 * @param targetBytes above this size, state machines are asked to flush
 * @param maxBytes above this size, entries are no longer kept for lagging followers; for responsive ones, above four
 *     times this size
 * @param maxSyncIntervalNanos the time from one sync to the next under load; 0 syncs as often as possible
 */
public record RaftLogOptions(int segmentBytes, long targetBytes, long maxBytes, long maxSyncIntervalNanos) {
    private static final long MIB = 1 << 20;
    private static final long DEFAULT_MAX_SYNC_INTERVAL_NANOS = 3_000_000;

    /** A segment holds at most one record per this many bytes, which bounds the index at 20 bytes per record. */
    private static final int SEGMENT_BYTES_PER_RECORD = 512;

    private static final int MIN_RECORDS_PER_SEGMENT = 64;
    private static final int PINNED_SIZE_FACTOR = 4;

    public RaftLogOptions {
        if (segmentBytes < 1024 || segmentBytes > 256 * MIB) {
            throw new IllegalArgumentException("segmentBytes must be from 1 KiB to 256 MiB, got " + segmentBytes);
        }
        if (targetBytes < 2L * segmentBytes || maxBytes < targetBytes) {
            throw new IllegalArgumentException("expected 2 * segmentBytes <= targetBytes <= maxBytes, got "
                    + segmentBytes + ", " + targetBytes + " and " + maxBytes);
        }
    }

    /**
     * Returns limits for a node whose stores have {@code storeMemoryBytes}. The target exceeds the base memtables, so
     * that the log seldom forces a flush, and the index takes at most 4% of the log's size.
     */
    public static RaftLogOptions forStoreMemory(long storeMemoryBytes) {
        long targetBytes = Math.clamp(storeMemoryBytes / 2, 128 * MIB, 1024 * MIB);
        return new RaftLogOptions((int) (16 * MIB), targetBytes, 4 * targetBytes, DEFAULT_MAX_SYNC_INTERVAL_NANOS);
    }

    public RaftLogOptions withMaxSyncIntervalNanos(long intervalNanos) {
        return new RaftLogOptions(segmentBytes, targetBytes, maxBytes, intervalNanos);
    }

    long getTargetSegmentCount() {
        return targetBytes / segmentBytes;
    }

    long getMaxSegmentCount() {
        return maxBytes / segmentBytes;
    }

    long getMaxPinnedSegmentCount() {
        return PINNED_SIZE_FACTOR * getMaxSegmentCount();
    }

    int getMaxRecordsPerSegment() {
        return Math.max(MIN_RECORDS_PER_SEGMENT, segmentBytes / SEGMENT_BYTES_PER_RECORD);
    }
}
