package io.rangeview.storage.resident;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.DiskTier;
import io.rangeview.storage.Family;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.resident.TierCursor.Recording;
import java.util.List;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Caches all rows with a sequential scan, which costs a fraction of a miss for each row. It sets the gap flags too, so an insert needs no read
 * either. A scan starts when rows miss although none is evicted, as after a start, a replica move or a shortage of memory. It ends at the
 * first eviction. One thread ticks it.
 */
final class CacheWarmer {
    private static final Logger LOGGER = LoggerFactory.getLogger(CacheWarmer.class);

    /** A node with few writes keeps its memory small. */
    private static final long MIN_MISS_COUNT = 10_000;

    /** A miss costs more than a scan of this many bytes. So repeated scans cost less than the misses that start them. */
    private static final int SCANNED_BYTES_PER_MISS = 4 << 10;

    private static final long MAX_STEP_BYTES = 8 << 20;
    private static final long MAX_LOAD_BYTES = 256 << 10;

    /** A larger step would outrun the growth of the capacity. */
    private static final int CAPACITY_BYTES_PER_STEP_BYTE = 64;

    /** Ends the scan of rows that are too large to cache. */
    private static final int MAX_READ_BYTES_PER_CACHE_BYTE = 4;

    private final PagePool pool;
    private final DiskTier tier;
    private final TierLoader loader;
    private final Evictor evictor;
    private final Executor executor;

    // A running step owns the fields after this one.
    private volatile boolean isStepRunning;
    private boolean isScanning;
    private long nextScanMissCount = MIN_MISS_COUNT;
    private long evictionCount;
    private byte[] nextKey = RecordFormat.NO_BYTES;
    private long scannedBytes;

    /** The tasks of {@code executor} block on the disk. */
    CacheWarmer(PagePool pool, DiskTier tier, TierLoader loader, Evictor evictor, Executor executor) {
        this.pool = pool;
        this.tier = tier;
        this.loader = loader;
        this.evictor = evictor;
        this.executor = executor;
    }

    /** Caches the first rows, and so the absence of all others if the tier has few. It blocks on the disk, and precedes the first tick. */
    void loadFirstRows() {
        runStep(1);
    }

    void handleTick() {
        if (isStepRunning) {
            return;
        }
        long missCount = loader.getUsage().missCount();
        if (!isScanning && missCount >= nextScanMissCount) {
            isScanning = evictor.getEvictionCount() == evictionCount;
            evictionCount = evictor.getEvictionCount();
            nextScanMissCount = missCount + MIN_MISS_COUNT;
            scannedBytes = 0;
        }
        if (isScanning) {
            isStepRunning = true;
            executor.execute(
                    () -> runStep(Math.min(MAX_STEP_BYTES, pool.getCapacityBytes() / CAPACITY_BYTES_PER_STEP_BYTE)));
        }
    }

    private void runStep(long stepBytes) {
        boolean continues = false;
        try {
            long endBytes = scannedBytes + stepBytes;
            do {
                continues = loadNextRows()
                        && scannedBytes < MAX_READ_BYTES_PER_CACHE_BYTE * pool.getCapacityBytes()
                        && evictor.getEvictionCount() == evictionCount;
            } while (continues && scannedBytes < endBytes);
        } catch (StorageException exception) {
            continues = false;
            LOGGER.warn("Cannot load the row cache: {}", exception.toString());
        } finally {
            if (!continues) {
                isScanning = false;
                nextScanMissCount =
                        loader.getUsage().missCount() + MIN_MISS_COUNT + scannedBytes / SCANNED_BYTES_PER_MISS;
            }
            isStepRunning = false;
        }
    }

    /** Returns whether further rows may follow. */
    private boolean loadNextRows() {
        var scan = new Scan(nextKey, KeyRanges.ALL_KEYS.end(), false, true);
        try (TierSnapshot snapshot = tier.getSnapshot();
                var rows = new TierCursor(snapshot, Family.ROWS, scan, List.of(), MAX_LOAD_BYTES)) {
            byte[] key = rows.peekKey();
            while (key != null && !rows.isRecordingFull()) {
                rows.consumeRecord();
                key = rows.peekKey();
            }
            Recording recording = rows.findRecording();
            if (recording != null) {
                loader.installInterval(snapshot, recording, false);
            }
            // A row that is too large for a load is skipped.
            byte[] lastKey = recording == null ? key : recording.keys().end();
            scannedBytes +=
                    recording == null ? MAX_LOAD_BYTES : recording.rows().getByteCount();
            nextKey = key == null || lastKey == null ? RecordFormat.NO_BYTES : KeyRange.getSuccessor(lastKey);
            return key != null;
        }
    }
}
