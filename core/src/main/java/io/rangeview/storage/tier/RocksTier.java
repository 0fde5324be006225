package io.rangeview.storage.tier;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Backlog;
import io.rangeview.storage.BulkWriteTarget;
import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.CheckpointSource;
import io.rangeview.storage.CommitTier;
import io.rangeview.storage.DiskTier;
import io.rangeview.storage.Family;
import io.rangeview.storage.IncomingFiles;
import io.rangeview.storage.MaintenancePacer;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.RangeCheckpoint;
import io.rangeview.storage.RangeHandler;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.TierRange;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.blob.BlobStore;
import io.rangeview.storage.blob.BlobUsage;
import io.rangeview.storage.range.StoreRouter;
import io.rangeview.storage.rocks.TableFileWriter;
import io.rangeview.storage.space.DiskLevel;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The stores of a {@link StoreRouter} as a {@link DiskTier}.
 *
 * <p>The first reader after a commit opens the shared snapshot, and the next commit releases it. RocksDB rewrites a file that was ingested or
 * compacted beside an older snapshot, so the tier holds none of its own during an ingestion or a flush.
 *
 * <p>Invariant: from before a checkpoint's first write until all stores have it in their memtables, the shared snapshot exists and stays.
 * So no reader opens one that has a part of the checkpoint.
 */
public final class RocksTier implements CommitTier {
    /** For the manifest, and the footers and indexes of a checkpoint's files. */
    private static final long CHECKPOINT_OVERHEAD_BYTES = 1 << 20;

    private final StoreRouter router;
    private final BlobStore sharedStore;
    private final Executor readExecutor;
    private volatile Backlog backlog = Backlog.NONE;

    // The lock guards the changes of the fields after it.
    private final Object snapshotLock = new Object();
    private volatile @Nullable RocksTierSnapshot sharedSnapshot;
    private boolean isCheckpointPartial;
    private long lastVersion;
    private long epoch;

    /** Takes over {@code router}. The tasks of {@code readExecutor} block on the disk. */
    public RocksTier(StoreRouter router, Executor readExecutor) {
        this.router = router;
        this.sharedStore = router.getRouting().getSharedStore();
        this.readExecutor = readExecutor;
        router.setRoutingListener(this::releaseSharedSnapshot);
    }

    @Override
    public TierSnapshot getSnapshot() {
        RocksTierSnapshot snapshot = sharedSnapshot;
        if (snapshot != null && !snapshot.hasRouting(router.getRouting())) {
            // A routing is visible before its listener runs.
            releaseSharedSnapshot();
        } else if (snapshot != null && snapshot.tryAddReference()) {
            return snapshot;
        }
        synchronized (snapshotLock) {
            return openSharedSnapshot().addReference();
        }
    }

    @Override
    public void writeCheckpoint(CheckpointSource source) {
        writeCheckpoint(source, source::markReadable);
    }

    /** Calls {@code onReadable} once all stores hold the records, before they are durable. It does not read {@code source} afterwards. */
    public void writeCheckpoint(CheckpointSource source, Runnable onReadable) {
        router.runRound((routing, extractionTarget) -> {
            beginWrites();
            new CheckpointRound(source, routing).writeStores(extractionTarget, () -> {
                endWrites(OptionalLong.of(source.getEpoch()));
                onReadable.run();
            });
        });
    }

    @Override
    public void commitWrites(WriteSet writes) {
        if (router.mayHaveDedicatedStores()) {
            throw new IllegalStateException(
                    "a commit to the stores of " + sharedStore.getDirectory() + " is not atomic");
        }
        router.runRound((_, _) -> {
            beginWrites();
            sharedStore.writeRowsDurably(writes, () -> endWrites(OptionalLong.empty()));
        });
    }

    @Override
    public LongFunction<WriteSet> deduplicateWrites(WriteSet writes) {
        return sharedStore.deduplicateWrites(writes)::createWriteSet;
    }

    @Override
    public BulkWriter openBulkWriter(RangeBounds range, BulkWriteTarget target) {
        return new FileBulkWriter(this, range, target);
    }

    @Override
    public TierRange forRange(RangeBounds bounds) {
        return forRange(bounds, _ -> {});
    }

    /** See {@link StoreRouter#installStore} for {@code cacheInvalidator}. */
    public TierRange forRange(RangeBounds bounds, Consumer<List<KeyRange>> cacheInvalidator) {
        return new RoutedRange(router, bounds, cacheInvalidator);
    }

    @Override
    public void checkNoFailure() {
        router.checkNoFailure();
    }

    @Override
    public void refreshStatistics() {
        backlog = router.refreshStatistics();
        synchronized (snapshotLock) {
            if (sharedSnapshot != null && sharedSnapshot.predatesCollection()) {
                releaseSharedSnapshot();
            }
        }
    }

    @Override
    public Backlog getBacklog() {
        return backlog;
    }

    @Override
    public boolean hasSpaceForCheckpoint(long byteCount) {
        return sharedStore.getDisk().getFreeBytes() >= byteCount + CHECKPOINT_OVERHEAD_BYTES;
    }

    @Override
    public boolean isDiskFull() {
        return sharedStore.getDisk().getLevel().isAtLeast(DiskLevel.FULL);
    }

    @Override
    public long getDiskBytes() {
        return router.getRouting().sumOverStores(BlobStore::getDiskBytes);
    }

    @Override
    public long getPendingDiskBytes() {
        return router.getRouting().sumOverStores(BlobStore::getPendingCollectionBytes);
    }

    @Override
    public long computeCompactionReserveBytes(long unflushedBytes) {
        return router.getRouting().listAllStores().stream()
                .mapToLong(store -> store.computeCompactionReserveBytes(unflushedBytes))
                .max()
                .orElseThrow();
    }

    @Override
    public long estimateRowBytes(KeyRange keys) {
        return router.readRouted(
                routing -> routing.sumOverStores(store -> store.estimateStoredBytes(Family.ROWS, keys)
                        + store.estimateStoredBytes(Family.LARGE_CELLS, keys)),
                _ -> {});
    }

    @Override
    public long estimateOverwriteBytes(KeyRange keys) {
        return router.readRouted(
                routing -> routing.sumOverStores(store -> store.estimateOverwriteBytes(keys.start(), keys.end())),
                _ -> {});
    }

    @Override
    public List<LongSupplier> listFileChecks() {
        return router.readRouted(
                routing -> routing.listAllStores().stream()
                        .flatMap(store -> store.listFileChecks().stream()
                                .<LongSupplier>map(check -> () -> runFileCheck(store, check)))
                        .toList(),
                _ -> {});
    }

    @Override
    public void setRangeHandler(RangeHandler handler) {
        sharedStore.setRangeHandler(handler);
    }

    @Override
    public void startMaintenance(MaintenancePacer pacer) {
        router.startMaintenance(pacer);
    }

    @Override
    public void reclaimNextRangeDeletions() {
        router.getRouting().listAllStores().forEach(BlobStore::reclaimNextRangeDeletions);
    }

    public StoreRouter getRouter() {
        return router;
    }

    @Override
    public void close() {
        router.close();
    }

    BlobUsage getBlobUsage() {
        return router.getRouting().listAllStores().stream()
                .map(BlobStore::getBlobUsage)
                .reduce(BlobUsage::add)
                .orElseThrow();
    }

    void ingestRows(RangeBounds range, TableFileWriter rows) {
        router.runRound((_, _) -> {
            releaseSharedSnapshot();
            router.ingestRows(range, rows);
            releaseSharedSnapshot();
        });
    }

    private long runFileCheck(BlobStore store, LongSupplier check) {
        try {
            return check.getAsLong();
        } catch (StorageException exception) {
            if (router.getRouting().listAllStores().contains(store)) {
                throw exception;
            }
            return 0; // Its range has moved, or has got another store.
        }
    }

    private void beginWrites() {
        synchronized (snapshotLock) {
            var _ = openSharedSnapshot();
            isCheckpointPartial = true;
        }
    }

    private void endWrites(OptionalLong newEpoch) {
        synchronized (snapshotLock) {
            isCheckpointPartial = false;
            epoch = newEpoch.orElse(epoch);
            releaseSharedSnapshot();
        }
    }

    /** The caller holds {@code snapshotLock}. */
    private RocksTierSnapshot openSharedSnapshot() {
        RocksTierSnapshot snapshot = sharedSnapshot;
        if (snapshot == null) {
            long version = ++lastVersion;
            snapshot = router.readRouted(
                    routing -> RocksTierSnapshot.open(routing, version, epoch, readExecutor), RocksTierSnapshot::close);
            sharedSnapshot = snapshot;
        }
        return snapshot;
    }

    private void releaseSharedSnapshot() {
        synchronized (snapshotLock) {
            RocksTierSnapshot snapshot = sharedSnapshot;
            if (snapshot != null && !isCheckpointPartial) {
                sharedSnapshot = null;
                snapshot.close();
            }
        }
    }

    private record RoutedRange(StoreRouter router, RangeBounds bounds, Consumer<List<KeyRange>> cacheInvalidator)
            implements TierRange {
        @Override
        public boolean hasOwnFiles() {
            return router.getRouting().findDedicatedStore(bounds.firstToken()) != null;
        }

        @Override
        public boolean isQuarantined() {
            return router.isQuarantined(bounds);
        }

        @Override
        public Optional<RangeCheckpoint> openCheckpoint() {
            return router.openCheckpoint(bounds);
        }

        @Override
        public boolean canInstallFiles() {
            return hasOwnFiles() || router.canAddStore();
        }

        @Override
        public IncomingFiles openIncomingFiles(Consumer<Runnable> installer) {
            return router.openIncomingFiles(
                    bounds, store -> installer.accept(() -> router.installStore(store, cacheInvalidator)));
        }

        @Override
        public void deleteIncomingFiles() {
            router.deleteIncomingFiles(bounds);
        }
    }
}
