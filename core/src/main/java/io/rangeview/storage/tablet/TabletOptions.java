package io.rangeview.storage.tablet;

import io.rangeview.storage.io.BlockFile;

/**
 * The sizes of a {@link TabletTier}. Each may change between two starts.
 *
 * @param blockBytes the usual size of a main extent's blocks: 4, 8, 12 or 16 KiB
 * @param tabletBytes a main extent above this size is split at its next merge
 * @param runBytes the heap for unmerged rows. Merges start above it, and a checkpoint that finds half as much again runs them itself
 * @param mergeBatchBytes how much the merger writes for one commit
 * @param fileBytes the size at which the next file starts; above the largest row
 * @param zoneBytes the unit in which disk space is taken and returned; a multiple of 4 KiB
 */
public record TabletOptions(
        int blockBytes, int tabletBytes, long runBytes, long mergeBatchBytes, long fileBytes, int zoneBytes) {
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
    public static TabletOptions forBaseRows(long runBytes) {
        return create(4 << 10, runBytes);
    }

    /** Returns the options for rows that are read in pages. */
    public static TabletOptions forViewRows(long runBytes) {
        return create(16 << 10, runBytes);
    }

    /** The size of a run's segments. Only a whole one is freed. */
    int getSegmentBytes() {
        return tabletBytes / 4;
    }

    long getMaxRunBytes() {
        return runBytes + runBytes / 2;
    }

    private static TabletOptions create(int blockBytes, long runBytes) {
        return new TabletOptions(blockBytes, 1 << 20, runBytes, 32 << 20, 1 << 30, 8 << 20);
    }
}
