package io.rangeview.simulation.cluster;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Schema;
import io.rangeview.schema.StagedTables;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
    private static final BackupOptions WHOLE_BACKUP = new BackupOptions("/backups", "first", null, null, false);
    private static final BackupOptions TABLE_COPY =
            new BackupOptions("/backups", "first", "freight.shipments", "freight.copy", false);
    private static final int PARTS_PER_BATCH = 3;
    private static final int ROW_COUNT = 200;
    private static final int MANIFEST_BYTES = 4000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void restoresWholeBatchesIntoAnotherShapeWhenDriversAreKilled(long seed) {
        ShipmentCluster source = new ShipmentCluster(seed, 3);
        source.createView(DRIVER_VIEW);
        Role role = new Role("reader", null, List.of(new Grant(Permission.ADMIN, Shipments.KEYSPACE)), true);
        submitCommand(source, new MetadataCommand.CreateRole(role));
        BatchWriter writer = new BatchWriter(source);
        source.runFor(Duration.ofMillis(300));
        Set<Integer> acknowledgedBatches = Set.copyOf(writer.acknowledgedBatches);
        long backupId = startJob(source, JobKind.BACKUP, WHOLE_BACKUP);
        killDriver(source, backupId, (int) seed % 2);
        assertThat(awaitJob(source, backupId).state()).isEqualTo(JobState.DONE);

        ShipmentCluster target = new ShipmentCluster(seed, 5, seed == 1 ? 2 : 16);
        changeSchema(target, Schema.EMPTY);
        getFiles(target).putAll(getFiles(source));
        long restoreId = startJob(target, JobKind.RESTORE, WHOLE_BACKUP);
        killDriver(target, restoreId, 1).start();
        assertThat(awaitJob(target, restoreId).state()).isEqualTo(JobState.DONE);

        List<ModelRow> rows = listRows(target, "shipments");
        Map<Integer, Long> partCountsByBatch = ShipmentCluster.listValues(rows, Shipments.DRIVER).stream()
                .collect(Collectors.groupingBy(batch -> batch, Collectors.counting()));
        assertThat(acknowledgedBatches).isNotEmpty().isSubsetOf(partCountsByBatch.keySet());
        assertThat(partCountsByBatch.values()).containsOnly((long) PARTS_PER_BATCH);
        assertThat(describeRows(target, DRIVER_VIEW.name())).isEqualTo(describeRows(target, "shipments"));
        assertThat(getMetadata(target).findRole("reader")).isEqualTo(role);
    }

    @Test
    void copiesOnlyChangesAndRestoresThemUnderNewName() {
        ShipmentCluster cluster = createBackedUpCluster();
        RowOperation update = new RowOperation.Upsert(
                List.of(Values.encodeInt(0)),
                false,
                List.of(new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(2))));
        for (int id = 0; id < 20; id++) {
            RowOperation operation = id % 2 == 0 ? update : new RowOperation.DeleteRow(List.of());
            cluster.waitFor(cluster.startWrite(cluster.getMachine(0), id, List.of(operation)));
        }
        List<String> expectedRows = describeRows(cluster, "shipments");

        Job backup = awaitJob(cluster, startJob(cluster, JobKind.BACKUP, WHOLE_BACKUP));
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 3, 10);
        Job restore = awaitJob(cluster, startJob(cluster, JobKind.RESTORE, TABLE_COPY));

        assertThat(backup.getTotals().scannedBytes()).isBetween(1L, (long) MANIFEST_BYTES);
        assertThat(restore.state()).isEqualTo(JobState.DONE);
        assertThat(describeRows(cluster, "copy")).hasSize(ROW_COUNT - 10).isEqualTo(expectedRows);
    }

    @Test
    void keepsExpiryAndTombstonesAndFinishesRangeDelete() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3);
        Machine machine = cluster.getMachine(0);
        var assignment = new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(1));
        cluster.waitFor(cluster.startWrite(
                machine,
                1,
                List.of(new RowOperation.Upsert(
                        List.of(Values.encodeInt(0)), true, List.of(assignment), List.of(), 30))));
        for (int firstStop = 0; firstStop < 12_000; firstStop += 1000) {
            List<RowOperation> upserts = IntStream.range(firstStop, firstStop + 1000)
                    .mapToObj(stop -> createUpsert(stop, 1, 1))
                    .toList();
            cluster.waitFor(cluster.startWrite(machine, 2, upserts));
        }
        var _ = cluster.startWrite(machine, 2, List.of(new RowOperation.DeleteRow(List.of())));
        awaitJob(cluster, startJob(cluster, JobKind.BACKUP, WHOLE_BACKUP));
        assertThat(cluster.listRows(Shipments.TABLE))
                .as("rows while the delete runs")
                .hasSizeGreaterThan(1);
        awaitJob(cluster, startJob(cluster, JobKind.RESTORE, TABLE_COPY));

        Table copy = getMetadata(cluster).schema().findTable(Shipments.KEYSPACE, "copy");
        PartitionWrite oldWrite = createWrite(cluster, copy, 2, 1, WriteTimestamp.ofExplicit(1));
        cluster.waitFor(cluster.call(machine, node -> node.getDatabase().write(oldWrite)));
        assertThat(ShipmentCluster.listValues(listRows(cluster, "copy"), Shipments.ID))
                .containsExactly(1);
        cluster.runFor(Duration.ofSeconds(31));
        assertThat(listRows(cluster, "copy")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"flipped", "truncated", "missing", "swapped"})
    void refusesDamagedBackupBeforeAnyChange(String damage) {
        ShipmentCluster cluster = createBackedUpCluster();
        Map<String, byte[]> files = getFiles(cluster);
        List<String> names =
                files.keySet().stream().filter(name -> name.endsWith(".rows")).toList();
        switch (damage) {
            case "flipped" -> files.get(names.getLast())[1000] ^= 1;
            case "truncated" -> files.put(names.getLast(), new byte[3]);
            case "missing" -> files.remove(names.getLast());
            default -> files.put(names.getLast(), files.get(names.getFirst()));
        }
        Schema schema = getMetadata(cluster).schema();

        Job restore = awaitJob(cluster, startJob(cluster, JobKind.RESTORE, TABLE_COPY));

        assertThat(restore.failure()).contains(names.getLast());
        assertThat(getMetadata(cluster).schema()).isEqualTo(schema);
    }

    @Test
    void replacesRangeWhoseEarlierFileIsMissing() {
        ShipmentCluster cluster = createBackedUpCluster();
        getFiles(cluster).keySet().removeIf(name -> name.contains("/0/") && name.endsWith(".rows"));

        awaitJob(cluster, startJob(cluster, JobKind.BACKUP, WHOLE_BACKUP));
        awaitJob(cluster, startJob(cluster, JobKind.RESTORE, TABLE_COPY));

        assertThat(listRows(cluster, "copy")).hasSize(ROW_COUNT);
    }

    @Test
    void refusesToOverwriteTable() {
        ShipmentCluster cluster = createBackedUpCluster();
        Schema schema = getMetadata(cluster).schema();

        Job restore = awaitJob(cluster, startJob(cluster, JobKind.RESTORE, WHOLE_BACKUP));

        assertThat(restore.failure()).contains("freight.shipments already exists");
        assertThat(getMetadata(cluster).schema()).isEqualTo(schema);
    }

    @Test
    void hidesPartlyRestoredTableAndDropsItOnCancellation() {
        ShipmentCluster cluster = createBackedUpCluster();
        long jobId = startJob(cluster, JobKind.RESTORE, TABLE_COPY);
        cluster.waitUntil(
                "a table is staged",
                () -> !StagedTables.listTables(getMetadata(cluster).schema(), jobId)
                        .isEmpty());
        assertThat(getMetadata(cluster).schema().listNamedTables()).containsExactly(Shipments.TABLE);

        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.CANCELLED));
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(getMetadata(cluster).schema().tables()).containsExactly(Shipments.TABLE);
        assertThat(StoredRows.findLeftover(cluster.getCluster())).isNull();
    }

    /** Starts a logged batch of new partitions every 2 ms. Each row has its batch's number as its driver. */
    private static final class BatchWriter {
        private static final long INTERVAL_NANOS = 2_000_000;

        final Set<Integer> acknowledgedBatches = new TreeSet<>();
        private final ShipmentCluster cluster;

        BatchWriter(ShipmentCluster cluster) {
            this.cluster = cluster;
            writeBatch(0);
        }

        private void writeBatch(int batch) {
            List<PartitionWrite> parts = new ArrayList<>();
            for (int index = 0; index < PARTS_PER_BATCH; index++) {
                parts.add(createWrite(
                        cluster, Shipments.TABLE, batch * PARTS_PER_BATCH + index, batch, WriteTimestamp.NONE));
            }
            var _ = cluster.call(
                            cluster.getMachine(batch % cluster.getMachines().size()),
                            node -> node.getDatabase().writeBatch(parts))
                    .thenRun(() -> acknowledgedBatches.add(batch));
            cluster.getSimulator().schedule(INTERVAL_NANOS, () -> writeBatch(batch + 1));
        }
    }

    private static PartitionWrite createWrite(
            ShipmentCluster cluster, Table table, int id, int driver, WriteTimestamp timestamp) {
        return new PartitionWrite(
                table.id(),
                getMetadata(cluster).schema().version(),
                List.of(Values.encodeInt(id)),
                List.of(createUpsert(0, driver, 10)),
                timestamp,
                true);
    }

    private static ShipmentCluster createBackedUpCluster() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3);
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 1, MANIFEST_BYTES);
        Job backup = awaitJob(cluster, startJob(cluster, JobKind.BACKUP, WHOLE_BACKUP));
        assertThat(backup.state()).isEqualTo(JobState.DONE);
        return cluster;
    }

    /** Kills the metadata leader once it has worked on {@code phase} for a moment. */
    private static Machine killDriver(ShipmentCluster cluster, long jobId, int phase) {
        cluster.waitUntil(
                "phase " + phase + " starts", () -> findJob(cluster, jobId).phase() == phase);
        cluster.runFor(Duration.ofMillis(50));
        long leaderId = cluster.waitFor(cluster.call(
                cluster.getMachine(0),
                node -> CompletableFuture.completedFuture(
                        node.getMetadataService().getLeaderId())));
        Machine leader = cluster.getMachines().stream()
                .filter(machine -> machine.getDisk().getNodeId() == leaderId)
                .findFirst()
                .orElseThrow();
        leader.crash();
        assertThat(findJob(cluster, jobId).state()).isEqualTo(JobState.RUNNING);
        return leader;
    }

    private static void changeSchema(ShipmentCluster cluster, Schema content) {
        cluster.waitFor(cluster.call(
                cluster.getMachine(0),
                node -> node.getDatabase()
                        .changeSchema(schema -> schema.withContent(content.keyspaces(), content.tables()))));
    }

    private static long startJob(ShipmentCluster cluster, JobKind kind, BackupOptions options) {
        return submitCommand(
                cluster,
                new MetadataCommand.StartJob(
                        JobSpecification.createBackupJob(kind, cluster.getRangeCount(), options, false)));
    }

    private static long submitCommand(ShipmentCluster cluster, MetadataCommand command) {
        return cluster.waitFor(cluster.call(
                        cluster.getMachine(0), node -> node.getMetadataService().submit(command)))
                .jobId();
    }

    private static Job awaitJob(ShipmentCluster cluster, long jobId) {
        cluster.waitUntil(
                "job " + jobId + " ends", () -> findJob(cluster, jobId).state().isTerminal());
        return findJob(cluster, jobId);
    }

    private static Job findJob(ShipmentCluster cluster, long jobId) {
        return getMetadata(cluster).findJob(jobId);
    }

    private static ClusterMetadata getMetadata(ShipmentCluster cluster) {
        return cluster.getCluster().getLatestMetadata();
    }

    private static Map<String, byte[]> getFiles(ShipmentCluster cluster) {
        return cluster.getCluster().getBackupStorage().getFiles();
    }

    private static List<ModelRow> listRows(ShipmentCluster cluster, String tableName) {
        cluster.waitUntilHealthy();
        StoredRows.checkReplicasAreEqual(cluster.getCluster());
        return cluster.listRows(getMetadata(cluster).schema().findTable(Shipments.KEYSPACE, tableName));
    }

    private static List<String> describeRows(ShipmentCluster cluster, String tableName) {
        return listRows(cluster, tableName).stream()
                .map(ModelRow::toString)
                .sorted()
                .toList();
    }
}
