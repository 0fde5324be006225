package io.rangeview.storage.buffer;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.resident.ScanAdmissionPolicy;

/** All records of a key range, as an entry of an {@link IntervalMap}. A flush rewrites them in place, because the garbage collector would
 * copy new entries in every pause. Readers take no lock, and check {@link #epoch} and {@link #isRemoved} afterwards. */
final class CachedInterval {
    static final long REWRITING_EPOCH = Long.MAX_VALUE;

    final KeyRange keys;

    /** The first epoch of the {@link IntervalCache} whose snapshots may read the records. */
    volatile long epoch;

    final int[] blocks;
    int byteCount;
    int checksum;

    /** Whether a {@linkplain ScanAdmissionPolicy.Miss#isLong long scan} has added the records. */
    final boolean isFromLongScan;

    /** Set before {@code blocks} are freed. */
    volatile boolean isRemoved;

    /** The number of flushes that have rewritten these keys since they were last read. */
    volatile int unreadRewriteCount;

    CachedInterval(KeyRange keys, int maxBlockCount, boolean isFromLongScan) {
        this.keys = keys;
        this.blocks = new int[maxBlockCount];
        this.isFromLongScan = isFromLongScan;
    }
}
