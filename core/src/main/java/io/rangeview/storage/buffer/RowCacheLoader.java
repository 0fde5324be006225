package io.rangeview.storage.buffer;

import io.rangeview.runtime.ThreadPriority;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.range.RoutedSnapshot;
import io.rangeview.storage.range.Routing;
import io.rangeview.storage.range.StoreRouter;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a {@link RowCache} with a sequential scan, which costs a fraction of a miss for each row. A scan starts when stored rows miss although the cache
 * evicts none, as after a start, a replica move or a shortage of memory. It ends at the first eviction. Each step is a round of the {@link StoreRouter}, so no flush can outdate a row between its read and its addition. Thread-safe.
 */
final class RowCacheLoader implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RowCacheLoader.class);

    /** A node with few writes keeps its memory small. */
    private static final long MIN_MISS_COUNT = 10_000;

    /** A miss costs more than a scan of this many bytes. So repeated scans cost less than the misses that start them. */
    private static final int SCANNED_BYTES_PER_MISS = 4 << 10;

    private static final long MAX_STEP_BYTES = 16 << 20;
    private static final long STEP_DELAY_MILLIS = 200;

    /** Ends the scan of rows that are too large to cache. */
    private static final int MAX_READ_BYTES_PER_CACHE_BYTE = 2;

    private final RowCache cache;
    private final StoreRouter router;
    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1,
            task -> Thread.ofPlatform().name("row-cache-load").daemon().unstarted(() -> {
                ThreadPriority.BACKGROUND.applyToCurrentThread();
                task.run();
            }));
    private final LongAdder missCount = new LongAdder();

    // A running scan owns the fields after this one.
    private volatile boolean isScanning;
    private long requiredMissCount = MIN_MISS_COUNT;
    private int evictionCount;
    private byte[] nextKey = {};
    private long scannedBytes;

    RowCacheLoader(RowCache cache, StoreRouter router) {
        this.cache = cache;
        this.router = router;
    }

    /** Counts a point read of the table files that has returned {@code value}. */
    void recordRead(byte @Nullable [] value) {
        if (value != null) {
            missCount.increment();
        }
    }

    synchronized void startIfNeeded() {
        if (isScanning || missCount.sum() < requiredMissCount || !cache.isCached(Family.ROWS)) {
            return;
        }
        missCount.reset();
        int previousEvictionCount = evictionCount;
        evictionCount = cache.getEvictionCount();
        if (evictionCount == previousEvictionCount) {
            scannedBytes = 0;
            isScanning = true;
            scheduleStep();
        }
    }

    /** Returns whether a further step is needed. */
    boolean loadNextRows() {
        try {
            router.runRound((routing, _) -> loadRows(routing));
            return nextKey.length > 0
                    && scannedBytes < MAX_READ_BYTES_PER_CACHE_BYTE * cache.getMaxBytes()
                    && cache.getEvictionCount() == evictionCount;
        } catch (StorageException exception) {
            LOGGER.warn("Cannot load the row cache: {}", exception.toString());
            return false;
        }
    }

    /** Waits for the current step. */
    @Override
    public void close() {
        synchronized (this) {
            executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
            executor.shutdown();
        }
        executor.close();
    }

    private synchronized void scheduleStep() {
        if (!executor.isShutdown()) {
            var _ = executor.schedule(this::runStep, STEP_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void runStep() {

        if (loadNextRows()) {
            scheduleStep();
        } else {
            missCount.reset();
            requiredMissCount = MIN_MISS_COUNT + scannedBytes / SCANNED_BYTES_PER_MISS;
            isScanning = false;
        }
    }

    private void loadRows(Routing routing) {
        // A larger step would outrun the growth of the cache.
        long stepBytes = Math.min(cache.getStripeBytes() * 3 / 4, MAX_STEP_BYTES);
        long endBytes = scannedBytes + stepBytes;
        try (StoreSnapshot snapshot = RoutedSnapshot.open(routing, routing.listAllStores());
                StoreIterator rows =
                        snapshot.openIterator(Family.ROWS, nextKey, RangeBounds.getEndOfKeys(), false, true)) {
            while (rows.next()) {
                nextKey = rows.getKey();
                if (scannedBytes >= endBytes) {
                    return;
                }
                byte[] value = rows.getValue();
                cache.addRowIfAbsent(nextKey, value);
                scannedBytes += nextKey.length + value.length;
            }
            nextKey = new byte[0];
        }
    }
}
