package io.rangeview.view.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.KeyEncoding;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewDefinition;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.storage.Family;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.view.stream.FeedPosition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Catch-ups over the deletion of a row whose view keys are too long for the change log to hold them all. */
final class DerivedKeyCatchUpTest {
    private static final int VIEW_COUNT = 8;
    private static final int KEY_BYTES = 400_000;
    private static final int DEPOT = 2;
    private static final Column LABEL = new Column(0, "label", ScalarType.BLOB, ColumnKind.PARTITION_KEY, false);
    private static final Column STOP = new Column(1, "stop", ScalarType.INT, ColumnKind.CLUSTERING, false);
    private static final Table TABLE = new Table(
            3,
            "fleet",
            "labels",
            List.of(LABEL),
            List.of(STOP),
            List.of(new Column(DEPOT, "depot", ScalarType.TEXT, ColumnKind.REGULAR, false)),
            Map.of(),
            null);

    private final TestRange range = new TestRange();

    @ParameterizedTest(name = "a depot of {0} bytes, {1} buckets")
    @CsvSource({"5, 1", "5000, 8", "70000, 1"})
    void deletesTheKeyThatEachViewHolds(int depotBytes, int bucketCount) {
        List<Table> tables = new ArrayList<>(List.of(TABLE));
        applySchema(2, tables);
        applyWrite(TestRange.update(0, DEPOT, "d".repeat(depotBytes)));
        while (tables.size() <= VIEW_COUNT) {
            tables.add(createView(TABLE.id() + tables.size(), bucketCount));
        }
        applySchema(3, tables);
        range.baseStore.flush();
        SimulatedStore oldStore = range.baseStore.copy();
        FeedPosition position = FeedPosition.createExact(range.getAppliedIndex(), 0);

        applyWrite(new RowOperation.DeleteRow(List.of(Values.encodeInt(0))));

        assertThat(new ChangeLog(range.baseStore, TestRange.KEYSPACE)
                        .findLastRecord()
                        .toBytes()
                        .length)
                .isLessThan(5 * KEY_BYTES);
        byte[] baseKey = RowKeys.encodeRowKey(TABLE, List.of(new byte[KEY_BYTES]), List.of(Values.encodeInt(0)));
        BaseRow oldRow = BaseRow.decodeLiveCells(oldStore.get(Family.ROWS, baseKey));
        for (Table view : tables.subList(1, tables.size())) {
            ViewFunction function = new ViewFunction(TABLE, view);
            CatchUpReader reader = new CatchUpReader(
                    TestRange.KEYSPACE,
                    view.id(),
                    BitSet.valueOf(new long[] {1}),
                    position,
                    1024,
                    8 << 20,
                    new ChangeLogCache());

            CatchUpReader.Chunk chunk = (CatchUpReader.Chunk) reader.readChunk(range.baseStore, function, List.of());

            assertThat(chunk.mutations()).hasSize(1);
            assertThat(chunk.mutations().getFirst().record()).isNull();
            assertThat(chunk.mutations().getFirst().key())
                    .isEqualTo(function.deriveRow(baseKey, oldRow, ValueLoader.forStoredRow(oldStore, baseKey))
                            .key());
        }
    }

    /** With a TTL, the row has two keys. Without a depot, the change log's values omit it. */
    @ParameterizedTest(name = "depot {0}, TTL {1}")
    @CsvSource({"north, 60, 2", "north, 0, 1", ", 0, 1"})
    void deletesEachKeyOfANullableColumn(String depot, int ttlSeconds, int expectedKeyCount) {
        List<Table> tables = new ArrayList<>(List.of(TABLE));
        applySchema(2, tables);
        List<byte[]> clustering = List.of(Values.encodeInt(0));
        applyWrite(new RowOperation.Upsert(clustering, true, List.of()));
        var assignment = new RowOperation.Assignment(DEPOT, depot == null ? null : Values.encodeText(depot));
        applyWrite(new RowOperation.Upsert(clustering, false, List.of(assignment), List.of(), ttlSeconds));
        while (tables.size() <= 4) {
            tables.add(createNullableView(TABLE.id() + tables.size()));
        }
        applySchema(3, tables);
        byte[] baseKey = RowKeys.encodeRowKey(TABLE, List.of(new byte[KEY_BYTES]), clustering);
        BaseRow oldRow = BaseRow.decodeLiveCells(range.baseStore.get(Family.ROWS, baseKey));
        FeedPosition position = FeedPosition.createExact(range.getAppliedIndex(), 0);

        applyWrite(new RowOperation.DeleteRow(clustering));

        ViewFunction function = new ViewFunction(TABLE, tables.getLast());
        CatchUpReader reader = new CatchUpReader(
                TestRange.KEYSPACE,
                tables.getLast().id(),
                BitSet.valueOf(new long[] {1}),
                position,
                1024,
                32 << 20,
                new ChangeLogCache());
        CatchUpReader.Chunk chunk = (CatchUpReader.Chunk) reader.readChunk(range.baseStore, function, List.of());
        assertThat(chunk.mutations().stream().map(mutation -> ByteBuffer.wrap(mutation.key())))
                .hasSize(expectedKeyCount)
                .containsExactlyElementsOf(function.deriveRows(baseKey, oldRow, Cell::payload).stream()
                        .map(row -> ByteBuffer.wrap(row.key()))
                        .toList());
    }

    private static Table createNullableView(int viewId) {
        return new Table(
                viewId,
                "fleet",
                "view" + viewId,
                List.of(LABEL),
                List.of(
                        new Column(DEPOT, "depot", ScalarType.TEXT, ColumnKind.CLUSTERING, false, KeyEncoding.NULLABLE),
                        STOP),
                List.of(),
                Map.of(),
                new ViewDefinition(TABLE.id(), List.of(), "", true, 8000));
    }

    private void applySchema(long version, List<Table> tables) {
        range.apply(Command.encodeSetSchema(
                TestRange.NOW_MICROS, new RangeSchema(new Schema(version, List.of(), List.copyOf(tables), 100))));
    }

    private void applyWrite(RowOperation operation) {
        PartitionWrite write = new PartitionWrite(
                TABLE.id(), 3, List.of(new byte[KEY_BYTES]), List.of(operation), WriteTimestamp.NONE, true);
        byte[] command = Command.encodeWrite(
                TestRange.NOW_MICROS,
                new WriteId(1, range.getAppliedIndex(), 0),
                EncodedWrite.create(WriteKind.PLAIN, write));
        assertThat(range.apply(command).getFirst().failure()).isNull();
    }

    private static Table createView(int viewId, int bucketCount) {
        return new Table(
                viewId,
                "fleet",
                "view" + viewId,
                List.of(new Column(DEPOT, "depot", ScalarType.TEXT, ColumnKind.PARTITION_KEY, false)),
                List.of(
                        new Column(LABEL.id(), LABEL.name(), LABEL.type(), ColumnKind.CLUSTERING, viewId % 2 == 0),
                        STOP),
                List.of(),
                Map.of(),
                new ViewDefinition(TABLE.id(), List.of(), "", true, 8000, bucketCount, false));
    }
}
