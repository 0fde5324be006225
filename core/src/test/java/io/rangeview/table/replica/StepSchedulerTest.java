package io.rangeview.table.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.flow.LoadDirectory;
import io.rangeview.flow.LoadReport;
import io.rangeview.flow.MaintenanceBucket;
import io.rangeview.flow.MaintenanceBudget;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.flow.NodePhase;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StepSchedulerTest {
    private long lagNanos = Duration.ofHours(1).toNanos();
    private int stepCount;

    @Test
    void nextStepWaitsOnlyWhileTheViewsLag() {
        var simulator = new Simulator(1);
        var process = new SimulatedProcess(
                new SimulatedNetwork(simulator), SimulatedNetwork.getAddress(0), new SimulatedDisk(simulator), 1);
        ShardRuntime runtime = process.getShard(0);
        var loads = new LoadDirectory(runtime, process.getTransport(0));
        List<RangePlacement> ranges = List.of(new RangePlacement(1, 0, List.of(runtime.nodeId()), List.of(), null));
        runtime.loop()
                .scheduleRepeatedly(
                        LoadDirectory.TICK_NANOS,
                        () -> loads.publishReport(new LoadReport(lagNanos, NodePhase.SERVING, 100), ranges));
        var budget = new MaintenanceBudget(
                new MaintenanceBucket(runtime.clock(), process.getProcessor()), runtime, process.getRaftLog());
        var scheduler = new StepScheduler(runtime.loop(), budget, MaintenancePriority.REBUILD, loads);
        StepScheduler.Step step = completion -> {
            stepCount++;
            runtime.loop().execute(completion);
            return true;
        };
        simulator.runFor(Duration.ofSeconds(1));

        scheduler.requestStep(step);
        scheduler.requestStep(step);
        simulator.runFor(Duration.ofMinutes(1));
        assertThat(stepCount).as("steps during the lag").isOne();

        lagNanos = 0;
        simulator.runFor(Duration.ofMinutes(1));
        assertThat(stepCount).as("steps after the lag").isEqualTo(2);
    }
}
