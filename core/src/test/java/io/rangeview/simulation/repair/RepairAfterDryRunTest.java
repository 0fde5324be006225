package io.rangeview.simulation.repair;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobTotals;
import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import org.junit.jupiter.api.Test;

final class RepairAfterDryRunTest {
    private static final int ROW_COUNT = 20;

    @Test
    void reportsTheSegmentAndTheRowsThatTheDryRunRebuiltOnce() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
        Machine machine = cluster.getMachine(0);
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(machine, ROW_COUNT, 1, 10);
        cluster.assertConvergence(ROW_COUNT);
        SimulatedDisk disk = machine.getDisk();
        DriftInjector.injectDrift(
                disk.getBaseStore(), disk.getViewStore(), machine.getMetadata(), DRIVER_VIEW, DriftKind.MISSING, 10);
        var dryRun = new MetadataCommand.StartJob(new JobSpecification(JobKind.REPAIR, DRIVER_VIEW.id(), 0, 0, true));
        long dryRunId = cluster.waitFor(
                        cluster.call(machine, node -> node.getMetadataService().submit(dryRun)))
                .jobId();
        cluster.waitUntil(
                "the dry run has ended",
                () -> machine.getMetadata().findJob(dryRunId).state().isTerminal());

        JobTotals first =
                cluster.runJob(JobKind.REPAIR, JobSpecification.ALL_VIEWS).getTotals();
        JobTotals second =
                cluster.runJob(JobKind.REPAIR, JobSpecification.ALL_VIEWS).getTotals();

        assertThat(first.driftedSegmentCount()).isOne();
        assertThat(first.rebuiltRowCount()).isEqualTo(ROW_COUNT);
        assertThat(second.hasDrift()).isFalse();
        assertThat(second.rebuiltRowCount()).isZero();
    }
}
