package io.rangeview.storage.range;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.LargeCellScan;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.blob.BlobStore;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Snapshots of some stores of one {@link Routing}, with values in place of references. It refuses to read the other stores. */
public final class RoutedSnapshot<S extends StoreSnapshot> implements StoreSnapshot {
    private final Routing routing;
    private final IdentityHashMap<BlobStore, S> snapshotsByStore = new IdentityHashMap<>(4);

    public RoutedSnapshot(Routing routing, List<BlobStore> stores, Function<BlobStore, S> opener) {
        this.routing = routing;
        try {
            stores.forEach(store -> snapshotsByStore.put(store, opener.apply(store)));
        } catch (RuntimeException exception) {
            close();
            throw exception;
        }
    }

    public static StoreSnapshot open(Routing routing, List<BlobStore> stores) {
        return new RoutedSnapshot<>(routing, stores, BlobStore::openResolvedSnapshot);
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        return getSnapshot(routing.getStore(family, key)).get(family, key);
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        List<BlobStore> stores = routing.listStores(family, new KeyRange(start, end));
        if (stores.size() == 1) {
            return getSnapshot(stores.getFirst()).openIterator(family, start, end, isReversed, isBulkScan);
        }
        MergingIterator iterator = new MergingIterator(isReversed);
        try {
            // The shared store keeps a range's records for a moment after the routing has changed.
            stores.forEach(store -> iterator.addSource(
                    getSnapshot(store).openIterator(family, start, end, isReversed, isBulkScan),
                    key -> routing.getStore(family, key).equals(store)));
        } catch (RuntimeException exception) {
            iterator.close();
            throw exception;
        }
        return iterator;
    }

    @Override
    public LargeCellScan scanLargeCells(List<byte[]> keys) {
        List<BlobStore> stores = keys.stream()
                .map(key -> routing.getStore(Family.LARGE_CELLS, key))
                .distinct()
                .toList();
        return stores.size() == 1
                ? getSnapshot(stores.getFirst()).scanLargeCells(keys)
                : StoreSnapshot.super.scanLargeCells(keys);
    }

    @Override
    public void close() {
        snapshotsByStore.values().forEach(StoreSnapshot::close);
    }

    public boolean hasSnapshot(BlobStore store) {
        return snapshotsByStore.containsKey(store);
    }

    public S getSnapshot(BlobStore store) {
        S snapshot = snapshotsByStore.get(store);
        if (snapshot == null) {
            throw new IllegalArgumentException(
                    "a snapshot of another range cannot read the keys in " + store.getDirectory());
        }
        return snapshot;
    }
}
