package io.rangeview.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.node.NodeOptions;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One replica needs a snapshot, and another is paused before it has confirmed the last write of the source. */
final class UnconfirmedSourceTest {
    private static final int NEW_DRIVER = 100;

    private final ShipmentCluster cluster =
            new ShipmentCluster(1, 3, 1, NodeOptions.DEFAULT.queueBytes(), SimulatedProcess.SMALL_LOG_OPTIONS);
    private final Machine source = cluster.getMachine(0);
    private final Machine lagging = cluster.getMachine(1);
    private final Machine paused = cluster.getMachine(2);

    @BeforeEach
    void trimTheLogDuringAnOutage() {
        lagging.getProcess().kill();
        for (int driver = 0; driver < 20; driver++) {
            cluster.writeRows(source, 1, driver, 40_000);
            cluster.runFor(Duration.ofSeconds(1));
        }
        dropSnapshotRequests(Integer.MAX_VALUE);
        lagging.start();
        cluster.runFor(Duration.ofSeconds(5));
    }

    @Test
    void sourceThatMissedTheWriteIsNotCopied() {
        source.skipWrite();
        writeAndSwapFollowers();

        paused.getProcess().resume();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(listDrivers(paused)).containsExactly(NEW_DRIVER);
    }

    @Test
    void sourceThatAppliedTheWriteIsCopied() {
        writeAndSwapFollowers();

        assertThat(listDrivers(lagging)).containsExactly(NEW_DRIVER);
    }

    private void writeAndSwapFollowers() {
        source.callNode(node -> node.getFaultInjector().dropMessages(Channel.CHAIN, Integer.MAX_VALUE));
        cluster.writeRows(source, 1, NEW_DRIVER, 10);
        cluster.runFor(Duration.ofMillis(20));
        paused.getProcess().pause();
        cluster.runFor(Duration.ofMillis(20));
        source.callNode(node -> node.getFaultInjector().dropMessages(Channel.CHAIN, 0));
        dropSnapshotRequests(0);
        cluster.runFor(Duration.ofSeconds(30));
    }

    private void dropSnapshotRequests(int messageCount) {
        for (Machine machine : List.of(source, paused)) {
            machine.callNode(node -> node.getFaultInjector().dropMessages(Channel.SNAPSHOT, messageCount));
        }
    }

    private List<Integer> listDrivers(Machine machine) {
        return ShipmentCluster.listValues(cluster.listStoredRows(machine, Shipments.TABLE), Shipments.DRIVER);
    }
}
