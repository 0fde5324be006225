package io.rangeview.table.replica;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.apply.RangeState;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.row.RowStorage;
import org.jspecify.annotations.Nullable;

/**
 * What the base store holds of one range at start.
 *
 * @param position the last applied entry that the range's Raft log was told of
 * @param state null if the rows are a partial snapshot
 */
record StoredRange(
        int epoch, AppliedPosition position, @Nullable RangeState state) {
    static @Nullable StoredRange load(StoreReader store, RangeKeyspace keyspace) {
        byte[] marker = store.get(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.RESTORE_MARKER));
        if (marker != null) {
            ByteReader reader = new ByteReader(marker);
            return new StoredRange(reader.readVarInt(), RangeState.readPosition(reader), null);
        }
        RangeState state = RangeState.load(store, keyspace);
        return state == null ? null : new StoredRange(state.getEpoch(), state.getPosition(), state);
    }

    /** Returns the writes that delete everything of the range. It blocks on the disk. */
    static WriteSet planDeletion(StoreReader store, RangeKeyspace keyspace) {
        WriteSet writes = new WriteSet();
        for (int tableId : RowStorage.listTableIds(store)) {
            KeyRange keys = keyspace.getRowKeys(tableId);
            byte[] firstKey = RowStorage.findNextKey(store, keys.start());
            if (firstKey != null && keys.contains(firstKey)) {
                RowStorage.deleteRows(keys, writes);
            }
        }
        KeyRange changeLogKeys = keyspace.getChangeLogKeys(0);
        writes.deleteRange(Family.CHANGE_LOG, changeLogKeys.start(), changeLogKeys.end());
        for (RangeKeyspace.StateRecord record : RangeKeyspace.StateRecord.values()) {
            writes.delete(Family.STATE, keyspace.getStateKey(record));
        }
        return writes;
    }

    /** Adds the record that marks the range's rows as a partial snapshot. */
    void writeRestoreMarker(RangeKeyspace keyspace, WriteSet writes) {
        ByteWriter writer = new ByteWriter().writeVarLong(epoch);
        RangeState.writePosition(position, writer);
        writes.put(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.RESTORE_MARKER), writer.toByteArray());
    }
}
