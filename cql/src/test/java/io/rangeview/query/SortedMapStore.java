package io.rangeview.query;

import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The records of a store in sorted maps. */
final class SortedMapStore implements StoreReader {
    private final Map<Family, NavigableMap<byte[], byte[]>> families = new EnumMap<>(Family.class);

    SortedMapStore copyRecords() {
        SortedMapStore copy = new SortedMapStore();
        families.forEach((family, records) -> copy.families.put(family, new TreeMap<>(records)));
        return copy;
    }

    void write(WriteSet writes) {
        for (WriteSet.Operation operation : writes.getOperations()) {
            switch (operation) {
                case WriteSet.Put(Family family, byte[] key, byte[] value) ->
                    getFamily(family).put(key, value);
                case WriteSet.Delete(Family family, byte[] key) ->
                    getFamily(family).remove(key);
                case WriteSet.DeleteRange(Family family, byte[] start, byte[] end) ->
                    getFamily(family).subMap(start, end).clear();
            }
        }
    }

    @Override
    public byte[] get(Family family, byte[] key) {
        return getFamily(family).get(key);
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        NavigableMap<byte[], byte[]> records = getFamily(family).subMap(start, true, end, false);
        Iterator<Map.Entry<byte[], byte[]>> entries =
                (isReversed ? records.reversed() : records).entrySet().iterator();
        return new StoreIterator() {
            private Map.Entry<byte[], byte[]> entry;

            @Override
            public boolean next() {
                entry = entries.hasNext() ? entries.next() : null;
                return entry != null;
            }

            @Override
            public byte[] getKey() {
                return entry.getKey();
            }

            @Override
            public byte[] getValue() {
                return entry.getValue();
            }

            @Override
            public void close() {}
        };
    }

    private NavigableMap<byte[], byte[]> getFamily(Family family) {
        return families.computeIfAbsent(family, _ -> new TreeMap<>(Arrays::compareUnsigned));
    }
}
