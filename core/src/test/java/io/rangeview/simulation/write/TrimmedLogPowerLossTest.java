package io.rangeview.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.metrics.Counters.Counter;
import io.rangeview.runtime.Urgency;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.log.RaftLogOptions;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** All nodes lose their power whenever one has trimmed its log, which the checkpoints of its real memory layer allow. */
class TrimmedLogPowerLossTest {
    private static final int POWER_LOSS_COUNT = 6;
    private static final int NODE_COUNT = 3;

    @Test
    void everyReplicaRecoversAllRowsFromItsOwnDisk() {
        var cluster =
                new ShipmentCluster(1, NODE_COUNT, 64 << 20, new RaftLogOptions(16 << 10, 256 << 20, 512 << 20, 0));
        cluster.createView(ShipmentCluster.DRIVER_VIEW);
        for (Machine machine : cluster.getMachines()) {
            machine.getDisk().getBaseStore().enableMirror();
            machine.getDisk().getBaseStore().setAutomaticFlushProbability(0.05);
            machine.getDisk().getViewStore().enableMirror();
        }
        int rowCount = 0;

        for (int round = 0; round < POWER_LOSS_COUNT; round++) {
            cluster.getMachines().forEach(Machine::crash);
            cluster.getMachines().forEach(Machine::start);
            cluster.getCluster().setInlineUrgencies(round % 2 == 0 ? Set.of(Urgency.values()) : Set.of(Urgency.HIGH));
            cluster.waitUntilHealthy();
            assertThat(cluster.listRows(Shipments.TABLE)).hasSize(rowCount);
            assertThat(cluster.sumCounter(Counter.RESTORED_BYTES))
                    .as("snapshot bytes, which would hide a loss")
                    .isZero();
            Machine machine = cluster.getMachine(round % NODE_COUNT);
            Set<String> previousSegments = Set.of();
            while (listSegments(machine).containsAll(previousSegments)) {
                previousSegments = listSegments(machine);
                cluster.waitFor(cluster.startWrite(
                        machine, rowCount, List.of(ShipmentCluster.createUpsert(0, rowCount % 7, 4000))));
                rowCount++;
                cluster.runFor(Duration.ofMillis(200));
            }
        }

        cluster.assertConvergence(rowCount);
    }

    private static Set<String> listSegments(Machine machine) {
        return machine.getDisk().getLogDirectory().listFiles().stream()
                .filter(name -> name.endsWith(".segment"))
                .collect(Collectors.toSet());
    }
}
