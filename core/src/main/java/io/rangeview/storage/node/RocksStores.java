package io.rangeview.storage.node;

import io.rangeview.runtime.OperatingSystem;
import io.rangeview.runtime.ThreadGroupPriority;
import io.rangeview.runtime.ThreadPriority;
import io.rangeview.storage.DiskTier;
import io.rangeview.storage.RowSalvage;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreStatistics;
import io.rangeview.storage.Stores;
import io.rangeview.storage.range.StoreRouter;
import io.rangeview.storage.resident.ResidentStore;
import io.rangeview.storage.resident.ResidentStore.WriteVolume;
import io.rangeview.storage.rocks.RocksOptions;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.storage.tier.RocksTiers;
import io.rangeview.storage.tier.TabletTiers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's base store and view store, on its {@link RocksTiers}. They flush separately.
 */
public final class RocksStores implements AutoCloseable {
    /** A smaller range is copied row by row in seconds. */
    public static final long DEFAULT_MIN_RANGE_BYTES = 1L << 30;

    private static final Logger LOGGER = LoggerFactory.getLogger(RocksStores.class);
    private static final long MIN_MEMORY_BYTES = 16 << 20;
    private static final int MAX_ROW_CACHE_GROWTH_FACTOR = 5;
    private static final long MAX_CHECKPOINT_BYTES = 256 << 20;

    private static final long MAX_VIEW_CACHE_BYTES = 4L << 30;

    private static final long COMPACTION_MEMORY_BYTES = 64 << 20;
    private static final Duration STATISTICS_INTERVAL = Duration.ofMillis(200);

    private final RocksTiers tiers;
    private final ResidentStore baseStore;
    private final ResidentStore viewStore;
    private final ResidentStoreFactory factory;
    private final ThreadGroupPriority flushPriority;
    private final ScheduledExecutorService statisticsThread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("store-statistics").daemon().factory());

    private volatile long maxResidentBytes;
    private boolean isClosed;
    private WriteVolume lastVolume = new WriteVolume(0, 0);

    private RocksStores(
            RocksTiers tiers,
            ResidentStore baseStore,
            ResidentStore viewStore,
            ResidentStoreFactory factory,
            DiskReservations disk) {
        this.tiers = tiers;
        this.baseStore = baseStore;
        this.viewStore = viewStore;
        this.factory = factory;
        this.flushPriority = new ThreadGroupPriority(
                List.of(
                        ResidentStoreFactory.BASE_THREAD_NAME,
                        ResidentStoreFactory.VIEW_THREAD_NAME,
                        RocksOptions.FLUSH_THREAD_NAME,
                        TabletTiers.MERGE_THREAD_NAME),
                ThreadPriority.BACKGROUND);
        disk.addStore(baseStore);
        disk.addStore(viewStore);
        tickStores();
        long intervalMillis = STATISTICS_INTERVAL.toMillis();
        statisticsThread.scheduleWithFixedDelay(
                this::tickStores, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    }

    public static RocksStores open(Path dataDirectory, long memoryBytes) {
        return open(
                dataDirectory,
                memoryBytes,
                0,
                0,
                DEFAULT_MIN_RANGE_BYTES,
                false,
                DiskReservations.createBlocking(dataDirectory));
    }

    /**
     * Opens or creates both stores.
     *
     * @param memoryBytes native memory: half caches base rows, view rows and blocks, and the rest covers flushes and compactions, or else
     *     enlarges the block cache. The unflushed writes get {@link #computeUnflushedBytes} on top
     * @param extraRowCacheBytes is added to the base store's pages
     * @param extraViewCacheBytes is added to the view store's pages; at most a quarter of {@code memoryBytes}
     * @param minRangeBytes the size from which a base range gets a store of its own
     * @param requestsTablets whether a store without rows gets tablets, once {@link #setRequiredVersion} allows that
     * @param disk gets both stores
     * @throws CorruptionException if a file is missing or damaged
     */
    public static RocksStores open(
            Path dataDirectory,
            long memoryBytes,
            long extraRowCacheBytes,
            long extraViewCacheBytes,
            long minRangeBytes,
            boolean requestsTablets,
            DiskReservations disk) {
        if (memoryBytes < MIN_MEMORY_BYTES) {
            throw new IllegalArgumentException(
                    "memoryBytes must be at least " + MIN_MEMORY_BYTES + ", got " + memoryBytes);
        }
        long rowCacheBytes = memoryBytes / 4;
        long viewShareBytes = Math.min(memoryBytes * 3 / 16, MAX_VIEW_CACHE_BYTES);
        long checkpointBytes = computeCheckpointBytes(memoryBytes);
        long blockCacheBytes = memoryBytes / 2
                - rowCacheBytes
                - viewShareBytes
                + computeUnusedFlushBytes(memoryBytes, checkpointBytes);
        var tiers = new RocksTiers(dataDirectory, blockCacheBytes, checkpointBytes, minRangeBytes, disk);
        long minRowBytes = rowCacheBytes + extraRowCacheBytes;
        long maxRowBytes = MAX_ROW_CACHE_GROWTH_FACTOR * rowCacheBytes + extraRowCacheBytes;
        long viewCacheBytes = viewShareBytes + extraViewCacheBytes;
        DiskTier baseTier = tiers.getBaseTier();
        DiskTier viewTier = tiers.getViewTier();
        try {
            baseTier = tiers.openBaseTier(requestsTablets);
            viewTier = tiers.openViewTier(requestsTablets);
        } catch (RuntimeException exception) {
            // The node opens both again in this process, to replace the damaged one.
            viewTier.close();
            baseTier.close();
            tiers.close();
            throw exception;
        }
        var factory = new ResidentStoreFactory(dataDirectory, checkpointBytes, disk);
        return new RocksStores(
                tiers,
                factory.openBaseStore(baseTier, minRowBytes, maxRowBytes),
                factory.openViewStore(viewTier, viewCacheBytes),
                factory,
                disk);
    }

    /** Returns the pages that both stores get for their unflushed writes, in addition to {@code memoryBytes}. */
    public static long computeUnflushedBytes(long memoryBytes) {
        return 3 * computeCheckpointBytes(memoryBytes);
    }

    public Stores getBaseStore() {
        return baseStore;
    }

    public StoreRouter getBaseRouter() {
        return tiers.getBaseTier().getRouter();
    }

    public Store getViewStore() {
        return viewStore;
    }

    /** Chooses whether a flush that lacks disk space waits, and with it the writers. By default it fails. */
    public void setWaitsForSpace(boolean isEnabled) {
        baseStore.setWaitsForSpace(isEnabled);
        viewStore.setWaitsForSpace(isEnabled);
    }

    /**
     * Lets the pages exceed their share, by up to four times the base rows' share, while the resident memory of the process is below {@code byteCount}. So it uses what the
     * other budgets leave free, and returns that when they need it. With 0, the default, it keeps to its share.
     */
    public void setMaxResidentBytes(long byteCount) {
        maxResidentBytes = byteCount;
    }

    /** See {@link RocksTiers#setRequiredVersion}. */
    public void setRequiredVersion(int featureVersion) {
        tiers.setRequiredVersion(featureVersion);
    }

    /** See {@link RocksTiers#planSalvage}. */
    public Optional<RowSalvage> planSalvage(Path storeDirectory, List<String> extentNames) {
        return tiers.planSalvage(storeDirectory, extentNames);
    }

    public StoreStatistics getStatistics() {
        return tiers.getStatistics(baseStore.getCacheUsage(), viewStore.getCacheUsage());
    }

    /** Flushes and closes both stores. Workers that still use them get a {@link StorageException}. */
    @Override
    public synchronized void close() {
        statisticsThread.close();
        if (isClosed) {
            return;
        }
        isClosed = true;
        tiers.stopPacing();
        viewStore.close();
        baseStore.close();
        factory.close();
        tiers.close();
    }

    /** Returns the part of their half that two flushes and the compactions do not need, up to an eighth of {@code memoryBytes}. */
    private static long computeUnusedFlushBytes(long memoryBytes, long checkpointBytes) {
        return Math.clamp(memoryBytes / 2 - checkpointBytes * 7 / 2 - COMPACTION_MEMORY_BYTES, 0, memoryBytes / 8);
    }

    private static long computeCheckpointBytes(long memoryBytes) {
        return Math.min(memoryBytes / 8, MAX_CHECKPOINT_BYTES);
    }

    private void tickStores() {
        try {
            adjustRowCache();
            tiers.updateCompactionSpace();
            baseStore.handleTick();
            viewStore.handleTick();
            boolean hasBacklog = baseStore.hasWriteBacklog() || viewStore.hasWriteBacklog();
            // Writes will soon wait for a lagging flush, which gets only 3% of a saturated CPU at its usual priority.
            boolean isFlushLagging = baseStore.isFlushLagging() || viewStore.isFlushLagging();
            flushPriority.setPriority(isFlushLagging ? ThreadPriority.FOREGROUND : ThreadPriority.BACKGROUND);
            updatePacer(hasBacklog);
        } catch (StorageException exception) {
            LOGGER.warn("Cannot read the store statistics", exception);
        }
    }

    private void adjustRowCache() {
        if (maxResidentBytes > 0 && baseStore.isCacheAdjustable()) {
            try {
                baseStore.adjustCache(maxResidentBytes - OperatingSystem.readResidentBytes());
            } catch (IOException exception) {
                LOGGER.debug("Cannot read the resident memory of the process", exception);
            }
        }
    }

    private void updatePacer(boolean hasBacklog) {
        WriteVolume base = baseStore.getWriteVolume();
        WriteVolume view = viewStore.getWriteVolume();
        WriteVolume volume = new WriteVolume(base.writeCount(), base.byteCount() + view.byteCount());
        tiers.adjustPacing(
                volume.byteCount() - lastVolume.byteCount(),
                STATISTICS_INTERVAL,
                volume.writeCount() > lastVolume.writeCount(),
                hasBacklog);
        lastVolume = volume;
    }
}
