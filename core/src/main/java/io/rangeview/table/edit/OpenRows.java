package io.rangeview.table.edit;

import io.rangeview.schema.KeyRange;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The rows that one {@link PartitionEditor} has opened, in key order. Nearly all writes have one, which needs no tree. */
final class OpenRows {
    private @Nullable RowEditor onlyRow;

    /** Null until there is a second row. It then holds all. */
    private @Nullable NavigableMap<byte[], RowEditor> rowsByKey;

    @Nullable
    RowEditor findRow(byte[] key) {
        if (rowsByKey != null) {
            return rowsByKey.get(key);
        }
        return onlyRow != null && Arrays.equals(onlyRow.getKey(), key) ? onlyRow : null;
    }

    /** Requires that no row has the key of {@code row}. */
    void addRow(RowEditor row) {
        if (rowsByKey == null && onlyRow == null) {
            onlyRow = row;
        } else {
            getTree().put(row.getKey(), row);
        }
    }

    int getRowCount() {
        if (rowsByKey != null) {
            return rowsByKey.size();
        }
        return onlyRow == null ? 0 : 1;
    }

    Collection<RowEditor> listRows() {
        if (rowsByKey != null) {
            return rowsByKey.values();
        }
        return onlyRow == null ? List.of() : List.of(onlyRow);
    }

    Collection<RowEditor> listRows(KeyRange keys) {
        return getTree().subMap(keys.start(), keys.end()).values();
    }

    /** Returns the row that follows {@code row}, or for null the first row. Unlike an iterator, it allocates nothing for one row. */
    @Nullable
    RowEditor findNextRow(@Nullable RowEditor row) {
        if (rowsByKey == null) {
            return row == null ? onlyRow : null;
        }
        var next = row == null ? rowsByKey.firstEntry() : rowsByKey.higherEntry(row.getKey());
        return next == null ? null : next.getValue();
    }

    /** Removes and returns the row with the lowest key, or returns null. */
    @Nullable
    RowEditor pollFirstRow() {
        if (rowsByKey != null) {
            return rowsByKey.isEmpty() ? null : rowsByKey.pollFirstEntry().getValue();
        }
        RowEditor row = onlyRow;
        onlyRow = null;
        return row;
    }

    private NavigableMap<byte[], RowEditor> getTree() {
        if (rowsByKey == null) {
            rowsByKey = new TreeMap<>(Arrays::compareUnsigned);
            if (onlyRow != null) {
                rowsByKey.put(onlyRow.getKey(), onlyRow);
                onlyRow = null;
            }
        }
        return rowsByKey;
    }
}
