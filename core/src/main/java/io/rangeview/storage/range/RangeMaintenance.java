package io.rangeview.storage.range;

import io.rangeview.codec.ByteReader;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.RangeMigration;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.blob.BlobStore;
import io.rangeview.storage.blob.CollectorThread;
import io.rangeview.storage.space.DiskPriority;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that extracts large ranges, collects the garbage of dedicated stores, and deletes those that are empty. */
final class RangeMaintenance implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(RangeMaintenance.class);
    private static final long SELECTION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long FAILURE_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);
    private static final long CLEANUP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Measuring each range takes a seek for each table, so it is rarer until the mean range has the minimum size. */
    private static final long SKEW_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** An extraction leaves this fraction of the stores' size free, which keeps the node a target for moves. */
    private static final int RESERVED_SPACE_DIVISOR = 5;

    private final StoreRouter router;
    private final CollectorThread thread;
    private final LongConsumer pacer;
    private volatile @Nullable RangeExtraction extraction;
    private volatile @Nullable RangeMigration migration;
    private long nextSelectionNanos = System.nanoTime();
    private long nextSkewCheckNanos = System.nanoTime();
    private boolean hasLoggedLackOfSpace;

    RangeMaintenance(StoreRouter router, CollectorThread thread) {
        this.router = router;
        this.thread = thread;
        this.pacer = thread::waitForBudget;
    }

    void startThread() {
        thread.start("base-ranges", this::runDueWork);
    }

    /** The shared store's collection waits meanwhile. It would copy the remaining ranges again after each few that have left. */
    boolean isExtracting() {
        return extraction != null;
    }

    @Nullable
    RangeMigration getMigration() {
        return migration;
    }

    @Override
    public void close() {
        thread.requestStop();
        router.getRouting()
                .listDedicatedStores()
                .forEach(store -> store.files().getDatabase().abortManualCompaction());
        thread.close();
    }

    private void runDueWork() {
        try {
            do {
                cleanStores();
            } while (continueExtraction());
        } catch (CorruptionException exception) {
            router.recordFailure(exception);
            throw exception;
        }
    }

    private void cleanStores() {
        for (DedicatedStore store : router.getRouting().listDedicatedStores()) {
            if (isEmpty(store)) {
                router.runLocked(() -> {
                    if (store.equals(router.getRouting()
                                    .findDedicatedStore(store.getBounds().firstToken()))
                            && isEmpty(store)) {
                        router.changeStore(store.getBounds(), null);
                    }
                });
            }
        }
        router.closeReplacedStores();
        router.getDirectories().deleteObsoleteDirectories(pacer);
        router.getRouting().listDedicatedStores().forEach(store -> store.files().collectGarbage(pacer));
    }

    /** Every stored range has a state record, so one seek answers for all others. */
    private static boolean isEmpty(DedicatedStore store) {
        return Stream.of(Family.STATE, Family.CHANGE_LOG, Family.ROWS, Family.LARGE_CELLS)
                .allMatch(family -> {
                    try (StoreIterator records = store.files()
                            .getDatabase()
                            .openIterator(family, new byte[0], RangeBounds.getEndOfKeys(), false, false)) {
                        return !records.next();
                    }
                });
    }

    /** Works for about {@link #CLEANUP_INTERVAL_NANOS}, and returns whether there is more to do at once. */
    private boolean continueExtraction() {
        long startNanos = System.nanoTime();
        try {
            if (extraction == null && startNanos - nextSelectionNanos >= 0) {
                startNextExtraction();
            }
            for (RangeExtraction current = extraction;
                    current != null && !current.hasCompactionBacklog();
                    current = extraction) {
                pacer.accept(current.runStep());
                if (current.isFinished()
                        || getSharedStore().getDisk().getAvailableBytes(DiskPriority.BULK)
                                < computeReserveBytes() / 2) {
                    current.close();
                    startNextExtraction();
                }
                if (System.nanoTime() - startNanos >= CLEANUP_INTERVAL_NANOS) {
                    return true;
                }
            }
        } catch (StorageException exception) {
            abandonExtraction(exception);
        }
        return false;
    }

    private void abandonExtraction(StorageException cause) {
        RangeExtraction current = extraction;
        if (current != null) {
            current.close();
        }
        extraction = null;
        migration = null;
        nextSelectionNanos = System.nanoTime() + FAILURE_INTERVAL_NANOS;
        if (cause instanceof CorruptionException corruption
                && getSharedStore().getDirectory().equals(corruption.getStoreDirectory())) {
            throw cause;
        }
        LOGGER.warn("Cannot move a base range to a store of its own; it stays in the shared store for now", cause);
    }

    private void startNextExtraction() {
        nextSelectionNanos = System.nanoTime() + SELECTION_INTERVAL_NANOS;
        migration = null;
        RangeBounds bounds = router.canAddStore() ? selectRange() : null;
        RangeExtraction started = bounds == null ? null : new RangeExtraction(router, bounds);
        extraction = started;
        if (started != null) {
            started.startCopy();
        }
    }

    private @Nullable RangeBounds selectRange() {
        long minBytes = router.getOptions().minRangeBytes();
        BlobStore sharedStore = getSharedStore();
        if (sharedStore.getDiskBytes() < minBytes) {
            return null;
        }
        List<RangeBounds> ranges = listSharedRanges();
        if (ranges.isEmpty()
                || (sharedStore.getDiskBytes() / ranges.size() < minBytes
                        && System.nanoTime() - nextSkewCheckNanos < 0)) {
            return null;
        }
        for (RangeBounds bounds : ranges) {
            long byteCount = estimateBytes(bounds);
            if (byteCount >= minBytes) {
                return hasSpaceFor(byteCount, ranges.size()) ? bounds : null;
            }
        }
        nextSkewCheckNanos = System.nanoTime() + SKEW_CHECK_INTERVAL_NANOS;
        return null;
    }

    private boolean hasSpaceFor(long byteCount, int sharedRangeCount) {
        long requiredBytes = byteCount + byteCount / 4 + computeReserveBytes();
        long freeBytes = getSharedStore().getDisk().getAvailableBytes(DiskPriority.BULK);
        if (freeBytes >= requiredBytes) {
            LOGGER.info(
                    "Moving a base range of {} MiB to a store of its own; {} ranges have one, and {} share one",
                    byteCount >> 20,
                    router.getRouting().listDedicatedStores().size(),
                    sharedRangeCount);
        } else if (!hasLoggedLackOfSpace) {
            LOGGER.info(
                    "{} base ranges stay in the shared store until {} MiB are free; {} MiB are",
                    sharedRangeCount,
                    requiredBytes >> 20,
                    freeBytes >> 20);
        }
        hasLoggedLackOfSpace = freeBytes < requiredBytes;
        migration = new RangeMigration(
                freeBytes < requiredBytes,
                router.getRouting().listDedicatedStores().size(),
                sharedRangeCount);
        return freeBytes >= requiredBytes;
    }

    private long computeReserveBytes() {
        long storeBytes = router.getRouting().sumOverStores(BlobStore::getDiskBytes);
        return storeBytes / RESERVED_SPACE_DIVISOR;
    }

    private long estimateBytes(RangeBounds bounds) {
        BlobStore sharedStore = getSharedStore();
        return Stream.of(Family.ROWS, Family.LARGE_CELLS)
                .flatMapToLong(family -> bounds.listStoredKeys(sharedStore.getDatabase(), family).stream()
                        .mapToLong(keys -> sharedStore.estimateStoredBytes(family, keys)))
                .sum();
    }

    /** The key of a state record starts with both tokens of its range. */
    private List<RangeBounds> listSharedRanges() {
        Set<RangeBounds> ranges = new LinkedHashSet<>();
        try (StoreIterator records = getSharedStore()
                .getDatabase()
                .openIterator(Family.STATE, new byte[0], RangeBounds.getEndOfKeys(), false, false)) {
            while (records.next()) {
                ByteReader key = new ByteReader(records.getKey());
                if (key.getRemaining() == 2 * Long.BYTES + 1) {
                    ranges.add(new RangeBounds(key.readLong() ^ Long.MIN_VALUE, key.readLong() ^ Long.MIN_VALUE));
                }
            }
        }
        return List.copyOf(ranges);
    }

    private BlobStore getSharedStore() {
        return router.getRouting().getSharedStore();
    }
}
