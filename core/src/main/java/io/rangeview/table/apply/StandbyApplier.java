package io.rangeview.table.apply;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.RequestException;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import io.rangeview.table.command.StandbyImages;
import io.rangeview.table.edit.ApplyBudget;
import io.rangeview.table.edit.PendingDelete;
import io.rangeview.table.edit.RowBuffer;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.internal.StandbyEpoch;
import io.rangeview.table.row.PartitionHeader;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.state.RangeState;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Stores {@link StandbyImages} byte for byte, and derives their views. The entries of one epoch may be repeated and reordered, because they
 * have one version of each row. None applies after an entry of a later epoch, or after the promotion.
 */
record StandbyApplier(RangeState state, RowBuffer buffer, ChangeRecorder recorder) {
    /** Returns null if the entry has begun a delete, whose last step has its outcome. */
    @Nullable
    WriteOutcome applyImages(Command.ApplyImages command) {
        StandbyImages images = command.images();
        if (!state.getSchema().getSchema().isStandby() || !tryRaiseEpoch(images.epoch())) {
            return new WriteOutcome(
                    command.id(),
                    new RequestException(
                            RequestException.Kind.INVALID,
                            "range " + state.getKeyspace().range() + " is beyond the standby's epoch "
                                    + images.epoch()));
        }
        try {
            storeRows(images.rows());
            if (images.replacedKeys() != null) {
                deleteOtherRows(images.replacedKeys(), images.rows());
            }
        } catch (RequestException refusal) {
            return new WriteOutcome(command.id(), refusal);
        }
        for (StandbyImages.HeaderEdit edit : images.headerEdits()) {
            PartitionHeader header = edit.applyEdit(PartitionHeader.decode(buffer.getRecord(edit.key())));
            storeRow(new RowMutation(edit.key(), header.encode(), List.of(), List.of()));
        }
        if (images.deletes().isEmpty()
                || findTable(images.deletes().getFirst().keys().start()) == null) {
            return new WriteOutcome(command.id(), null);
        }
        state.addPendingDelete(new PendingDelete(command.id(), images.deletes()));
        return null;
    }

    /** A standby keeps the cells of dropped columns until the primary's sweep arrives, so the promotion takes that sweep over. */
    static void startSweeps(RangeState state) {
        for (int tableId : state.getSchema().listSchemaTableIds()) {
            if (requireNonNull(state.getSchema().findBaseTable(tableId)).getDroppedColumnCount() > 0) {
                state.setSweep(tableId, state.getKeyspace().getRowKeys(tableId));
            }
        }
    }

    /** A small image can replace a large row. So an entry may stop early, and its repetition skips the rows that are stored. */
    private void storeRows(List<RowMutation> rows) {
        ApplyBudget budget = buffer.getBudget();
        for (RowMutation row : rows) {
            if (budget.isStepFull(budget.getUsedBytes())) {
                throw createContinuation();
            }
            storeRow(row);
        }
    }

    private void deleteOtherRows(KeyRange keys, List<RowMutation> rows) {
        Set<byte[]> keptKeys = new TreeSet<>(Arrays::compareUnsigned);
        rows.forEach(row -> keptKeys.add(row.key()));
        int maxKeyCount = rows.size() + RowCleaner.MAX_ROWS_PER_STEP;
        List<byte[]> storedKeys = findTable(keys.start()) == null ? List.of() : buffer.listKeys(keys, maxKeyCount);
        storeRows(storedKeys.stream()
                .filter(key -> !keptKeys.contains(key))
                .map(key -> RowMutation.createDelete(key, List.of()))
                .toList());
        if (storedKeys.size() == maxKeyCount) {
            throw createContinuation();
        }
    }

    private static RequestException createContinuation() {
        return new RequestException(RequestException.Kind.UNAVAILABLE, "the images need another entry");
    }

    private void storeRow(RowMutation row) {
        BaseTable table = findTable(row.key());
        byte[] oldRecord = table == null ? null : buffer.getRecord(row.key());
        if (table == null || Arrays.equals(oldRecord, row.record())) {
            return;
        }
        if (row.record() != null) {
            state.getRowBounds().addRecord(row.key(), row.record(), state.getLeaderTimeMicros());
        }
        if (RowKeys.isPartitionHeaderKey(row.key())) {
            recorder.recordInternal(row.key(), oldRecord, row.record());
        } else {
            recorder.recordImage(table, row, oldRecord);
        }
    }

    /** The standby's schema is never older than an image, so an unknown table was dropped. */
    private @Nullable BaseTable findTable(byte[] key) {
        return state.getSchema().findBaseTable(RowKeys.getTableId(key));
    }

    /** The epoch is an internal record, so digests and snapshots cover it. */
    private boolean tryRaiseEpoch(long epoch) {
        byte[] key = StandbyEpoch.encodeKey(state.getKeyspace());
        byte[] oldRecord = buffer.getRecord(key);
        long oldEpoch = StandbyEpoch.decodeRecord(oldRecord);
        if (epoch > oldEpoch) {
            recorder.recordInternal(key, oldRecord, StandbyEpoch.encodeRecord(epoch));
        }
        return epoch >= oldEpoch;
    }
}
