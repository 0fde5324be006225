package io.rangeview.table.snapshot;

import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.ColumnMask;
import io.rangeview.table.changelog.EntryChanges;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.ValueLoader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Divides one store snapshot of a base range into chunks. One worker uses it at a time. */
public final class SnapshotChunker {
    public static final int CHUNK_BYTES = 512 << 10;
    private static final int CHECKED_BYTES_PER_CHUNK = 16 << 20;

    /** An incremental snapshot merges the changes of up to this many rows, in about 30 MB, before it sends any. */
    private static final int MAX_CHANGED_ROWS = 250_000;

    private final RangeScan scan;
    private final SnapshotMessage.Request request;
    private final int chunkBytes;
    /** The unsent rows that the change log records sent so far name, and their changed large cells. */
    private final NavigableMap<byte[], ColumnMask> changedRows = new TreeMap<>(Arrays::compareUnsigned);

    private Stage stage = Stage.STARTING;
    private boolean isIncremental;
    private long nextChangeLogIndex;
    private int sequence;

    private enum Stage {
        STARTING,
        CHECKING,
        ROWS,
        CHANGE_LOG,
        LAST_CHANGED_ROWS
    }

    public SnapshotChunker(RangeScan scan, SnapshotMessage.Request request, int chunkBytes) {
        this.scan = scan;
        this.request = request;
        this.chunkBytes = chunkBytes;
    }

    public SnapshotMessage.Chunk readChunk() {
        List<RowMutation> rows = new ArrayList<>();
        List<byte[]> records = new ArrayList<>();
        switch (stage) {
            case STARTING -> chooseFirstStage();
            case CHECKING -> checkRows();
            case ROWS -> readRows(rows);
            case CHANGE_LOG -> {
                if (changedRows.size() >= MAX_CHANGED_ROWS) {
                    readChangedRows(rows);
                } else if (!readChangeLog(records)) {
                    stage = Stage.LAST_CHANGED_ROWS;
                }
            }
            case LAST_CHANGED_ROWS -> readChangedRows(rows);
        }
        boolean isLast = stage == Stage.LAST_CHANGED_ROWS && changedRows.isEmpty();
        byte[] checkpoint = isLast ? scan.getState().encodeCheckpoint() : null;
        byte[] schemaJson = isLast ? scan.getState().encodeSchema() : null;
        return new SnapshotMessage.Chunk(
                request.transferId(),
                request.range(),
                sequence++,
                isIncremental,
                rows,
                records,
                checkpoint,
                schemaJson);
    }

    private void chooseFirstStage() {
        SnapshotMessage.Base base = request.base();
        if (base != null && Objects.equals(scan.getChangeLog().findChain(base.index()), base.chain())) {
            isIncremental = true;
            nextChangeLogIndex = base.index() + 1;
            stage = Stage.CHANGE_LOG;
        } else {
            stage = request.isCheckedFirst() ? Stage.CHECKING : Stage.ROWS;
        }
    }

    private void checkRows() {
        if (!scan.scanChunk(CHECKED_BYTES_PER_CHUNK, (_, _, _, _) -> {})) {
            scan.rewind();
            stage = Stage.ROWS;
        }
    }

    private void readRows(List<RowMutation> rows) {
        RangeScan.RowVisitor collector = (key, record, row, loader) ->
                rows.add(RowMutation.createUpdate(key, record, List.of(), row.cells(), loader));
        if (!scan.scanChunk(chunkBytes, collector)) {
            stage = Stage.CHANGE_LOG;
        }
    }

    /** Returns whether more records remain. */
    private boolean readChangeLog(List<byte[]> records) {
        int byteCount = 0;
        try (StoreIterator iterator = scan.getChangeLog().openIterator(nextChangeLogIndex, false)) {
            while (iterator.next()) {
                if (byteCount >= chunkBytes) {
                    // Records overlap after an incremental snapshot, so only the last index identifies one.
                    nextChangeLogIndex =
                            ChangeLogRecord.decode(iterator.getValue()).getLastIndex();
                    return true;
                }
                records.add(iterator.getValue());
                byteCount += records.getLast().length;
                if (isIncremental) {
                    collectChangedRows(ChangeLogRecord.decode(records.getLast()));
                }
            }
        }
        return false;
    }

    private void collectChangedRows(ChangeLogRecord record) {
        for (EntryChanges changes : record.entries()) {
            for (RowChange change : changes.rowChanges()) {
                changedRows.merge(change.rowKey(), change.largeColumns(), ColumnMask::addColumns);
            }
        }
    }

    private void readChangedRows(List<RowMutation> rows) {
        long byteCount = 0;
        while (byteCount < chunkBytes && !changedRows.isEmpty()) {
            Map.Entry<byte[], ColumnMask> changedRow = changedRows.pollFirstEntry();
            byte[] key = changedRow.getKey();
            byte[] record = scan.getSnapshot().get(Family.ROWS, key);
            List<Cell> cells = BaseRow.decodeLiveCells(record).cells();
            List<Integer> largeColumnIds = scan.getState().getLargeColumns().getColumnIds(RowKeys.getTableId(key));
            ValueLoader loader = ValueLoader.forStoredRow(scan.getSnapshot(), key);
            rows.add(changedRow.getValue().createMutation(key, record, cells, largeColumnIds, loader));
            byteCount += rows.getLast().getByteCount();
        }
    }
}
