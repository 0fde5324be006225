package io.rangeview.storage.buffer;

import io.rangeview.schema.KeyRange;

/** All records of a key range, as an entry of an {@link IntervalMap}. The records never change. */
final class CachedInterval {
    final KeyRange keys;

    /** The first epoch of the {@link IntervalCache} whose snapshots may read the records. */
    final long epoch;

    final int[] blocks;
    final int byteCount;
    final int checksum;

/** Whether a {@linkplain ScanAdmissionPolicy.Miss#isLong long scan} has added the records. */
final boolean isFromLongScan;

    /** Set before {@code blocks} are freed. */
    volatile boolean isRemoved;

    /** The number of flushes that have rewritten these keys since they were last read. */
    volatile int unreadRewriteCount;

    CachedInterval(KeyRange keys, long epoch, int[] blocks, int byteCount, int checksum, boolean isFromLongScan) {
this.isFromLongScan = isFromLongScan;
        this.keys = keys;
        this.epoch = epoch;
        this.blocks = blocks;
        this.byteCount = byteCount;
        this.checksum = checksum;
    }
}
