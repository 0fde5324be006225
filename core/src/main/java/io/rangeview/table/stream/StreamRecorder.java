package io.rangeview.table.stream;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.transaction.TransactionId;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.table.edit.PartitionEditor;
import io.rangeview.table.edit.RowBuffer;
import io.rangeview.table.edit.RowEditor;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.image.ImageAppender;
import io.rangeview.table.image.ImagePosition;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.CellSection;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.VisibleRow;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Appends the changes of tables that have a stream to their image logs, for one batch of entries. */
public final class StreamRecorder {
    private static final byte[] NO_KEY = {};
    private static final int IMAGE_OVERHEAD_BYTES = 128;

    private final RowBuffer buffer;
    private final ImageAppender images;
    private long batchId;

    /**
     * The edit of one row, which is charged to the {@link io.rangeview.table.edit.ApplyBudget} and not recorded yet.
     *
     * @param isWrite false if only an expiry has changed the visible row
     */
    public record RowEdit(
            BaseTable table,
            byte[] rowKey,
            byte[] oldRow,
            byte[] newRow,
            long expirySeconds,
            boolean isWrite,
            List<Cell> removedCells,
            List<RowMutation.LargeValue> addedValues) {}

    public StreamRecorder(RowBuffer buffer, ImageAppender images) {
        this.buffer = buffer;
        this.images = images;
    }

    /** Sets the transaction of the following changes, or with null none. */
    public void setTransaction(@Nullable TransactionId id) {
        batchId = id == null ? 0 : Hashes.combine(Hashes.combine(id.coordinatorId(), id.nonce()), id.initialRank()) | 1;
    }

    /**
     * Returns null if the edit changes nothing that the stream shows. It loads no value.
     *
     * @param mayChangeValues false if the edit only removes what has expired or was dropped, or repeats a write
     * @throws io.rangeview.request.RequestException if the write exceeds its memory limit
     */
    public @Nullable RowEdit prepareEdit(
            PartitionEditor partition, RowEditor editor, RowMutation mutation, boolean mayChangeValues) {
        BaseRow oldRow = editor.getOldRow();
        BaseRow newRow = editor.buildRow();
        long nowSeconds = TimeUnit.MICROSECONDS.toSeconds(partition.getLeaderTimeMicros());
        boolean hasExpired = oldRow.expiry() != null && oldRow.getFirstExpirySeconds() <= nowSeconds;
        boolean wasLive =
                hasExpired ? new VisibleRow(editor.getOldRecord(), editor, nowSeconds).isLive() : oldRow.isLive();
        // The sweep of a dropped column deletes a row that has no other value.
        boolean isWrite = newRow.isLive() ? mayChangeValues : wasLive;
        if (!hasExpired && !isWrite) {
            return null;
        }
        RowEdit edit = new RowEdit(
                partition.getTable(),
                hasLargeCell(oldRow) ? mutation.key() : NO_KEY,
                CellSection.copySection(editor.getOldRecord()),
                CellSection.copySection(mutation.record()),
                hasExpired ? nowSeconds : 0,
                isWrite,
                mutation.changesLargeCells() ? listRemovedCells(oldRow, newRow) : List.of(),
                isWrite ? mutation.largeValues() : List.of());
        buffer.getBudget().chargeBytes(countBytes(edit));
        return edit;
    }

    /** Call this before the buffer gets the mutation, because it loads the large values that this removes. */
    public void recordEdit(RowEdit edit) {
        int streamId = edit.table().getStreamId();
        int logId = ChangeStreams.getChangeLogId(streamId);
        if (edit.isWrite() && edit.expirySeconds() != 0) {
            images.appendImage(logId, createImage(edit, false, List.of()));
        }
        ImagePosition position = images.appendImage(logId, createImage(edit, edit.isWrite(), loadLargeValues(edit)));
        for (Cell cell : edit.removedCells()) {
            images.appendImage(
                    ChangeStreams.getRemovalLogId(streamId),
                    new ValueRemoval(Hashes.hashBytes(cell.payload()), position.ordinal()));
        }
    }

    /** Records the truncations between two consecutive schemas of the range. */
    public void recordTruncations(RangeSchema oldSchema, RangeSchema newSchema) {
        for (BaseTable table : newSchema.listStreamTables()) {
            BaseTable oldTable = oldSchema.findStreamTable(table.getStreamId());
            int tableId = table.getTable().id();
            if (oldTable != null && oldTable.getTable().id() != tableId) {
                byte[] noRow = CellSection.copySection(null);
                images.appendImage(
                        ChangeStreams.getChangeLogId(table.getStreamId()),
                        new ChangeImage(ChangeImage.Kind.TRUNCATE, tableId, 0, 0, NO_KEY, noRow, noRow, List.of()));
            }
        }
    }

    private ChangeImage createImage(RowEdit edit, boolean isWrite, List<ChangeImage.LargeValue> largeValues) {
        return new ChangeImage(
                isWrite ? ChangeImage.Kind.WRITE : ChangeImage.Kind.EXPIRE,
                edit.table().getTable().id(),
                isWrite ? batchId : 0,
                edit.expirySeconds(),
                edit.rowKey(),
                edit.oldRow(),
                isWrite ? edit.newRow() : edit.oldRow(),
                largeValues);
    }

    private List<ChangeImage.LargeValue> loadLargeValues(RowEdit edit) {
        if (edit.removedCells().isEmpty() && edit.addedValues().isEmpty()) {
            return List.of();
        }
        List<ChangeImage.LargeValue> values = new ArrayList<>();
        for (Cell cell : edit.removedCells()) {
            values.add(new ChangeImage.LargeValue(cell.payload(), buffer.loadValue(edit.rowKey(), cell)));
        }
        List<Cell> newCells = BaseRow.decodeLiveCells(edit.newRow()).cells();
        for (RowMutation.LargeValue added : edit.addedValues()) {
            values.add(new ChangeImage.LargeValue(
                    requireNonNull(Cell.find(newCells, added.columnId())).payload(), added.value()));
        }
        return values;
    }

    private static boolean hasLargeCell(BaseRow row) {
        for (int index = 0; index < row.cells().size(); index++) {
            if (row.cells().get(index).isLarge()) {
                return true;
            }
        }
        return false;
    }

    private static List<Cell> listRemovedCells(BaseRow oldRow, BaseRow newRow) {
        BitSet changedColumnIds = newRow.findChangedColumns(oldRow);
        return oldRow.cells().stream()
                .filter(cell -> cell.isLarge() && changedColumnIds.get(cell.columnId()))
                .toList();
    }

    /** The added values are charged with the mutation. */
    private static long countBytes(RowEdit edit) {
        long byteCount =
                (long) IMAGE_OVERHEAD_BYTES + edit.rowKey().length + edit.oldRow().length + edit.newRow().length;
        for (Cell cell : edit.removedCells()) {
            byteCount += cell.getValueLength();
        }
        return byteCount;
    }
}
