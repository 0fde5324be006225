package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.CacheUsage;
import io.rangeview.storage.DiskTier;
import io.rangeview.storage.Family;
import io.rangeview.storage.KeyBatch;
import io.rangeview.storage.ResidentAccess.LoadCallback;
import io.rangeview.storage.ResidentAccess.Lookup;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.resident.LeafTree.CachePolicy;
import io.rangeview.storage.resident.LoadInstaller.LoadSource;
import io.rangeview.storage.resident.RecordFinder.Outcome;
import io.rangeview.storage.resident.TierCursor.Recording;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the latest version of single keys, and fills the cache from the tier. Thread-safe.
 *
 * <p>Such a read searches the leaf, then the range deletions, and then takes the tier's snapshot. In another order, a checkpoint and an
 * eviction in between could make it miss the newest version in both.
 */
final class TierLoader {
    /** The disk is awaited once for each row, so this bounds the duration of a prefetch. */
    private static final int MAX_PREFETCHED_ROW_COUNT = 64;

    /** A read from the page cache is faster. */
    private static final long SLOW_READ_NANOS = TimeUnit.MICROSECONDS.toNanos(150);

    private static final double MIN_SLOW_READ_FRACTION = 0.25;
    private static final double SMOOTHING_FACTOR = 1.0 / 128;

    /** Loads end once about 99% of their keys are resident. */
    private static final int HITS_PER_FAST_READ = 32;

    private final ResidentMemory memory;
    private final DiskTier tier;
    private final LoadInstaller installer;
    private final ScanAdmissionPolicy admissionPolicy;

    /** The first bounds of the recent scans that have read the tier before their first row. */
    private final RecentKeys recentHeadMisses;

    private final LongSupplier nanoClock;
    private final Evictor evictor;
    private final long initialCapacityBytes;

    /** A store that is read by scans counts only those. A single row costs a fraction of a scan, and is seldom read twice. */
    private final boolean countsPointReads;

    private final LongAdder hitCount = new LongAdder();
    private final LongAdder missCount = new LongAdder();

    /** Concurrent readers may lose an update. */
    private volatile double slowReadFraction;

    TierLoader(ResidentMemory memory, DiskTier tier, Evictor evictor, LongSupplier nanoClock) {
        this.memory = memory;
        this.tier = tier;
        this.installer = new LoadInstaller(memory, evictor);
        this.initialCapacityBytes = Math.max(1, memory.pool().getCapacityBytes());
        this.admissionPolicy = new ScanAdmissionPolicy(initialCapacityBytes);
        this.recentHeadMisses = new RecentKeys(initialCapacityBytes);
        this.nanoClock = nanoClock;
        this.evictor = evictor;
        this.countsPointReads = memory.getTree(Family.ROWS).getPolicy() == CachePolicy.BY_KEY;
    }

    /** See {@link io.rangeview.storage.ResidentAccess#findRecord}. {@code buffer} and {@code slice} are scratch space. */
    Lookup findRecord(Family family, ByteSlice key, ByteWriter value, byte[] buffer, ByteSlice slice) {
        if (memory.getTree(family).getPolicy() == CachePolicy.NONE) {
            return Lookup.NOT_RESIDENT;
        }
        Outcome outcome = findLatest(family, key, buffer, slice);
        if (outcome == Outcome.UNKNOWN) {
            return Lookup.NOT_RESIDENT;
        }
        recordPointHit(family);
        if (outcome == Outcome.ABSENT) {
            return Lookup.ABSENT;
        }
        value.writeRaw(slice.getArray(), slice.getOffset(), slice.getLength());
        return Lookup.FOUND;
    }

    byte @Nullable [] readLatest(Family family, byte[] key) {
        var keySlice = new ByteSlice(key);
        var value = new ByteSlice(RecordFormat.NO_BYTES);
        if (memory.getTree(family).getPolicy() == CachePolicy.NONE) {
            return readUncached(family, key, keySlice, value);
        }
        Outcome outcome = findLatest(family, keySlice, RecordFormat.NO_BYTES, value);
        if (outcome != Outcome.UNKNOWN) {
            recordPointHit(family);
            return outcome == Outcome.ABSENT ? null : RecordFinder.takeValue(value);
        }
        try (TierSnapshot snapshot = tier.getSnapshot()) {
            return loadRecord(snapshot, family, key);
        }
    }

    /** Reads a record from {@code snapshot}, and caches it. */
    byte @Nullable [] loadRecord(TierSnapshot snapshot, Family family, byte[] key) {
        long startNanos = nanoClock.getAsLong();
        byte[] value = snapshot.get(family, key);
        if (family == Family.ROWS) {
            recordRowReads(1, startNanos);
        }
        installer.installRecord(new LoadSource(snapshot), family, new ByteSlice(key), value);
        return value;
    }

    /** Returns the value of a resident record in an array that the caller owns. */
    byte[] takeValue(TierSnapshot snapshot, Family family, byte[] key, ByteSlice value) {
        byte[] array = RecordFinder.takeValue(value);
        return family == Family.LARGE_CELLS && snapshot.isReference(array)
                ? snapshot.resolveLargeCell(key, array)
                : array;
    }

    void prefetchRows(List<byte[]> keys) {
        List<byte[]> missingKeys = new ArrayList<>();
        for (byte[] key : keys) {
            if (missingKeys.size() < MAX_PREFETCHED_ROW_COUNT && !isRowResident(new ByteSlice(key))) {
                missingKeys.add(key);
            }
        }
        if (!missingKeys.isEmpty()) {
            try (TierSnapshot snapshot = tier.getSnapshot()) {
                long startNanos = nanoClock.getAsLong();
                List<byte @Nullable []> values = snapshot.readRows(missingKeys);
                recordRowReads(missingKeys.size(), startNanos);
                installRows(new LoadSource(snapshot), missingKeys, values);
            } catch (StorageException _) {
                // The read that needs a row reports the failure, for its own range.
            }
        }
    }

    /** See {@link io.rangeview.storage.ResidentAccess#loadKeys}. {@code missingKeys} is scratch space. */
    void loadRows(KeyBatch keys, KeyBatch missingKeys, LoadCallback callback) {
        missingKeys.clearKeys();
        GroupSearch.prefetchRecords(memory.getTree(Family.ROWS), keys);
        List<byte[]> loadedKeys = new ArrayList<>();
        var key = new ByteSlice(RecordFormat.NO_BYTES);
        for (int index = 0; index < keys.getKeyCount(); index++) {
            if (!isRowResident(keys.getKey(index, key))) {
                missingKeys.addKey(key.getArray(), key.getOffset(), key.getLength());
                loadedKeys.add(key.toByteArray());
            }
        }
        slowReadFraction *= Math.pow(1 - SMOOTHING_FACTOR / HITS_PER_FAST_READ, keys.getKeyCount() - loadedKeys.size());
        if (loadedKeys.isEmpty()) {
            callback.handleLoadEnd(null);
            return;
        }
        TierSnapshot snapshot = tier.getSnapshot();
        var source = new LoadSource(snapshot);
        long startNanos = nanoClock.getAsLong();
        snapshot.queueRowReads(missingKeys, new TierSnapshot.ReadCallback() {
            @Override
            public void handleValues(List<byte @Nullable []> values) {
                snapshot.close();
                // The rows of a queued read all wait for the whole batch.
                loadedKeys.forEach(_ -> recordRowReads(1, startNanos));
                StorageException failure = null;
                try {
                    installRows(source, loadedKeys, values);
                } catch (StorageException exception) {
                    failure = exception;
                }
                callback.handleLoadEnd(failure);
            }

            @Override
            public void handleFailure(StorageException failure) {
                snapshot.close();
                callback.handleLoadEnd(failure);
            }
        });
    }

    void recordPointHit(Family family) {
        if (family == Family.ROWS && countsPointReads) {
            hitCount.increment();
        }
    }

    void recordScanHit(Scan scan) {
        if (isCounted(scan)) {
            hitCount.increment();
        }
    }

    /** Notes that a scan reads the tier before its first row, and returns whether a recent one from {@code firstBound} did too. */
    boolean recordHeadMiss(byte[] firstBound) {
        return recentHeadMisses.recordKey(firstBound);
    }

    /** Returns whether the scan's rows should be cached. */
    boolean recordScanMiss(ScanAdmissionPolicy.Miss miss) {
        missCount.increment();
        // The used pages do not tell whether the cache is full: many hold unflushed writes, or are not packed yet.
        return admissionPolicy.shouldAdmit(miss, evictor.hasEvictedLately(miss.isLong()) ? initialCapacityBytes : 0);
    }

    /** Caches what the scan of {@code miss} has read. */
    void installScan(
            TierSnapshot snapshot, ScanAdmissionPolicy.Miss miss, List<Recording> recordings, boolean isReversed) {
        for (Recording recording : recordings) {
            installInterval(snapshot, recording, isReversed);
            if (miss.isLong()) {
                evictor.recordLongScan(recording.keys());
            }
        }
    }

    void installInterval(TierSnapshot snapshot, Recording recording, boolean isReversed) {
        if (memory.health().isUsable()) {
            installer.installInterval(new LoadSource(snapshot), recording.keys(), recording.rows(), isReversed);
        }
    }

    boolean hasSlowReads() {
        return slowReadFraction >= MIN_SLOW_READ_FRACTION;
    }

    CacheUsage getUsage() {
        return new CacheUsage(hitCount.sum(), missCount.sum(), memory.pool().getUsedBytes());
    }

    private Outcome findLatest(Family family, ByteSlice key, byte[] buffer, @Nullable ByteSlice value) {
        StoreState state = memory.getState();
        var view = new ReadView(ReadView.LATEST_EPOCH, state.tier().evictableEpoch(), !state.isBypassed(family, key));
        Outcome outcome = RecordFinder.findRecord(memory, memory.getTree(family), key, view, buffer, value);
        if (outcome != Outcome.UNKNOWN) {
            return outcome;
        }
        // No write after such a deletion can have been evicted before the search.
        state = memory.getState();
        return state.isKeyDeleted(family, key, state.tier().evictableEpoch(), ReadView.LATEST_EPOCH)
                ? Outcome.ABSENT
                : Outcome.UNKNOWN;
    }

    private boolean isRowResident(ByteSlice key) {
        return findLatest(Family.ROWS, key, RecordFormat.NO_BYTES, null) != Outcome.UNKNOWN;
    }

    /** Takes the tier's snapshot first, because only one from before the search can resolve a resident reference. */
    private byte @Nullable [] readUncached(Family family, byte[] key, ByteSlice keySlice, ByteSlice value) {
        while (true) {
            memory.health().checkUsable();
            try (TierSnapshot snapshot = tier.getSnapshot()) {
                var view = new ReadView(ReadView.LATEST_EPOCH, snapshot.getEpoch(), false);
                Outcome outcome = RecordFinder.findRecord(
                        memory, memory.getTree(family), keySlice, view, RecordFormat.NO_BYTES, value);
                if (outcome != Outcome.UNKNOWN) {
                    return outcome == Outcome.ABSENT ? null : takeValue(snapshot, family, key, value);
                }
                StoreState state = memory.getState();
                if (state.tier().evictableEpoch() <= snapshot.getEpoch()) {
                    return state.isKeyDeleted(family, keySlice, snapshot.getEpoch(), ReadView.LATEST_EPOCH)
                            ? null
                            : snapshot.get(family, key);
                }
            }
        }
    }

    private void installRows(LoadSource source, List<byte[]> keys, List<byte @Nullable []> values) {
        for (int index = 0; index < keys.size(); index++) {
            installer.installRecord(source, Family.ROWS, new ByteSlice(keys.get(index)), values.get(index));
        }
    }

    private boolean isCounted(Scan scan) {
        return countsPointReads || !new KeyRange(scan.start(), scan.end()).isSingleKey();
    }

    private void recordRowReads(int rowCount, long startNanos) {
        missCount.add(countsPointReads ? rowCount : 0);
        boolean isSlow = (nanoClock.getAsLong() - startNanos) / rowCount >= SLOW_READ_NANOS;
        double fraction = slowReadFraction;
        slowReadFraction = fraction + SMOOTHING_FACTOR * ((isSlow ? 1 : 0) - fraction);
    }
}
