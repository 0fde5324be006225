package io.rangeview.simulation.repair;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.metrics.Counters.Counter;
import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.schema.Table;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.cluster.SteadyLoad;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs beside one slow node of six. A chunk holds about one row, so that a job takes seconds. All times are simulated. */
final class StragglerTest {
    private static final int RANGE_COUNT = 8;
    private static final int ROW_COUNT = 1200;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 6, RANGE_COUNT);
    private final Machine slowMachine = cluster.getMachine(5);

    enum Cause {
        CPU,
        DISK,
        LINK
    }

    StragglerTest() {
        cluster.createView(DRIVER_VIEW);
        for (int firstId = 0; firstId < ROW_COUNT; firstId += 200) {
            IntStream.range(firstId, firstId + 200)
                    .mapToObj(id -> cluster.startWrite(cluster.getMachine(0), id, List.of(createUpsert(0, id, 900))))
                    .toList()
                    .forEach(cluster::waitFor);
        }
        cluster.assertConvergence(ROW_COUNT);
        cluster.getCluster().setCostFactor(1);
        cluster.getMachines()
                .forEach(machine ->
                        machine.getDisk().setLatencyNanos(Duration.ofMillis(1).toNanos()));
        cluster.getMachines()
                .forEach(machine ->
                        machine.callNode(node -> node.getFaultInjector().setChunkDivisor(4096)));
    }

    @ParameterizedTest
    @EnumSource(Cause.class)
    void buildEndsWithoutAVerySlowNodeWhichThenCompletesItsReplicas(Cause cause) {
        long controlMillis = measureBuildMillis(Shipments.createDriverView(4));
        slowDown(cause, cause == Cause.CPU ? 300 : 100);
        cluster.waitUntil(
                "the node is slow", () -> slowMachine.getStatus().maintenance().isSlow());

        Table view = Shipments.createDriverView(5);
        assertThat(measureBuildMillis(view)).isLessThan(3 * controlMillis);

        assertThat(cluster.getStatus(slowMachine).findView(view.id()).readableRanges())
                .isEmpty();
        for (int range = 0; range < RANGE_COUNT; range++) {
            assertThat(cluster.waitFor(cluster.startRead(slowMachine, view, range, false))
                            .rowCount())
                    .isEqualTo(cluster.waitFor(cluster.startRead(slowMachine, DRIVER_VIEW, range, false))
                            .rowCount());
        }
        slowDown(cause, 1);
        cluster.assertConvergence(ROW_COUNT);
    }

    @ParameterizedTest
    @EnumSource(Cause.class)
    void repairUnderLoadTakesAtMostThreeTimesAsLongBesideANodeAtAThirdOfItsSpeed(Cause cause) {
        long controlMillis = new StragglerTest().measureLoadedRepairMillis();
        slowDown(cause, 3);

        assertThat(measureLoadedRepairMillis()).isLessThan(3 * controlMillis);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void otherNodesRepairTheirViewsWhileOneStillScrubsItsBaseReplicas(boolean isDryRun) {
        Machine driftedMachine = cluster.getMachine(0);
        injectDrift(driftedMachine, DRIVER_VIEW);

        long jobId = startRepairThatWaitsForSlowNode(isDryRun);

        assertThat(cluster.getCounter(driftedMachine, Counter.DRIFTED_SEGMENTS)).isOne();
        cluster.assertViewEqualsBase();
        slowMachine.getProcess().setWorkerDelayNanos(0);
        cluster.waitUntil("the view phase starts", () -> getJob(jobId).phase() == 1);
        cluster.runFor(Duration.ofMillis(500));
        assertThat(cluster.getMachines().subList(0, 5))
                .allMatch(machine ->
                        getJob(jobId).isPhaseFinishedBy(machine.getDisk().getNodeId()));
        assertThat(waitUntilDone(jobId).getTotals().driftedSegmentCount()).isOne();
    }

    /** The drift of the view stands for rows that the drifted base replica has sent to it. */
    @Test
    void repeatsEarlyViewScrubsIfALaterBaseScrubFindsDrift() {
        injectDrift(slowMachine, Shipments.TABLE);
        long jobId = startRepairThatWaitsForSlowNode(false);
        assertThat(getJob(jobId).getTotals().hasDrift()).isFalse();
        injectDrift(cluster.getMachine(0), DRIVER_VIEW);

        slowMachine.getProcess().setWorkerDelayNanos(0);

        Job job = waitUntilDone(jobId);
        assertThat(job.getTotals().driftedBaseRanges()).hasSize(1);
        assertThat(job.getTotals().driftedSegmentCount()).isOne();
        cluster.assertViewEqualsBase();
    }

    @Test
    void repeatsEarlyViewScrubsIfABaseReplicaLeavesWithoutItsScrub() {
        long jobId = startRepairThatWaitsForSlowNode(false);
        injectDrift(
                cluster.getMachine(2),
                DRIVER_VIEW); // It shares no range with the slow node, so no peer copy finds this.

        slowMachine.crash();

        assertThat(waitUntilDone(jobId).getTotals().driftedSegmentCount()).isOne();
    }

    private long startRepairThatWaitsForSlowNode(boolean isDryRun) {
        slowMachine.getProcess().setWorkerDelayNanos(Duration.ofMillis(600).toNanos());
        var command = new MetadataCommand.StartJob(
                new JobSpecification(JobKind.REPAIR, JobSpecification.ALL_VIEWS, 0, RANGE_COUNT - 1, isDryRun));
        long jobId = cluster.waitFor(cluster.call(
                        cluster.getMachine(0), node -> node.getMetadataService().submit(command)))
                .jobId();
        cluster.runFor(Duration.ofSeconds(30));
        assertThat(getJob(jobId).phase()).isZero();
        return jobId;
    }

    private Job waitUntilDone(long jobId) {
        cluster.waitUntil("the job ends", () -> getJob(jobId).state().isTerminal());
        assertThat(getJob(jobId).state()).isEqualTo(JobState.DONE);
        return getJob(jobId);
    }

    private long measureLoadedRepairMillis() {
        var load = new SteadyLoad(cluster);
        Job job = cluster.runJob(JobKind.REPAIR, JobSpecification.ALL_VIEWS);
        assertThat(load.finishLoad()).isEmpty();
        return getMillis(job);
    }

    private long measureBuildMillis(Table view) {
        cluster.startView(view);
        return getMillis(waitUntilDone(
                cluster.getMachine(0).getMetadata().jobs().getLast().id()));
    }

    private Job getJob(long jobId) {
        return cluster.getMachine(0).getMetadata().findJob(jobId);
    }

    private static long getMillis(Job job) {
        return job.endedAtMillis() - job.startedAtMillis();
    }

    private void slowDown(Cause cause, int factor) {
        switch (cause) {
            case CPU -> slowMachine.getProcess().getProcessor().setCostFactor(factor);
            case DISK ->
                slowMachine.getDisk().setLatencyNanos(Duration.ofMillis(factor).toNanos());
            case LINK ->
                cluster.getCluster()
                        .getNetwork()
                        .setSlowLink(
                                slowMachine.getAddress(),
                                Duration.ofMillis(factor - 1).toNanos(),
                                0);
        }
    }

    private static void injectDrift(Machine machine, Table table) {
        SimulatedDisk disk = machine.getDisk();
        DriftInjector.injectDrift(
                disk.getBaseStore(), disk.getViewStore(), machine.getMetadata(), table, DriftKind.MISSING, 1);
    }
}
