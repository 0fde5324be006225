package io.rangeview.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The suffix of the log that is in memory: a ring buffer of the entries in {@code [firstIndex, endIndex)}. */
final class EntryCache {
    private static final int INITIAL_CAPACITY = 16;

    private @Nullable Entry[] ring = new Entry[INITIAL_CAPACITY];
    private long firstIndex;
    private long endIndex;
    private long byteCount;

    EntryCache(long nextIndex) {
        firstIndex = nextIndex;
        endIndex = nextIndex;
    }

    long getFirstIndex() {
        return firstIndex;
    }

    long getByteCount() {
        return byteCount;
    }

    Entry getEntry(long index) {
        return Objects.requireNonNull(ring[getSlot(index)]);
    }

    /** Returns entries of {@code [fromIndex, toIndex]}: the first, and further ones within {@code maxBytes}. */
    List<Entry> getEntries(long fromIndex, long toIndex, long maxBytes) {
        List<Entry> entries = new ArrayList<>(Math.clamp(toIndex - fromIndex + 1, 0, 256));
        long totalBytes = 0;
        for (long index = fromIndex; index <= toIndex; index++) {
            Entry entry = getEntry(index);
            totalBytes += entry.getByteCount();
            if (totalBytes > maxBytes && index > fromIndex) {
                break;
            }
            entries.add(entry);
        }
        return entries;
    }

    void append(Entry entry) {
        if (endIndex - firstIndex == ring.length) {
            doubleCapacity();
        }
        ring[getSlot(endIndex++)] = entry;
        byteCount += entry.getByteCount();
    }

    void evictFirst() {
        clearSlot(firstIndex++);
    }

    /** Drops the entries from {@code index} on, so that the next entry has {@code index}. */
    void truncateFrom(long index) {
        while (endIndex > Math.max(index, firstIndex)) {
            clearSlot(--endIndex);
        }
        firstIndex = Math.min(firstIndex, index);
        endIndex = index;
    }

    void reset(long nextIndex) {
        ring = new Entry[INITIAL_CAPACITY];
        firstIndex = nextIndex;
        endIndex = nextIndex;
        byteCount = 0;
    }

    private void clearSlot(long index) {
        byteCount -= getEntry(index).getByteCount();
        ring[getSlot(index)] = null;
    }

    private int getSlot(long index) {
        return (int) index & (ring.length - 1);
    }

    private void doubleCapacity() {
        @Nullable Entry[] largerRing = new Entry[ring.length * 2];
        for (long index = firstIndex; index < endIndex; index++) {
            largerRing[(int) index & (largerRing.length - 1)] = getEntry(index);
        }
        ring = largerRing;
    }
}
