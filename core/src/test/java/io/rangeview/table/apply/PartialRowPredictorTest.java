package io.rangeview.table.apply;

import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.NOTE;
import static io.rangeview.table.apply.TestRange.NOW_MICROS;
import static io.rangeview.table.apply.TestRange.STATUS;
import static io.rangeview.table.apply.TestRange.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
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
import io.rangeview.schema.ViewAggregate;
import io.rangeview.schema.ViewDefinition;
import io.rangeview.storage.Family;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.internal.InternalTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Apply reads exactly the partial rows that it changes, so the prediction must include each of those. */
class PartialRowPredictorTest {
    private static final int SCHEMA_VERSION = 2;
    private static final int BATCH_COUNT = 4000;
    private static final int[] COLUMN_IDS = {DEPOT, NOTE, STATUS};

    private final TestRange range = new TestRange();
    private final Random random = new Random(1);
    private long writeCount;

    @Test
    void listsEachChangedPartialRowOfMostBatches() {
        Column depot = new Column(DEPOT, "depot", ScalarType.TEXT, ColumnKind.PARTITION_KEY, false);
        Column route = new Column(0, "route", ScalarType.INT, ColumnKind.PARTITION_KEY, false);
        Column status =
                new Column(STATUS, "status", ScalarType.TEXT, ColumnKind.CLUSTERING, false, KeyEncoding.NULLABLE);
        List<Table> tables =
                List.of(TestRange.TABLE, createView(3, depot, List.of(status)), createView(4, route, List.of()));
        range.apply(
                Command.encodeSetSchema(NOW_MICROS, new RangeSchema(new Schema(SCHEMA_VERSION, List.of(), tables, 5))));

        int predictedCount = 0;
        for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
            long leaderMicros = NOW_MICROS + batchIndex * 100_000L;
            byte[][] commands = {encodeWrite(leaderMicros), encodeWrite(leaderMicros)};
            List<byte[]> predictedKeys = predictKeys(commands);
            List<byte[]> changedKeys = range.applyBatch(commands).record().entries().stream()
                    .flatMap(entry -> entry.rowChanges().stream())
                    .map(RowChange::rowKey)
                    .filter(key -> InternalTables.isPartialTable(RowKeys.getTableId(key)))
                    .toList();
            if (predictedKeys != null && !changedKeys.isEmpty()) {
                assertThat(predictedKeys).as("batch %d", batchIndex).containsAll(changedKeys);
                predictedCount++;
            }
        }
        assertThat(predictedCount).isGreaterThan(BATCH_COUNT / 2);
    }

    private List<byte[]> predictKeys(byte[][] commands) {
        ReadSet reads = new ReadSet();
        for (byte[] command : commands) {
            assertThat(reads.addEntry(new Entry(1, 1, EntryType.COMMAND, command), range.getState()))
                    .isTrue();
        }
        List<byte[]> rowKeys = reads.listRowKeys();
        return reads.listPartialKeys(0, rowKeys.size(), index -> range.baseStore.get(Family.ROWS, rowKeys.get(index)));
    }

    private byte[] encodeWrite(long leaderMicros) {
        List<byte[]> clustering = List.of(Values.encodeInt(random.nextInt(8)));
        List<RowOperation.Assignment> assignments = new ArrayList<>();
        for (int columnId : COLUMN_IDS) {
            if (random.nextInt(3) == 0) {
                byte[] value = random.nextInt(5) == 0 ? null : Values.encodeText("value" + random.nextInt(3));
                assignments.add(new RowOperation.Assignment(columnId, value));
            }
        }
        int ttlSeconds = random.nextInt(6) == 0 ? random.nextInt(1, 4) : 0;
        RowOperation operation = random.nextInt(10) == 0
                ? new RowOperation.DeleteRow(clustering)
                : new RowOperation.Upsert(clustering, random.nextInt(4) == 0, assignments, List.of(), ttlSeconds);
        var write = new PartitionWrite(
                TABLE_ID, SCHEMA_VERSION, TestRange.ROUTE, List.of(operation), WriteTimestamp.NONE, true);
        return Command.encodeWrite(
                leaderMicros, new WriteId(1, writeCount, writeCount++), EncodedWrite.create(WriteKind.PLAIN, write));
    }

    private static Table createView(int id, Column partitionColumn, List<Column> clusteringKey) {
        return new Table(
                id,
                "fleet",
                "totals" + id,
                List.of(partitionColumn),
                clusteringKey,
                List.of(new Column(
                        ViewAggregate.FIRST_COLUMN_ID, "states", ScalarType.BIGINT, ColumnKind.REGULAR, false)),
                Map.of(),
                new ViewDefinition(TABLE_ID, List.of(), "", false, 8000)
                        .withAggregates(List.of(new ViewAggregate(ViewAggregate.Kind.COUNT, STATUS))));
    }
}
