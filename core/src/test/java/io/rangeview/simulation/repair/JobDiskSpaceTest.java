package io.rangeview.simulation.repair;

import static io.rangeview.simulation.backup.BackupFixtures.TABLE_COPY;
import static io.rangeview.simulation.backup.BackupFixtures.WHOLE_BACKUP;
import static io.rangeview.simulation.backup.BackupFixtures.awaitJob;
import static io.rangeview.simulation.backup.BackupFixtures.completeJob;
import static io.rangeview.simulation.backup.BackupFixtures.getMetadata;
import static io.rangeview.simulation.backup.BackupFixtures.startJob;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.schema.Values;
import io.rangeview.simulation.backup.BackupFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ScriptedCluster;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.space.DiskReservations;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class JobDiskSpaceTest {
    private static final int ROW_COUNT = 100;
    private static final MetadataCommand REBUILD =
            new MetadataCommand.StartJob(new JobSpecification(JobKind.REBUILD, DRIVER_VIEW.id(), 0, 0, false));

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);

    @Test
    void refusesRestoreThatCannotFitBeforeItLoadsRows() {
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 1, 500);
        completeJob(cluster, JobKind.BACKUP, WHOLE_BACKUP);

        setUnreservedBytes(cluster.getMachine(2), ROW_COUNT * 400);
        Job job = awaitJob(cluster, startJob(cluster, JobKind.RESTORE, TABLE_COPY));

        assertThat(job.failure())
                .contains(cluster.getMachine(2).getAddress().getHostString(), "the restore needs at least");
        assertThat(job.phase()).isZero();
        setUnreservedBytes(cluster.getMachine(2), ROW_COUNT * 700);
        completeJob(cluster, JobKind.RESTORE, TABLE_COPY);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void failsRestoreAndDropsStagedTablesAtTheReserve(int machineIndex) {
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 1, 10);
        completeJob(cluster, JobKind.BACKUP, WHOLE_BACKUP);
        cluster.getCluster().getBackupStorage().setLatency(Duration.ofSeconds(1));
        long jobId = startJob(cluster, JobKind.RESTORE, TABLE_COPY);
        cluster.waitUntil(
                "the table is staged",
                () -> getMetadata(cluster).schema().tables().size() == 2);

        setUnreservedBytes(cluster.getMachine(machineIndex), -1);

        assertThat(awaitJob(cluster, jobId).failure()).contains("the restored rows do not fit");
        assertThat(getMetadata(cluster).schema().tables()).containsExactly(Shipments.TABLE);
    }

    @Test
    void pausesViewBuildAtTheReserveUntilSpaceIsFree() {
        cluster.writeRows(cluster.getMachine(0), 10 * ROW_COUNT, 1, 10_000);
        Machine machine = cluster.getMachine(2);
        setUnreservedBytes(machine, -1);

        cluster.startView(DRIVER_VIEW);
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.listStoredRows(cluster.getMachine(0), DRIVER_VIEW)).hasSize(10 * ROW_COUNT);
        assertThat(cluster.listStoredRows(machine, DRIVER_VIEW).size()).isLessThan(5 * ROW_COUNT);
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 2, 10);
        setUnreservedBytes(machine, 1L << 30);
        cluster.assertConvergence(10 * ROW_COUNT);
    }

    @Test
    void restoresAnyTableThatFitsBesideTheReserve() {
        assertThat(restoreBesideTheReserve(3 * ROW_COUNT * 500).state())
                .as("restore of a third of the free space")
                .isEqualTo(JobState.DONE);
    }

    @Test
    void buildsAndRebuildsASmallViewBesideTheReserve() {
        cluster.writeRows(cluster.getMachine(0), 10 * ROW_COUNT, 1, 10_000);
        setUnreservedBytes(cluster.getMachine(2), 50 << 20);

        cluster.createView(DRIVER_VIEW);

        assertThat(awaitJob(cluster, BackupFixtures.submitCommand(cluster, REBUILD))
                        .state())
                .isEqualTo(JobState.DONE);
    }

    @Test
    void aSoleReplicaStartsOnlyARebuildThatItCanFinish() {
        ScriptedCluster soleCluster = startSoleNode();
        Machine machine = soleCluster.getMachine(0);
        var store = machine.getDisk().getViewStore();
        setUnreservedBytes(machine, 5 << 20);

        assertThat(rebuildView(soleCluster).failure()).contains("the rebuild needs", "the view is unchanged");
        assertThat(soleCluster.countRows(0, DRIVER_VIEW)).isPositive();

        setUnreservedBytes(machine, 25 << 20);
        long initialBytes = store.getWrittenBytes();
        store.setWriteListener(_ -> {
            long writtenBytes = store.getWrittenBytes() - initialBytes;
            setUnreservedBytes(machine, (25 << 20) - writtenBytes);
        });
        assertThat(rebuildView(soleCluster).state()).isEqualTo(JobState.DONE);
    }

    @Test
    void aSoleReplicaStaysReadableIfItsRepairDoesNotFit() {
        ScriptedCluster soleCluster = startSoleNode();
        Machine machine = soleCluster.getMachine(0);
        soleCluster.runFor(Duration.ofSeconds(5));
        soleCluster.allowDrift();
        DriftInjector.injectDrift(
                machine.getDisk().getBaseStore(),
                machine.getDisk().getViewStore(),
                machine.getMetadata(),
                DRIVER_VIEW,
                DriftKind.MISSING,
                1);
        setUnreservedBytes(machine, -1);

        assertViewStaysReadable(soleCluster, JobKind.REPAIR);
    }

    @Test
    void aSoleReplicaStaysReadableIfOtherWritesTakeTheSpaceOfItsRebuild() {
        ScriptedCluster soleCluster = startSoleNode();
        Machine machine = soleCluster.getMachine(0);
        soleCluster.runFor(Duration.ofSeconds(5));
        var store = machine.getDisk().getViewStore();
        long initialBytes = store.getWrittenBytes();
        store.setWriteListener(
                _ -> setUnreservedBytes(machine, store.getWrittenBytes() - initialBytes > 100_000 ? -1 : 1 << 30));

        assertViewStaysReadable(soleCluster, JobKind.REBUILD);
    }

    private static void assertViewStaysReadable(ScriptedCluster soleCluster, JobKind kind) {
        var command = new MetadataCommand.StartJob(new JobSpecification(kind, DRIVER_VIEW.id(), 0, 0, false));
        soleCluster.callNode(0, node -> node.getMetadataService().submit(command));
        soleCluster.runFor(Duration.ofMinutes(1));

        var scan = soleCluster.startScan(0, DRIVER_VIEW);
        soleCluster.runFor(Duration.ofSeconds(15));
        assertThat(scan).as("view read at the reserve").isCompleted();
    }

    private static ScriptedCluster startSoleNode() {
        var soleCluster = new ScriptedCluster(1, Duration.ofDays(1), List.of(Shipments.TABLE, DRIVER_VIEW));
        Machine machine = soleCluster.getMachine(0);
        machine.allowJobFailures();
        for (int id = 0; id < ROW_COUNT; id++) {
            soleCluster.write(
                    Shipments.TABLE,
                    List.of(Values.encodeInt(id)),
                    List.of(ShipmentCluster.createUpsert(0, 1, 100_000)));
        }
        return soleCluster;
    }

    private Job restoreBesideTheReserve(long unreservedBytes) {
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 1, 500);
        completeJob(cluster, JobKind.BACKUP, WHOLE_BACKUP);
        setUnreservedBytes(cluster.getMachine(2), unreservedBytes);
        return awaitJob(cluster, startJob(cluster, JobKind.RESTORE, TABLE_COPY));
    }

    @ParameterizedTest
    @CsvSource({"5, 1", "1, 4"})
    void aSoleReplicaJudgesARangeByItsShareOfTheBytesOrRanges(long freeMebibytes, int expectedRefusalCount) {
        var soleCluster = new ScriptedCluster(1, 4, Duration.ofDays(1), List.of(Shipments.TABLE, DRIVER_VIEW));
        soleCluster.getMachine(0).allowJobFailures();
        for (int stop = 0; stop < 100; stop++) {
            soleCluster.write(
                    Shipments.TABLE,
                    List.of(Values.encodeInt(1)),
                    List.of(ShipmentCluster.createUpsert(stop, 1, 100_000)));
        }
        setUnreservedBytes(soleCluster.getMachine(0), freeMebibytes << 20);

        List<JobState> states = IntStream.range(0, 4)
                .mapToObj(range -> new MetadataCommand.StartJob(
                        new JobSpecification(JobKind.REBUILD, DRIVER_VIEW.id(), range, range, false)))
                .map(command -> rebuildView(soleCluster, command).state())
                .toList();

        assertThat(states)
                .filteredOn(state -> state != JobState.DONE)
                .hasSize(expectedRefusalCount)
                .containsOnly(JobState.FAILED);
    }

    private static Job rebuildView(ScriptedCluster target) {
        return rebuildView(target, REBUILD);
    }

    private static Job rebuildView(ScriptedCluster target, MetadataCommand command) {
        long jobId = target.callNode(0, node -> node.getMetadataService().submit(command))
                .jobId();
        Supplier<Job> job = () -> target.getMachine(0).getMetadata().findJob(jobId);
        target.waitUntil(
                "the rebuild ends",
                Duration.ofMinutes(2),
                () -> job.get() != null && job.get().state().isTerminal());
        return job.get();
    }

    private static void setUnreservedBytes(Machine machine, long byteCount) {
        machine.setFreeDiskBytes(() -> DiskReservations.MIN_BULK_HEADROOM_BYTES + byteCount);
    }

    @Test
    void aBuildThatWaitsForDiskSpaceStillWaitsAfterARestart() {
        for (int id = 0; id < 15 * ROW_COUNT; id++) {
            cluster.waitFor(cluster.startWrite(
                    cluster.getMachine(0), id, List.of(ShipmentCluster.createUpsert(0, 1, 100_000))));
        }
        Machine machine = cluster.getMachine(2);
        machine.setFreeDiskBytes(() -> DiskReservations.MIN_BULK_HEADROOM_BYTES
                + (20 << 20)
                - machine.getDisk().getViewStore().getDiskBytes());
        cluster.startView(DRIVER_VIEW);
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.listStoredRows(machine, DRIVER_VIEW).size())
                .as("rows before the restart")
                .isBetween(1, 15 * ROW_COUNT - 1);
        machine.getProcess().kill();
        machine.start();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.listStoredRows(machine, DRIVER_VIEW).size()).isBetween(ROW_COUNT, 15 * ROW_COUNT - 1);
    }
}
