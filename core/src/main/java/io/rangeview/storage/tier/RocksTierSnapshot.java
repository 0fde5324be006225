package io.rangeview.storage.tier;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.KeyBatch;
import io.rangeview.storage.LargeCellScan;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.ReferenceCounter;
import io.rangeview.storage.RowReadResult;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.blob.BlobStore;
import io.rangeview.storage.blob.SharedSnapshot;
import io.rangeview.storage.range.RoutedSnapshot;
import io.rangeview.storage.range.Routing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link SharedSnapshot} of each store of one {@link Routing}, or of some. */
final class RocksTierSnapshot implements TierSnapshot {
    /** RocksDB waits for the disk once for each row, so more rows of a batch are read by further threads. */
    private static final int MAX_ROWS_PER_TASK = 8;

    /** Fewer rows do not repay the fixed cost of a batch. */
    private static final int MIN_BATCH_ROWS = 4;

    private final Routing routing;
    private final RoutedSnapshot<SharedSnapshot> stores;
    private final long version;
    private final long epoch;
    private final Executor readExecutor;
    private final ReferenceCounter references = new ReferenceCounter();

    private RocksTierSnapshot(
            Routing routing, RoutedSnapshot<SharedSnapshot> stores, long version, long epoch, Executor readExecutor) {
        this.routing = routing;
        this.stores = stores;
        this.version = version;
        this.epoch = epoch;
        this.readExecutor = readExecutor;
    }

    static RocksTierSnapshot open(Routing routing, long version, long epoch, Executor readExecutor) {
        var stores = new RoutedSnapshot<>(routing, routing.listAllStores(), BlobStore::openSharedSnapshot);
        return new RocksTierSnapshot(routing, stores, version, epoch, readExecutor);
    }

    @SuppressWarnings("ReferenceEquality") // Each transition creates a new routing.
    boolean hasRouting(Routing otherRouting) {
        return routing == otherRouting;
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        return stores.get(family, key);
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        return stores.openIterator(family, start, end, isReversed, isBulkScan);
    }

    @Override
    public LargeCellScan scanLargeCells(List<byte[]> keys) {
        return stores.scanLargeCells(keys);
    }

    @Override
    public List<byte @Nullable []> readRows(List<byte[]> keys) {
        return routing.readRows(keys, (store, storeKeys) -> readStoreRows(stores.getSnapshot(store), storeKeys));
    }

    @Override
    public void queueRowReads(KeyBatch keys, ReadCallback callback) {
        var result = new RowReadResult(keys.getKeyCount(), callback);
        var key = new ByteSlice();
        List<byte[]> taskKeys = new ArrayList<>(MAX_ROWS_PER_TASK);
        for (int index = 0; index < keys.getKeyCount(); index++) {
            taskKeys.add(keys.getKey(index, key).toByteArray());
            if (taskKeys.size() == MAX_ROWS_PER_TASK || index + 1 == keys.getKeyCount()) {
                startReads(List.copyOf(taskKeys), index + 1 - taskKeys.size(), result);
                taskKeys.clear();
            }
        }
    }

    @Override
    public boolean isReference(byte[] storedValue) {
        return BlobStore.isReference(Family.LARGE_CELLS, storedValue);
    }

    @Override
    public byte[] resolveLargeCell(byte[] key, byte[] storedValue) {
        return isReference(storedValue)
                ? stores.getSnapshot(routing.getSharedStore()).resolveLargeCell(key, storedValue)
                : storedValue;
    }

    @Override
    public long getVersion() {
        return version;
    }

    @Override
    public long getEpoch() {
        return epoch;
    }

    @Override
    public TierSnapshot addReference() {
        references.addReference();
        return this;
    }

    @Override
    public TierSnapshot openRangeSnapshot(RangeBounds range) {
        return routing.hasDedicatedStores()
                ? selectStores(Stream.of(routing.getStore(range.firstToken())))
                : addReference();
    }

    @Override
    public TierSnapshot openNarrowedSnapshot(Map<Family, List<KeyRange>> rangesByFamily) {
        return routing.hasDedicatedStores()
                ? selectStores(rangesByFamily.entrySet().stream()
                        .flatMap(entry -> entry.getValue().stream()
                                .flatMap(keys -> routing.listStores(entry.getKey(), keys).stream()))
                        .distinct()
                        .filter(stores::hasSnapshot))
                : addReference();
    }

    @Override
    public void close() {
        if (references.releaseReference()) {
            stores.close();
        }
    }

    boolean tryAddReference() {
        return references.tryAddReference();
    }

    /** See {@link SharedSnapshot#predatesCollection}. */
    boolean predatesCollection() {
        return routing.listAllStores().stream()
                .anyMatch(store -> stores.getSnapshot(store).predatesCollection());
    }

    private TierSnapshot selectStores(Stream<BlobStore> selectedStores) {
        var selection = new RoutedSnapshot<>(
                routing,
                selectedStores.toList(),
                store -> stores.getSnapshot(store).addReference());
        return new RocksTierSnapshot(routing, selection, version, epoch, readExecutor);
    }

    private void startReads(List<byte[]> keys, int firstIndex, RowReadResult result) {
        try {
            readExecutor.execute(() -> runReads(keys, firstIndex, result));
        } catch (RejectedExecutionException exception) {
            result.failReads(keys.size(), new StorageException("the store is closed", exception));
        }
    }

    private void runReads(List<byte[]> keys, int firstIndex, RowReadResult result) {
        List<byte @Nullable []> values;
        try {
            values = readRows(keys);
        } catch (RuntimeException exception) {
            result.failReads(keys.size(), exception);
            return;
        }
        for (int index = 0; index < keys.size(); index++) {
            result.setValue(firstIndex + index, values.get(index));
        }
    }

    /** A batch returns null for a failed read too, so such a key is read again by itself. */
    private static List<byte @Nullable []> readStoreRows(SharedSnapshot store, List<byte[]> keys) {
        List<byte @Nullable []> batchValues = keys.size() < MIN_BATCH_ROWS ? null : store.tryGetRows(keys);
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        for (int index = 0; index < keys.size(); index++) {
            byte[] value = batchValues == null ? null : batchValues.get(index);
            values.add(value == null ? store.get(Family.ROWS, keys.get(index)) : value);
        }
        return values;
    }
}
