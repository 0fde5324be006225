package io.rangeview.view.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class ProofWaitQueueTest {
    private final Simulator simulator = new Simulator(1);
    private final ShardRuntime runtime = new SimulatedProcess(
                    new SimulatedNetwork(simulator), SimulatedNetwork.getAddress(0), new SimulatedDisk(simulator), 1)
            .getShard(0);
    private final ViewGate gate = new ViewGate(1);
    private final ProofWaitQueue queue = new ProofWaitQueue(runtime, gate);
    private final List<String> endedNames = new ArrayList<>();

    @Test
    void endsEachWaitAtItsOwnDeadline() {
        addWait("long", false, 1300);
        addWait("short", false, 200);

        simulator.runFor(Duration.ofMillis(150));
        assertThat(endedNames).isEmpty();
        simulator.runFor(Duration.ofMillis(100));
        assertThat(endedNames).containsExactly("short");
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(endedNames).containsExactly("short");
        simulator.runFor(Duration.ofMillis(100));
        assertThat(endedNames).containsExactly("short", "long");
    }

    @Test
    void endsOnlySatisfiedWaitsWhenTheGateChangesAndEachOnce() {
        addWait("first", true, 200);
        addWait("unsatisfied", false, 200);
        addWait("second", true, 200);

        gate.publishState(1, 0, GateState.EMPTY);
        simulator.runFor(Duration.ofMillis(50));
        assertThat(endedNames).containsExactly("first", "second");
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(endedNames).containsExactly("first", "second", "unsatisfied");
    }

    private void addWait(String name, boolean isSatisfied, long timeoutMillis) {
        long deadlineNanos = runtime.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
        queue.waitUntil(() -> isSatisfied, deadlineNanos, () -> endedNames.add(name));
    }
}
