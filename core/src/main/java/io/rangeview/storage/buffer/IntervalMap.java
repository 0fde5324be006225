package io.rangeview.storage.buffer;

import io.rangeview.codec.Checksums;
import io.rangeview.schema.KeyRange;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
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
    private final NavigableMap<byte[], CachedInterval> longScanIntervalsByStart =
            new TreeMap<>(Arrays::compareUnsigned);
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

    /** Appends the records of {@code interval} to {@code output}, unless it is removed, newer than {@code maxEpoch} or damaged. */
    boolean tryLoadRecords(CachedInterval interval, long maxEpoch, PackedRecords output) {
        long epoch = interval.epoch;
        if (epoch > maxEpoch) {
            return false;
        }
        int byteCount = interval.byteCount;
        int checksum = interval.checksum;
        output.reserveBytes(byteCount);
        pool.loadBytes(interval.blocks, byteCount, output.getArray(), output.getByteCount());
        VarHandle.loadLoadFence();
        if (interval.isRemoved
                || interval.epoch != epoch
                || Checksums.computeCrc32c(output.getArray(), output.getByteCount(), byteCount) != checksum) {
            return false;
        }
        output.indexAppendedBytes(byteCount);
        return true;
    }

    /** Replaces the records of {@code interval}, unless that needs a split or an eviction. */
    boolean tryRewriteRecords(CachedInterval interval, PackedRecords records, long epoch) {
        int byteCount = records.getByteCount();
        if (interval.isRemoved
                || byteCount > MAX_INTERVAL_BYTES
                || BlockPool.countBlocks(byteCount) - BlockPool.countBlocks(interval.byteCount)
                        > pool.getFreeBlockCount()) {
            return false;
        }
        interval.epoch = CachedInterval.REWRITING_EPOCH;
        freeRecords(interval);
        storeRecords(interval, epoch, records.getArray(), 0, byteCount);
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
                var interval = new CachedInterval(
                        intervalKeys, BlockPool.countBlocks(Math.max(byteCount, MAX_INTERVAL_BYTES)), isFromLongScan);
                freeHeapBytes -= estimateHeapBytes(intervalKeys);
                storeRecords(interval, epoch, records.getArray(), offset, byteCount);
                intervalsByStart.put(start, interval);
                if (isFromLongScan) {
                    longScanIntervalsByStart.put(start, interval);
                }
                interval.unreadRewriteCount = unreadRewriteCount;
            }
            start = end;
        } while (index < records.getRecordCount());
    }

    /** Does nothing if {@code interval} has been removed. */
    void removeInterval(CachedInterval interval) {
        if (!interval.isRemoved) {
            interval.isRemoved = true;

            intervalsByStart.remove(interval.keys.start());
            if (interval.isFromLongScan) {
                longScanIntervalsByStart.remove(interval.keys.start());
            }
            freeHeapBytes += estimateHeapBytes(interval.keys);
            freeRecords(interval);
        }
    }

    @Override
    public void close() {
        intervalsByStart.clear();
        pool.close();
    }

    private void storeRecords(CachedInterval interval, long epoch, byte[] bytes, int offset, int byteCount) {
        pool.storeBytes(bytes, offset, byteCount, interval.blocks);
        interval.byteCount = byteCount;
        interval.checksum = Checksums.computeCrc32c(bytes, offset, byteCount);
        interval.epoch = epoch;
        longScanBytes += interval.isFromLongScan ? byteCount : 0;
        updateUsedBytes();
    }

    /** The caller has made {@code interval} unreadable. */
    private void freeRecords(CachedInterval interval) {
        VarHandle.storeStoreFence();
        pool.freeBlocks(interval.blocks, interval.byteCount);
        longScanBytes -= interval.isFromLongScan ? interval.byteCount : 0;
        updateUsedBytes();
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
