package io.rangeview.table.replica;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.replication.Memberships;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.drift.DriftMarks;
import io.rangeview.table.image.ImageKeys;
import io.rangeview.table.image.ImageLog;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.state.RangeState;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What the base store holds of one range at start.
 *
 * @param position the last applied entry that the range's Raft log was told of
 * @param state null if the rows have drifted or are a partial snapshot
 * @param driftedTableIds the {@link DriftMarks}
 * @param hasPendingDriftReport see {@link DriftReporter}
 */
record StoredRange(
        int epoch,
        AppliedPosition position,
        @Nullable RangeState state,
        Set<Integer> driftedTableIds,
        boolean hasPendingDriftReport) {
    StoredRange(int epoch, AppliedPosition position, @Nullable RangeState state) {
        this(epoch, position, state, Set.of(), false);
    }

    StoredRange withPendingDriftReport() {
        return new StoredRange(epoch, position, state, driftedTableIds, true);
    }

    static @Nullable StoredRange load(StoreReader store, RangeKeyspace keyspace) {
        byte[] marker = store.get(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.RESTORE_MARKER));
        Set<Integer> driftedTableIds = DriftMarks.loadTableIds(store, keyspace);
        if (marker != null) {
            ByteReader reader = new ByteReader(marker);
            return new StoredRange(reader.readVarInt(), Memberships.readPosition(reader), null, driftedTableIds, false);
        }
        RangeState state = RangeState.load(store, keyspace);
        return state == null
                ? null
                : new StoredRange(state.getEpoch(), state.getPosition(), state, driftedTableIds, false);
    }

    /** Returns the writes that delete everything of the range but a pending report of drift. It blocks on the disk. */
    static WriteSet planDeletion(StoreReader store, RangeKeyspace keyspace) {
        WriteSet writes = planTableDeletion(store, keyspace, _ -> true);
        deleteState(keyspace, 0, writes);
        deleteImageLogs(store, keyspace, List.of(), writes);
        SnapshotWriter.deleteStagedChunks(store, keyspace, writes);
        return writes;
    }

    /** Returns the writes that delete the range's rows of the matching tables. It blocks on the disk. */
    static WriteSet planTableDeletion(StoreReader store, RangeKeyspace keyspace, IntPredicate tableIds) {
        WriteSet writes = new WriteSet();
        for (int tableId : RowStorage.listTableIds(store)) {
            KeyRange keys = keyspace.getRowKeys(tableId);
            if (tableIds.test(tableId) && RowStorage.hasRecords(store, keys)) {
                RowStorage.deleteRows(keys, writes);
            }
        }
        return writes;
    }

    /** Adds the deletion of the stored image logs, except {@code keptLogIds}. It blocks on the disk. */
    static void deleteImageLogs(StoreReader store, RangeKeyspace keyspace, List<Integer> keptLogIds, WriteSet writes) {
        for (int logId : ImageKeys.listStoredLogIds(store, keyspace)) {
            if (!keptLogIds.contains(logId)) {
                new ImageLog(store, keyspace, logId).deleteLog(writes);
            }
        }
    }

    /** Adds the deletion of the state records that a snapshot replaces, and of the change log from {@code firstIndex} on. */
    static void deleteState(RangeKeyspace keyspace, long firstIndex, WriteSet writes) {
        KeyRange changeLogKeys = keyspace.getChangeLogKeys(firstIndex);
        writes.deleteRange(Family.CHANGE_LOG, changeLogKeys.start(), changeLogKeys.end());
        for (RangeKeyspace.StateRecord record : RangeKeyspace.StateRecord.values()) {
            // The change log keeps the slices valid through an incremental snapshot.
            if (record != RangeKeyspace.StateRecord.PENDING_DRIFT_REPORT
                    && (record != RangeKeyspace.StateRecord.SLICE_DIGESTS || firstIndex == 0)) {
                writes.delete(Family.STATE, keyspace.getStateKey(record));
            }
        }
    }

    /** Adds the record that keeps the range from serving until a snapshot is installed. */
    void writeRestoreMarker(RangeKeyspace keyspace, WriteSet writes) {
        // No check covers unsealed rows.
        writes.delete(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.BULK_LOADS));
        ByteWriter writer = new ByteWriter().writeVarLong(epoch);
        Memberships.writePosition(position, writer);
        writes.put(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.RESTORE_MARKER), writer.toByteArray());
    }
}
