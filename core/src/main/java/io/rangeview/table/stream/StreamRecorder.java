package io.rangeview.table.stream;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.transaction.TransactionId;
import io.rangeview.table.edit.PartitionEditor;
import io.rangeview.table.edit.PendingDelete;
import io.rangeview.table.edit.PendingDeleteMask;
import io.rangeview.table.edit.RowBuffer;
import io.rangeview.table.edit.RowEditor;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.CellSection;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.row.VisibleRow;
import io.rangeview.table.state.RangeState;
import io.rangeview.table.transaction.Intent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Appends the changes of tables that have a stream to their image logs, for one batch of entries. */
public final class StreamRecorder {
    private static final byte[] NO_KEY = {};
    private static final int IMAGE_OVERHEAD_BYTES = 128;

    private final RangeState state;
    private final RowBuffer buffer;
    private final StreamAppender appender;
    private long batchId;
    private @Nullable PendingDelete runningDelete;

    /**
     * The edit of one row, which is charged to the {@link io.rangeview.table.edit.ApplyBudget} and not recorded yet.
     *
     * @param isWrite false if only an expiry has changed the visible row
     * @param oldValueLoader loads the {@code removedCells}
     */
    public record RowEdit(
            BaseTable table,
            long batchId,
            byte[] rowKey,
            byte[] oldRow,
            byte[] newRow,
            long expirySeconds,
            boolean isWrite,
            List<Cell> removedCells,
            ValueLoader oldValueLoader,
            List<RowMutation.LargeValue> addedValues) {}

    /** A row as it is stored, or between two causes of change in one entry. */
    private record RowVersion(BaseRow row, byte @Nullable [] record, ValueLoader loader) {}

    public StreamRecorder(RangeState state, RowBuffer buffer, StreamAppender appender) {
        this.state = state;
        this.buffer = buffer;
        this.appender = appender;
    }

    /** Sets the delete whose later step makes the following changes, or with null none. The state does not list it during its step. */
    public void setRunningDelete(@Nullable PendingDelete delete) {
        runningDelete = delete;
    }

    /** Sets the transaction of the following changes, or with null none. */
    public void setTransaction(@Nullable TransactionId id) {
        batchId = computeBatchId(id);
    }

    /**
     * Returns the changes that the stream shows of {@code editor}'s row. Opening it has removed what had expired, was dropped or was deleted by an
     * unfinished delete. Those precede the write, so each is a change of its own.
     *
     * @param mask the unfinished deletes that {@code partition} has applied
     * @param mayChangeValues false if the edit only removes what has expired or was dropped, or repeats a write
     * @throws io.rangeview.request.RequestException if the write exceeds its memory limit
     */
    public List<RowEdit> prepareEdits(
            PartitionEditor partition,
            PendingDeleteMask mask,
            RowEditor editor,
            RowMutation mutation,
            boolean mayChangeValues) {
        List<RowEdit> edits = new ArrayList<>(1);
        byte[] key = editor.getKey();
        var version = new RowVersion(editor.getOldRow(), editor.getOldRecord(), cell -> buffer.loadValue(key, cell));
        boolean isFormat7 = state.getEntryFormat().isAtLeast(EntryFormat.FORMAT_7);
        // A cleanup step applies no delete, so a row that it leaves alive is deleted later.
        PendingDelete earlierDelete = isFormat7
                        && hasExpired(version.row(), partition)
                        && (mayChangeValues || !editor.buildRow().isLive())
                ? findDeleteBeforeExpiry(partition.getTable(), key, version.row())
                : null;
        if (earlierDelete != null) {
            RowEditor remainingRow = new PendingDeleteMask(buffer, partition.getTable(), List.of(earlierDelete))
                    .buildRemainingRow(key, 0, true);
            version = addRemoval(partition, version, remainingRow, earlierDelete, edits);
        } else if (!mayChangeValues || !isFormat7) {
            addEdit(partition, version, editor.buildRow(), mutation, mayChangeValues, batchId, true, edits);
            return edits;
        }

        long timeMicros = partition.getLeaderTimeMicros();
        if (hasExpired(version.row(), partition) || hasDroppedValue(version.row(), partition.getTable())) {
            version = addRemoval(partition, version, mask.buildRemainingRow(key, timeMicros, false), null, edits);
        }
        PendingDelete delete = version.row().isLive() ? mask.findDelete(key) : null;
        if (delete != null) {
            version = addRemoval(partition, version, mask.buildRemainingRow(key, timeMicros, true), delete, edits);
        }

        BaseRow newRow = editor.buildRow();
        RowMutation update = Arrays.equals(version.record(), editor.getOldRecord())
                ? mutation
                : RowMutation.createUpdate(key, mutation.record(), version.row().cells(), newRow.cells(), editor);
        addEdit(
                partition,
                version,
                newRow,
                update,
                WriteEffects.hasEffect(version.row(), newRow),
                batchId,
                true,
                edits);
        return edits;
    }

    private @Nullable PendingDelete findDeleteBeforeExpiry(BaseTable table, byte[] key, BaseRow row) {
        return Stream.concat(Stream.ofNullable(runningDelete), state.getPendingWork().getDeletes().stream())
                .filter(delete -> row.isLive()
                        && delete.coversKey(key)
                        && new PendingDeleteMask(buffer, table, List.of(delete)).removesRowBeforeExpiry(key, row))
                .findFirst()
                .orElse(null);
    }

    /** Adds the change to {@code remainingRow}, and returns that. Without a {@code delete}, the cause is an expiry or a dropped column. */
    private RowVersion addRemoval(
            PartitionEditor partition,
            RowVersion oldVersion,
            RowEditor remainingRow,
            @Nullable PendingDelete delete,
            List<RowEdit> edits) {
        BaseRow row = remainingRow.buildRow();
        RowMutation mutation = RowMutation.createUpdate(
                remainingRow.getKey(), row.encode(), oldVersion.row().cells(), row.cells(), remainingRow);
        buffer.getBudget().chargeBytes(mutation.getByteCount());
        Intent part = delete != null && delete.id().isIntent()
                ? state.getIntents().findIntent(delete.id().sequence())
                : null;
        long deleteBatchId =
                computeBatchId(part == null ? null : part.getPartId().transactionId());
        boolean changesValues = delete != null && WriteEffects.hasEffect(oldVersion.row(), row);
        addEdit(partition, oldVersion, row, mutation, changesValues, deleteBatchId, delete == null, edits);
        return new RowVersion(row, mutation.record(), remainingRow);
    }

    /** Adds nothing if the edit changes nothing that the stream shows. It loads no value. */
    private void addEdit(
            PartitionEditor partition,
            RowVersion oldVersion,
            BaseRow newRow,
            RowMutation mutation,
            boolean mayChangeValues,
            long editBatchId,
            boolean followsExpiry,
            List<RowEdit> edits) {
        BaseRow oldRow = oldVersion.row();
        long nowSeconds = TimeUnit.MICROSECONDS.toSeconds(partition.getLeaderTimeMicros());
        boolean hasExpired = followsExpiry && hasExpired(oldRow, partition);
        boolean wasLive = hasExpired
                ? new VisibleRow(oldVersion.record(), oldVersion.loader(), nowSeconds).isLive()
                : oldRow.isLive();
        // The sweep of a dropped column deletes a row that has no other value.
        boolean isWrite = newRow.isLive() ? mayChangeValues : wasLive;
        if (!hasExpired && !isWrite) {
            return;
        }
        RowEdit edit = new RowEdit(
                partition.getTable(),
                editBatchId,
                hasLargeCell(oldRow) ? mutation.key() : NO_KEY,
                CellSection.copySection(oldVersion.record()),
                CellSection.copySection(mutation.record()),
                hasExpired ? nowSeconds : 0,
                isWrite,
                mutation.changesLargeCells() ? listRemovedCells(oldRow, newRow) : List.of(),
                oldVersion.loader(),
                isWrite ? mutation.largeValues() : List.of());
        buffer.getBudget().chargeBytes(countBytes(edit));
        edits.add(edit);
    }

    private static boolean hasExpired(BaseRow row, PartitionEditor partition) {
        return row.expiry() != null
                && row.getFirstExpirySeconds() <= TimeUnit.MICROSECONDS.toSeconds(partition.getLeaderTimeMicros());
    }

    private static boolean hasDroppedValue(BaseRow row, BaseTable table) {
        return table.getDroppedColumnCount() > 0
                && row.cells().stream().anyMatch(cell -> cell.isValue() && table.findColumn(cell.columnId()) == null);
    }

    private static long computeBatchId(@Nullable TransactionId id) {
        return id == null ? 0 : Hashes.combine(Hashes.combine(id.coordinatorId(), id.nonce()), id.initialRank()) | 1;
    }

    /** Call this before the buffer gets the mutation, because it loads the large values that this removes. */
    public void recordEdit(RowEdit edit) {
        int streamId = edit.table().getStreamId();
        if (edit.isWrite() && edit.expirySeconds() != 0) {
            appender.appendChange(streamId, createImage(edit, false, List.of()), List.of());
        }
        appender.appendChange(
                streamId,
                createImage(edit, edit.isWrite(), loadLargeValues(edit)),
                edit.removedCells().isEmpty()
                        ? List.of()
                        : edit.removedCells().stream()
                                .map(cell -> Hashes.hashBytes(cell.payload()))
                                .toList());
    }

    private ChangeImage createImage(RowEdit edit, boolean isWrite, List<ChangeImage.LargeValue> largeValues) {
        return new ChangeImage(
                isWrite ? ChangeImage.Kind.WRITE : ChangeImage.Kind.EXPIRE,
                edit.table().getTable().id(),
                isWrite ? edit.batchId() : 0,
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
            values.add(new ChangeImage.LargeValue(
                    cell.payload(), edit.oldValueLoader().loadValue(cell)));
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
