package io.rangeview.table.apply;

import io.rangeview.metrics.Counters;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewDefinition;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.state.RangeState;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** A one-range base store with a table {@code (route, stop, depot, note, status)} and a view by depot, driven without Raft. */
public final class TestRange {
    /** Above every schema version of these tests, so that no write is refused as stale. */
    static final long PLANNED_VERSION = 100;

    public static final int TABLE_ID = 1;
    public static final int VIEW_ID = 2;
    public static final int DEPOT = 2;
    public static final int NOTE = 3;
    public static final int STATUS = 20;
    public static final long NOW_MICROS = 1_000_000_000_000L;
    public static final RangeKeyspace KEYSPACE = new RangeKeyspace(new RangeLayout(1), 0);
    public static final Table TABLE = new Table(
            TABLE_ID,
            "fleet",
            "stops",
            List.of(createColumn(0, ScalarType.INT, ColumnKind.PARTITION_KEY)),
            List.of(createColumn(1, ScalarType.INT, ColumnKind.CLUSTERING)),
            List.of(
                    createColumn(DEPOT, ScalarType.TEXT, ColumnKind.REGULAR),
                    createColumn(NOTE, ScalarType.TEXT, ColumnKind.REGULAR),
                    createColumn(STATUS, ScalarType.TEXT, ColumnKind.REGULAR)),
            Map.of(),
            null);
    public static final Table VIEW = new Table(
            VIEW_ID,
            "fleet",
            "stops_by_depot",
            List.of(createColumn(DEPOT, ScalarType.TEXT, ColumnKind.PARTITION_KEY)),
            List.of(
                    createColumn(0, ScalarType.INT, ColumnKind.CLUSTERING),
                    createColumn(1, ScalarType.INT, ColumnKind.CLUSTERING)),
            List.of(
                    createColumn(NOTE, ScalarType.TEXT, ColumnKind.REGULAR),
                    createColumn(STATUS, ScalarType.TEXT, ColumnKind.REGULAR)),
            Map.of(),
            new ViewDefinition(TABLE_ID, List.of(), "", true, 8000));
    public static final List<byte[]> ROUTE = List.of(Values.encodeInt(7));

    public final SimulatedStore baseStore = new SimulatedStore(new SplittableRandom(1));
    /** The result of applying every view delta in order. */
    public final SimulatedStore viewStore = new SimulatedStore(new SplittableRandom(2));

    RangeState state = new RangeState(KEYSPACE, 0, AppliedPosition.EMPTY);
    private long writeCount;

    public TestRange() {
        this(EntryFormat.CURRENT);
    }

    /** @param format that of the entry with the schema */
    TestRange(EntryFormat format) {
        byte[] command =
                Command.encodeSetSchema(NOW_MICROS, new RangeSchema(new Schema(1, List.of(), List.of(TABLE, VIEW), 3)));
        format.writeFormat(command);
        apply(command);
    }

    public long getAppliedIndex() {
        return state.getPosition().index();
    }

    /** Applies {@code commands} as one batch, and returns the outcomes. */
    public List<WriteOutcome> apply(byte[]... commands) {
        return applyBatch(commands).outcomes();
    }

    public RangeState getState() {
        return state;
    }

    public AppliedBatch applyBatch(byte[]... commands) {
        List<Entry> entries = new ArrayList<>();
        for (byte[] command : commands) {
            entries.add(new Entry(getAppliedIndex() + entries.size() + 1, 1, EntryType.COMMAND, command));
        }
        WriteSet baseWrites = new WriteSet();
        AppliedBatch batch = new BatchApplier(baseStore, state, new FaultInjector(), new Counters())
                .applyEntries(entries, baseWrites);
        baseStore.write(baseWrites);
        WriteSet viewWrites = new WriteSet();
        batch.deltas().decodeDeltas().forEach(delta -> delta.mutation().addTo(viewWrites));
        viewStore.write(viewWrites);
        return batch;
    }

    /** Applies one write, and returns its failure or null. */
    public RequestException write(WriteTimestamp timestamp, RowOperation... operations) {
        return apply(encodeWrite(timestamp, operations)).getFirst().failure();
    }

    public byte[] encodeWrite(WriteTimestamp timestamp, RowOperation... operations) {
        PartitionWrite write =
                new PartitionWrite(TABLE_ID, PLANNED_VERSION, ROUTE, List.of(operations), timestamp, true);
        return Command.encodeWrite(
                NOW_MICROS, new WriteId(1, writeCount++, 0), EncodedWrite.create(WriteKind.PLAIN, write));
    }

    /** Returns a column's text, or null. */
    String readValue(int stop, int columnId) {
        byte[] key = getRowKey(stop);
        Cell cell = Cell.find(
                BaseRow.decodeLiveCells(baseStore.get(Family.ROWS, key)).cells(), columnId);
        return cell == null ? null : Values.decodeText(LargeCells.loadValue(baseStore, key, cell));
    }

    /** Returns a seeded mix of updates with small and large values, and row and range deletes. */
    public byte[] encodeRandomWrite(Random random) {
        int stop = random.nextInt(12);
        String note = String.valueOf(random.nextInt(3)).repeat(random.nextBoolean() ? 1 : 2000);
        RowOperation operation = switch (random.nextInt(10)) {
            case 0 -> deleteRow(stop);
            case 1 -> deleteStops(stop, stop + 3);
            case 2 -> update(stop, random.nextBoolean() ? DEPOT : NOTE, null);
            case 3, 4, 5 -> update(stop, NOTE, note);
            default -> update(stop, DEPOT, "depot" + random.nextInt(3));
        };
        return encodeWrite(WriteTimestamp.NONE, operation);
    }

    public static RowOperation update(int stop, int columnId, String value) {
        RowOperation.Assignment assignment =
                new RowOperation.Assignment(columnId, value == null ? null : Values.encodeText(value));
        return new RowOperation.Upsert(List.of(Values.encodeInt(stop)), false, List.of(assignment));
    }

    public static RowOperation deleteRow(int stop) {
        return new RowOperation.DeleteRow(List.of(Values.encodeInt(stop)));
    }

    static RowOperation deleteStops(int firstStop, int endStop) {
        return new RowOperation.DeleteRange(new KeyRange(getRowKey(firstStop), getRowKey(endStop)));
    }

    public static byte[] getRowKey(int stop) {
        return RowKeys.encodeRowKey(TABLE, ROUTE, List.of(Values.encodeInt(stop)));
    }

    /** Returns the records of {@code family} as hexadecimal text. */
    public static Map<String, String> dumpFamily(StoreReader store, Family family) {
        Map<String, String> records = new TreeMap<>();
        try (StoreIterator iterator = store.openIterator(family, new byte[0], new byte[] {(byte) 0xFF}, false, false)) {
            while (iterator.next()) {
                records.put(
                        HexFormat.of().formatHex(iterator.getKey()),
                        HexFormat.of().formatHex(iterator.getValue()));
            }
        }
        return records;
    }

    private static Column createColumn(int id, ScalarType type, ColumnKind kind) {
        return new Column(id, "column" + id, type, kind, false);
    }
}
