package io.rangeview.storage.buffer;

import io.rangeview.runtime.DescriptorBudget;
import io.rangeview.runtime.IdleScheduling;
import io.rangeview.runtime.OperatingSystem;
import io.rangeview.runtime.ThreadGroupPriority;
import io.rangeview.runtime.ThreadPriority;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreStatistics;
import io.rangeview.storage.Stores;
import io.rangeview.storage.blob.BlobOptions;
import io.rangeview.storage.blob.BlobStore;
import io.rangeview.storage.blob.BlobUsage;
import io.rangeview.storage.range.RangeOptions;
import io.rangeview.storage.range.StoreRouter;
import io.rangeview.storage.rocks.CompactionSpace;
import io.rangeview.storage.rocks.FlushPacer;
import io.rangeview.storage.rocks.RocksLibrary;
import io.rangeview.storage.rocks.RocksOptions;
import io.rangeview.storage.rocks.RocksStore;
import io.rangeview.storage.space.DiskPriority;
import io.rangeview.storage.space.DiskReservations;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's base store and view store, in {@code base/} and {@code view/} of its data directory. They flush separately,
 * and share one block cache and RocksDB's background threads.
 */
public final class RocksStores implements AutoCloseable {
    /** A smaller range is copied row by row in seconds. */
    public static final long DEFAULT_MIN_RANGE_BYTES = 1L << 30;

    private static final Logger LOGGER = LoggerFactory.getLogger(RocksStores.class);
    private static final long MIN_MEMORY_BYTES = 16 << 20;
    private static final int MAX_ROW_CACHE_GROWTH_FACTOR = 5;
    private static final long MAX_BUFFER_BYTES = 256 << 20;

    /** The interval cache's index takes up to a sixteenth of this from the heap. */
    private static final long MAX_INTERVAL_CACHE_BYTES = 4L << 30;

    /** The page cache also holds data blocks, so indexes and filters may take almost all of the block cache. */
    private static final double INDEX_CACHE_FRACTION = 0.95;

    /** Limits the number of range stores, so that the files of a full buffer's flush are worth their syncs. */
    private static final long MIN_BUFFER_BYTES_PER_RANGE = 2 << 20;

    /** A range's level sizes are those of a store with this fraction of the buffer. */
    private static final int RANGE_BUFFER_DIVISOR = 8;

    private static final long RANGE_REFERENCE_CACHE_BYTES = 1 << 20;
    private static final int MIN_OPEN_FILES_PER_RANGE = 32;

    private static final long COMPACTION_MEMORY_BYTES = 64 << 20;
    private static final Duration STATISTICS_INTERVAL = Duration.ofMillis(200);

    private final SharedResources shared;
    private final FlushPacer pacer;
    private final BufferedStore baseStore;
    private final BufferedStore viewStore;
    private final IdleScheduling idleCompaction = new IdleScheduling(RocksOptions.COMPACTION_THREAD_NAME);
    private final ThreadGroupPriority flushPriority;
    private final ScheduledExecutorService statisticsThread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("store-statistics").daemon().factory());

    private volatile long maxResidentBytes;
    private boolean isClosed;
    private BufferedStore.WriteVolume lastVolume = new BufferedStore.WriteVolume(0, 0);

    /** What all RocksDB instances of a node share. */
    private record SharedResources(
            Cache cache, FlushPacer pacer, CompactionSpace compactionSpace, DiskReservations disk) {
        BlobStore openBlobStore(Path directory, RocksOptions options, BlobOptions blobOptions) {
            return new BlobStore(
                    new RocksStore(directory, options.setCompactionSpace(compactionSpace)), pacer, blobOptions, disk);
        }

        void updateCompactionSpace() {
            compactionSpace.setAvailableBytes(disk.getAvailableBytes(DiskPriority.RECLAIM));
        }
    }

    private RocksStores(SharedResources shared, BufferedStore baseStore, BufferedStore viewStore) {
        this.shared = shared;
        this.pacer = shared.pacer();
        this.baseStore = baseStore;
        this.viewStore = viewStore;
        this.flushPriority = new ThreadGroupPriority(
                List.of(baseStore.getFlushThreadName(), viewStore.getFlushThreadName(), RocksOptions.FLUSH_THREAD_NAME),
                ThreadPriority.BACKGROUND);
        shared.disk().addStore(baseStore);
        shared.disk().addStore(viewStore);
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
                DiskReservations.createBlocking(dataDirectory));
    }

    /**
     * Opens or creates both stores.
     *
     * @param memoryBytes native memory: half is row cache, interval cache and block cache, and the rest covers flushes and compactions, or else enlarges the block cache. The write
     *     buffers take up to half as much again of the heap
     * @param extraRowCacheBytes is added to the row cache
     * @param extraViewCacheBytes is added to the interval cache; at most a quarter of {@code memoryBytes}
     * @param minRangeBytes the size from which a base range gets a store of its own
     * @param disk gets both stores
     * @throws CorruptionException if a file is missing or damaged
     */
    public static RocksStores open(
            Path dataDirectory,
            long memoryBytes,
            long extraRowCacheBytes,
            long extraViewCacheBytes,
            long minRangeBytes,
            DiskReservations disk) {
        if (memoryBytes < MIN_MEMORY_BYTES) {
            throw new IllegalArgumentException(
                    "memoryBytes must be at least " + MIN_MEMORY_BYTES + ", got " + memoryBytes);
        }
        RocksLibrary.load();
        long rowCacheBytes = memoryBytes / 4;
        long intervalCacheBytes = Math.min(memoryBytes * 3 / 16, MAX_INTERVAL_CACHE_BYTES);
        long bufferBytes = Math.min(memoryBytes / 8, MAX_BUFFER_BYTES);
        long blockCacheBytes = memoryBytes / 2
                - rowCacheBytes
                - intervalCacheBytes
                + computeUnusedFlushBytes(memoryBytes, bufferBytes);
        Cache cache = new LRUCache(blockCacheBytes, 3, false, INDEX_CACHE_FRACTION);
        RocksOptions.startBackgroundThreads(bufferBytes);
        FlushPacer pacer = new FlushPacer();
        var shared = new SharedResources(cache, pacer, new CompactionSpace(), disk);
        shared.updateCompactionSpace();
        BufferedStore baseStore = null;
        try {
            baseStore = openStore(
                    dataDirectory,
                    RocksOptions.Role.BASE,
                    shared,
                    new RowCache(
                            rowCacheBytes + extraRowCacheBytes,
                            MAX_ROW_CACHE_GROWTH_FACTOR * rowCacheBytes + extraRowCacheBytes),
                    new IntervalCache(0),
                    bufferBytes,
                    blobOptions -> createRangeOptions(shared, bufferBytes, minRangeBytes, blobOptions));
            BufferedStore viewStore = openStore(
                    dataDirectory,
                    RocksOptions.Role.VIEW,
                    shared,
                    new RowCache(0),
                    new IntervalCache(intervalCacheBytes + extraViewCacheBytes),
                    bufferBytes,
                    _ -> RangeOptions.SHARED_ONLY);
            return new RocksStores(shared, baseStore, viewStore);
        } catch (RuntimeException exception) {
            if (baseStore != null) {
                baseStore.close();
            }
            pacer.close();
            shared.cache().close();
            shared.compactionSpace().close();
            throw exception;
        }
    }

    public Stores getBaseStore() {
        return baseStore;
    }

    public StoreRouter getBaseRouter() {
        return baseStore.getRouter();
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
     * Lets the row cache exceed its share, up to fivefold, while the resident memory of the process is below {@code byteCount}. So it uses what the
     * other budgets leave free, and returns that when they need it. With 0, the default, it keeps to its share.
     */
    public void setMaxResidentBytes(long byteCount) {
        maxResidentBytes = byteCount;
    }

    public StoreStatistics getStatistics() {
        BlobUsage base = baseStore.getBlobUsage();
        BlobUsage view = viewStore.getBlobUsage();
        return new StoreStatistics(
                pacer.getBytesPerSecond(),
                shared.compactionSpace().sumPendingBytes(),
                base.fileBytes() + view.fileBytes(),
                base.liveBytes() + view.liveBytes(),
                base.relocatedBytes() + view.relocatedBytes(),
                baseStore.getRowCache().getUsage(),
                viewStore.getScanCacheUsage());
    }

    /** Flushes and closes both stores. Workers that still use them get a {@link StorageException}. */
    @Override
    public synchronized void close() {
        statisticsThread.close();
        if (isClosed) {
            return;
        }
        isClosed = true;
        pacer.removeLimit();
        idleCompaction.setEnabled(false);
        viewStore.close();
        baseStore.close();
        pacer.close();
        shared.cache().close();
        shared.compactionSpace().close();
    }

    /** Returns the part of their half that two flushes and the compactions do not need, up to an eighth of {@code memoryBytes}. */
    private static long computeUnusedFlushBytes(long memoryBytes, long bufferBytes) {
        return Math.clamp(memoryBytes / 2 - bufferBytes * 7 / 2 - COMPACTION_MEMORY_BYTES, 0, memoryBytes / 8);
    }

    private static BufferedStore openStore(
            Path dataDirectory,
            RocksOptions.Role role,
            SharedResources shared,
            RowCache rowCache,
            IntervalCache intervalCache,
            long bufferBytes,
            Function<BlobOptions, RangeOptions> rangeOptionsFactory) {
        String name = role.name().toLowerCase(Locale.ROOT);
        var options = new RocksOptions(role, shared.cache(), shared.pacer(), bufferBytes);
        BlobOptions blobOptions = BlobOptions.forStore(role, bufferBytes);
        var router = new StoreRouter(
                shared.openBlobStore(dataDirectory.resolve(name), options, blobOptions),
                rangeOptionsFactory.apply(blobOptions));
        return new BufferedStore(router, rowCache, intervalCache, bufferBytes, name + "-flush");
    }

    private static RangeOptions createRangeOptions(
            SharedResources shared, long bufferBytes, long minRangeBytes, BlobOptions sharedOptions) {
        int descriptorCount = DescriptorBudget.readFromProcess().getMaxRangeStoreFiles();
        int maxStoreCount =
                (int) Math.min(bufferBytes / MIN_BUFFER_BYTES_PER_RANGE, descriptorCount / MIN_OPEN_FILES_PER_RANGE);
        int maxOpenFiles = Math.max(MIN_OPEN_FILES_PER_RANGE, descriptorCount / Math.max(1, maxStoreCount));
        long rangeBufferBytes = bufferBytes / RANGE_BUFFER_DIVISOR;
        return new RangeOptions(
                minRangeBytes,
                maxStoreCount,
                rangeBufferBytes,
                directory -> shared.openBlobStore(
                        directory,
                        new RocksOptions(
                                        RocksOptions.Role.BASE,
                                        shared.cache(),
                                        shared.pacer(),
                                        rangeBufferBytes,
                                        maxOpenFiles)
                                .setReserveBufferBytes(bufferBytes),
                        sharedOptions.createRangeOptions(RANGE_REFERENCE_CACHE_BYTES)));
    }

    private void tickStores() {
        try {
            adjustRowCache();
            shared.updateCompactionSpace();
            baseStore.handleTick();
            viewStore.handleTick();
            boolean hasBacklog = baseStore.hasWriteBacklog() || viewStore.hasWriteBacklog();
            idleCompaction.setEnabled(!hasBacklog);
            // Writes will soon wait for a lagging flush, which gets only 3% of a saturated CPU at its usual priority.
            boolean isFlushLagging = baseStore.isFlushLagging() || viewStore.isFlushLagging();
            flushPriority.setPriority(isFlushLagging ? ThreadPriority.FOREGROUND : ThreadPriority.BACKGROUND);
            updatePacer(hasBacklog);
        } catch (StorageException exception) {
            LOGGER.warn("Cannot read the store statistics", exception);
        }
    }

    private void adjustRowCache() {
        RowCache rowCache = baseStore.getRowCache();
        if (maxResidentBytes > 0 && rowCache.isAdjustable()) {
            try {
                rowCache.adjustCapacity(maxResidentBytes - OperatingSystem.readResidentBytes());
            } catch (IOException exception) {
                LOGGER.debug("Cannot read the resident memory of the process", exception);
            }
        }
    }

    private void updatePacer(boolean hasBacklog) {
        BufferedStore.WriteVolume base = baseStore.getWriteVolume();
        BufferedStore.WriteVolume view = viewStore.getWriteVolume();
        // Only base writes pass through the log. A view build without them has no sync to protect.
        BufferedStore.WriteVolume volume =
                new BufferedStore.WriteVolume(base.writeCount(), base.byteCount() + view.byteCount());
        pacer.updateRate(
                volume.byteCount() - lastVolume.byteCount(),
                STATISTICS_INTERVAL,
                volume.writeCount() > lastVolume.writeCount(),
                hasBacklog);
        lastVolume = volume;
    }
}
