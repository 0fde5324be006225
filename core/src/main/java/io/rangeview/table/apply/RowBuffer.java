package io.rangeview.table.apply;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.RowMutation;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The row writes of one batch of entries, and reads that see them before they reach the store. */
final class RowBuffer {
    private final StoreReader store;
    private final NavigableMap<byte[], RowMutation> lastMutations = new TreeMap<>(Arrays::compareUnsigned);
    private final NavigableMap<byte[], byte[]> largeValues = new TreeMap<>(Arrays::compareUnsigned);
    private final WriteSet writes = new WriteSet();

    RowBuffer(StoreReader store) {
        this.store = store;
    }

    byte @Nullable [] getRecord(byte[] key) {
        RowMutation mutation = lastMutations.get(key);
        return mutation == null ? store.get(Family.ROWS, key) : mutation.record();
    }

    /** Returns the value of a live cell of the record that {@link #getRecord} returns. */
    byte[] loadValue(byte[] rowKey, Cell cell) {
        byte[] value = largeValues.isEmpty() ? null : largeValues.get(LargeCells.encodeKey(rowKey, cell.columnId()));
        return value == null ? LargeCells.loadValue(store, rowKey, cell) : value;
    }

    /**
     * Returns the lowest keys in {@code keys} that have a record: {@code maxCount}, unless there are no more. It omits
     * keys deleted in this batch, because the result must not depend on how a replica divides entries into batches.
     */
    List<byte[]> listKeys(KeyRange keys, int maxCount) {
        NavigableSet<byte[]> candidates = new TreeSet<>(Arrays::compareUnsigned);
        try (StoreIterator iterator = store.openIterator(Family.ROWS, keys.start(), keys.end(), false, false)) {
            while (candidates.size() < maxCount && iterator.next()) {
                byte[] key = iterator.getKey();
                if (!lastMutations.containsKey(key)) {
                    candidates.add(key);
                }
            }
        }
        for (RowMutation mutation :
                lastMutations.subMap(keys.start(), keys.end()).values()) {
            if (mutation.record() != null) {
                candidates.add(mutation.key());
            }
        }
        return candidates.stream().limit(maxCount).toList();
    }

    void addMutation(RowMutation mutation) {
        lastMutations.put(mutation.key(), mutation);
        for (RowMutation.LargeValue largeValue : mutation.largeValues()) {
            largeValues.put(LargeCells.encodeKey(mutation.key(), largeValue.columnId()), largeValue.value());
        }
        mutation.addTo(writes);
    }

    WriteSet getWrites() {
        return writes;
    }
}
