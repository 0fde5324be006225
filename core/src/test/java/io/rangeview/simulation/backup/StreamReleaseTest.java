package io.rangeview.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.coordinator.Database;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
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
import io.rangeview.simulation.cluster.StoredRows;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.internal.ChangeBacklog;
import io.rangeview.table.stream.ResultChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The retention of a truncated table ends while a delete of many rows that precedes the truncation is unfinished. */
final class StreamReleaseTest {
    private static final int ROW_COUNT = 60_000;
    private static final int ROWS_PER_WRITE = 500;

    /** Their changes wait for the truncation, and then take several steps without a further write. */
    private static final int NEW_ROW_COUNT = 2000;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
    private final Machine machine = cluster.getMachine(0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theStreamHasEveryRowOfTheDeleteBeforeTheTruncation(boolean restartsNodes) {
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
        callDatabase(StreamReleaseTest::writeNewRows);
        assertThat(countBacklogRecords())
                .as("changes that wait for the truncation")
                .isEqualTo(NEW_ROW_COUNT);
        if (restartsNodes) {
            cluster.getMachines().forEach(Machine::stop);
            cluster.getMachines().forEach(Machine::start);
        }
        cluster.waitUntil(
                "the release", () -> machine.getMetadata().schema().removals().isEmpty());

        List<ChangeOperation> operations = readOperations();
        assertThat(Collections.frequency(operations, ChangeOperation.DELETE)).isEqualTo(ROW_COUNT);
        assertThat(operations.get(ROW_COUNT)).isEqualTo(ChangeOperation.TRUNCATE);
        assertThat(operations.subList(ROW_COUNT + 1, operations.size() - 1))
                .hasSize(NEW_ROW_COUNT)
                .containsOnly(ChangeOperation.INSERT);
        cluster.waitUntilHealthy();
        StoredRows.checkReplicasAreEqual(cluster.getCluster());
        assertThat(countBacklogRecords()).isZero();
    }

    /** Returns the highest count of a replica. */
    private int countBacklogRecords() {
        KeyRange keys = ChangeBacklog.getKeys(
                new RangeKeyspace(new RangeLayout(1), 0),
                machine.getMetadata().schema().tables().getFirst().id());
        int maxCount = 0;
        for (Machine replica : cluster.getMachines()) {
            int count = 0;
            try (StoreIterator records = StoredRows.getStore(replica, false)
                    .openIterator(Family.ROWS, keys.start(), keys.end(), false, false)) {
                while (records.next()) {
                    count++;
                }
            }
            maxCount = Math.max(maxCount, count);
        }
        return maxCount;
    }

    private static CompletableFuture<Void> writeNewRows(Database database) {
        Schema schema = database.getMetadata().schema();
        return database.write(new PartitionWrite(
                schema.tables().getFirst().id(),
                schema.version(),
                List.of(Values.encodeInt(1)),
                IntStream.range(0, NEW_ROW_COUNT)
                        .mapToObj(stop -> ShipmentCluster.createUpsert(stop, 1, 1))
                        .toList(),
                WriteTimestamp.NONE,
                true));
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
