package io.rangeview.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.coordinator.Database;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.RowOperation;
import io.rangeview.request.stream.ChangeCursor;
import io.rangeview.request.stream.ChangeOperation;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Removals;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.table.stream.ResultChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The retention of a truncated table ends while a delete of many rows that precedes the truncation is unfinished. */
final class StreamReleaseTest {
    private static final int ROW_COUNT = 60_000;
    private static final int ROWS_PER_WRITE = 500;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
    private final Machine machine = cluster.getMachine(0);

    @Test
    void theStreamHasEveryRowOfTheDeleteBeforeTheTruncation() {
        for (int firstStop = 0; firstStop < ROW_COUNT; firstStop += ROWS_PER_WRITE) {
            cluster.waitFor(cluster.startWrite(
                    machine,
                    1,
                    IntStream.range(firstStop, firstStop + ROWS_PER_WRITE)
                            .mapToObj(stop -> ShipmentCluster.createUpsert(stop, 1, 1))
                            .toList()));
        }
        callDatabase(database -> database.changeSchema(
                schema -> schema.withTables(List.of(ChangeStreams.setEnabled(Shipments.TABLE, true)))));
        var _ = cluster.startWrite(
                machine, 1, List.of(new RowOperation.DeleteRange(new KeyRange(getRowKey(0), getRowKey(ROW_COUNT)))));
        cluster.runFor(Duration.ofMillis(20));
        callDatabase(StreamReleaseTest::truncateWithExpiredRetention);
        cluster.waitUntil(
                "the release", () -> machine.getMetadata().schema().removals().isEmpty());

        List<ChangeOperation> operations = readOperations();
        assertThat(Collections.frequency(operations, ChangeOperation.DELETE)).isEqualTo(ROW_COUNT);
        assertThat(operations.subList(ROW_COUNT, operations.size()))
                .containsExactly(ChangeOperation.TRUNCATE, ChangeOperation.END);
    }

    private static CompletableFuture<Boolean> truncateWithExpiredRetention(Database database) {
        long removalMillis =
                TimeUnit.MICROSECONDS.toMillis(database.findClusterTimeMicros().orElseThrow())
                        - NodeOptions.DEFAULT.undropRetention().plusSeconds(1).toMillis();
        return database.changeSchema(schema -> Removals.retainRemovedTables(
                schema,
                schema.withTables(List.of(schema.tables().getFirst().withId(schema.nextTableId()))),
                removalMillis));
    }

    private List<ChangeOperation> readOperations() {
        Schema schema = machine.getMetadata().schema();
        Table table = schema.tables().getFirst();
        ChangeCursor cursor = ResultChange.createEarliestCursor(schema, table, new RangeLayout(1), 0);
        List<ChangeOperation> operations = new ArrayList<>();
        while (operations.isEmpty() || operations.getLast() != ChangeOperation.END) {
            ChangeRequest request = ResultChange.createRequest(schema, table, cursor, ROW_COUNT);
            List<ResultChange> changes =
                    ResultChange.decodeRows(table, callDatabase(database -> database.readChanges(request)));
            changes.forEach(change -> operations.add(change.operation()));
            cursor = changes.getLast().cursor();
        }
        return operations;
    }

    private static byte[] getRowKey(int stop) {
        return RowKeys.encodeRowKey(Shipments.TABLE, List.of(Values.encodeInt(1)), List.of(Values.encodeInt(stop)));
    }

    private <T> T callDatabase(Function<Database, CompletableFuture<T>> call) {
        return cluster.waitFor(cluster.call(machine, node -> call.apply(node.getDatabase())));
    }
}
