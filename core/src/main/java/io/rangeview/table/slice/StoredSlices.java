package io.rangeview.table.slice;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.RangeKeyspace.StateRecord;
import io.rangeview.table.state.RangeState;
import org.jspecify.annotations.Nullable;

/** The state record with a replica's {@code digests} at the log index {@code index}. It spares a scan after a restart. */
public record StoredSlices(long index, SliceDigests digests) {
    /** Returns null if the range has no such record. It blocks on the disk. */
    public static @Nullable StoredSlices loadRecord(StoreReader store, RangeKeyspace keyspace) {
        byte[] record = store.get(Family.STATE, keyspace.getStateKey(StateRecord.SLICE_DIGESTS));
        if (record == null) {
            return null;
        }
        ByteReader reader = new ByteReader(record);
        return new StoredSlices(reader.readVarLong(), SliceDigests.readFrom(reader, keyspace));
    }

    public void writeRecord(RangeKeyspace keyspace, WriteSet writes) {
        ByteWriter writer = new ByteWriter().writeVarLong(index);
        digests.writeTo(writer);
        writes.put(Family.STATE, keyspace.getStateKey(StateRecord.SLICE_DIGESTS), writer.finishArray());
    }

    /** Advances {@link #digests} to the index of {@code state}, and removes the tables whose digest they do not add up to. It blocks on the disk. */
    public void replayChangeLog(ChangeLog changeLog, RangeState state) {
        boolean isUntrimmed = digests.addEntries(changeLog, index, 1);
        digests.removeTables(
                tableId -> !isUntrimmed || digests.sumDigests(tableId) != (int) state.getTableDigest(tableId));
    }
}
