package io.rangeview.backup.task;

import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.RowScanner;
import io.rangeview.table.snapshot.RangeScan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The rows in which a snapshot differs from an image that is older than the change log. It compares their records, which hold
 * the hashes of the large cells, and so reads only those large cells that have changed.
 */
final class ComparedRows implements RowSource, AutoCloseable {
    private final RangeScan scan;
    private final ImageReader imageReader;
    private final Queue<Integer> remainingTableIds;
    private final Queue<RowMutation> oldRows = new ArrayDeque<>();
    private final List<RowMutation> changedRows = new ArrayList<>();
    private long changedBytes;
    private @Nullable RowScanner scanner;
    private boolean hasUncomparedRow;
    private long tableDigest;

    /** @param tableIds the tables to compare, in ascending order. {@code imageReader} must read no others */
    ComparedRows(RangeScan scan, List<Integer> tableIds, ImageReader imageReader) {
        this.scan = scan;
        this.remainingTableIds = new ArrayDeque<>(tableIds);
        this.imageReader = imageReader;
    }

    @Override
    public CompletableFuture<?> fetchInput() {
        return needsOldRows() ? imageReader.readRows().thenAccept(oldRows::addAll) : RowSource.super.fetchInput();
    }

    @Override
    public boolean readRows(List<RowMutation> rows) {
        boolean hasMoreRows = true;
        while (hasMoreRows && changedBytes < INCREMENT_FILE_BYTES && !needsOldRows()) {
            hasMoreRows = compareNextKey();
        }
        if (!hasMoreRows || changedBytes >= INCREMENT_FILE_BYTES) {
            rows.addAll(changedRows);
            changedRows.clear();
            changedBytes = 0;
        }
        return hasMoreRows;
    }

    @Override
    public void close() {
        if (scanner != null) {
            scanner.close();
            scanner = null;
        }
    }

    private boolean needsOldRows() {
        return oldRows.isEmpty() && imageReader.hasMoreRows();
    }

    /** Consumes the lowest key of both sides, and returns false if there is none. */
    private boolean compareNextKey() {
        RowScanner newRow = findNewRow();
        if (newRow == null && oldRows.isEmpty()) {
            return false;
        }
        if (newRow == null || compareOldKey(newRow.getKey()) < 0) {
            addChange(RowMutation.createDelete(oldRows.remove().key(), List.of()));
            return true;
        }
        byte[] oldRecord =
                compareOldKey(newRow.getKey()) == 0 ? oldRows.remove().record() : null;
        byte[] record = newRow.getRecord();
        if (!Arrays.equals(oldRecord, record)) {
            addChange(RowMutation.createUpdate(
                    newRow.getKey(),
                    record,
                    BaseRow.decodeLiveCells(oldRecord).cells(),
                    BaseRow.decodeLiveCells(record).cells(),
                    newRow));
        }
        tableDigest += Hashes.hashRow(newRow.getKey(), record);
        hasUncomparedRow = false;
        return true;
    }

    /** Compares the image's next key with {@code key}. The end of the image is above every key. */
    private int compareOldKey(byte[] key) {
        return oldRows.isEmpty() ? 1 : Arrays.compareUnsigned(oldRows.element().key(), key);
    }

    /** Returns the scanner at the snapshot's first row that is not compared yet, or null. */
    private @Nullable RowScanner findNewRow() {
        while (!hasUncomparedRow && !remainingTableIds.isEmpty()) {
            if (scanner == null) {
                scanner = new RowScanner(
                        scan.getSnapshot(),
                        scan.getState().getKeyspace().getRowKeys(remainingTableIds.element()),
                        false);
            }
            hasUncomparedRow = scanner.next();
            if (!hasUncomparedRow) {
                finishTable(remainingTableIds.remove());
            }
        }
        return scanner;
    }

    private void addChange(RowMutation row) {
        changedRows.add(row);
        changedBytes += row.getByteCount();
    }

    private void finishTable(int tableId) {
        close();
        if (tableDigest != scan.getState().getTableDigest(tableId)) {
            throw new DriftException("the stored rows of table " + tableId + " do not match their digest");
        }
        tableDigest = 0;
    }
}
