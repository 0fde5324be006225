package io.rangeview.table.replica;

import io.rangeview.storage.StoreIterator;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayList;
import java.util.List;

/** Divides one store snapshot of a base range into chunks. One worker uses it at a time. */
final class SnapshotChunker {
    static final int CHUNK_BYTES = 512 << 10;
    private static final int CHECKED_BYTES_PER_CHUNK = 16 << 20;

    private final RangeScan scan;
    private final SnapshotMessage.Request request;
    private final int chunkBytes;
    private Stage stage;
    private long nextChangeLogIndex;
    private int sequence;

    private enum Stage {
        CHECKING,
        ROWS,
        CHANGE_LOG
    }

    SnapshotChunker(RangeScan scan, SnapshotMessage.Request request, int chunkBytes) {
        this.scan = scan;
        this.request = request;
        this.chunkBytes = chunkBytes;
        this.stage = request.isCheckedFirst() ? Stage.CHECKING : Stage.ROWS;
    }

    SnapshotMessage.Chunk readChunk() {
        List<RowMutation> rows = new ArrayList<>();
        List<byte[]> records = new ArrayList<>();
        boolean isLast = false;
        switch (stage) {
            case CHECKING -> checkRows();
            case ROWS -> readRows(rows);
            case CHANGE_LOG -> isLast = !readChangeLog(records);
        }
        byte[] checkpoint = isLast ? scan.getState().encodeCheckpoint() : null;
        byte[] schemaJson = isLast ? scan.getState().encodeSchema() : null;
        return new SnapshotMessage.Chunk(
                request.transferId(), request.range(), sequence++, rows, records, checkpoint, schemaJson);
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
                    nextChangeLogIndex =
                            ChangeLogRecord.decode(iterator.getValue()).firstIndex();
                    return true;
                }
                records.add(iterator.getValue());
                byteCount += records.getLast().length;
            }
        }
        return false;
    }
}
