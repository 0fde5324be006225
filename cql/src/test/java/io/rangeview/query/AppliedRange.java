package io.rangeview.query;

import io.rangeview.codec.ByteReader;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Schema;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.Counters;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.PartitionWrite;
import io.rangeview.table.apply.AppliedBatch;
import io.rangeview.table.apply.BatchApplier;
import io.rangeview.table.apply.Command;
import io.rangeview.table.apply.RangeState;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.row.RowMutation;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** One base range on sorted maps. It applies encoded log entries as a replica does, and decodes what they produce. */
final class AppliedRange implements StoreReader {
    private static final long LEADER_TIME_MICROS = QueryFixture.NOW.toEpochMilli() * 1000;

    private final Map<Family, NavigableMap<byte[], byte[]>> families = new EnumMap<>(Family.class);
    private final RangeState state = new RangeState(new RangeKeyspace(new RangeLayout(1), 0), 0, AppliedPosition.EMPTY);
    private long viewDeltaCount;

    void applySchema(Schema schema) {
        if (schema.version() > state.getSchema().getSchema().version()) {
            applyCommand(Command.encodeSetSchema(LEADER_TIME_MICROS, schema));
        }
    }

    void applyWrite(PartitionWrite write) {
        long sequence = state.getPosition().index();
        applyCommand(Command.encodeWrite(LEADER_TIME_MICROS, new WriteId(1, sequence, sequence), write.toBytes()));
        while (state.hasPendingDeletes()) {
            applyCommand(Command.encodeContinueDelete(LEADER_TIME_MICROS));
        }
    }

    long getViewDeltaCount() {
        return viewDeltaCount;
    }

    @Override
    public byte[] get(Family family, byte[] key) {
        return getRecords(family).get(key);
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        NavigableMap<byte[], byte[]> records = getRecords(family).subMap(start, true, end, false);
        Iterator<Map.Entry<byte[], byte[]>> entries =
                (isReversed ? records.descendingMap() : records).entrySet().iterator();
        return new StoreIterator() {
            private Map.Entry<byte[], byte[]> current;

            @Override
            public boolean next() {
                current = entries.hasNext() ? entries.next() : null;
                return current != null;
            }

            @Override
            public byte[] getKey() {
                return current.getKey();
            }

            @Override
            public byte[] getValue() {
                return current.getValue();
            }

            @Override
            public void close() {}
        };
    }

    private void applyCommand(byte[] command) {
        Entry entry = new Entry(state.getPosition().index() + 1, 1, EntryType.COMMAND, command);
        WriteSet writes = new WriteSet();
        AppliedBatch batch =
                new BatchApplier(this, state, new FaultInjector(), new Counters()).applyEntries(List.of(entry), writes);
        for (WriteSet.Operation operation : writes.getOperations()) {
            switch (operation) {
                case WriteSet.Put(Family family, byte[] key, byte[] value) ->
                    getRecords(family).put(key, value);
                case WriteSet.Delete(Family family, byte[] key) ->
                    getRecords(family).remove(key);
                case WriteSet.DeleteRange(Family family, byte[] start, byte[] end) ->
                    getRecords(family).subMap(start, end).clear();
            }
        }
        ChangeLogRecord.decode(batch.record().toBytes());
        batch.deltas()
                .forEach(delta ->
                        RowMutation.readFrom(new ByteReader(delta.mutation().toBytes())));
        viewDeltaCount += batch.deltas().size();
    }

    private NavigableMap<byte[], byte[]> getRecords(Family family) {
        return families.computeIfAbsent(family, _ -> new TreeMap<>(Arrays::compareUnsigned));
    }
}
