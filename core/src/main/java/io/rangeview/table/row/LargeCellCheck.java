package io.rangeview.table.row;

import io.rangeview.storage.LargeCellScan;
import io.rangeview.storage.StoreSnapshot;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Compares the large cells that a scan passes with their hashes, in rounds that each read the values in file order. Each flush adds a sorted run
 * to the blob files, so reads in key order would need a readahead window in the page cache for each of thousands of runs. One thread uses it at a time.
 */
public final class LargeCellCheck {
    /** With 6,000 runs and values of 6 KB, a round reads about 50 KB of each run. */
    private static final int MAX_ROUND_HEAP_BYTES = 4 << 20;

    private static final int HEAP_BYTES_PER_CELL = 64;

    private final StoreSnapshot snapshot;
    private final List<byte[]> keys = new ArrayList<>();
    private final LongArrayList hashes = new LongArrayList();
    private final IntArrayList lengths = new IntArrayList();
    private long heapBytes;
    private int position;

    /** Null until the round is full. */
    private @Nullable LargeCellScan scan;

    public LargeCellCheck(StoreSnapshot snapshot) {
        this.snapshot = snapshot;
    }

    /**
     * Adds a large cell to the round, which must not have started.
     *
     * @return the bytes that it has read, because a cell that may be under either of two keys is checked at once
     */
    public long addCell(LargeCellKeys rowKeys, Cell cell) {
        if (LargeCellKeys.needsHashedKey(rowKeys.getRowKey(), cell.columnId())) {
            return LargeCells.loadValue(snapshot, rowKeys, cell).length;
        }
        keys.add(rowKeys.encodeKey(cell.columnId()));
        hashes.addLong(LargeCells.getValueHash(cell));
        lengths.addInt(cell.getValueLength());
        heapBytes += HEAP_BYTES_PER_CELL + keys.getLast().length;
        return 0;
    }

    public boolean hasUncheckedCells() {
        return !keys.isEmpty();
    }

    /** Returns whether the round must be checked before the cells of another row are added. */
    public boolean isRoundDue() {
        return scan != null || heapBytes >= MAX_ROUND_HEAP_BYTES;
    }

    /**
     * Checks one of the unchecked cells, and returns its length.
     *
     * @throws DriftException if its value is missing or does not match its hash
     */
    public long checkNextCell() {
        if (scan == null) {
            scan = snapshot.scanLargeCells(keys);
        }
        LargeCellScan.Value value = scan.readValue(position++);
        int length = lengths.getInt(value.index());
        if (value.bytes().getRemaining() != length
                || Hashes.hashBytes(value.bytes()) != hashes.getLong(value.index())) {
            throw LargeCells.createDriftException(keys.get(value.index()));
        }
        if (position == keys.size()) {
            discardRound();
        }
        return length;
    }

    public void discardRound() {
        keys.clear();
        hashes.clear();
        lengths.clear();
        heapBytes = 0;
        position = 0;
        scan = null;
    }
}
