package io.rangeview.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BackgroundLoadsTest {
    @Test
    void startsALoadOnlyAfterThePacerHasReleasedThePreviousOne() {
        Simulator simulator = new Simulator(1);
        SimulatedProcess process = new SimulatedProcess(
                new SimulatedNetwork(simulator), SimulatedNetwork.getAddress(0), new SimulatedDisk(simulator), 1);
        BackgroundLoads loads = new BackgroundLoads(process.getShard(0).backgroundWorkers());
        ArrayDeque<Runnable> pacedLoads = new ArrayDeque<>();
        loads.setPacer((_, _, next) -> pacedLoads.add(next));
        List<Entry> loadedEntries = new ArrayList<>();

        for (int index = 1; index <= 3; index++) {
            Entry entry = new Entry(index, 1, EntryType.COMMAND, new byte[1]);
            loads.addLoad(() -> List.of(entry), loadedEntries::addAll);
        }
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(loadedEntries).extracting(Entry::index).containsExactly(1L);

        pacedLoads.removeFirst().run();
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(loadedEntries).extracting(Entry::index).containsExactly(1L, 2L);
    }
}
