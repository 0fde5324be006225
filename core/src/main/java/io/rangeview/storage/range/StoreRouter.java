package io.rangeview.storage.range;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Backlog;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.IncomingFiles;
import io.rangeview.storage.MaintenancePacer;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.RangeCheckpoint;
import io.rangeview.storage.RangeMigration;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSink;
import io.rangeview.storage.blob.BlobStore;
import io.rangeview.storage.rocks.RocksStore;
import io.rangeview.storage.rocks.TableFileWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files below one memory layer: the shared store, and a {@link DedicatedStore} for each large range. Thread-safe.
 *
 * <pre>
 * shared    -> dedicated  a {@link RangeExtraction} has copied the range, or the files of another node are installed
 * dedicated -> dedicated  files are installed
 * dedicated -> shared     all records of the range are deleted
 * dedicated -> quarantined  its directory is missing, or is marked as damaged, when the node starts
 * quarantined -> dedicated  a salvaged copy is installed
 * </pre>
 *
 * <p>A quarantined store stays in the catalog and is in no routing, so no read of another range meets its damage.
 *
 * <p>The <em>catalog</em> is one record of the shared store that names the dedicated ones. A transition holds the round lock, so no flush
 * runs. It changes the {@link Routing}, and then flushes the catalog atomically with the deletion of the range's shared records. So after a
 * crash exactly one store has the range, and it has every flush.
 *
 * <p>A reader takes the routing, reads or opens a snapshot, and repeats that if the routing has changed. A replaced store is closed and
 * deleted after its last reader.
 */
public final class StoreRouter implements AutoCloseable {
    /** It is above the keys of all ranges, so no scan finds it. */
    private static final byte[] CATALOG_KEY = KeyRange.getSuccessor(RangeBounds.getEndOfKeys());

    private final BlobStore sharedStore;
    private final RangeOptions options;
    private final RangeDirectories directories;

    /** Fair, so that the steps of an extraction and the flushes take turns. */
    private final ReentrantLock roundLock = new ReentrantLock(true);

    private final Queue<DedicatedStore> replacedStores = new ConcurrentLinkedQueue<>();

    /** The stores that are open and not in a routing. */
    private final Set<DedicatedStore> unfinishedStores = ConcurrentHashMap.newKeySet();

    private final Map<RangeBounds, StoreName> quarantinedNames = new ConcurrentHashMap<>();

    private volatile int maxStoreCount;
    private volatile Routing routing;
    private volatile @Nullable RuntimeException failure;
    private @Nullable DedicatedStore extractionTarget;
    private volatile @Nullable RangeMaintenance maintenance;
    private volatile Runnable routingListener = () -> {};

    /**
     * Takes over {@code sharedStore}, and opens the stores of its catalog.
     *
     * @throws CorruptionException if one is damaged
     */
    public StoreRouter(BlobStore sharedStore, RangeOptions options) {
        this.sharedStore = sharedStore;
        this.options = options;
        this.maxStoreCount = options.maxStoreCount();
        try {
            List<StoreName> names = readCatalog();
            directories = new RangeDirectories(sharedStore.getDirectory(), names);
            List<DedicatedStore> stores = new ArrayList<>();
            for (StoreName name : names) {
                if (directories.isIntact(name)) {
                    stores.add(openStore(name));
                } else {
                    quarantinedNames.put(name.bounds(), name);
                }
            }
            routing = new Routing(sharedStore, stores);
            unfinishedStores.clear();
        } catch (RuntimeException exception) {
            unfinishedStores.forEach(store -> store.files().close());
            sharedStore.close();
            throw exception;
        }
    }

    public Routing getRouting() {
        return routing;
    }

    /** Has {@code listener} called after each transition, while no flush runs. */
    public void setRoutingListener(Runnable listener) {
        routingListener = listener;
    }

    /** Prevents all dedicated stores. None may exist, and the maintenance must not have started. */
    public void keepRangesShared() {
        maxStoreCount = 0;
    }

    /** Returns false if all keys stay in the shared store. */
    public boolean mayHaveDedicatedStores() {
        return maxStoreCount > 0 || routing.hasDedicatedStores();
    }

    /** Returns what {@code reader} gets from a routing that has stayed current. {@code discarder} gets its other results. */
    public <T extends @Nullable Object> T readRouted(Function<Routing, T> reader, Consumer<T> discarder) {
        while (true) {
            Routing usedRouting = routing;
            try {
                T result = reader.apply(usedRouting);
                if (usedRouting.equals(routing)) {
                    return result;
                }
                discarder.accept(result);
            } catch (StorageException exception) {
                if (usedRouting.equals(routing)) {
                    throw exception;
                }
            }
        }
    }

    /** Returns a flushed record of any family but {@link Family#LARGE_CELLS}. */
    public byte @Nullable [] get(Family family, byte[] key) {
        return this.<byte @Nullable []>readRouted(
                current -> current.getStore(family, key).get(family, key), _ -> {});
    }

    /** See {@link RocksStore#tryGetRows}. */
    public List<byte @Nullable []> tryGetRows(List<byte[]> keys) {
        return readRouted(current -> current.readRows(keys, BlobStore::tryGetRows), _ -> {});
    }

    /** Updates the sizes of all stores, and returns the largest backlog of their compactions. */
    public Backlog refreshStatistics() {
        return readRouted(
                current -> {
                    List<BlobStore> stores = current.listAllStores();
                    stores.forEach(BlobStore::refreshStatistics);
                    return Collections.max(
                            stores.stream().map(BlobStore::getCompactionBacklog).toList());
                },
                _ -> {});
    }

    /** Runs one flush. {@code round} gets the routing, and the store of an extraction, which must get its range's writes too. */
    public void runRound(BiConsumer<Routing, @Nullable DedicatedStore> round) {
        runLocked(() -> round.accept(routing, extractionTarget));
    }

    /** Adds {@code rows} to the one store that has all of {@code bounds}. An extraction of those keys would miss them, so it ends. */
    public void ingestRows(RangeBounds bounds, TableFileWriter rows) {
        runLocked(() -> {
            for (DedicatedStore store : routing.listDedicatedStores()) {
                if (!store.getBounds().equals(bounds) && store.getBounds().overlapsTokens(bounds)) {
                    throw new IllegalArgumentException(
                            "a bulk write of " + bounds + " overlaps the store of " + store.getBounds());
                }
            }
            if (extractionTarget != null && extractionTarget.getBounds().overlapsTokens(bounds)) {
                extractionTarget = null;
            }
            routing.getStore(bounds.firstToken()).ingestRows(rows);
        });
    }

    /** Returns the flushed records of a dedicated store as files. */
    public Optional<RangeCheckpoint> openCheckpoint(RangeBounds bounds) {
        return callLocked(() -> Optional.ofNullable(routing.findDedicatedStore(bounds.firstToken()))
                .map(store -> new FileCheckpoint(store, directories)));
    }

    /** {@code installer} must call {@link #installStore}. */
    public IncomingFiles openIncomingFiles(RangeBounds bounds, Consumer<DedicatedStore> installer) {
        return new IncomingDirectory(this, directories.acquireCopy(bounds), installer);
    }

    public void deleteIncomingFiles(RangeBounds bounds) {
        directories.discardCopy(bounds);
    }

    public boolean isQuarantined(RangeBounds bounds) {
        return quarantinedNames.containsKey(bounds);
    }

    public List<StoreName> listQuarantinedStores() {
        return List.copyOf(quarantinedNames.values());
    }

    /** Opens a quarantined store for the duration of {@code reader}, or throws {@link CorruptionException}. */
    public void readQuarantinedStore(StoreName name, Consumer<StoreReader> reader) {
        if (!RocksStore.isCreated(directories.getPath(name))) {
            throw new CorruptionException("the store in " + directories.getPath(name) + " is missing");
        }
        DedicatedStore store = openStore(name);
        try (StoreSnapshot snapshot = store.files().openResolvedSnapshot()) {
            reader.accept(snapshot);
        } finally {
            closeUnfinishedStore(store);
        }
    }

    /** Gives this new store the catalog of the one that it will replace. The caller then closes both, and moves the directories. */
    public void copyCatalog(StoreRouter source) {
        byte[] catalog = source.sharedStore.get(Family.STATE, CATALOG_KEY);
        if (catalog != null) {
            runLocked(() ->
                    sharedStore.writeDurably(_ -> {}, sink -> sink.put(Family.STATE, CATALOG_KEY, catalog), () -> {}));
        }
    }

    public boolean canAddStore() {
        return routing.listDedicatedStores().size() < maxStoreCount;
    }

    /**
     * Makes {@code store} the range's only content. No write of the range may be unflushed.
     *
     * @param cacheInvalidator gets the keys of the rows that are replaced, while no flush runs
     */
    public void installStore(DedicatedStore store, Consumer<List<KeyRange>> cacheInvalidator) {
        RangeBounds bounds = store.getBounds();
        runLocked(() -> {
            // A dedicated store may be replaced because it is unreadable.
            cacheInvalidator.accept(
                    routing.findDedicatedStore(bounds.firstToken()) == null
                            ? bounds.listStoredKeys(sharedStore.getDatabase(), Family.ROWS)
                            : List.of(new KeyRange(new byte[0], RangeBounds.getEndOfKeys())));
            changeStore(bounds, store);
        });
    }

    /** Starts the garbage collection and the extractions, once. */
    public synchronized void startMaintenance(MaintenancePacer pacer) {
        RangeMaintenance started = new RangeMaintenance(this, sharedStore.createCollectorThread(pacer));
        maintenance = started;
        if (mayHaveDedicatedStores()) {
            started.startThread();
        }
        sharedStore.startMaintenance(pacer, () -> !started.isExtracting());
    }

    /** Returns null unless a range is moving to a store of its own, or waits for the space to do so. It does not block. */
    public @Nullable RangeMigration getMigration() {
        RangeMaintenance current = maintenance;
        return current == null ? null : current.getMigration();
    }

    /** Throws the failure of an earlier write, or the corruption that the maintenance has found. */
    public void checkNoFailure() {
        RuntimeException currentFailure = failure;
        if (currentFailure != null) {
            throw currentFailure;
        }
        sharedStore.checkNoFailure();
    }

    @Override
    public synchronized void close() {
        if (maintenance != null) {
            maintenance.close();
            maintenance = null;
        }
        Stream.concat(replacedStores.stream(), unfinishedStores.stream())
                .forEach(store -> store.files().close());
        routing.listAllStores().reversed().forEach(BlobStore::close);
    }

    RangeOptions getOptions() {
        return options;
    }

    RangeDirectories getDirectories() {
        return directories;
    }

    void recordFailure(RuntimeException exception) {
        failure = exception;
    }

    /** Opens or creates a store that no routing has yet. */
    DedicatedStore openStore(StoreName name) {
        var store = new DedicatedStore(name, options.storeOpener().apply(directories.getPath(name)));
        unfinishedStores.add(store);
        return store;
    }

    /** Closes {@code store} and returns true, unless it has been in a routing. */
    boolean closeUnfinishedStore(DedicatedStore store) {
        boolean isUnfinished = unfinishedStores.remove(store);
        if (isUnfinished) {
            store.files().close();
        }
        return isUnfinished;
    }

    /** The caller holds the round lock. */
    void setExtractionTarget(DedicatedStore store) {
        extractionTarget = store;
    }

    /** Returns whether {@code store} has got all flushes since it was set. The caller holds the round lock. */
    boolean isExtractionTarget(DedicatedStore store) {
        return store.equals(extractionTarget);
    }

    /** Returns once no flush writes to the target any more. */
    void clearExtractionTarget() {
        roundLock.lock();
        try {
            extractionTarget = null;
        } finally {
            roundLock.unlock();
        }
    }

    /** Routes a range to {@code store}, or to the shared store if that is null. The caller holds the round lock. */
    void changeStore(RangeBounds bounds, @Nullable DedicatedStore store) {
        checkNoFailure();
        List<Consumer<WriteSink>> cellDeletions = planDeletions(bounds, EnumSet.of(Family.LARGE_CELLS));
        List<Consumer<WriteSink>> otherWrites =
                planDeletions(bounds, EnumSet.complementOf(EnumSet.of(Family.LARGE_CELLS)));
        DedicatedStore replacedStore = routing.findDedicatedStore(bounds.firstToken());
        routing = routing.withStore(bounds, store);
        if (extractionTarget != null && extractionTarget.getBounds().equals(bounds)) {
            extractionTarget = null;
        }
        if (store != null) {
            unfinishedStores.remove(store);
        }
        byte[] catalog = encodeCatalog(bounds);
        otherWrites.add(sink -> sink.put(Family.STATE, CATALOG_KEY, catalog));
        try {
            sharedStore.writeDurably(
                    sink -> cellDeletions.forEach(write -> write.accept(sink)),
                    sink -> otherWrites.forEach(write -> write.accept(sink)),
                    () -> {});
            quarantinedNames.remove(bounds);
        } catch (RuntimeException exception) {
            // A later flush would go to a store that the next start ignores.
            failure = exception;
            throw exception;
        } finally {
            if (replacedStore != null) {
                replacedStores.add(replacedStore);
            }
            routingListener.run();
        }
    }

    /** Only the thread that collects the garbage of dedicated stores calls this. */
    void closeReplacedStores() {
        for (DedicatedStore store : List.copyOf(replacedStores)) {
            if (failure == null && !store.files().getDatabase().hasReaders()) {
                replacedStores.remove(store);
                store.files().close();
                directories.markObsolete(store.files().getDirectory());
            }
        }
    }

    void runLocked(Runnable task) {
        var _ = callLocked(() -> {
            task.run();
            return true;
        });
    }

    <T> T callLocked(Supplier<T> task) {
        roundLock.lock();
        try {
            RuntimeException currentFailure = failure;
            if (currentFailure != null) {
                throw currentFailure;
            }
            return task.get();
        } finally {
            roundLock.unlock();
        }
    }

    private List<Consumer<WriteSink>> planDeletions(RangeBounds bounds, Set<Family> families) {
        List<Consumer<WriteSink>> deletions = new ArrayList<>();
        for (Family family : families) {
            for (KeyRange keys : bounds.listStoredKeys(sharedStore.getDatabase(), family)) {
                deletions.add(sink -> sink.deleteRange(family, keys.start(), keys.end()));
            }
        }
        return deletions;
    }

    private byte[] encodeCatalog(RangeBounds changedBounds) {
        List<StoreName> names = Stream.concat(
                        routing.listDedicatedStores().stream().map(DedicatedStore::name),
                        quarantinedNames.values().stream()
                                .filter(name -> !name.bounds().equals(changedBounds)))
                .toList();
        return new ByteWriter()
                .writeList(names, (name, writer) -> writer.writeString(name.toString()))
                .toByteArray();
    }

    public List<StoreName> readCatalog() {
        byte[] catalog = sharedStore.get(Family.STATE, CATALOG_KEY);
        return catalog == null
                ? List.of()
                : new ByteReader(catalog).readList(reader -> requireNonNull(StoreName.parseName(reader.readString())));
    }
}
