package io.rangeview.coordinator;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.request.BatchRank;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.request.WriteKind;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.request.transaction.TransactionRequest;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.table.command.RestoredRows;
import io.rangeview.table.command.StandbyImages;
import io.rangeview.table.command.TableSeal;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.state.RowBounds;
import java.util.List;

/**
 * Checks a request from another node against the schema. The query layer checks a client's input, so a failure here means
 * a faulty peer. A write that apply cannot process would stop every replica of its range, and again after each restart.
 */
final class RequestValidator {
    /** Above the limit of the query layer. A read allocates an array of this length at most. */
    private static final int MAX_COLUMN_ID = 65_535;

    private RequestValidator() {}

    /** @throws DecodingException if no correct coordinator can have sent {@code request} */
    static void validateRequest(RangeRequest request, int range, RangeLayout layout, Schema schema) {
        require(range < layout.rangeCount(), "its range does not exist");
        switch (request) {
            case RangeRequest.Write write -> validateWrite(write, range, layout, schema);
            case RangeRequest.BaseRead(ReadRequest read) -> validateRead(read, range, layout);
            case RangeRequest.ViewRead viewRead -> validateViewRead(viewRead.read(), range, layout);
            case RangeRequest.WatchRead watchRead -> validateWatchRead(watchRead.read(), range, layout);
            case RangeRequest.CutSeal(ReadRequest read, List<Long> cursors) ->
                require(
                        read.snapshotIds().size() == 1 && cursors.size() == layout.rangeCount(),
                        "it lacks its snapshot or a cursor");
            case RangeRequest.CutPaging paging ->
                require(paging.read().snapshotIds().size() == 1, "it lacks its snapshot");
            case RangeRequest.ChangeRead(ChangeRequest read) ->
                require(
                        read.valueColumnIds().size() <= MAX_COLUMN_ID
                                && read.valueColumnIds().stream().allMatch(columnId -> columnId <= MAX_COLUMN_ID),
                        "it selects a column that does not exist");
            case RangeRequest.CellRead read -> read.cells().forEach(cell -> validateBaseKey(read, cell.baseKey()));
            case RangeRequest.CurrentRowRead read -> validateCurrentRowRead(read, range, layout, schema);
            case RangeRequest.SchemaBarrier _,
                    RangeRequest.LargeColumnsRead _,
                    RangeRequest.SnapshotRelease _,
                    RangeRequest.WatchPoll _ -> {}
        }
    }

    private static void validateViewRead(ReadRequest read, int range, RangeLayout layout) {
        boolean readsCut = read.retention() == SnapshotRetention.CUT;
        require(!readsCut || !read.snapshotIds().isEmpty(), "it lacks the snapshot of its cut");
        validateRead(
                read, readsCut ? layout.getRange(RowKeys.getToken(read.keys().start())) : range, layout);
    }

    private static void validateWatchRead(ReadRequest read, int range, RangeLayout layout) {
        validateRead(read, range, layout);
        require(
                read.keys().start().length > RowKeys.TOKEN_PREFIX_BYTES
                        && read.keys().equals(KeyRange.ofPrefix(read.keys().start())),
                "its keys are not one partition");
        require(read.rowLimit() > 0, "its row limit is 0");
    }

    private static void validateRead(ReadRequest read, int range, RangeLayout layout) {
        require(
                read.keys()
                        .intersect(RowKeys.getKeyRange(read.tableId(), layout, range))
                        .equals(read.keys()),
                "its keys are outside its table or range");
        require(read.bucketCount() > 0, "its bucket count is 0");

        for (ReadRequest.Selector selector : read.selectors()) {
            require(selector.columnId() <= MAX_COLUMN_ID, "it selects a column that does not exist");
        }
    }

    private static void validateBaseKey(RangeRequest.ReferenceRead read, byte[] key) {
        require(
                key.length > RowKeys.TOKEN_PREFIX_BYTES && RowKeys.getTableId(key) == read.baseTableId(),
                "its key is outside its table");
    }

    private static void validateCurrentRowRead(
            RangeRequest.CurrentRowRead read, int range, RangeLayout layout, Schema schema) {
        validateBaseKey(read, read.baseKey());
        read.cells().forEach(cell -> validateBaseKey(read, cell.baseKey()));
        require(layout.getRange(RowKeys.getToken(read.baseKey())) == range, "its row is in another range");
        Table view = schema.findTable(read.viewRead().tableId());
        require(
                view == null || schema.getViewsOf(read.baseTableId()).contains(view),
                "its view belongs to another table");
    }

    private static void validateWrite(RangeRequest.Write request, int range, RangeLayout layout, Schema schema) {
        EncodedWrite encodedWrite = request.write();
        WriteKind kind = encodedWrite.kind();
        // The coordinator of a refused batch cancels a checked part under its own id.
        boolean isLoggedPart = kind == WriteKind.BATCH_PART
                && (request.id().isBatchPart()
                        || !PartitionWrite.readFrom(new ByteReader(encodedWrite.payload()))
                                .operations()
                                .isEmpty());
        require(request.id().isBatchPart() == isLoggedPart, "its id does not suit its kind");
        ByteReader reader = new ByteReader(encodedWrite.payload());
        if (kind == WriteKind.RESTORE) {
            for (RowMutation row : RestoredRows.readFrom(reader).rows()) {
                require(layout.getRange(RowKeys.getToken(row.key())) == range, "its row is in another range");
                RestoredRows.checkRow(row);
            }
            return;
        }
        if (kind == WriteKind.SEAL) {
            new RowBounds().addBounds(TableSeal.readFrom(reader).rowBounds(), 0);
            return;
        }
        if (kind == WriteKind.STANDBY_IMAGES) {
            StandbyImages images = StandbyImages.readFrom(reader);
            for (byte[] key : images.listKeys()) {
                require(
                        key.length >= RowKeys.TOKEN_PREFIX_BYTES && layout.getRange(RowKeys.getToken(key)) == range,
                        "its row is in another range");
            }
            KeyRange keys = images.replacedKeys();
            require(
                    keys == null
                            || keys.intersect(RowKeys.getKeyRange(RowKeys.getTableId(keys.start()), layout, range))
                                    .equals(keys),
                    "its keys are outside its table or range");
            images.rows().stream().filter(row -> row.record() != null).forEach(RestoredRows::checkRow);
            return;
        }
        if (kind == WriteKind.BATCH_ABORT) {
            require(BatchRank.readFrom(reader).logRange() == range, "its batch is logged in another range");
            return;
        }
        require(
                kind != WriteKind.BATCH_LOG && kind != WriteKind.BATCH_CHECK && kind != WriteKind.COMMITTED_PART,
                "no node sends its kind");
        if (kind.isTransactionRequest()) {
            validateTransaction(
                    TransactionRequest.readFrom(kind, new ByteReader(encodedWrite.payload())), range, layout);
        }
        if (kind == WriteKind.TRANSACTION_STEP) {
            return;
        }
        PartitionWrite write = PartitionWrite.readFrom(reader);
        require(write.schemaVersion() == encodedWrite.schemaVersion(), "it states two schema versions");
        validatePartitionWrite(write, kind, schema);
        require(
                write.batchRank() == null || write.batchRank().logRange() < layout.rangeCount(),
                "its batch's range does not exist");
        require(layout.getRange(write.computeToken()) == range, "its partition is in another range");
    }

    private static void validateTransaction(TransactionRequest request, int range, RangeLayout layout) {
        if (request instanceof TransactionRequest.Prepare prepare) {
            int homeRange = prepare.partId().transactionId().homeRange();
            require(homeRange < layout.rangeCount(), "its home range does not exist");
            require(!prepare.partId().isHomePart() || homeRange == range, "its home range is another");
        } else if (request instanceof TransactionRequest.Decide decide) {
            require(
                    decide.decision().partRanges().stream().allMatch(partRange -> partRange < layout.rangeCount()),
                    "the range of a part does not exist");
        }
    }

    private static void validatePartitionWrite(PartitionWrite write, WriteKind kind, Schema schema) {
        require(
                kind == WriteKind.PREPARE || (write.conditions() != null) == (kind == WriteKind.CONDITIONAL),
                "its conditions do not suit its kind");
        require(!write.partitionKey().isEmpty(), "it has no partition key");
        if (write.schemaVersion() > schema.version()) {
            // It may name tables, columns and fields that this node does not know yet. A leader without them refuses
            // it.
            return;
        }
        Table table = schema.findTable(write.tableId());
        if (table == null) {
            // The table was dropped, and apply refuses the write.
            require(write.tableId() < schema.nextTableId(), "its table does not exist");
        } else {
            new WriteValidator(table).validateWrite(write);
        }
    }

    static void require(boolean condition, String problem) {
        if (!condition) {
            throw createFailure(problem);
        }
    }

    static DecodingException createFailure(String problem) {
        return new DecodingException("invalid range request: " + problem);
    }
}
