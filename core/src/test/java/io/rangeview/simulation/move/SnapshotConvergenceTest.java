package io.rangeview.simulation.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.node.Node;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The third of three nodes returns under continuous writes, and its first snapshot outlasts the others' Raft logs. */
final class SnapshotConvergenceTest {
    private static final Duration CHANGE_LOG_RETENTION = Duration.ofSeconds(3);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(1);
    private static final int ROW_COUNT = 1_000;
    private static final int HOT_ROW_COUNT = 5;

    private final ShipmentCluster cluster = new ShipmentCluster(
            1,
            new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, 3),
            ShipmentCluster.createOptions(CHANGE_LOG_RETENTION, 64 << 20),
            SimulatedProcess.SMALL_LOG_OPTIONS);
    private final Machine writer = cluster.getMachine(0);
    private final Machine receiver = cluster.getMachine(2);
    private int driver;

    @Test
    void catchesUpAlthoughAFullSnapshotOutlastsTheChangeLogRetention() {
        cluster.createView(ShipmentCluster.DRIVER_VIEW);
        cluster.waitFor(cluster.call(receiver, Node::flushStores));
        receiver.getProcess().kill();
        cluster.runFor(Duration.ofSeconds(5));
        cluster.writeRows(writer, ROW_COUNT, 0, 500);
        // The pins of the view's build expire.
        cluster.runFor(Duration.ofMinutes(6));
        for (int round = 0; round < 100; round++) {
            writeHotRows();
        }

        receiver.start();
        cluster.getMachines()
                .forEach(machine ->
                        machine.callNode(node -> node.getFaultInjector().setChunkDivisor(1_000)));
        cluster.getCluster()
                .getNetwork()
                .setSlowLink(receiver.getAddress(), Duration.ofMillis(100).toNanos(), 0);
        long absentIndex = getLastIndex(writer);
        long deadlineNanos = cluster.getSimulator().getNowNanos() + CATCH_UP_TIMEOUT.toNanos();
        while (!hasEntriesAfter(absentIndex) && cluster.getSimulator().getNowNanos() < deadlineNanos) {
            writeHotRows();
        }

        assertThat(hasEntriesAfter(absentIndex))
                .as("whether the replica follows the log")
                .isTrue();
        cluster.getCluster().getNetwork().clearSlowLink(receiver.getAddress());
        cluster.assertConvergence(ROW_COUNT);
    }

    private void writeHotRows() {
        cluster.writeRows(writer, HOT_ROW_COUNT, ++driver, 2_000);
        cluster.runFor(Duration.ofMillis(100));
    }

    private boolean hasEntriesAfter(long index) {
        return getLastIndex(receiver)
                > Math.max(index, receiver.getProcess().getRaftLog().getBaseIndex(0));
    }

    private static long getLastIndex(Machine machine) {
        return machine.getProcess().getRaftLog().getGroup(0).lastIndex();
    }
}
