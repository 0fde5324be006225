package io.rangeview.table.row;

import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Values;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Operations on the ROWS and LARGE_CELLS families together. */
public final class RowStorage {
    private static final byte[] END_OF_TABLES = {(byte) 0x80};
    private static final List<Family> FAMILIES = List.of(Family.ROWS, Family.LARGE_CELLS);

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
        return findFirstKey(store, Family.ROWS, start, END_OF_TABLES);
    }

    /** Returns whether {@code keys} holds a row or a large cell. An unfinished snapshot may hold a cell without its row. */
    public static boolean hasRecords(StoreReader store, KeyRange keys) {
        return FAMILIES.stream().anyMatch(family -> findFirstKey(store, family, keys.start(), keys.end()) != null);
    }

    /** Returns the ids of the tables that have rows or large cells in {@code store}, in ascending order. */
    public static List<Integer> listTableIds(StoreReader store) {
        Set<Integer> tableIds = new TreeSet<>();
        for (Family family : FAMILIES) {
            byte[] key = findFirstKey(store, family, Values.encodeInt(0), END_OF_TABLES);
            while (key != null) {
                int tableId = RowKeys.getTableId(key);
                tableIds.add(tableId);
                key = findFirstKey(store, family, Values.encodeInt(tableId + 1), END_OF_TABLES);
            }
        }
        return List.copyOf(tableIds);
    }

    private static byte @Nullable [] findFirstKey(StoreReader store, Family family, byte[] start, byte[] end) {
        try (StoreIterator iterator = store.openIterator(family, start, end, false, false)) {
            return iterator.next() ? iterator.getKey() : null;
        }
    }
}
