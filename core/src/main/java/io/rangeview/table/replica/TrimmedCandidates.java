package io.rangeview.table.replica;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.RangeKeyspace.StateRecord;
import java.util.List;

/** The {@code indexes} of all candidates of {@link MissedUpdates} after {@code afterIndex} and up to {@code lastIndex}, whose records are trimmed. */
record TrimmedCandidates(long afterIndex, long lastIndex, List<Long> indexes) {
    /** Returns the stored candidates after {@code afterIndex}, or an empty interval if none starts there. It blocks on the disk. */
    static TrimmedCandidates loadCandidates(StoreReader store, RangeKeyspace keyspace, long afterIndex) {
        byte[] record = store.get(Family.STATE, keyspace.getStateKey(StateRecord.TRIMMED_CANDIDATES));
        if (record != null) {
            ByteReader reader = new ByteReader(record);
            var stored = new TrimmedCandidates(
                    reader.readVarLong(), reader.readVarLong(), reader.readList(ByteReader::readVarLong));
            if (stored.afterIndex <= afterIndex && afterIndex < stored.lastIndex) {
                return new TrimmedCandidates(
                        afterIndex,
                        stored.lastIndex,
                        stored.indexes.stream()
                                .filter(index -> index > afterIndex)
                                .toList());
            }
        }
        return new TrimmedCandidates(afterIndex, afterIndex, List.of());
    }

    void writeCandidates(RangeKeyspace keyspace, WriteSet writes) {
        ByteWriter writer = new ByteWriter().writeVarLong(afterIndex).writeVarLong(lastIndex);
        writer.writeList(indexes, (index, output) -> output.writeVarLong(index));
        writes.put(Family.STATE, keyspace.getStateKey(StateRecord.TRIMMED_CANDIDATES), writer.toByteArray());
    }
}
