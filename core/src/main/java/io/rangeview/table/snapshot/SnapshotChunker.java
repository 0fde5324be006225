package io.rangeview.table.snapshot;

import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.StoreIterator;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.ColumnMask;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.image.ImageRecordScan;
import io.rangeview.table.image.StoredImageRecord;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.state.RangeState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Divides one store snapshot of a base range into {@link SnapshotChunk}s. One worker uses it at a time. */
public final class SnapshotChunker {
    private static final int CHECKED_BYTES_PER_CHUNK = 16 << 20;

    /** The heap that an entry of {@link #changedRows} takes besides its key's bytes. */
    private static final int CHANGED_ROW_OVERHEAD_BYTES = 64;

    private final RangeScan scan;
    private final int chunkBytes;
    private final long maxChangedRowBytes;

    /** The request's base if this snapshot's change log continues it, and otherwise null. */
    private final @Nullable SnapshotBase base;

    private final SnapshotChunk.Mode mode;
    private final Set<Integer> keptTableIds;
    private final ImageRecordScan images;

    /** The unsent rows of the base that the change log records sent so far name, and their changed large cells. */
    private final NavigableMap<byte[], ColumnMask> changedRows = new TreeMap<>(Arrays::compareUnsigned);

    private Stage stage;
    private byte[] nextKey = new byte[0];
    private long nextChangeLogIndex;
    private long changedRowBytes;

    /** Runs before rows are sent in several rounds, which the {@link ChangedRowCheck} cannot check. Null afterwards. */
    private @Nullable RowDigestCheck pendingCheck;

    private enum Stage {
        CHECKING,
        ROWS,
        CHANGE_LOG,
        LAST_CHANGED_ROWS
    }

    public SnapshotChunker(RangeScan scan, SnapshotRequest request, int chunkBytes, long maxChangedRowBytes) {
        this(scan, request, Set.of(), chunkBytes, maxChangedRowBytes);
    }

    /**
     * It blocks on the disk.
     *
     * @param damagedTableIds the tables of which the readable rows are sent, whatever their digests
     * @param maxChangedRowBytes the memory in which the changes of rows are merged before any is sent. The keys of one
     *     chunk of the change log can exceed it
     */
    public SnapshotChunker(
            RangeScan scan,
            SnapshotRequest request,
            Set<Integer> damagedTableIds,
            int chunkBytes,
            long maxChangedRowBytes) {
        this.scan = scan;
        this.chunkBytes = chunkBytes;
        this.maxChangedRowBytes = maxChangedRowBytes;
        this.base = damagedTableIds.isEmpty() && isContinuable(scan, request.base()) ? request.base() : null;
        this.keptTableIds = request.keptDigests().keySet();
        if (base == null) {
            mode = damagedTableIds.isEmpty() ? SnapshotChunk.Mode.FULL : SnapshotChunk.Mode.DAMAGED;
        } else {
            mode = base.nextKey() == null ? SnapshotChunk.Mode.INCREMENTAL : SnapshotChunk.Mode.RESUMED;
        }
        if (base != null && base.nextKey() != null) {
            nextKey = base.nextKey();
        } else if (base != null) {
            nextChangeLogIndex = base.index() + 1;
            pendingCheck = request.isCheckedFirst() ? null : new RowDigestCheck(scan.getSnapshot(), scan.getState());
        }
        scan.rewind(keptTableIds);
        scan.tolerateDamage(damagedTableIds);
        images = scan.scanImages(Math.max(0, nextChangeLogIndex - 1));
        stage = request.isCheckedFirst() ? Stage.CHECKING : startSending();
    }

    public long getChangedRowBytes() {
        return changedRowBytes;
    }

    /** As in {@link ImageRecordScan}. */
    public int getNextLargeRecordBytes() {
        return images.getNextLargeRecordBytes();
    }

    public SnapshotChunk readChunk() {
        List<RowMutation> rows = new ArrayList<>();
        List<byte[]> records = new ArrayList<>();
        List<StoredImageRecord> imageRecords = new ArrayList<>();
        switch (stage) {
            case CHECKING -> checkRows();
            case ROWS -> readRows(rows);
            case CHANGE_LOG -> {
                if (images.hasRemainingRecords()) {
                    images.readChunk(chunkBytes, imageRecords::add);
                } else if (changedRowBytes > maxChangedRowBytes && pendingCheck != null) {
                    pendingCheck = pendingCheck.checkChunk(CHECKED_BYTES_PER_CHUNK) ? pendingCheck : null;
                } else if (changedRowBytes > maxChangedRowBytes) {
                    readChangedRows(rows);
                } else if (!readChangeLog(records)) {
                    stage = Stage.LAST_CHANGED_ROWS;
                }
            }
            case LAST_CHANGED_ROWS -> readChangedRows(rows);
        }
        boolean isLast = stage == Stage.LAST_CHANGED_ROWS && changedRows.isEmpty();
        byte[] checkpoint = isLast ? scan.getState().encodeCheckpoint() : null;
        byte[] encodedSchema = isLast ? scan.getState().encodeSchema() : null;
        return new SnapshotChunk(mode, rows, records, imageRecords, checkpoint, encodedSchema, getProgress());
    }

    private static boolean isContinuable(RangeScan scan, @Nullable SnapshotBase base) {
        return base != null
                && base.index() >= scan.getState().getLastSealIndex()
                && base.highWaterMark() <= scan.getState().getPosition().index()
                && Objects.equals(scan.getChangeLog().findChain(base.index()), base.chain());
    }

    private @Nullable SnapshotBase getProgress() {
        RangeState state = scan.getState();
        long index = state.getPosition().index();
        if (mode == SnapshotChunk.Mode.FULL) {
            return new SnapshotBase(index, state.getChain(), index, nextKey);
        }
        return base != null && mode == SnapshotChunk.Mode.RESUMED
                ? new SnapshotBase(base.index(), base.chain(), index, nextKey)
                : null;
    }

    private void checkRows() {
        if (!scan.scanChunk(CHECKED_BYTES_PER_CHUNK, (_, _, _, _) -> {})) {
            scan.rewind(keptTableIds);
            stage = startSending();
        }
    }

    /** Returns the first stage that sends anything. */
    private Stage startSending() {
        if (mode == SnapshotChunk.Mode.RESUMED) {
            scan.skipRowsBelow(nextKey);
        }
        return mode == SnapshotChunk.Mode.INCREMENTAL ? Stage.CHANGE_LOG : Stage.ROWS;
    }

    private void readRows(List<RowMutation> rows) {
        RangeScan.RowVisitor collector = (key, record, row, loader) ->
                rows.add(RowMutation.createUpdate(key, record, List.of(), row.cells(), loader));
        if (!scan.scanChunk(chunkBytes, collector)) {
            stage = Stage.CHANGE_LOG;
        }
        if (!rows.isEmpty()) {
            nextKey = KeyRange.getSuccessor(rows.getLast().key());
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
                if (base != null) {
                    collectChangedRows(ChangeLogRecord.decode(records.getLast()), base);
                }
            }
        }
        return false;
    }

    private void collectChangedRows(ChangeLogRecord record, SnapshotBase heldRows) {
        byte[] endKey = heldRows.nextKey();
        for (long index = Math.max(record.firstIndex(), heldRows.index() + 1);
                index <= record.getLastIndex();
                index++) {
            for (RowChange change : record.getEntry(index).rowChanges()) {
                if (endKey == null || Arrays.compareUnsigned(change.rowKey(), endKey) < 0) {
                    addChangedRow(change);
                }
            }
        }
    }

    private void addChangedRow(RowChange change) {
        int oldRowCount = changedRows.size();
        changedRows.merge(change.rowKey(), change.largeColumns(), ColumnMask::addColumns);
        if (changedRows.size() > oldRowCount) {
            changedRowBytes += CHANGED_ROW_OVERHEAD_BYTES + change.rowKey().length;
        }
    }

    private void readChangedRows(List<RowMutation> rows) {
        long byteCount = 0;
        while (byteCount < chunkBytes && !changedRows.isEmpty()) {
            Map.Entry<byte[], ColumnMask> changedRow = changedRows.pollFirstEntry();
            byte[] key = changedRow.getKey();
            changedRowBytes -= CHANGED_ROW_OVERHEAD_BYTES + key.length;
            byte[] record = scan.readRecord(key);
            List<Cell> cells = BaseRow.decodeLiveCells(record).cells();
            List<Integer> largeColumnIds = scan.getState().getLargeColumns().getColumnIds(RowKeys.getTableId(key));
            ValueLoader loader = ValueLoader.forStoredRow(scan.getSnapshot(), key);
            rows.add(changedRow.getValue().createMutation(key, record, cells, largeColumnIds, loader));
            byteCount += rows.getLast().getByteCount();
        }
    }
}
