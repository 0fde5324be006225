package io.rangeview.table.apply;

import static io.rangeview.table.apply.TestRange.KEYSPACE;
import static io.rangeview.table.apply.TestRange.NOW_MICROS;
import static io.rangeview.table.apply.TestRange.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewAggregate;
import io.rangeview.schema.ViewDefinition;
import io.rangeview.storage.Family;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.read.GroupReader;
import io.rangeview.table.row.UnprovenExpiryException;
import io.rangeview.table.state.RangeState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The partial rows of a view that is built beside writes equal those of one that has always existed. */
class AggregateSweepTest {
    private static final int VIEW_ID = 3;
    private static final int ROW_COUNT = 10_000;

    private static final Table VIEW = new Table(
            VIEW_ID,
            "fleet",
            "totals",
            List.of(new Column(TestRange.DEPOT, "depot", ScalarType.TEXT, ColumnKind.PARTITION_KEY, false)),
            List.of(),
            List.of(new Column(ViewAggregate.FIRST_COLUMN_ID, "stops", ScalarType.BIGINT, ColumnKind.REGULAR, false)),
            Map.of(),
            new ViewDefinition(TABLE_ID, List.of(), "", false, 8000)
                    .withAggregates(List.of(new ViewAggregate(ViewAggregate.Kind.COUNT, ViewAggregate.ALL_ROWS))));

    private final TestRange sweptRange = new TestRange();
    private final TestRange referenceRange = new TestRange();
    private final Random random = new Random(1);

    /** With few depots a step ends at its limit of base rows, and with many at that of partial rows. */
    @ParameterizedTest
    @ValueSource(ints = {3, 2000})
    void countsEachRowOnceBesideWritesAndRestarts(int depotCount) {
        referenceRange.apply(encodeSchema(2, TestRange.TABLE, VIEW));
        sweptRange.apply(encodeSchema(2, TestRange.TABLE));
        insertRows(depotCount);

        sweptRange.apply(encodeSchema(3, TestRange.TABLE, VIEW));
        assertThat(sweptRange.getState().getPendingWork().getSummary().sweptViewIds())
                .containsExactly(VIEW_ID);
        finishSweep(depotCount);
        assertEqualViews();

        sweptRange.apply(Command.encodeRestartSweep(NOW_MICROS, VIEW_ID));
        finishSweep(depotCount);
        assertEqualViews();
    }

    @Test
    void dropRemovesPartialRowsAndSweep() {
        insertRows(2000);
        sweptRange.apply(encodeSchema(2, TestRange.TABLE, VIEW));
        assertThat(dumpPartialRows(sweptRange)).isNotEmpty();

        sweptRange.apply(encodeSchema(3, TestRange.TABLE));
        sweptRange.apply(Command.encodeRestartSweep(NOW_MICROS, VIEW_ID));

        assertThat(dumpPartialRows(sweptRange)).isEmpty();
        assertThat(sweptRange.getState().getPendingWork().getSummary().isEmpty())
                .isTrue();
    }

    @Test
    void updateOfAnotherColumnChangesNoPartialRow() {
        sweptRange.apply(encodeSchema(2, TestRange.TABLE, VIEW));
        sweptRange.write(WriteTimestamp.NONE, TestRange.update(1, TestRange.DEPOT, "oslo"));

        AppliedBatch batch = sweptRange.applyBatch(
                sweptRange.encodeWrite(WriteTimestamp.NONE, TestRange.update(1, TestRange.NOTE, "fragile")));

        assertThat(batch.record().entries().getFirst().rowChanges()).hasSize(1);
    }

    @Test
    void serialReadRefusesAnExpiryThatARenewalMayPrecede() {
        sweptRange.apply(encodeSchema(2, TestRange.TABLE, VIEW));
        var depot = new RowOperation.Assignment(TestRange.DEPOT, Values.encodeText("oslo"));
        sweptRange.write(
                WriteTimestamp.NONE,
                new RowOperation.Upsert(List.of(Values.encodeInt(1)), false, List.of(depot), List.of(), 10));
        long expirySeconds = NOW_MICROS / 1_000_000 + 10;
        ReadRequest request = createRead().withNowSeconds(expirySeconds);

        assertThat(GroupReader.readGroups(
                                sweptRange.viewStore, VIEW, request.withProvenSeconds(expirySeconds), List.of())
                        .rowCount())
                .isZero();
        assertThatThrownBy(() -> GroupReader.readGroups(
                        sweptRange.viewStore, VIEW, request.withProvenSeconds(expirySeconds - 1), List.of()))
                .isInstanceOf(UnprovenExpiryException.class);
    }

    private void insertRows(int depotCount) {
        for (int firstStop = 0; firstStop < ROW_COUNT; firstStop += 500) {
            RowOperation[] inserts = IntStream.range(firstStop, firstStop + 500)
                    .mapToObj(stop -> TestRange.update(stop, TestRange.DEPOT, "depot" + stop % depotCount))
                    .toArray(RowOperation[]::new);
            assertThat(sweptRange.write(WriteTimestamp.NONE, inserts)).isNull();
            assertThat(referenceRange.write(WriteTimestamp.NONE, inserts)).isNull();
        }
    }

    /** Each step shares its batch with earlier writes, and the state is loaded from the store before it. */
    private void finishSweep(int depotCount) {
        while (sweptRange.getState().getPendingWork().getSummary().hasSweeps()) {
            sweptRange.state = RangeState.load(sweptRange.baseStore, KEYSPACE);
            List<byte[]> commands = new ArrayList<>();
            for (int index = 0; index < 100; index++) {
                int stop = random.nextInt(ROW_COUNT + 100);
                RowOperation operation = random.nextInt(5) == 0
                        ? TestRange.deleteStops(stop, stop + 2)
                        : TestRange.update(stop, TestRange.DEPOT, "depot" + random.nextInt(depotCount));
                referenceRange.write(WriteTimestamp.NONE, operation);
                commands.add(sweptRange.encodeWrite(WriteTimestamp.NONE, operation));
            }
            commands.add(Command.encodeContinueSweep(NOW_MICROS));
            long expectedIndex = sweptRange.getAppliedIndex() + commands.size();
            sweptRange.apply(commands.toArray(byte[][]::new));
            assertThat(sweptRange.getAppliedIndex()).isEqualTo(expectedIndex);
        }
    }

    private void assertEqualViews() {
        assertThat(dumpPartialRows(sweptRange)).isNotEmpty().isEqualTo(dumpPartialRows(referenceRange));
        assertThat(readView(sweptRange).rows())
                .isNotEmpty()
                .isEqualTo(readView(referenceRange).rows());
    }

    private static ReadResult readView(TestRange range) {
        return GroupReader.readGroups(range.viewStore, VIEW, createRead(), List.of());
    }

    private static ReadRequest createRead() {
        List<ReadRequest.Selector> selectors = VIEW.getColumns().stream()
                .map(column -> new ReadRequest.Selector(column.id(), false))
                .toList();
        return new ReadRequest(
                VIEW_ID, 0, RowKeys.getKeyRange(VIEW_ID, KEYSPACE.layout(), 0), false, selectors, ROW_COUNT, true);
    }

    private static Map<String, String> dumpPartialRows(TestRange range) {
        Map<String, String> records = TestRange.dumpFamily(range.baseStore, Family.ROWS);
        records.keySet()
                .removeIf(key -> !key.startsWith(Integer.toHexString(InternalTables.getPartialTableId(VIEW_ID))));
        return records;
    }

    private static byte[] encodeSchema(long version, Table... tables) {
        return Command.encodeSetSchema(
                NOW_MICROS, new RangeSchema(new Schema(version, List.of(), List.of(tables), VIEW_ID + 1)));
    }
}
