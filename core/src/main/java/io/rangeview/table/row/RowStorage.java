package io.rangeview.table.row;

import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Values;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Operations on the ROWS and LARGE_CELLS families together. */
public final class RowStorage {
    private static final byte[] END_OF_TABLES = {(byte) 0x80};

    private RowStorage() {}

    public static void deleteRows(KeyRange keys, WriteSet writes) {
        writes.deleteRange(Family.ROWS, keys.start(), keys.end());
        writes.deleteRange(Family.LARGE_CELLS, keys.start(), keys.end());
    }

    public static StoreIterator scanRows(StoreReader store, KeyRange keys) {
        return store.openIterator(Family.ROWS, keys.start(), keys.end(), false, true);
    }

    /** Returns the lowest row key that is at least {@code start}, or null. */
    public static byte @Nullable [] findNextKey(StoreReader store, byte[] start) {
        try (StoreIterator iterator = store.openIterator(Family.ROWS, start, END_OF_TABLES, false, false)) {
            return iterator.next() ? iterator.getKey() : null;
        }
    }

    /** Returns the ids of the tables that have rows in {@code store}, in ascending order. */
    public static List<Integer> listTableIds(StoreReader store) {
        List<Integer> tableIds = new ArrayList<>();
        byte[] key = findNextKey(store, Values.encodeInt(0));
        while (key != null) {
            tableIds.add(RowKeys.getTableId(key));
            key = findNextKey(store, Values.encodeInt(tableIds.getLast() + 1));
        }
        return tableIds;
    }
}
