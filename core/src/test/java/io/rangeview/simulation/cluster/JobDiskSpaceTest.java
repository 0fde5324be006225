package io.rangeview.simulation.cluster;

import static io.rangeview.simulation.cluster.BackupFixtures.TABLE_COPY;
import static io.rangeview.simulation.cluster.BackupFixtures.WHOLE_BACKUP;
import static io.rangeview.simulation.cluster.BackupFixtures.awaitJob;
import static io.rangeview.simulation.cluster.BackupFixtures.completeJob;
import static io.rangeview.simulation.cluster.BackupFixtures.getMetadata;
import static io.rangeview.simulation.cluster.BackupFixtures.startJob;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Store;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JobDiskSpaceTest {
    private static final int ROW_COUNT = 100;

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

    private static void setUnreservedBytes(Machine machine, long byteCount) {
        machine.getDisk().getBaseStore().setFreeDiskBytes(Store.DISK_RESERVE_BYTES + byteCount);
        machine.getDisk().getViewStore().setFreeDiskBytes(Store.DISK_RESERVE_BYTES + byteCount);
    }
}
