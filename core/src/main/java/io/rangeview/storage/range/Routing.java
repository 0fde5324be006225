package io.rangeview.storage.range;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.blob.BlobStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which store holds the flushed records of each range. Immutable. */
public final class Routing {
    private final BlobStore sharedStore;
    private final NavigableMap<Long, DedicatedStore> storesByFirstToken = new TreeMap<>();

    Routing(BlobStore sharedStore, Collection<DedicatedStore> stores) {
        this.sharedStore = sharedStore;
        stores.forEach(store -> storesByFirstToken.put(store.getBounds().firstToken(), store));
    }

    public BlobStore getSharedStore() {
        return sharedStore;
    }

    public Collection<DedicatedStore> listDedicatedStores() {
        return Collections.unmodifiableCollection(storesByFirstToken.values());
    }

    public boolean hasDedicatedStores() {
        return !storesByFirstToken.isEmpty();
    }

    public long sumOverStores(ToLongFunction<BlobStore> measure) {
        long sum = measure.applyAsLong(sharedStore);
        for (DedicatedStore store : storesByFirstToken.values()) {
            sum += measure.applyAsLong(store.files());
        }
        return sum;
    }

    /** Returns the shared store, and then the dedicated ones. */
    public List<BlobStore> listAllStores() {
        return Stream.concat(
                        Stream.of(sharedStore),
                        storesByFirstToken.values().stream().map(DedicatedStore::files))
                .toList();
    }

    public @Nullable DedicatedStore findDedicatedStore(long token) {
        Map.Entry<Long, DedicatedStore> entry = storesByFirstToken.floorEntry(token);
        return entry != null && entry.getValue().getBounds().containsToken(token) ? entry.getValue() : null;
    }

    public BlobStore getStore(long token) {
        DedicatedStore store = findDedicatedStore(token);
        return store == null ? sharedStore : store.files();
    }

    public BlobStore getStore(Family family, byte[] key) {
        return storesByFirstToken.isEmpty() ? sharedStore : getStore(RangeBounds.getToken(family, key));
    }

    /** Returns the stores that may hold any of {@code keys}. */
    public List<BlobStore> listStores(Family family, KeyRange keys) {
        if (storesByFirstToken.isEmpty()) {
            return List.of(sharedStore);
        }
        if (keys.isEmpty()) {
            return List.of();
        }
        DedicatedStore firstStore = findDedicatedStore(RangeBounds.getToken(family, keys.start()));
        if (firstStore != null && firstStore.getBounds().containsKeys(family, keys)) {
            return List.of(firstStore.files());
        }
        Stream<BlobStore> overlappingStores = storesByFirstToken.values().stream()
                .filter(store -> store.getBounds().mayOverlapKeys(family, keys))
                .map(DedicatedStore::files);
        return Stream.concat(Stream.of(sharedStore), overlappingStores).toList();
    }

    /** Passes each store's share of {@code keys} to {@code rowReader}, and returns the values in the order of {@code keys}. */
    public List<byte @Nullable []> readRows(
            List<byte[]> keys, BiFunction<BlobStore, List<byte[]>, List<byte @Nullable []>> rowReader) {
        if (!hasDedicatedStores()) {
            return rowReader.apply(sharedStore, keys);
        }
        Map<BlobStore, List<Integer>> indexesByStore = IntStream.range(0, keys.size())
                .boxed()
                .collect(Collectors.groupingBy(index -> getStore(Family.ROWS, keys.get(index))));
        List<byte @Nullable []> values = new ArrayList<>(Collections.nCopies(keys.size(), null));
        indexesByStore.forEach((store, indexes) -> {
            Iterator<byte @Nullable []> storeValues = rowReader
                    .apply(store, indexes.stream().map(keys::get).toList())
                    .iterator();
            indexes.forEach(index -> values.set(index, storeValues.next()));
        });
        return values;
    }

    /** Returns this routing with {@code store} for {@code bounds}, or with the shared store if that is null. */
    Routing withStore(RangeBounds bounds, @Nullable DedicatedStore store) {
        Routing result = new Routing(sharedStore, storesByFirstToken.values());
        result.storesByFirstToken.compute(bounds.firstToken(), (_, _) -> store);
        return result;
    }
}
