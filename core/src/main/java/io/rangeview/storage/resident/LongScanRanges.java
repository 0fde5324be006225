package io.rangeview.storage.resident;

import io.rangeview.schema.KeyRange;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The key ranges that long scans have cached. They save the fewest seeks for each byte, so the {@link Evictor} takes them first. Thread-safe. */
final class LongScanRanges {
    /** Bounds the heap of the ranges, with keys of the usual size, to under 1% of the capacity. The CLOCK hand evicts the rows of further ones. */
    private static final int CAPACITY_BYTES_PER_RANGE = 32 << 10;

    private static final int MAX_BOUND_BYTES = 512;

    private final TreeMap<byte[], byte[]> endsByStart = new TreeMap<>(Arrays::compareUnsigned);
    private final PagePool pool;
    private byte[] lastStart = RecordFormat.NO_BYTES;

    LongScanRanges(PagePool pool) {
        this.pool = pool;
    }

    synchronized void addRange(KeyRange keys) {
        if (endsByStart.size() < pool.getAvailableBytes() / CAPACITY_BYTES_PER_RANGE
                && keys.start().length + keys.end().length <= MAX_BOUND_BYTES) {
            endsByStart.put(keys.start(), keys.end());
        }
    }

    /** Removes and returns the next range, if any. It cycles through the keys, so that the remaining ranges stay adjacent. */
    synchronized @Nullable KeyRange pollRange() {
        Map.Entry<byte[], byte[]> entry = endsByStart.higherEntry(lastStart);
        entry = entry == null ? endsByStart.firstEntry() : entry;
        if (entry == null) {
            return null;
        }
        lastStart = entry.getKey();
        endsByStart.remove(lastStart);
        return new KeyRange(lastStart, entry.getValue());
    }
}
