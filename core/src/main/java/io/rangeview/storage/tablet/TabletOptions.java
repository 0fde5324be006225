package io.rangeview.storage.tablet;

import io.rangeview.storage.io.BlockFile;

/**
 * The sizes of a {@link TabletTier}. Each may change between two starts.
 *
 * @param blockBytes the usual size of a main extent's blocks: 4, 8, 12 or 16 KiB
 * @param tabletBytes a main extent above this size is split at its next merge
 * @param runBytes the largest size of the runs at which merges start. A checkpoint that finds twice as much runs them itself
 * @param mergeBatchBytes how much the merger writes for one commit
 * @param fileBytes the size at which the next file starts; above the largest row
 * @param zoneBytes the unit in which disk space is taken and returned; a multiple of 4 KiB
 * @param indexCacheBytes the heap for the indexes and filters. A row whose extent has none there takes a second read
 */
public record TabletOptions(
        int blockBytes,
        int tabletBytes,
        long runBytes,
        long mergeBatchBytes,
        long fileBytes,
        int zoneBytes,
        long indexCacheBytes) {
    /** For each key of a run or a delta extent. A read passes many of their filters, and each accepts 0.4% of the absent keys. */
    static final int CHANGE_FILTER_BITS = 12;

    /** The runs that a read meets on average. More make merges cheaper, and each costs a page one more block. */
    private static final int MEAN_RUN_COUNT = 12;

    /** Limits the runs of a small store to this fraction of it, for the disk space. */
    private static final int MAX_RUN_DIVISOR = 2;

    private static final int HEAP_BYTES_PER_INDEX_BYTE = 12;

    /** For a scan that does not know how many rows it needs. */
    private static final int FIRST_WINDOW_BLOCK_COUNT = 4;

    public TabletOptions {
        if (blockBytes <= 0 || blockBytes > Block.MAX_USUAL_BYTES || blockBytes % BlockFile.PAGE_BYTES != 0) {
            throw new IllegalArgumentException("blockBytes must be 4, 8, 12 or 16 KiB, got " + blockBytes);
        }
        if (zoneBytes <= 0 || zoneBytes % BlockFile.PAGE_BYTES != 0 || fileBytes % zoneBytes != 0) {
            throw new IllegalArgumentException(
                    "zoneBytes must be a multiple of 4 KiB that divides fileBytes " + fileBytes + ", got " + zoneBytes);
        }
    }

    /** Returns the options for rows that are read by key. */
    public static TabletOptions forBaseRows(long checkpointBytes) {
        return create(4 << 10, MEAN_RUN_COUNT * checkpointBytes);
    }

    /** Returns the options for rows that are read in pages. */
    public static TabletOptions forViewRows(long checkpointBytes) {
        return create(8 << 10, MEAN_RUN_COUNT * checkpointBytes);
    }

    /** The size of a run's segments. Only a whole one is freed. */
    int getSegmentBytes() {
        return tabletBytes / 4;
    }

    /** A main extent's filter only saves the read of an absent row, which is rare if the rows are read in pages. */
    int getMainFilterBits() {
        return blockBytes == BlockFile.PAGE_BYTES ? 10 : 6;
    }

    int getFirstWindowBytes() {
        return FIRST_WINDOW_BLOCK_COUNT * blockBytes;
    }

    /** Returns the size above which the runs of {@code set} are merged. */
    long computeRunBytes(TabletSet set) {
        return Math.clamp(
                Math.min(MEAN_RUN_COUNT * set.getLargestRunBytes(), set.getMainBytes() / MAX_RUN_DIVISOR),
                runBytes / MEAN_RUN_COUNT,
                runBytes);
    }

    /** Returns the free space that the files keep, for the next checkpoints and merges. Returning space blocks all reads of its file. */
    long computeSpareBytes(TabletSet set) {
        return 2 * mergeBatchBytes + Math.min(runBytes, set.getMainBytes() / MAX_RUN_DIVISOR) / 2;
    }

    /** Returns whether a merge may take {@code segment} as a main extent. */
    boolean isAdoptable(Segment segment) {
        return segment.extent().getByteCount() >= tabletBytes / 2;
    }

    long getMaxRunBytes() {
        return 2 * runBytes;
    }

    private static TabletOptions create(int blockBytes, long runBytes) {
        return new TabletOptions(
                blockBytes,
                1 << 20,
                runBytes,
                32 << 20,
                1 << 30,
                8 << 20,
                Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_INDEX_BYTE);
    }
}
