package io.rangeview.storage;

import org.jspecify.annotations.Nullable;

/** Reads of a {@link Store} or of one of its snapshots. Thread-safe. Every method may block on the disk. */
public interface StoreReader {
    /** Returns the value of {@code key}, or null if there is none. */
    byte @Nullable [] get(Family family, byte[] key);

    /**
     * Iterates over the keys in {@code [start, end)}, in unsigned byte order, as of this call.
     *
     * @param isReversed whether to begin at the highest key
     * @param isBulkScan whether to read ahead and bypass the block cache
     */
    StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan);
}
