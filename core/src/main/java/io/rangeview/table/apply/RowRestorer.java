package io.rangeview.table.apply;

import io.rangeview.codec.ByteWriter;
import io.rangeview.request.RequestException;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.StagedTables;
import io.rangeview.schema.Table;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import io.rangeview.table.command.RestoredRows;
import io.rangeview.table.command.TableSeal;
import io.rangeview.table.edit.PartitionEditor;
import io.rangeview.table.edit.PendingDelete;
import io.rangeview.table.edit.RowBuffer;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.load.StoredLoads;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.PartitionHeader;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.state.RangeState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stores the rows of a backup in a staged table, with their stamps and expiry. A restore has one version of each row, and
 * nothing else writes to the table. So entries may be repeated and reordered, and none applies once the table is published.
 */
public final class RowRestorer {
    private final RangeState state;
    private final RowBuffer buffer;
    private final ChangeRecorder recorder;

    RowRestorer(RangeState state, RowBuffer buffer, ChangeRecorder recorder) {
        this.state = state;
        this.buffer = buffer;
        this.recorder = recorder;
    }

    /** Returns what the unfinished range deletes of {@code state} have yet to remove. */
    public static byte[] encodePendingDeletes(RangeState state) {
        List<PendingDelete.Remainder> remainders = state.getPendingWork().getDeletes().stream()
                .flatMap(delete -> delete.remainders().stream())
                .toList();
        return new ByteWriter()
                .writeList(remainders, PendingDelete.Remainder::writeTo)
                .toByteArray();
    }

    WriteOutcome restoreRows(Command.Restore command) {
        RestoredRows content = command.rows();
        BaseTable table = state.getSchema().findBaseTable(content.stagedTableId());
        if (table == null || !StagedTables.isStaged(table.getTable())) {
            return new WriteOutcome(command.id(), RequestException.createStaleSchema(content.stagedTableId()));
        }
        List<PendingDelete.Remainder> deletes = content.decodePendingDeletes();
        List<byte[]> keys = content.rows().stream()
                .map(row -> RowKeys.replaceTableId(row.key(), content.stagedTableId()))
                .toList();
        boolean areAbsent = areAbsent(keys);
        for (int index = 0; index < keys.size(); index++) {
            byte[] key = keys.get(index);
            restoreRow(
                    table,
                    key,
                    areAbsent ? null : buffer.getRecord(key),
                    content.rows().get(index),
                    deletes);
        }
        return new WriteOutcome(command.id(), null);
    }

    /**
     * Makes the rows of a bulk load count, once. An archive would lack them, so an archived range refuses that.
     *
     * @throws MissingLoadException if this replica has not stored them
     */
    WriteOutcome sealTables(Command.SealTables command) {
        TableSeal seal = command.seal();
        List<Integer> tableIds = seal.listTableIds();
        if (tableIds.stream().allMatch(state::isSealed)) {
            return new WriteOutcome(command.id(), null);
        }
        if (state.getSchema().isArchived() || !tableIds.stream().allMatch(state::isUnsealed)) {
            return new WriteOutcome(command.id(), RequestException.createStaleSchema(tableIds.getFirst()));
        }
        StoredLoads.checkSeal(buffer.getStore(), state.getKeyspace(), seal);
        state.addSeal(seal);
        return new WriteOutcome(command.id(), null);
    }

    /** Returns a row of a backup under the id of its staged table. */
    public static RowMutation moveRow(RowMutation row, int tableId) {
        byte[] key = RowKeys.replaceTableId(row.key(), tableId);
        byte[] record = RowKeys.isPartitionHeaderKey(key)
                ? moveHeader(PartitionHeader.decode(row.record()), tableId).encode()
                : row.record();
        return new RowMutation(key, record, row.largeValues(), List.of());
    }

    /** Returns whether the backup was taken before a sweep of {@code table}, or one of {@code deletes}, had reached {@code row}. */
    public static boolean needsEdit(Table table, RowMutation row, List<PendingDelete.Remainder> deletes) {
        if (RowKeys.isPartitionHeaderKey(row.key())) {
            return false;
        }
        return (!deletes.isEmpty()
                        && deletes.stream().anyMatch(delete -> delete.keys().contains(row.key())))
                || (table.countDroppedColumns() > 0
                        && BaseRow.decode(row.record()).cells().stream()
                                .anyMatch(cell -> table.findColumn(cell.columnId()) == null));
    }

    /** Returns whether {@code keys} ascend within an interval that has no record. One seek then replaces a read of each. */
    private boolean areAbsent(List<byte[]> keys) {
        for (int index = 1; index < keys.size(); index++) {
            if (Arrays.compareUnsigned(keys.get(index - 1), keys.get(index)) >= 0) {
                return false;
            }
        }
        return keys.size() > 1
                && buffer.listKeys(new KeyRange(keys.getFirst(), KeyRange.getSuccessor(keys.getLast())), 1)
                        .isEmpty();
    }

    private void restoreRow(
            BaseTable table,
            byte[] key,
            byte @Nullable [] oldRecord,
            RowMutation row,
            List<PendingDelete.Remainder> deletes) {
        int tableId = table.getTable().id();
        boolean isPart = row.largeValues().size()
                < BaseRow.decodeLiveCells(row.record()).cells().stream()
                        .filter(Cell::isLarge)
                        .count();
        if (oldRecord != null && !isPart) {
            return;
        }
        state.getRowBounds().addRecord(key, Objects.requireNonNull(row.record()), state.getLeaderTimeMicros());
        if (RowKeys.isPartitionHeaderKey(key)) {
            recorder.recordInternal(
                    key,
                    null,
                    moveHeader(PartitionHeader.decode(row.record()), tableId).encode());
            return;
        }
        byte[] record = isPart ? mergePart(row, oldRecord) : row.record();
        recorder.recordImage(table, new RowMutation(key, record, row.largeValues(), List.of()), oldRecord);
        if (table.getDroppedColumnCount() > 0
                || deletes.stream().anyMatch(delete -> delete.keys().contains(row.key()))) {
            // The backup was taken before a sweep or a range delete had reached the row.
            PartitionEditor partition =
                    new PartitionEditor(buffer, table, RowKeys.getPartitionPrefix(key), state.getLeaderTimeMicros());
            partition.refreshRecord(key);
            deletes.stream()
                    .filter(delete -> delete.keys().contains(row.key()))
                    .forEach(delete ->
                            partition.deleteRows(new KeyRange(key, KeyRange.getSuccessor(key)), delete.order()));
            recorder.recordPartition(partition);
        }
    }

    /** Returns the record of {@code part}, in which each large cell of another part is as in {@code oldRecord}, or absent. */
    private static byte @Nullable [] mergePart(RowMutation part, byte @Nullable [] oldRecord) {
        BaseRow row = BaseRow.decode(part.record());
        List<Cell> oldCells = BaseRow.decode(oldRecord).cells();
        BitSet suppliedColumnIds = new BitSet();
        part.largeValues().forEach(value -> suppliedColumnIds.set(value.columnId()));
        List<Cell> cells = new ArrayList<>();
        for (Cell cell : row.cells()) {
            Cell storedCell = cell.isLarge() && !suppliedColumnIds.get(cell.columnId())
                    ? Cell.find(oldCells, cell.columnId())
                    : cell;
            if (storedCell != null) {
                cells.add(storedCell);
            }
        }
        return BaseRow.create(row.isStatic(), row.liveness(), row.deletion(), cells)
                .encode();
    }

    private static PartitionHeader moveHeader(PartitionHeader header, int tableId) {
        return new PartitionHeader(header.tombstones().stream()
                .map(tombstone -> new PartitionHeader.RangeTombstone(
                        new KeyRange(
                                RowKeys.replaceTableId(tombstone.keys().start(), tableId),
                                RowKeys.replaceTableId(tombstone.keys().end(), tableId)),
                        tombstone.stamp()))
                .toList());
    }
}
