package io.rangeview.storage.resident;

import io.rangeview.runtime.NativeRegion;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * A lossy hash table from a key to the page, slot and record offset that it had lately. A right hint replaces the search of the directory and
 * of the leaf, and lets all cache misses after the first overlap. Nothing updates a hint when its record moves, and threads access it without
 * synchronization, so its user must confirm it in the leaf.
 *
 * <pre>
 * hint   page index (26 bits), record offset (15), slot index modulo 256 (8), fingerprint of the key, which is odd (15)
 * </pre>
 */
final class SlotHints {
    static final long NO_HINT = 0;

    /** About the size of a row. The table takes 2% of the pages' size. */
    private static final int PAGE_BYTES_PER_HINT = 384;

    private static final int HUGE_PAGE_BYTES = 2 << 20;
    private static final int MIN_BUCKET_COUNT = 1 << 13;
    private static final int BUCKET_HINT_COUNT = 4;
    private static final int BUCKET_BYTES = BUCKET_HINT_COUNT * Long.BYTES;
    private static final int FINGERPRINT_MASK = (1 << 15) - 1;
    private static final int SLOT_SHIFT = 15;
    private static final int SLOT_MASK = 0xFF;
    private static final int OFFSET_SHIFT = 23;
    private static final int OFFSET_MASK = (1 << 15) - 1;
    private static final int PAGE_SHIFT = 38;

    @SuppressWarnings("UnusedVariable") // Keeps the memory allocated.
    private final MemorySegment memory;

    private final long address;
    private final long maxBucketCount;

    /** A table that is larger than the records need would only miss the processor's caches more often. */
    private volatile long bucketCount;

    SlotHints(long capacityBytes, boolean isSimulated) {
        maxBucketCount = Math.clamp(
                capacityBytes / PAGE_BYTES_PER_HINT / BUCKET_HINT_COUNT, 1, isSimulated ? 256 : Long.MAX_VALUE);
        bucketCount = Math.min(maxBucketCount, MIN_BUCKET_COUNT);
        long byteCount = maxBucketCount * BUCKET_BYTES;
        int alignment = byteCount < HUGE_PAGE_BYTES ? BUCKET_BYTES : HUGE_PAGE_BYTES;
        if (alignment == BUCKET_BYTES) {
            memory = Arena.ofAuto().allocate(byteCount, alignment);
        } else {
            var region = new NativeRegion(byteCount + 2L * alignment, Arena.ofAuto());
            region.requestHugePages();
            memory = region.getMemory();
        }
        address = Math.ceilDiv(memory.address(), alignment) * alignment;
    }

    /** Doubles the used part of the table, which loses all hints, if a store of {@code usedBytes} has outgrown it. One thread calls it. */
    void adjustSize(long usedBytes) {
        long requiredCount = usedBytes / PAGE_BYTES_PER_HINT / BUCKET_HINT_COUNT;
        if (requiredCount > bucketCount + bucketCount / 2) {
            bucketCount = Math.min(maxBucketCount, Math.max(requiredCount, 2 * bucketCount));
        }
    }

    /** Returns {@link #NO_HINT} if there is none. */
    long findHint(long keyHash) {
        long bucketAddress = getBucketAddress(keyHash);
        long fingerprint = getFingerprint(keyHash);
        long result = NO_HINT;
        for (int index = 0; index < BUCKET_HINT_COUNT; index++) {
            long hint = NativeMemory.getLong(bucketAddress + (long) index * Long.BYTES);
            // A branch on the position in the bucket would be mispredicted.
            long matchMask = (((hint & FINGERPRINT_MASK) ^ fingerprint) - 1) >> (Long.SIZE - 1);
            result = (result & ~matchMask) | (hint & matchMask);
        }
        return result;
    }

    /** Replaces {@code previousHint}, which {@link #findHint} has returned, by the position of the record at {@code slotIndex}. */
    void updateHint(long keyHash, long previousHint, Leaf leaf, int slotIndex) {
        int recordOffset = leaf.getRecordOffset(slotIndex) & OFFSET_MASK;
        long fingerprint = getFingerprint(keyHash);
        long newHint = (long) leaf.getPageIndex() << PAGE_SHIFT
                | (long) recordOffset << OFFSET_SHIFT
                | (long) (slotIndex & SLOT_MASK) << SLOT_SHIFT
                | fingerprint;
        if (newHint == previousHint) {
            return;
        }
        long bucketAddress = getBucketAddress(keyHash);
        int replacedIndex = (int) ((newHint * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
        for (int index = 0; index < BUCKET_HINT_COUNT; index++) {
            long hint = NativeMemory.getLong(bucketAddress + (long) index * Long.BYTES);
            if (hint == NO_HINT || (hint & FINGERPRINT_MASK) == fingerprint) {
                replacedIndex = index;
                break;
            }
        }
        NativeMemory.setLong(bucketAddress + (long) (replacedIndex & (BUCKET_HINT_COUNT - 1)) * Long.BYTES, newHint);
    }

    static int getPageIndex(long hint) {
        return (int) (hint >>> PAGE_SHIFT);
    }

    static int getRecordOffset(long hint) {
        return (int) (hint >>> OFFSET_SHIFT) & OFFSET_MASK;
    }

    static int getSlotIndex(long hint) {
        return (int) (hint >>> SLOT_SHIFT) & SLOT_MASK;
    }

    long getBucketAddress(long keyHash) {
        return address + Math.unsignedMultiplyHigh(keyHash, bucketCount) * BUCKET_BYTES;
    }

    private static long getFingerprint(long keyHash) {
        return (keyHash & FINGERPRINT_MASK) | 1;
    }
}
