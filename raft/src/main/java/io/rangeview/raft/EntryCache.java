package io.rangeview.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The suffix of the log that is in memory: a ring buffer of the entries in {@code [firstIndex, endIndex)}. */
final class EntryCache {
    private static final int INITIAL_CAPACITY = 16;

    private @Nullable Entry[] ring = new Entry[INITIAL_CAPACITY];

    /** For each slot, the sum of the sizes of all earlier entries. Sizes thus need no visit to an entry, which is mostly a cache miss. */
    private long[] startOffsets = new long[INITIAL_CAPACITY];

    private long firstIndex;
    private long endIndex;
    private long endOffset;

    EntryCache(long nextIndex) {
        firstIndex = nextIndex;
        endIndex = nextIndex;
    }

    long getFirstIndex() {
        return firstIndex;
    }

    long getByteCount() {
        return endOffset - getOffset(firstIndex);
    }

    /** Returns the size of the cached entries in {@code [fromIndex, toIndex]}. */
    long countBytes(long fromIndex, long toIndex) {
        long startIndex = Math.max(fromIndex, firstIndex);
        return startIndex > toIndex ? 0 : getOffset(toIndex + 1) - getOffset(startIndex);
    }

    /** Returns entries of {@code [fromIndex, toIndex]}: the first, and further ones within {@code maxBytes}. */
    List<Entry> getEntries(long fromIndex, long toIndex, long maxBytes) {
        List<Entry> entries = new ArrayList<>(Math.clamp(toIndex - fromIndex + 1, 0, 256));
        long startOffset = getOffset(fromIndex);
        for (long index = fromIndex; index <= toIndex; index++) {
            if (index > fromIndex && getOffset(index + 1) - startOffset > maxBytes) {
                break;
            }
            entries.add(Objects.requireNonNull(ring[getSlot(index)]));
        }
        return entries;
    }

    void append(Entry entry) {
        if (endIndex - firstIndex == ring.length) {
            doubleCapacity();
        }
        int slot = getSlot(endIndex++);
        ring[slot] = entry;
        startOffsets[slot] = endOffset;
        endOffset += entry.getByteCount();
    }

    void evictFirst() {
        ring[getSlot(firstIndex++)] = null;
    }

    /** Drops the entries from {@code index} on, so that the next entry has {@code index}. */
    void truncateFrom(long index) {
        while (endIndex > Math.max(index, firstIndex)) {
            int slot = getSlot(--endIndex);
            ring[slot] = null;
            endOffset = startOffsets[slot];
        }
        firstIndex = Math.min(firstIndex, index);
        endIndex = index;
    }

    void reset(long nextIndex) {
        ring = new Entry[INITIAL_CAPACITY];
        startOffsets = new long[INITIAL_CAPACITY];
        firstIndex = nextIndex;
        endIndex = nextIndex;
    }

    private long getOffset(long index) {
        return index >= endIndex ? endOffset : startOffsets[getSlot(index)];
    }

    private int getSlot(long index) {
        return (int) index & (ring.length - 1);
    }

    private void doubleCapacity() {
        @Nullable Entry[] largerRing = new Entry[ring.length * 2];
        long[] largerOffsets = new long[largerRing.length];
        for (long index = firstIndex; index < endIndex; index++) {
            int slot = (int) index & (largerRing.length - 1);
            largerRing[slot] = ring[getSlot(index)];
            largerOffsets[slot] = startOffsets[getSlot(index)];
        }
        ring = largerRing;
        startOffsets = largerOffsets;
    }
}
