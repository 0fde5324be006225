package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.BackupFixtures.TABLE_COPY;
import static io.rangeview.simulation.backup.BackupFixtures.WHOLE_BACKUP;
import static io.rangeview.simulation.backup.BackupFixtures.awaitJob;
import static io.rangeview.simulation.backup.BackupFixtures.completeJob;
import static io.rangeview.simulation.backup.BackupFixtures.describeRows;
import static io.rangeview.simulation.backup.BackupFixtures.findJob;
import static io.rangeview.simulation.backup.BackupFixtures.getMetadata;
import static io.rangeview.simulation.backup.BackupFixtures.startJob;
import static io.rangeview.simulation.backup.BackupFixtures.submitCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.metrics.Counters.Counter;
import io.rangeview.node.NodeStatus;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.StagedTables;
import io.rangeview.schema.Table;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.cluster.StoredRows;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.load.StoredLoads;
import io.rangeview.table.state.RangeState;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Restores that the replicas load past the log. */
final class BulkRestoreTest {
    private static final int ROW_COUNT = 200;
    private static final int MANIFEST_BYTES = 3000;
    private static final Duration STORAGE_LATENCY = Duration.ofMillis(300);

    /** Several times the longest wait for a snapshot source, after which a replica decides whether to skip an entry. */
    private static final Duration SKIP_TIMEOUT = Duration.ofMinutes(3);

    @ParameterizedTest
    @CsvSource({"4, 8, true", "1, 8, true", "16, 8, true", "32, 8, false", "4, 7, false"})
    void restoresEqualRowsAndLogsThemOnlyIfBulkLoadIsNotApplicable(
            int rangeCount, int featureVersion, boolean isBulkLoad) {
        ShipmentCluster source = createBackedUpCluster(1, 3);
        ShipmentCluster target = ShipmentCluster.createWithFeatureVersion(2, 3, rangeCount, featureVersion);
        target.getCluster().getBackupStorage().shareFilesOf(source.getCluster().getBackupStorage());

        Job job = completeJob(target, JobKind.RESTORE, TABLE_COPY);

        assertThat(describeRows(target, "copy")).isEqualTo(describeRows(source, "shipments"));
        assertThat(job.getTotals().rebuiltRowCount()).isEqualTo(ROW_COUNT);
        assertThat(countLoggedRows(target)).isEqualTo(isBulkLoad ? 0 : ROW_COUNT);
        assertNoDrift(target);
    }

    @Test
    void replicaThatMissedTheLoadGetsRowsWithoutDrift() {
        ShipmentCluster cluster = createBackedUpCluster(1, 3);
        cluster.getMachine(2).crash();
        completeJob(cluster, JobKind.RESTORE, TABLE_COPY);

        cluster.getMachine(2).start();

        assertCopyIsExact(cluster);
    }

    @Test
    void replicaThatNeedsSnapshotAcrossTheSealGetsAllRowsWithoutDrift() {
        ShipmentCluster cluster = createBackedUpCluster(1, 3, 1);
        cluster.getMachine(2).crash();
        for (int round = 0; round < 15; round++) {
            cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 1, MANIFEST_BYTES);
        }
        completeJob(cluster, JobKind.RESTORE, TABLE_COPY);
        cluster.runFor(Duration.ofSeconds(30));

        cluster.getMachine(2).start();

        assertCopyIsExact(cluster);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "1, true"})
    void majorityWithoutLoadedRowsWaitsForReplicaThatAppliedTheSeal(long seed, boolean isWholeDiskOld) {
        ShipmentCluster cluster = createBackedUpCluster(seed, 3, 1);
        Machine revertedMachine = cluster.getMachine(1);
        Machine absentMachine = cluster.getMachine(2);
        SimulatedNetwork network = cluster.getCluster().getNetwork();
        SimulatedDisk oldDisk = copyFlushedDisk(revertedMachine);
        absentMachine.crash();
        completeJob(cluster, JobKind.RESTORE, TABLE_COPY);
        cluster.runFor(Duration.ofSeconds(2));

        network.setFilter((_, _, channel, _) -> channel == Channel.SNAPSHOT);
        absentMachine.start();
        cluster.runFor(Duration.ofSeconds(10));
        if (isWholeDiskOld) {
            revertedMachine.replaceDisk(oldDisk);
        } else {
            revertBaseStore(revertedMachine, oldDisk);
        }
        revertedMachine.start();
        cluster.runFor(Duration.ofSeconds(15));
        Table table = getMetadata(cluster).schema().findTable(Shipments.KEYSPACE, "copy");
        assertThat(cluster.getMachines())
                .extracting(machine -> cluster.listStoredRows(machine, table).size())
                .containsExactly(ROW_COUNT, 0, 0);

        network.isolate(cluster.getMachine(0).getAddress());
        cluster.runFor(SKIP_TIMEOUT);
        CompletableFuture<ReadResult> read = cluster.startRead(absentMachine, table, 0, false);
        cluster.waitUntil("the read ends", read::isDone);
        NodeStatus status = cluster.getStatus(absentMachine);
        network.setFilter((_, _, _, _) -> false);
        network.healPartitions();

        assertCopyIsExact(cluster);
        assertThat(read).isCompletedExceptionally();
        assertThat(status.quorums()).anyMatch(quorum -> quorum.groupId() == 0 && quorum.waitCause() != null);
    }

    @Test
    void rangeSkipsSealThatAllReplicasFailToApply() {
        ShipmentCluster cluster = createBackedUpCluster(1, 3, 1);
        List<Machine> machines = cluster.getMachines();
        List<SimulatedDisk> oldDisks =
                machines.stream().map(BulkRestoreTest::copyFlushedDisk).toList();
        completeJob(cluster, JobKind.RESTORE, TABLE_COPY);
        for (int index = 0; index < machines.size(); index++) {
            revertBaseStore(machines.get(index), oldDisks.get(index));
        }

        machines.forEach(Machine::start);
        cluster.runFor(SKIP_TIMEOUT);

        cluster.writeRows(cluster.getMachine(0), ROW_COUNT + 1, 2, MANIFEST_BYTES);
        assertThat(describeRows(cluster, "shipments")).hasSize(ROW_COUNT + 1);
    }

    @Test
    void scrubAndBackupSkipUnsealedRows() {
        ShipmentCluster cluster = createBackedUpCluster(1, 3);
        long jobId = pauseBeforeSeal(cluster);

        cluster.runJob(JobKind.REPAIR, JobSpecification.ALL_VIEWS);
        completeJob(cluster, JobKind.BACKUP, new BackupOptions("/backups", "second", null, null, false));
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.RUNNING));
        awaitJob(cluster, jobId);
        assertCopyIsExact(cluster);

        completeJob(cluster, JobKind.BACKUP, new BackupOptions("/backups", "third", null, null, false));
        completeJob(
                cluster,
                JobKind.RESTORE,
                new BackupOptions("/backups", "third", "freight.copy", "freight.second_copy", false));
        assertThat(describeRows(cluster, "second_copy")).isEqualTo(describeRows(cluster, "shipments"));
    }

    @Test
    void cancellationDeletesUnsealedRows() {
        ShipmentCluster cluster = createBackedUpCluster(1, 3);
        long jobId = pauseBeforeSeal(cluster);

        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.CANCELLED));
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(StoredRows.findLeftover(cluster.getCluster())).isNull();
    }

    @Test
    void failsIfContinuousBackupStartsBeforeTheSeal() {
        ShipmentCluster cluster = createBackedUpCluster(1, 3);
        long jobId = pauseBeforeSeal(cluster);
        ArchiveFixtures.startArchive(cluster);

        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.RUNNING));

        assertThat(awaitJob(cluster, jobId).failure()).endsWith("start the restore again");
        completeJob(cluster, JobKind.RESTORE, TABLE_COPY);
        assertCopyIsExact(cluster);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void survivesCrashesAtAnyTime(long seed) {
        var random = new SplittableRandom(seed);
        ShipmentCluster cluster = createBackedUpCluster(seed, 3 + random.nextInt(3));
        cluster.getCluster().getBackupStorage().setLatency(Duration.ofMillis(random.nextInt(100)));
        long jobId = startJob(cluster, JobKind.RESTORE, TABLE_COPY);
        cluster.waitUntil("the load starts", () -> findJob(cluster, jobId).phase() > 0);

        for (int round = 0; round < 6 && !findJob(cluster, jobId).state().isTerminal(); round++) {
            cluster.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(6, 13))));
            List<Machine> machines = cluster.getMachines().stream()
                    .filter(_ -> random.nextInt(3) == 0)
                    .toList();
            machines.forEach(Machine::crash);
            cluster.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(6, 14))));
            machines.forEach(Machine::start);
        }

        assertThat(awaitJob(cluster, jobId).failure()).isNull();
        assertCopyIsExact(cluster);
    }

    private static SimulatedDisk copyFlushedDisk(Machine machine) {
        machine.getDisk().getBaseStore().flush();
        return machine.getDisk().copy();
    }

    /** Crashes {@code machine}. It keeps its log, so no peer detects an old disk. */
    private static void revertBaseStore(Machine machine, SimulatedDisk oldDisk) {
        machine.crash();
        machine.replaceDisk(machine.getDisk().copyWithBaseStoreOf(oldDisk));
        machine.setOldDiskDetectionRequired(false);
    }

    private static LongStream listSeeds() {
        return LongStream.range(0, Integer.getInteger("bulk.count", 12));
    }

    /** Returns the id of a restore whose first rows a replica has stored, while their range has no seal. */
    private static long pauseBeforeSeal(ShipmentCluster cluster) {
        cluster.getCluster().getBackupStorage().setLatency(STORAGE_LATENCY);
        long jobId = startJob(cluster, JobKind.RESTORE, TABLE_COPY);
        cluster.waitUntil(
                "a table is staged",
                () -> !StagedTables.listTables(getMetadata(cluster).schema(), jobId)
                        .isEmpty());
        Table table =
                StagedTables.listTables(getMetadata(cluster).schema(), jobId).getFirst();
        Machine machine = cluster.getMachine(0);
        RangeKeyspace keyspace = new RangeKeyspace(getMetadata(cluster).getLayout(), 0);
        cluster.waitUntil(
                "a load has started",
                () -> !StoredLoads.loadRecord(StoredRows.getStore(machine, false), keyspace)
                        .loads()
                        .isEmpty());
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.PAUSED));
        cluster.runFor(Duration.ofSeconds(15));
        cluster.getCluster().getBackupStorage().setLatency(Duration.ZERO);

        assertThat(cluster.listStoredRows(machine, table, 0)).isNotEmpty();
        assertThat(RangeState.load(StoredRows.getStore(machine, false), keyspace)
                        .isUnsealed(table.id()))
                .isTrue();
        return jobId;
    }

    private static void assertCopyIsExact(ShipmentCluster cluster) {
        assertThat(describeRows(cluster, "copy")).hasSize(ROW_COUNT).isEqualTo(describeRows(cluster, "shipments"));
        assertNoDrift(cluster);
    }

    private static void assertNoDrift(ShipmentCluster cluster) {
        cluster.runJob(JobKind.REPAIR, JobSpecification.ALL_VIEWS);
        assertThat(cluster.sumCounter(Counter.DRIFTED_BASE_REPLICAS)).isZero();
        assertThat(getMetadata(cluster).jobs()).noneMatch(Job::isAutomaticRebuild);
    }

    private static int countLoggedRows(ShipmentCluster cluster) {
        int[] rowCount = {0};
        for (int range = 0; range < cluster.getRangeCount(); range++) {
            var keyspace = new RangeKeyspace(getMetadata(cluster).getLayout(), range);
            new ChangeLog(StoredRows.getStore(cluster.getMachine(0), false), keyspace).visitEntries(0, (_, changes) -> {
                rowCount[0] += changes.rowChanges().size();
                return true;
            });
        }
        return rowCount[0];
    }

    private static ShipmentCluster createBackedUpCluster(long seed, int nodeCount) {
        return createBackedUpCluster(seed, nodeCount, ShipmentCluster.RANGE_COUNT);
    }

    private static ShipmentCluster createBackedUpCluster(long seed, int nodeCount, int rangeCount) {
        ShipmentCluster cluster = new ShipmentCluster(seed, nodeCount, rangeCount);
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 1, MANIFEST_BYTES);
        completeJob(cluster, JobKind.BACKUP, WHOLE_BACKUP);
        return cluster;
    }
}
