package io.rangeview.table.state;

import io.rangeview.codec.DecodingException;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.internal.ChangeBacklog;
import io.rangeview.table.internal.ExpiryIndex;
import io.rangeview.table.internal.IntentLog;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.internal.StandbyEpoch;
import io.rangeview.table.migration.batchrecord.BatchLog;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.RowScanner;
import io.rangeview.table.transaction.Intent;
import io.rangeview.table.transaction.IntentTable;
import java.util.List;

/**
 * Makes the state of a damaged replica describe the rows that it still has, after an operator has accepted the loss of the others. It
 * deletes the records that cannot be read whole, and blocks on the disk.
 */
public record DigestRebuilder(Store store, RangeState state) {
    /** The caller then stores a checkpoint. */
    public void rebuildDigests() {
        for (int tableId : state.listDigestedTableIds()) {
            state.setTableDigest(tableId, hashUsableRecords(tableId));
            if (InternalTables.isPartialTable(tableId)) {
                state.restartAggregateSweep(InternalTables.getOwnerId(tableId));
            }
        }
        IntentTable intents = state.getIntents();
        for (Intent intent : List.copyOf(intents.getIntents())) {
            if (intent.getStage() != Intent.Stage.DELETING
                    && store.get(Family.ROWS, IntentLog.encodeKey(state.getKeyspace(), intent.index())) == null) {
                intents.removeIntent(intent.index());
            }
        }
        intents.takeChanges();
        for (BatchLog.Key batch : state.getPendingWork().getSummary().batches()) {
            byte[] key = batch.toRowKey(state.getKeyspace());
            if (store.get(Family.ROWS, key) == null) {
                state.getPendingWork().addInternalChange(key);
            }
        }
    }

    private long hashUsableRecords(int tableId) {
        long digest = 0;
        try (StoreSnapshot snapshot = store.openSnapshot();
                RowScanner rows = new RowScanner(snapshot, state.getKeyspace().getRowKeys(tableId), true)) {
            while (rows.next()) {
                if (isUsable(rows)) {
                    digest += Hashes.hashRow(rows.getKey(), rows.getRecord());
                    addPendingWork(tableId, rows.getKey());
                } else {
                    WriteSet writes = new WriteSet();
                    writes.delete(Family.ROWS, rows.getKey());
                    store.write(writes);
                }
            }
        }
        return digest;
    }

    /** A stale checkpoint lacks the batches and expiry times that later entries have added. */
    private void addPendingWork(int tableId, byte[] key) {
        PendingWork work = state.getPendingWork();
        boolean isKnownBatch = tableId == InternalTables.BATCH_LOG_ID
                && !IntentLog.isIntentKey(key)
                && !ChangeBacklog.isBacklogKey(key)
                && !StandbyEpoch.isEpochKey(key)
                && work.findBatch(BatchLog.Key.fromRowKey(key).index()) != null;
        if (InternalTables.isInternal(tableId) && !isKnownBatch) {
            work.addInternalChange(key);
        }
    }

    private boolean isUsable(RowScanner rows) {
        try {
            BaseRow.decodeLiveCells(rows.getRecord()).cells().forEach(rows::loadValue);
            if (IntentLog.isIntentKey(rows.getKey())) {
                return state.getIntents().findIntent(IntentLog.getIndex(rows.getKey())) != null;
            }
            if (ChangeBacklog.isBacklogKey(rows.getKey())) {
                return state.getDeferredTruncations().listTruncations().stream()
                        .anyMatch(truncation -> ChangeBacklog.getKeys(state.getKeyspace(), truncation.newTableId())
                                .contains(rows.getKey()));
            }
            return !InternalTables.isExpiryIndex(RowKeys.getTableId(rows.getKey())) || isRowExpiring(rows.getKey());
        } catch (DriftException | DecodingException _) {
            return false;
        }
    }

    private boolean isRowExpiring(byte[] indexKey) {
        byte[] record = store.get(Family.ROWS, ExpiryIndex.getRowKey(indexKey));
        return record != null && BaseRow.decode(record).getCleanupSeconds() == ExpiryIndex.getExpirySeconds(indexKey);
    }
}
