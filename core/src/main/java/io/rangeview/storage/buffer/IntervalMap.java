package io.rangeview.storage.buffer;

import java.util.TreeMap;
import io.rangeview.codec.Checksums;
import io.rangeview.schema.KeyRange;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The memory of an {@link IntervalCache}: disjoint intervals in key order. One thread at a time adds and removes them, and
 * readers take no lock.
 *
 * <p>Eviction cycles through the keys and ignores use. A scan that misses any key pays for a seek in every sorted run, so
 * evicting single unused intervals would make their neighbors worthless. The intervals of long scans save the fewest seeks for each byte, so a short scan evicts
 * those first. A long scan evicts any, so that the cache follows a workload that changes.
 */
final class IntervalMap implements AutoCloseable {
    /** A reader copies whole intervals, and a flush rewrites them. */
    static final int MAX_INTERVAL_BYTES = 16 << 10;

    private static final int HEAP_BYTES_PER_INTERVAL = 224;
    private static final int NATIVE_BYTES_PER_HEAP_BYTE = 16;

    private final NavigableMap<byte[], CachedInterval> intervalsByStart =
            new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
    private final NavigableMap<byte[], CachedInterval> longScanIntervalsByStart = new TreeMap<>(Arrays::compareUnsigned);
private final BlockPool pool;
    private final long capacityBytes;
    private long freeHeapBytes;
    private byte[] nextEvictedKey = {};
    private long longScanBytes;
private volatile long usedBytes;
private volatile long shortScanBytes;

    /** The index takes up to a sixteenth of {@code capacityBytes} from the heap. */
    IntervalMap(long capacityBytes) {
        this.pool = new BlockPool(capacityBytes);
        this.capacityBytes = capacityBytes;
        this.freeHeapBytes = capacityBytes / NATIVE_BYTES_PER_HEAP_BYTE;
    }

    /** Returns the used part of the capacity, by native memory or by the index, whichever is fuller. */
    long getUsedBytes() {
        return usedBytes;
    }

    /** Returns {@link #getUsedBytes} without the records of long scans. */
long getShortScanBytes() {
return shortScanBytes;
}

/** Iterates in key order, over at least those intervals that exist throughout the iteration. */
    Iterable<CachedInterval> listIntervals() {
        return intervalsByStart.values();
    }

    /** Returns the lowest interval that overlaps {@code keys}, which is not empty, or null. */
    @Nullable
    CachedInterval findLowestInterval(KeyRange keys) {
        CachedInterval interval = filterByOverlap(intervalsByStart.floorEntry(keys.start()), keys);
        return interval == null ? filterByOverlap(intervalsByStart.higherEntry(keys.start()), keys) : interval;
    }

    /** Returns the highest interval that overlaps {@code keys}, which is not empty, or null. */
    @Nullable
    CachedInterval findHighestInterval(KeyRange keys) {
        return filterByOverlap(intervalsByStart.lowerEntry(keys.end()), keys);
    }

    /** Appends the records of {@code interval} to {@code output}, unless it has been removed or its memory is damaged. */
    boolean tryLoadRecords(CachedInterval interval, PackedRecords output) {
        output.reserveBytes(interval.byteCount);
        pool.loadBytes(interval.blocks, interval.byteCount, output.getArray(), output.getByteCount());
        VarHandle.loadLoadFence();
        if (interval.isRemoved
                || Checksums.computeCrc32c(output.getArray(), output.getByteCount(), interval.byteCount)
                        != interval.checksum) {
            return false;
        }
        output.indexAppendedBytes(interval.byteCount);
        return true;
    }

    /** Adds {@code records}, which are all those of {@code keys} in ascending order, unless any of {@code keys} is cached. */
    void addRecords(KeyRange keys, PackedRecords records, long epoch, int unreadRewriteCount, boolean isFromLongScan) {
        if (findLowestInterval(keys) != null) {
            return;
        }
        int intervalCount = Math.max(1, Math.ceilDiv(records.getByteCount(), MAX_INTERVAL_BYTES));
        int targetBytes = Math.ceilDiv(records.getByteCount(), intervalCount);
        byte[] start = keys.start();
        int index = 0;
        do {
            int offset = records.getOffset(index);
            while (index < records.getRecordCount() && records.getOffset(index) - offset < targetBytes) {
                index++;
            }
            byte[] end = index < records.getRecordCount() ? records.copyKey(index) : keys.end();
            KeyRange intervalKeys = new KeyRange(start, end);
            int byteCount = records.getOffset(index) - offset;
            if (tryFreeMemory(byteCount, estimateHeapBytes(intervalKeys), isFromLongScan)) {
                CachedInterval interval = addInterval(intervalKeys, epoch, records.getArray(), offset, byteCount, isFromLongScan);
                interval.unreadRewriteCount = unreadRewriteCount;
            }
            start = end;
        } while (index < records.getRecordCount());
    }

    /** Does nothing if {@code interval} has been removed. */
    void removeInterval(CachedInterval interval) {
        if (!interval.isRemoved) {
            interval.isRemoved = true;
            VarHandle.storeStoreFence();
            intervalsByStart.remove(interval.keys.start());
            if (interval.isFromLongScan) {
longScanIntervalsByStart.remove(interval.keys.start());
longScanBytes -= interval.byteCount;
}
pool.freeBlocks(interval.blocks);
            freeHeapBytes += estimateHeapBytes(interval.keys);
            updateUsedBytes();
        }
    }

    @Override
    public void close() {
        intervalsByStart.clear();
        pool.close();
    }

    private CachedInterval addInterval(KeyRange keys, long epoch, byte[] bytes, int offset, int byteCount, boolean isFromLongScan) {
        int[] blocks = pool.storeBytes(bytes, offset, byteCount);
        int checksum = Checksums.computeCrc32c(bytes, offset, byteCount);
        CachedInterval interval = new CachedInterval(keys, epoch, blocks, byteCount, checksum, isFromLongScan);
if (isFromLongScan) {
longScanIntervalsByStart.put(keys.start(), interval);
longScanBytes += byteCount;
}
        intervalsByStart.put(keys.start(), interval);
        freeHeapBytes -= estimateHeapBytes(keys);
        updateUsedBytes();
        return interval;
    }

    private boolean tryFreeMemory(int nativeBytes, long heapBytes, boolean isForLongScan) {
        while (pool.getFreeBytes() < nativeBytes || freeHeapBytes < heapBytes) {
            if (intervalsByStart.isEmpty()) {
                return false;
            }
            if (!isForLongScan && !longScanIntervalsByStart.isEmpty()) {
removeInterval(longScanIntervalsByStart.firstEntry().getValue());
continue;
}
Map.Entry<byte[], CachedInterval> nextEntry = intervalsByStart.ceilingEntry(nextEvictedKey);
            CachedInterval victim = (nextEntry == null ? intervalsByStart.firstEntry() : nextEntry).getValue();
            nextEvictedKey = victim.keys.end();
            removeInterval(victim);
        }
        return true;
    }

    private void updateUsedBytes() {
        usedBytes = capacityBytes - Math.min(pool.getFreeBytes(), freeHeapBytes * NATIVE_BYTES_PER_HEAP_BYTE);
shortScanBytes = usedBytes - longScanBytes;
    }

    private static @Nullable CachedInterval filterByOverlap(
            Map.@Nullable Entry<byte[], CachedInterval> entry, KeyRange keys) {
        return entry == null || entry.getValue().keys.intersect(keys).isEmpty() ? null : entry.getValue();
    }

    private static long estimateHeapBytes(KeyRange keys) {
        return (long) HEAP_BYTES_PER_INTERVAL + keys.start().length + keys.end().length;
    }
}
