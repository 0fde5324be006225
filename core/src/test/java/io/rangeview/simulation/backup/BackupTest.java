package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.BackupFixtures.TABLE_COPY;
import static io.rangeview.simulation.backup.BackupFixtures.WHOLE_BACKUP;
import static io.rangeview.simulation.backup.BackupFixtures.awaitJob;
import static io.rangeview.simulation.backup.BackupFixtures.createWrite;
import static io.rangeview.simulation.backup.BackupFixtures.describeRows;
import static io.rangeview.simulation.backup.BackupFixtures.expireChangeLogs;
import static io.rangeview.simulation.backup.BackupFixtures.getFiles;
import static io.rangeview.simulation.backup.BackupFixtures.getMetadata;
import static io.rangeview.simulation.backup.BackupFixtures.listRows;
import static io.rangeview.simulation.backup.BackupFixtures.startJob;
import static io.rangeview.simulation.backup.BackupFixtures.submitCommand;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.backup.format.BackupFile;
import io.rangeview.backup.format.Manifest;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Schema;
import io.rangeview.schema.StagedTables;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.cluster.StoredRows;
import io.rangeview.simulation.model.Shipments;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
    private static final Duration CHANGE_LOG_RETENTION = Duration.ofSeconds(3);
    private static final int ROW_COUNT = 200;
    private static final int MANIFEST_BYTES = 4000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiesOnlyChangesAndRestoresThemUnderNewName(boolean isChangeLogTrimmed) {
        ShipmentCluster cluster = createBackedUpCluster();
        RowOperation update = new RowOperation.Upsert(
                List.of(Values.encodeInt(0)),
                false,
                List.of(new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(2))));
        for (int id = 0; id < 20; id++) {
            RowOperation operation = id % 2 == 0 ? update : new RowOperation.DeleteRow(List.of());
            cluster.waitFor(cluster.startWrite(cluster.getMachine(0), id, List.of(operation)));
        }
        cluster.waitFor(
                cluster.startWrite(cluster.getMachine(0), ROW_COUNT, List.of(createUpsert(0, 1, MANIFEST_BYTES))));
        cluster.waitFor(cluster.startWrite(cluster.getMachine(0), 20, List.of(createUpsert(0, 1, MANIFEST_BYTES + 1))));
        List<String> expectedRows = describeRows(cluster, "shipments");
        if (isChangeLogTrimmed) {
            expireChangeLogs(cluster);
        }

        Job backup = awaitJob(cluster, startJob(cluster, JobKind.BACKUP, WHOLE_BACKUP));
        List<String> readFileNames = takeReadFileNames(cluster);
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 3, 10);
        Job restore = awaitJob(cluster, startJob(cluster, JobKind.RESTORE, TABLE_COPY));

        assertThat(backup.getTotals().scannedBytes()).isBetween(2L * MANIFEST_BYTES, 3L * MANIFEST_BYTES);
        assertThat(readFileNames).noneMatch(name -> name.endsWith(".rows"));
        assertThat(readFileNames.stream().anyMatch(name -> name.endsWith(".records")))
                .isEqualTo(isChangeLogTrimmed);
        assertThat(restore.state()).isEqualTo(JobState.DONE);
        assertThat(describeRows(cluster, "copy")).hasSize(ROW_COUNT - 9).isEqualTo(expectedRows);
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
        long jobId = startJob(cluster, JobKind.BACKUP, WHOLE_BACKUP);
        cluster.waitUntil(
                "the cut is next", () -> BackupFixtures.findJob(cluster, jobId).phase() == 1);
        var _ = cluster.startWrite(machine, 2, List.of(new RowOperation.DeleteRow(List.of())));
        awaitJob(cluster, jobId);
        String manifestName = Manifest.getFileName("first");
        assertThat(BackupFile.decodeJson(manifestName, getFiles(cluster).get(manifestName), Manifest.class)
                        .ranges())
                .as("ranges with an unfinished delete")
                .anyMatch(image -> image.pendingDeletes().length > 1);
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
    void namesNodeWhoseTaskFailedInsteadOfDriver() {
        ShipmentCluster cluster = createBackedUpCluster();
        Map<String, byte[]> intactFiles = Map.copyOf(getFiles(cluster));
        List<String> nodeNames = new ArrayList<>();

        // The driver starts the first two ranges on different nodes.
        for (String rangeDirectory : List.of("/0/", "/1/")) {
            getFiles(cluster).putAll(intactFiles);
            getFiles(cluster).keySet().removeIf(name -> name.contains(rangeDirectory) && name.endsWith(".rows"));
            String failure = awaitJob(cluster, startJob(cluster, JobKind.RESTORE, TABLE_COPY))
                    .failure();
            assertThat(failure).startsWith("node ").containsOnlyOnce("node ");
            nodeNames.add(failure.substring(0, failure.indexOf(": ")));
        }

        assertThat(nodeNames).doesNotHaveDuplicates();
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
    void replacesRangeWhoseEarlierRecordsAreDamaged() {
        ShipmentCluster cluster = createBackedUpCluster();
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 2, MANIFEST_BYTES);
        expireChangeLogs(cluster);
        getFiles(cluster)
                .replaceAll((name, file) -> name.matches(".*\\.(rows|records)") ? new byte[file.length] : file);

        awaitJob(cluster, startJob(cluster, JobKind.BACKUP, WHOLE_BACKUP));
        awaitJob(cluster, startJob(cluster, JobKind.RESTORE, TABLE_COPY));

        assertThat(describeRows(cluster, "copy")).hasSize(ROW_COUNT).isEqualTo(describeRows(cluster, "shipments"));
    }

    @Test
    void readsOnlyFilesOfRestoredTable() {
        ShipmentCluster cluster = createBackedUpCluster();
        awaitJob(cluster, startJob(cluster, JobKind.RESTORE, TABLE_COPY));
        for (int stop = 0; stop < 10; stop++) {
            cluster.waitFor(cluster.startWrite(cluster.getMachine(0), 1, List.of(createUpsert(stop, 1, 1 << 20))));
        }
        getFiles(cluster).clear();
        takeReadFileNames(cluster);
        awaitJob(cluster, startJob(cluster, JobKind.BACKUP, WHOLE_BACKUP));

        awaitJob(
                cluster,
                startJob(
                        cluster,
                        JobKind.RESTORE,
                        new BackupOptions("/backups", "first", "freight.copy", "freight.second_copy", false)));

        assertThat(getFiles(cluster).keySet())
                .filteredOn(name -> name.endsWith(".rows"))
                .hasSizeGreaterThan(cluster.getRangeCount());
        assertThat(Set.copyOf(takeReadFileNames(cluster)))
                .filteredOn(name -> name.endsWith(".rows"))
                .hasSize(cluster.getRangeCount());
        assertThat(describeRows(cluster, "second_copy")).hasSize(ROW_COUNT).isEqualTo(describeRows(cluster, "copy"));
    }

    @Test
    void refusesBackupOfLaterFormat() {
        ShipmentCluster cluster = createBackedUpCluster();
        ByteBuffer.wrap(getFiles(cluster).get(Manifest.getFileName("first"))).putInt(Integer.BYTES, 4);

        Job restore = awaitJob(cluster, startJob(cluster, JobKind.RESTORE, TABLE_COPY));

        assertThat(restore.failure()).contains("has format version 4, and this release reads 1 to 3");
    }

    @Test
    void backsUpAndRestoresWhileNodeStaysDown() {
        ShipmentCluster cluster = createBackedUpCluster();
        getFiles(cluster).clear();
        long jobId = startJob(cluster, JobKind.BACKUP, WHOLE_BACKUP);
        cluster.getMachine(2).crash();

        awaitJob(cluster, jobId);
        awaitJob(cluster, startJob(cluster, JobKind.RESTORE, TABLE_COPY));

        cluster.getMachine(2).start();
        assertThat(describeRows(cluster, "copy")).hasSize(ROW_COUNT).isEqualTo(describeRows(cluster, "shipments"));
    }

    @Test
    void failsWhenLocationKeepsFailingAndKeepsLatestBackupInHistory() {
        ShipmentCluster cluster = createBackedUpCluster();
        Job completedBackup = getMetadata(cluster).jobs().getLast();
        cluster.getCluster().getBackupStorage().setFailing(true);

        for (int count = 0; count < 34; count++) {
            assertThat(awaitJob(cluster, startJob(cluster, JobKind.BACKUP, WHOLE_BACKUP))
                            .failure())
                    .contains("injected failure");
        }

        assertThat(getMetadata(cluster).jobs()).hasSizeLessThan(34).contains(completedBackup);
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

    private static List<String> takeReadFileNames(ShipmentCluster cluster) {
        return cluster.getCluster().getBackupStorage().takeReadFileNames();
    }

    private static ShipmentCluster createBackedUpCluster() {
        ShipmentCluster cluster = new ShipmentCluster(
                1,
                new ClusterIdentity(new UUID(0, 1), "backup", 4, 1, 3),
                ShipmentCluster.createOptions(CHANGE_LOG_RETENTION, NodeOptions.DEFAULT.queueBytes()),
                ShipmentCluster.LARGE_LOG_OPTIONS);
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 1, MANIFEST_BYTES);
        Job backup = awaitJob(cluster, startJob(cluster, JobKind.BACKUP, WHOLE_BACKUP));
        assertThat(backup.state()).isEqualTo(JobState.DONE);
        return cluster;
    }
}
