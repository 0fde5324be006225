package io.rangeview.storage.tier;

import io.rangeview.codec.FeatureVersions;
import io.rangeview.runtime.DescriptorBudget;
import io.rangeview.runtime.IdleScheduling;
import io.rangeview.storage.CacheUsage;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.DiskTier;
import io.rangeview.storage.RowSalvage;
import io.rangeview.storage.StoreStatistics;
import io.rangeview.storage.blob.BlobOptions;
import io.rangeview.storage.blob.BlobStore;
import io.rangeview.storage.blob.BlobUsage;
import io.rangeview.storage.io.ReadThreads;
import io.rangeview.storage.range.RangeOptions;
import io.rangeview.storage.range.StoreRouter;
import io.rangeview.storage.rocks.CompactionSpace;
import io.rangeview.storage.rocks.FlushPacer;
import io.rangeview.storage.rocks.IndexBudget;
import io.rangeview.storage.rocks.RocksLibrary;
import io.rangeview.storage.rocks.RocksOptions;
import io.rangeview.storage.rocks.RocksStore;
import io.rangeview.storage.space.DiskPriority;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.storage.tablet.TabletOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;

/**
 * A node's base tier and view tier, in {@code base/} and {@code view/} of its data directory. They share one block cache, one rate of
 * file writes, the threads of queued reads, and RocksDB's background threads. Thread-safe.
 */
public final class RocksTiers implements AutoCloseable {
    /** The page cache also holds data blocks, so indexes and filters may take almost all of the block cache. */
    private static final double INDEX_CACHE_FRACTION = 0.95;

    /** A node that restarts with less memory holds the whole indexes of its files until those are compacted. */
    private static final long MAX_WHOLE_INDEX_BYTES = 64 << 20;

    /** Limits the number of range stores, so that the files of a full checkpoint are worth their syncs. */
    private static final long MIN_CHECKPOINT_BYTES_PER_RANGE = 2 << 20;

    /** A range's level sizes are those of a store with this fraction of the checkpoints. */
    private static final int RANGE_CHECKPOINT_DIVISOR = 8;

    private static final long RANGE_REFERENCE_CACHE_BYTES = 1 << 20;
    private static final int MIN_OPEN_FILES_PER_RANGE = 32;

    private final long checkpointBytes;
    private final DiskReservations disk;
    private final Cache cache;
    private final FlushPacer pacer;
    private final CompactionSpace compactionSpace;
    private final IndexBudget indexBudget;
    private final ExecutorService readThreads = ReadThreads.createExecutor("tier-read-");
    private final IdleScheduling idleCompaction = new IdleScheduling(RocksOptions.COMPACTION_THREAD_NAME);
    private final RocksTier baseTier;
    private final RocksTier viewTier;
    private final TabletTiers tablets;

    /**
     * Opens or creates both tiers. The memory layers close them, before {@link #close}.
     *
     * @param checkpointBytes the size of a full checkpoint
     * @param minRangeBytes the size from which a base range gets a store of its own
     * @throws CorruptionException if a file is missing or damaged
     */
    public RocksTiers(
            Path dataDirectory, long blockCacheBytes, long checkpointBytes, long minRangeBytes, DiskReservations disk) {
        RocksLibrary.load();
        RocksOptions.startBackgroundThreads(checkpointBytes);
        this.checkpointBytes = checkpointBytes;
        this.disk = disk;
        this.cache = new LRUCache(blockCacheBytes, 3, false, INDEX_CACHE_FRACTION);
        this.pacer = new FlushPacer();
        this.tablets = new TabletTiers(pacer::waitForExtentWrite);
        this.compactionSpace = new CompactionSpace();
        this.indexBudget = new IndexBudget(Math.min(blockCacheBytes / 2, MAX_WHOLE_INDEX_BYTES));
        updateCompactionSpace();
        RocksTier openedTier = null;
        try {
            openedTier = openTier(
                    dataDirectory,
                    RocksOptions.Role.BASE,
                    blobOptions -> createRangeOptions(minRangeBytes, blobOptions));
            this.viewTier = openTier(dataDirectory, RocksOptions.Role.VIEW, _ -> RangeOptions.SHARED_ONLY);
            this.baseTier = openedTier;
        } catch (RuntimeException exception) {
            if (openedTier != null) {
                openedTier.close();
            }
            close();
            throw exception;
        }
    }

    public RocksTier getBaseTier() {
        return baseTier;
    }

    public RocksTier getViewTier() {
        return viewTier;
    }

    /** Returns the tier of the base store's records, which takes over {@link #getBaseTier}. Call it once. */
    public DiskTier openBaseTier(boolean requestsTablets) {
        return tablets.openTier(baseTier, TabletOptions.forBaseRows(checkpointBytes), requestsTablets);
    }

    /** As {@link #openBaseTier}. */
    public DiskTier openViewTier(boolean requestsTablets) {
        return tablets.openTier(viewTier, TabletOptions.forViewRows(checkpointBytes), requestsTablets);
    }

    /** Declares that the data directory durably refuses builds without {@code featureVersion}, so that new stores may have its format. */
    public void setRequiredVersion(int featureVersion) {
        if (featureVersion >= FeatureVersions.DATA_PATH) {
            tablets.allowNewStores();
        }
    }

    /** See {@link io.rangeview.storage.tablet.TabletTier#planSalvage}. It returns nothing for a store without tablets. */
    public Optional<RowSalvage> planSalvage(Path storeDirectory, List<String> extentNames) {
        return tablets.findTier(storeDirectory).flatMap(tier -> tier.planSalvage(extentNames));
    }

    /** Tells the compactions how much of the disk they may take. Call it several times a second. */
    public void updateCompactionSpace() {
        compactionSpace.setAvailableBytes(disk.getAvailableBytes(DiskPriority.RECLAIM));
    }

    /**
     * Adapts the rate of file writes and the priority of compactions to the last {@code interval}. One thread calls this, several times a second.
     *
     * @param incomingBytes what both memory layers have taken
     * @param hasBaseWrites only base writes pass through the log, so a view build without them has no sync to protect
     * @param hasBacklog whether checkpoints or compactions lag
     */
    public void adjustPacing(long incomingBytes, Duration interval, boolean hasBaseWrites, boolean hasBacklog) {
        idleCompaction.setEnabled(!hasBacklog);
        pacer.updateRate(incomingBytes, interval, hasBaseWrites, hasBacklog);
    }

    /** Lets the last checkpoints run at full speed. */
    public void stopPacing() {
        pacer.removeLimit();
        idleCompaction.setEnabled(false);
    }

    public StoreStatistics getStatistics(CacheUsage rowCache, CacheUsage viewCache) {
        BlobUsage blobs = baseTier.getBlobUsage().add(viewTier.getBlobUsage());
        return new StoreStatistics(
                pacer.getBytesPerSecond(),
                compactionSpace.sumPendingBytes(),
                blobs.fileBytes(),
                blobs.liveBytes(),
                blobs.relocatedBytes(),
                rowCache,
                viewCache);
    }

    @Override
    public void close() {
        tablets.close();
        readThreads.close();
        pacer.close();
        cache.close();
        compactionSpace.close();
    }

    private RocksTier openTier(
            Path dataDirectory, RocksOptions.Role role, Function<BlobOptions, RangeOptions> rangeOptionsFactory) {
        BlobOptions blobOptions = BlobOptions.forStore(role, checkpointBytes);
        BlobStore sharedStore = openBlobStore(
                dataDirectory.resolve(role.name().toLowerCase(Locale.ROOT)),
                new RocksOptions(role, cache, pacer, checkpointBytes),
                blobOptions);
        return new RocksTier(new StoreRouter(sharedStore, rangeOptionsFactory.apply(blobOptions)), readThreads);
    }

    private RangeOptions createRangeOptions(long minRangeBytes, BlobOptions sharedOptions) {
        int descriptorCount = DescriptorBudget.readFromProcess().getMaxRangeStoreFiles();
        int maxStoreCount = (int)
                Math.min(checkpointBytes / MIN_CHECKPOINT_BYTES_PER_RANGE, descriptorCount / MIN_OPEN_FILES_PER_RANGE);
        int maxOpenFiles = Math.max(MIN_OPEN_FILES_PER_RANGE, descriptorCount / Math.max(1, maxStoreCount));
        long rangeCheckpointBytes = checkpointBytes / RANGE_CHECKPOINT_DIVISOR;
        return new RangeOptions(
                minRangeBytes,
                maxStoreCount,
                rangeCheckpointBytes,
                directory -> openBlobStore(
                        directory,
                        new RocksOptions(RocksOptions.Role.BASE, cache, pacer, rangeCheckpointBytes, maxOpenFiles)
                                .setReserveBufferBytes(checkpointBytes),
                        sharedOptions.createRangeOptions(RANGE_REFERENCE_CACHE_BYTES)));
    }

    private BlobStore openBlobStore(Path directory, RocksOptions options, BlobOptions blobOptions) {
        return new BlobStore(
                new RocksStore(
                        directory, options.setCompactionSpace(compactionSpace).setIndexBudget(indexBudget)),
                pacer,
                blobOptions,
                disk);
    }
}
