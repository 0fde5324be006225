package io.rangeview.simulation.repair;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.RANGE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.schema.Table;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.backup.BackupFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import org.junit.jupiter.api.Test;

/** The status page shows the totals of a repair as the drift that it has fixed. */
final class RepairTotalsTest {
    private static final int ROW_COUNT = 20;
    private static final Table INTACT_VIEW = Shipments.createDriverView(3);

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);

    @Test
    void repairOfOneViewCountsNoDriftOfAnother() {
        Machine machine = cluster.getMachine(0);
        cluster.createView(DRIVER_VIEW);
        cluster.createView(INTACT_VIEW);
        cluster.writeRows(machine, ROW_COUNT, 1, 10);
        cluster.assertConvergence(ROW_COUNT);
        SimulatedDisk disk = machine.getDisk();
        DriftInjector.injectDrift(
                disk.getBaseStore(), disk.getViewStore(), machine.getMetadata(), DRIVER_VIEW, DriftKind.MISSING, 1);
        var dryRun = new JobSpecification(JobKind.REPAIR, DRIVER_VIEW.id(), 0, RANGE_COUNT - 1, true);
        long jobId = BackupFixtures.submitCommand(cluster, new MetadataCommand.StartJob(dryRun));
        assertThat(BackupFixtures.awaitJob(cluster, jobId).getTotals().driftedSegmentCount())
                .isOne();

        assertThat(cluster.runJob(JobKind.REPAIR, INTACT_VIEW.id()).getTotals().driftedSegmentCount())
                .as("drifted segments of the intact view")
                .isZero();
        assertThat(cluster.runJob(JobKind.REPAIR, JobSpecification.ALL_VIEWS)
                        .getTotals()
                        .driftedSegmentCount())
                .as("drifted segments of all views")
                .isOne();
    }

    @Test
    void baseDriftThatARepairOfOneViewHasReportedIsNotCountedAgain() {
        Machine machine = cluster.getMachine(0);
        cluster.createView(DRIVER_VIEW);
        cluster.createView(INTACT_VIEW);
        cluster.writeRows(machine, ROW_COUNT, 1, 10);
        cluster.assertConvergence(ROW_COUNT);
        SimulatedDisk disk = machine.getDisk();
        DriftInjector.injectDrift(
                disk.getBaseStore(), disk.getViewStore(), machine.getMetadata(), Shipments.TABLE, DriftKind.MISSING, 1);
        assertThat(cluster.runJob(JobKind.REPAIR, DRIVER_VIEW.id()).getTotals().driftedBaseRanges())
                .hasSize(1);
        cluster.waitUntil(
                "the automatic rebuild has ended",
                () -> machine.getMetadata().jobs().stream()
                        .allMatch(job -> job.state().isTerminal()));

        assertThat(cluster.runJob(JobKind.REPAIR, JobSpecification.ALL_VIEWS).getTotals())
                .as("totals of the next repair")
                .matches(totals -> !totals.hasDrift());
    }
}
