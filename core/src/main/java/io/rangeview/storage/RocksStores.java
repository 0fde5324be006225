package io.rangeview.storage;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's base store and view store, in {@code base/} and {@code view/} of its data directory. They flush separately,
 * and share one block cache and RocksDB's background threads.
 */
public final class RocksStores implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RocksStores.class);
    private static final long MIN_MEMORY_BYTES = 16 << 20;
    private static final Duration STATISTICS_INTERVAL = Duration.ofMillis(200);

    private final Cache cache;
    private final RocksStore baseStore;
    private final RocksStore viewStore;
    private final ScheduledExecutorService statisticsThread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("store-statistics").daemon().factory());

    private RocksStores(Cache cache, RocksStore baseStore, RocksStore viewStore) {
        this.cache = cache;
        this.baseStore = baseStore;
        this.viewStore = viewStore;
        refreshStatistics();
        long intervalMillis = STATISTICS_INTERVAL.toMillis();
        statisticsThread.scheduleWithFixedDelay(
                this::refreshStatistics, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    }

    /**
     * Opens or creates both stores.
     *
     * @param memoryBytes a quarter is block cache; each store has a fifth for active memtables, and the rest covers
     *     memtables that are being flushed
     * @throws CorruptionException if a file is missing or damaged
     */
    public static RocksStores open(Path dataDirectory, long memoryBytes) {
        if (memoryBytes < MIN_MEMORY_BYTES) {
            throw new IllegalArgumentException(
                    "memoryBytes must be at least " + MIN_MEMORY_BYTES + ", got " + memoryBytes);
        }
        RocksLibrary.load();
        Cache cache = new LRUCache(memoryBytes / 4, 3, false, 0.5);
        RocksStore baseStore = null;
        try {
            baseStore = new RocksStore(
                    dataDirectory.resolve("base"), new RocksOptions(RocksOptions.Role.BASE, cache, memoryBytes / 5));
            RocksStore viewStore = new RocksStore(
                    dataDirectory.resolve("view"), new RocksOptions(RocksOptions.Role.VIEW, cache, memoryBytes / 5));
            return new RocksStores(cache, baseStore, viewStore);
        } catch (RuntimeException exception) {
            if (baseStore != null) {
                baseStore.close();
            }
            cache.close();
            throw exception;
        }
    }

    public Store getBaseStore() {
        return baseStore;
    }

    public Store getViewStore() {
        return viewStore;
    }

    /** Flushes and closes both stores. Workers that still use them get a {@link StorageException}. */
    @Override
    public void close() {
        statisticsThread.close();
        viewStore.close();
        baseStore.close();
        cache.close();
    }

    private void refreshStatistics() {
        try {
            baseStore.refreshStatistics();
            viewStore.refreshStatistics();
        } catch (StorageException exception) {
            LOGGER.warn("Cannot read the store statistics", exception);
        }
    }
}
