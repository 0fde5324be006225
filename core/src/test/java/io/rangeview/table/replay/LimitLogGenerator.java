package io.rangeview.table.replay;

import io.rangeview.request.ElementUpdate;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewDefinition;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.entry.RangeSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Generates writes just within and just beyond the limits of apply, in entry format 7. A refusal states the value that it has reached. */
final class LimitLogGenerator {
    static final Map<String, Consumer<LimitLogGenerator>> SCENARIOS = Map.of(
            "row size", LimitLogGenerator::appendLargeRows,
            "memory", LimitLogGenerator::appendManyRows,
            "elements", LimitLogGenerator::appendManyElements,
            "range tombstones", LimitLogGenerator::appendRangeDeletes,
            "keys", LimitLogGenerator::appendLongKeys);

    private static final int MEBIBYTE = 1 << 20;
    private static final int DEPOT = 2;
    private static final int FIRST_BLOB = 3;
    private static final int SECOND_BLOB = 4;
    private static final int TAGS = 5;

    private final List<byte[]> payloads = new ArrayList<>();
    private final Table table;
    private final Schema schema;
    private long nowMicros = 1_750_000_000_000_000L;

    private LimitLogGenerator() {
        Column route = new Column(0, "route", ScalarType.INT, ColumnKind.PARTITION_KEY, false);
        Column stop = new Column(1, "stop", ScalarType.TEXT, ColumnKind.CLUSTERING, false);
        List<Column> values = List.of(
                new Column(DEPOT, "depot", ScalarType.TEXT, ColumnKind.REGULAR, false),
                new Column(FIRST_BLOB, "first", ScalarType.BLOB, ColumnKind.REGULAR, false),
                new Column(SECOND_BLOB, "second", ScalarType.BLOB, ColumnKind.REGULAR, false),
                new Column(TAGS, "tags", CollectionType.ofSet(ScalarType.INT), ColumnKind.REGULAR, false));
        table = new Table(1, "k", "stops", List.of(route), List.of(stop), values, Map.of(), null);
        Table view = new Table(
                2,
                "k",
                "by_depot",
                List.of(new Column(DEPOT, "depot", ScalarType.TEXT, ColumnKind.PARTITION_KEY, false)),
                List.of(new Column(0, "route", ScalarType.INT, ColumnKind.CLUSTERING, false), stop),
                values.subList(1, values.size()),
                Map.of(),
                new ViewDefinition(1, List.of(), "", true, 8000));
        schema = Schema.EMPTY.withTables(List.of(table, view));
        appendEntry(Command.encodeSetSchema(nowMicros, new RangeSchema(schema)));
    }

    static List<byte[]> generatePayloads(String scenario) {
        LimitLogGenerator generator = new LimitLogGenerator();
        SCENARIOS.get(scenario).accept(generator);
        return generator.payloads;
    }

    /** The key cells and the depot of these rows have 6 bytes. */
    private void appendLargeRows() {
        for (String stop : List.of("a", "b", "c")) {
            appendWrite(0, createUpsert(stop, DEPOT, 1), createUpsert(stop, FIRST_BLOB, 8 * MEBIBYTE));
            appendWrite(0, createUpsert(stop, SECOND_BLOB, 8 * MEBIBYTE - 5));
            appendWrite(0, createUpsert(stop, SECOND_BLOB, 8 * MEBIBYTE - 6));
        }
        appendWrite(0, createUpsert("a", DEPOT, 0), createUpsert("b", DEPOT, 1), createUpsert("d", DEPOT, 1));
        appendWrite(0, createUpsert("a", DEPOT, 1), createUpsert("b", DEPOT, 1));
        appendWrite(0, createUpsert("a", DEPOT, 1), createUpsert("b", DEPOT, 1), createUpsert("c", DEPOT, 1));
        appendPartitionDelete(0, 3);
    }

    private void appendManyRows() {
        appendRows(0, 30_000, index -> createUpsert("s" + index, DEPOT, 600));
        appendRows(1, 14_000, index -> createUpsert("s" + index, DEPOT, 1000));
        appendRows(2, 90_000, index -> createUpsert("s" + index, DEPOT, 1));
        appendRows(3, 120_000, index -> new RowOperation.DeleteRow(List.of(Values.encodeText("s" + index))));
        for (int rowCount = 511; rowCount <= 513; rowCount++) {
            appendRows(rowCount, rowCount, index -> createUpsert("s" + index, DEPOT, 5));
            appendPartitionDelete(rowCount, 1);
        }
    }

    private void appendManyElements() {
        appendWrite(0, createTagUpdate(ElementUpdate.Kind.ADD, 0, 600_000, 0));
        appendWrite(1, createTagUpdate(ElementUpdate.Kind.ADD, 0, 250_000, 5));
        appendWrite(1, createTagUpdate(ElementUpdate.Kind.ADD, 250_000, 250_001, 0));
        appendWrite(2, createTagUpdate(ElementUpdate.Kind.REMOVE, 0, 250_001, 0));
        nowMicros += TimeUnit.SECONDS.toMicros(10);
        appendEntry(Command.encodeExpireRows(nowMicros));
        appendPartitionDelete(1, 1);
    }

    private void appendRangeDeletes() {
        appendRows(0, 10_000, index -> createRangeDelete(0, "s" + (100_000 + index)));
        appendWrite(0, createRangeDelete(0, "t"));
        appendWrite(0, createUpsert("s100001", DEPOT, 1));
        for (int round = 0; round < 3; round++) {
            String prefix = String.valueOf(round).repeat(60_000);
            appendRows(1, 30, index -> createRangeDelete(1, prefix + (100 + index)));
        }
    }

    private void appendLongKeys() {
        for (int length : new int[] {65_534, 65_535, 65_536, 1023, 1024}) {
            appendWrite(0, createUpsert("a", DEPOT, length));
        }
        String prefix = "s".repeat(60_000);
        for (int rowCount : new int[] {100, 270, 285}) {
            appendRows(rowCount, rowCount, index -> createUpsert(prefix + index, DEPOT, 1));
            appendRows(rowCount + 1, rowCount, index -> createUpsert("s" + index, DEPOT, 60_000));
            appendPartitionDelete(rowCount, 4);
            appendPartitionDelete(rowCount + 1, 4);
        }
    }

    private static RowOperation createUpsert(String stop, int columnId, int valueLength) {
        var assignment = new RowOperation.Assignment(columnId, Values.encodeText("v".repeat(valueLength)));
        return new RowOperation.Upsert(List.of(Values.encodeText(stop)), false, List.of(assignment));
    }

    private static RowOperation createTagUpdate(ElementUpdate.Kind kind, int firstTag, int endTag, int ttlSeconds) {
        byte[] tags = Values.encodeElements(
                IntStream.range(firstTag, endTag).mapToObj(Values::encodeInt).toList());
        return new RowOperation.Upsert(
                List.of(Values.encodeText("a")),
                false,
                List.of(),
                List.of(new ElementUpdate(TAGS, kind, null, tags)),
                ttlSeconds);
    }

    private RowOperation createRangeDelete(int route, String stop) {
        byte[] rowKey =
                RowKeys.encodeRowKey(table, RandomOperations.encodeKey(route), List.of(Values.encodeText(stop)));
        return new RowOperation.DeleteRange(KeyRange.ofPrefix(rowKey));
    }

    private void appendPartitionDelete(int route, int laterStepCount) {
        appendWrite(route, new RowOperation.DeleteRow(List.of()));
        for (int step = 0; step < laterStepCount; step++) {
            appendEntry(Command.encodeContinueDelete(nowMicros));
        }
    }

    private void appendRows(int route, int rowCount, IntFunction<RowOperation> operationFactory) {
        appendWrite(
                route, IntStream.range(0, rowCount).mapToObj(operationFactory).toArray(RowOperation[]::new));
    }

    private void appendWrite(int route, RowOperation... operations) {
        nowMicros += 1000;
        PartitionWrite write = new PartitionWrite(
                table.id(),
                schema.version(),
                RandomOperations.encodeKey(route),
                List.of(operations),
                WriteTimestamp.ofDriver(nowMicros, 1),
                true);
        WriteId id = new WriteId(1, payloads.size(), payloads.size());
        appendEntry(Command.encodeWrite(nowMicros, id, EncodedWrite.create(WriteKind.PLAIN, write)));
    }

    private void appendEntry(byte[] payload) {
        EntryFormat.FORMAT_7.writeFormat(payload);
        payloads.add(payload);
    }
}
