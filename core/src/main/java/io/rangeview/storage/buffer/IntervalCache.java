package io.rangeview.storage.buffer;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.CacheUsage;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.resident.ScanAdmissionPolicy;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Key intervals of {@link Family#ROWS} that scans have read, with all their flushed records merged and packed. A scan of cached
 * keys does not touch RocksDB, and no flush or compaction makes it miss. Bulk scans, such as those of a scrub, bypass the
 * cache. Thread-safe. See journal/design/interval-cache.md.
 *
 * <p>The epoch advances twice in each flush: before RocksDB gets any of the buffer, and once it has all of it. Invariants:
 *
 * <ul>
 *   <li>An interval equals RocksDB's records, except for the keys of a buffer that every new snapshot still merges over it.
 *   <li>A scan adds records only in the epoch of its snapshot, so a slow scan cannot add outdated ones.
 *   <li>A scan reads no interval that was added or rewritten in a later epoch than that of its snapshot.
 * </ul>
 */
final class IntervalCache implements AutoCloseable {
    /** The most bytes that one scan adds, or that a flush makes of one interval. */
    static final int MAX_ADDED_BYTES = 512 << 10;

    private static final int MAX_SPARE_BUFFER_COUNT = 8;
    private static final int MAX_SPARE_BUFFER_BYTES = 384 << 10;

    /** Guards the changes of {@code intervals}, {@code epoch} and {@code isClosed}. */
    private final ReentrantLock lock = new ReentrantLock();

    private final long capacityBytes;
    private final IntervalMap intervals;
    private final AtomicLong hitCount = new AtomicLong();
    private final AtomicLong missCount = new AtomicLong();
    private final ScanAdmissionPolicy admissionPolicy;
    private final Queue<PackedRecords> spareBuffers = new ArrayBlockingQueue<>(MAX_SPARE_BUFFER_COUNT);
    private volatile long epoch;
    private boolean isClosed;

    /** A {@code capacityBytes} of 0 caches nothing. */
    IntervalCache(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        this.intervals = new IntervalMap(capacityBytes);
        this.admissionPolicy = new ScanAdmissionPolicy(capacityBytes);
    }

    /** Returns a snapshot of RocksDB, from {@code opener}, whose scans use this cache. */
    StoreSnapshot openSnapshot(Supplier<StoreSnapshot> opener) {
        long snapshotEpoch = epoch;
        StoreSnapshot snapshot = opener.get();
        return capacityBytes == 0 ? snapshot : new CachingSnapshot(this, snapshotEpoch, snapshot);
    }

    /** The flush thread calls this before it writes a buffer to RocksDB. */
    void beginFlush() {
        advanceEpoch();
    }

    /** The flush thread calls this when RocksDB's snapshots have all of {@code buffer}, and readers still merge it. */
    void applyBuffer(WriteBuffer buffer) {
        new IntervalUpdater(intervals, lock, buffer, advanceEpoch()).updateIntervals();
    }

    /** Call this after RocksDB has got records in {@code keys} that were in no buffer. No flush may be running. */
    void invalidateKeys(KeyRange keys) {
        lock.lock();
        try {
            advanceEpoch();
            CachedInterval interval = isClosed ? null : intervals.findLowestInterval(keys);
            while (interval != null) {
                intervals.removeInterval(interval);
                interval = intervals.findLowestInterval(keys);
            }
        } finally {
            lock.unlock();
        }
    }

    IntervalMap getIntervals() {
        return intervals;
    }

    void recordHit() {
        hitCount.incrementAndGet();
    }

    /** Counts a scan that has read RocksDB, and returns whether it should add what it has read there. */
    boolean recordMiss(ScanAdmissionPolicy.Miss miss) {
        missCount.incrementAndGet();
        return admissionPolicy.shouldAdmit(
                miss, miss.isLong() ? intervals.getUsedBytes() : intervals.getShortScanBytes());
    }

    /** Returns an empty list. Reusing it costs less than growing a new one. */
    PackedRecords takeBuffer() {
        return Objects.requireNonNullElseGet(spareBuffers.poll(), PackedRecords::new);
    }

    void returnBuffer(PackedRecords buffer) {
        if (buffer.getArray().length <= MAX_SPARE_BUFFER_BYTES) {
            buffer.removeAllRecords();
            spareBuffers.offer(buffer);
        }
    }

    /**
     * Adds all {@code records} that a snapshot of {@code snapshotEpoch} has in {@code keys}. It adds nothing instead of waiting
     * for the lock, because the flush that holds it has a low priority.
     */
    void offerRecords(KeyRange keys, PackedRecords records, long snapshotEpoch, boolean isLongScan) {
        if (lock.tryLock()) {
            try {
                if (snapshotEpoch == epoch && !isClosed) {
                    intervals.addRecords(keys, records, snapshotEpoch, 0, isLongScan);
                }
            } finally {
                lock.unlock();
            }
        }
    }

    long getCapacityBytes() {
        return capacityBytes;
    }

    CacheUsage getUsage() {
        return new CacheUsage(hitCount.get(), missCount.get(), intervals.getUsedBytes());
    }

    /** Frees the memory, after the last flush. Open snapshots add nothing afterwards. */
    @Override
    public void close() {
        lock.lock();
        try {
            isClosed = true;
            intervals.close();
        } finally {
            lock.unlock();
        }
    }

    private long advanceEpoch() {
        lock.lock();
        try {
            long nextEpoch = epoch + 1;
            epoch = nextEpoch;
            return nextEpoch;
        } finally {
            lock.unlock();
        }
    }
}
