package io.rangeview.table.row;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import java.util.Arrays;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of a key range in order, with their large cells. Both families have the same order, so a second iterator
 * supplies the cells at a quarter of the cost of point reads. One thread uses it at a time.
 */
public final class RowScanner implements ValueLoader, AutoCloseable {
    /** An iterator keeps the files and memtables that it started with, so a long scan replaces it. */
    private static final long MAX_BYTES_PER_ITERATOR = 32 << 20;

    private final StoreReader snapshot;
    private final KeyRange keys;
    private final boolean loadsMostCells;
    /** The large values of the current row that the second iterator has passed, and then those that matched their hashes. */
    private final Int2ObjectHashMap<byte[]> uncheckedValues = new Int2ObjectHashMap<>();

    private final Int2ObjectHashMap<byte[]> checkedValues = new Int2ObjectHashMap<>();
    private @Nullable StoreIterator rows;
    private @Nullable StoreIterator cells;
    private byte @Nullable [] cellKey;
    private byte @Nullable [] key;
    private byte[] record = new byte[0];
    private @Nullable LargeCellKeys lastCellKeys;
    private long iteratorBytes;

    /** Creates a scanner. Without {@code loadsMostCells}, it loads each requested large cell by its key. */
    public RowScanner(StoreReader snapshot, KeyRange keys, boolean loadsMostCells) {
        this.snapshot = snapshot;
        this.keys = keys;
        this.loadsMostCells = loadsMostCells;
    }

    /** Moves to the next record and returns whether there is one. */
    public boolean next() {
        if (rows == null || iteratorBytes >= MAX_BYTES_PER_ITERATOR) {
            close();
            rows = RowStorage.scanRows(snapshot, key == null ? keys : keys.withStart(KeyRange.getSuccessor(key)));
        }
        if (!rows.next()) {
            return false;
        }
        key = rows.getKey();
        record = rows.getValue();
        iteratorBytes += record.length;
        uncheckedValues.clear();
        checkedValues.clear();
        return true;
    }

    public byte[] getKey() {
        return requireNonNull(key);
    }

    public byte[] getRecord() {
        return record;
    }

    /**
     * Returns a value of the current row.
     *
     * @throws DriftException if the stored value is missing or does not match its hash
     */
    @Override
    public byte[] loadValue(Cell cell) {
        if (!cell.isLarge()) {
            return cell.payload();
        }
        byte[] value = checkedValues.get(cell.columnId());
        if (value == null) {
            value = loadsMostCells ? findScannedValue(cell) : null;
            if (value == null || !LargeCells.isValueOf(cell, value)) {
                lastCellKeys = LargeCellKeys.reuseOrCreate(lastCellKeys, getKey());
                value = LargeCells.loadValue(snapshot, lastCellKeys, cell);
            }
            checkedValues.put(cell.columnId(), value);
        }
        return value;
    }

    /** Returns whether a large value of the current row has been loaded. */
    public boolean hasLoadedValue() {
        return !checkedValues.isEmpty();
    }

    /** Releases the iterators. A later {@link #next} opens new ones. */
    @Override
    public void close() {
        if (rows != null) {
            rows.close();
        }
        if (cells != null) {
            cells.close();
        }
        rows = null;
        cells = null;
        iteratorBytes = 0;
    }

    private byte @Nullable [] findScannedValue(Cell cell) {
        byte[] rowKey = getKey();
        if (cells == null) {
            cells = snapshot.openIterator(Family.LARGE_CELLS, rowKey, keys.end(), false, true);
            cellKey = cells.next() ? cells.getKey() : null;
        }
        while (cellKey != null) {
            int order = Arrays.compareUnsigned(
                    cellKey, 0, Math.min(cellKey.length, rowKey.length), rowKey, 0, rowKey.length);
            if (order > 0) {
                break;
            }
            if (order == 0 && cellKey.length == rowKey.length + Integer.BYTES) {
                byte[] value = cells.getValue();
                iteratorBytes += value.length;
                uncheckedValues.put(new ByteReader(cellKey, rowKey.length, Integer.BYTES).readInt(), value);
            }
            cellKey = cells.next() ? cells.getKey() : null;
        }
        return uncheckedValues.get(cell.columnId());
    }
}
