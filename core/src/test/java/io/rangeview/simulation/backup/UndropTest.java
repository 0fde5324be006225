package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.BackupFixtures.TABLE_COPY;
import static io.rangeview.simulation.backup.BackupFixtures.WHOLE_BACKUP;
import static io.rangeview.simulation.backup.BackupFixtures.completeJob;
import static io.rangeview.simulation.backup.BackupFixtures.createWrite;
import static io.rangeview.simulation.backup.BackupFixtures.describeRows;
import static io.rangeview.simulation.backup.BackupFixtures.getMetadata;
import static io.rangeview.simulation.backup.BackupFixtures.listRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.backup.Undrop;
import io.rangeview.cluster.CommandOrigin;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.coordinator.Database;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Removal;
import io.rangeview.schema.Removals;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Tokens;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.space.DiskReservations;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UndropTest {
    private static final String NAME = "freight.shipments";
    private static final int ROW_COUNT = 40;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 4);

    @Test
    void keepsRetainedRowsThroughWipedDisksOfAllNodes() {
        cluster.createView(ShipmentCluster.DRIVER_VIEW);
        List<String> expectedRows = writeRows();
        removeTables(schema -> schema.withContent(List.of(), List.of()));

        for (Machine machine : cluster.getMachines()) {
            machine.crash();
            machine.replaceDisk(new SimulatedDisk(cluster.getSimulator()));
            machine.start();
            cluster.waitUntilHealthy();
        }
        runUndrop(undrop -> undrop.undropKeyspace(Shipments.KEYSPACE));

        assertThat(describeRows(cluster, "shipments")).isEqualTo(expectedRows);
        assertThat(describeRows(cluster, ShipmentCluster.DRIVER_VIEW.name())).isEqualTo(expectedRows);
        assertThat(cluster.runJob(JobKind.REPAIR, JobSpecification.ALL_VIEWS)
                        .getTotals()
                        .driftedBaseRanges())
                .isEmpty();
    }

    @Test
    void refusesWriteThatWasPlannedBeforeDropAlsoAfterUndrop() {
        PartitionWrite write = createWrite(cluster, Shipments.TABLE, 1, 1, WriteTimestamp.NONE);
        dropTable();
        assertThatThrownBy(() -> callDatabase(database -> database.write(write)))
                .hasCauseInstanceOf(RequestException.class);

        runUndrop(undrop -> undrop.undropTable(NAME, "freight.old"));

        assertThatThrownBy(() -> callDatabase(database -> database.write(write)))
                .hasCauseInstanceOf(RequestException.class);
        assertThat(listRows(cluster, "old")).isEmpty();
    }

    @Test
    void retainsOnlyWholeBatchesOfThoseThatRaceWithDrop() {
        for (int batch = 0; batch < 200; batch++) {
            int driver = batch;
            List<PartitionWrite> parts = IntStream.range(3 * batch, 3 * batch + 3)
                    .mapToObj(id -> createWrite(cluster, Shipments.TABLE, id, driver, WriteTimestamp.NONE))
                    .toList();
            cluster.getSimulator().schedule(batch * 1_000_000L, () -> {
                var _ = cluster.call(
                        cluster.getMachine(driver % 4),
                        node -> node.getDatabase().writeBatch(parts));
            });
        }
        cluster.runFor(Duration.ofMillis(80));
        dropTable();
        cluster.runFor(Duration.ofSeconds(5));

        runUndrop(undrop -> undrop.undropTable(NAME, NAME));

        Map<Integer, Long> partCounts =
                ShipmentCluster.listValues(listRows(cluster, "shipments"), Shipments.DRIVER).stream()
                        .collect(Collectors.groupingBy(driver -> driver, Collectors.counting()));
        assertThat(partCounts.values()).hasSizeBetween(1, 199).containsOnly(3L);
    }

    @Test
    void replacesSuccessorOfTruncationOnlyWhileItIsEmpty() {
        List<String> expectedRows = writeRows();
        truncateTable();
        runUndrop(undrop -> undrop.undropTable(NAME, NAME));
        assertThat(describeRows(cluster, "shipments")).isEqualTo(expectedRows);
        assertThat(getMetadata(cluster).schema().tables()).hasSize(1);

        PartitionWrite write = createWrite(cluster, truncateTable(), 1, 7, WriteTimestamp.NONE);
        callDatabase(database -> database.write(write));

        assertThatThrownBy(() -> runUndrop(undrop -> undrop.undropTable(NAME, NAME)))
                .hasMessageContaining("has new rows");
        runUndrop(undrop -> undrop.undropTable(NAME, "freight.old"));
        assertThat(describeRows(cluster, "old")).isEqualTo(expectedRows);
        assertThat(listRows(cluster, "shipments")).hasSize(1);
    }

    @Test
    void failureAfterTheSwapNamesTheDisplacedTable() {
        writeRows();
        Table successor = truncateTable();
        String displacedName = "displaced_" + successor.id();
        var undrop = cluster.call(
                cluster.getMachine(0),
                node -> new Undrop(node.getDatabase(), CommandOrigin.INTERNAL).undropTable(NAME, NAME));
        cluster.waitUntil(
                "the swap is committed",
                () -> cluster.getMachine(0).getMetadata().schema().findTable(Shipments.KEYSPACE, displacedName)
                        != null);

        cluster.getCluster().getNetwork().isolate(cluster.getMachine(0).getAddress());

        assertThatThrownBy(() -> cluster.waitFor(undrop)).hasMessageContaining("freight." + displacedName);
    }

    @Test
    void keepsWriteThatFollowsCheckOfSuccessor() {
        List<String> expectedRows = writeRows();
        Table successor = truncateTable();
        int idInFirstRange = IntStream.range(0, 100)
                .filter(id -> getMetadata(cluster).getLayout().getRange(Tokens.computeToken(Values.encodeInt(id))) == 0)
                .findFirst()
                .orElseThrow();
        PartitionWrite write = createWrite(cluster, successor, idInFirstRange, 7, WriteTimestamp.NONE);

        var undrop = cluster.call(
                cluster.getMachine(0),
                node -> new Undrop(node.getDatabase(), CommandOrigin.INTERNAL).undropTable(NAME, NAME));
        cluster.waitFor(cluster.startRead(cluster.getMachine(0), successor, 0, false));
        callDatabase(database -> database.write(write));

        assertThat(cluster.waitFor(undrop).displacedTable()).isEqualTo("freight.displaced_" + successor.id());
        assertThat(listRows(cluster, "displaced_" + successor.id())).hasSize(1);
        assertThat(describeRows(cluster, "shipments")).isEqualTo(expectedRows);
    }

    @Test
    void refusesTargetNameThatMakesAViewNameTooLong() {
        cluster.createView(ShipmentCluster.DRIVER_VIEW);
        dropTable();
        String longestName = "freight."
                + "n"
                        .repeat(Table.MAX_NAME_LENGTH
                                - 1
                                - ShipmentCluster.DRIVER_VIEW.name().length());

        assertThatThrownBy(() -> runUndrop(undrop -> undrop.undropTable(NAME, longestName + "n")))
                .hasMessageContaining("is 223, above the limit of 222");

        runUndrop(undrop -> undrop.undropTable(NAME, longestName));
        assertThat(getMetadata(cluster).schema().getViews().getFirst().name()).hasSize(Table.MAX_NAME_LENGTH);
    }

    @Test
    void releasesRowsAfterRetention() {
        writeRows();
        long ageMillis = NodeOptions.DEFAULT.undropRetention().minusSeconds(10).toMillis();
        callDatabase(database -> database.changeSchema(schema -> Removals.retainRemovedTables(
                schema, schema.withTables(List.of()), getNowMillis(database) - ageMillis)));

        cluster.runFor(Duration.ofSeconds(8));
        assertThat(cluster.listRows(Shipments.TABLE)).hasSize(ROW_COUNT);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(cluster.listRows(Shipments.TABLE)).isEmpty();
        assertThatThrownBy(() -> runUndrop(undrop -> undrop.undropTable(NAME, NAME)))
                .hasMessageContaining("no dropped or truncated rows");
    }

    @Test
    void startsRetentionOfDropWithoutClusterTimeWhenLeaderHasOne() {
        writeRows();
        long startMillis = TimeUnit.MICROSECONDS.toMillis(ArchiveFixtures.markTime(cluster));

        callDatabase(database -> database.changeSchema(schema ->
                Removals.retainRemovedTables(schema, schema.withTables(List.of()), Removal.UNKNOWN_TIME_MILLIS)));
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(cluster.listRows(Shipments.TABLE)).hasSize(ROW_COUNT);
        assertThat(getMetadata(cluster).schema().removals().getFirst().timeMillis())
                .isBetween(startMillis, startMillis + 5000);
    }

    @Test
    void releasesRowsWhileNearlyFullDiskStillAcceptsWrites() {
        writeRows();
        dropTable();

        cluster.getMachine(2).setFreeDiskBytes(() -> 2 * DiskReservations.MIN_WRITE_HEADROOM_BYTES);
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(getMetadata(cluster).schema().removals()).isEmpty();
        assertThat(cluster.listRows(Shipments.TABLE)).isEmpty();
    }

    @Test
    void backsUpTableThatEarlierBackupFoundDropped() {
        List<String> expectedRows = writeRows();
        dropTable();
        completeJob(cluster, JobKind.BACKUP, WHOLE_BACKUP);
        runUndrop(undrop -> undrop.undropTable(NAME, NAME));

        completeJob(cluster, JobKind.BACKUP, WHOLE_BACKUP);
        completeJob(cluster, JobKind.RESTORE, TABLE_COPY);

        assertThat(describeRows(cluster, "copy")).isEqualTo(expectedRows);
    }

    private List<String> writeRows() {
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 1, 2000);
        List<String> rows = describeRows(cluster, "shipments");
        assertThat(rows).hasSize(ROW_COUNT);
        return rows;
    }

    private void dropTable() {
        removeTables(schema -> schema.withTables(List.of()));
    }

    private Table truncateTable() {
        removeTables(schema -> schema.withTables(List.of(Shipments.TABLE.withId(schema.nextTableId()))));
        return getMetadata(cluster).schema().tables().getFirst();
    }

    private void removeTables(UnaryOperator<Schema> change) {
        callDatabase(database -> database.changeSchema(
                schema -> Removals.retainRemovedTables(schema, change.apply(schema), getNowMillis(database))));
    }

    private void runUndrop(Function<Undrop, CompletableFuture<Undrop.Result>> call) {
        callDatabase(database -> call.apply(new Undrop(database, CommandOrigin.INTERNAL)));
    }

    private <T> void callDatabase(Function<Database, CompletableFuture<T>> call) {
        cluster.waitFor(cluster.call(cluster.getMachine(0), node -> call.apply(node.getDatabase())));
    }

    private static long getNowMillis(Database database) {
        return TimeUnit.MICROSECONDS.toMillis(database.findClusterTimeMicros().orElseThrow());
    }
}
