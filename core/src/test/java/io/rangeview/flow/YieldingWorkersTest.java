package io.rangeview.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.runtime.Urgency;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

final class YieldingWorkersTest {
    private final Simulator simulator = new Simulator(1);
    private final YieldingWorkers workers = new YieldingWorkers(new SimulatedProcess(
                    new SimulatedNetwork(simulator), SimulatedNetwork.getAddress(0), new SimulatedDisk(simulator), 1)
            .getShard(0));

    @Test
    void delaysOnlyTasksOfLowUrgencyAndOnlyWhileItYields() {
        assertThat(isDelayed(Urgency.LOW)).isFalse();

        workers.addSample(true);
        assertThat(isDelayed(Urgency.LOW)).isTrue();
        assertThat(isDelayed(Urgency.HIGH)).isFalse();

        workers.addSample(false);
        assertThat(isDelayed(Urgency.LOW)).isFalse();
    }

    @Test
    void yieldsForAboutHalfOfALongTime() {
        int delayedCount = 0;
        for (int index = 0; index < 6000; index++) {
            workers.addSample(true);
            delayedCount += isDelayed(Urgency.LOW) ? 1 : 0;
        }

        assertThat(delayedCount).isBetween(3000, 3200);
    }

    private boolean isDelayed(Urgency urgency) {
        var isFinished = new AtomicBoolean();
        workers.withUrgency(urgency).run(() -> {}, () -> isFinished.set(true));
        simulator.runFor(Duration.ofMillis(100));
        return !isFinished.get();
    }
}
