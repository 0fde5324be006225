package io.rangeview.simulation.repair;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.RANGE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobTotals;
import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.schema.Table;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.backup.BackupFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The status page shows the totals of a repair as the drift that it has fixed. */
final class RepairTotalsTest {
    private static final int ROW_COUNT = 20;
    private static final Table INTACT_VIEW = Shipments.createDriverView(3);

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);

    @Test
    @ExpectedFailure(message = "[drifted segments of the intact view]")
    void repairOfOneViewCountsNoDriftOfAnother() {
        createViewsWithDrift(DRIVER_VIEW);
        assertThat(runDryRun(DRIVER_VIEW.id()).driftedSegmentCount()).isOne();

        assertThat(cluster.runJob(JobKind.REPAIR, INTACT_VIEW.id()).getTotals().driftedSegmentCount())
                .as("drifted segments of the intact view")
                .isZero();
    }

    @Test
    void dryRunFindsNoDriftAfterARepairOfTheDriftedView() {
        createViewsWithDrift(DRIVER_VIEW);
        assertThat(runDryRun(DRIVER_VIEW.id()).driftedSegmentCount()).isOne();
        cluster.runJob(JobKind.REPAIR, DRIVER_VIEW.id());

        assertNoDriftInDryRun();
    }

    @Test
    void dryRunFindsNoBaseDriftAfterARepairOfOneView() {
        createViewsWithDrift(Shipments.TABLE);
        assertThat(cluster.runJob(JobKind.REPAIR, DRIVER_VIEW.id()).getTotals().driftedBaseRanges())
                .hasSize(1);

        assertNoDriftInDryRun();
    }

    private void createViewsWithDrift(Table driftedTable) {
        Machine machine = cluster.getMachine(0);
        cluster.createView(DRIVER_VIEW);
        cluster.createView(INTACT_VIEW);
        cluster.writeRows(machine, ROW_COUNT, 1, 10);
        cluster.assertConvergence(ROW_COUNT);
        SimulatedDisk disk = machine.getDisk();
        DriftInjector.injectDrift(
                disk.getBaseStore(), disk.getViewStore(), machine.getMetadata(), driftedTable, DriftKind.MISSING, 1);
    }

    private JobTotals runDryRun(int viewId) {
        var dryRun = new JobSpecification(JobKind.REPAIR, viewId, 0, RANGE_COUNT - 1, true);
        long jobId = BackupFixtures.submitCommand(cluster, new MetadataCommand.StartJob(dryRun));
        return BackupFixtures.awaitJob(cluster, jobId).getTotals();
    }

    /** {@code repair --dry-run} exits with 1 if {@link JobTotals#hasDrift} is true. */
    private void assertNoDriftInDryRun() {
        cluster.waitUntil(
                "the automatic rebuild has ended",
                () -> cluster.getMachine(0).getMetadata().jobs().stream()
                        .allMatch(job -> job.state().isTerminal()));
        assertThat(runDryRun(JobSpecification.ALL_VIEWS))
                .as("totals of the next dry run")
                .matches(totals -> !totals.hasDrift());
    }
}
