package io.rangeview.simulation.move;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A node with an empty disk finds that a peer's view replica lacks rows, and then cannot reach that peer. */
final class RelayedDriftNotificationTest {
    private static final int ROW_COUNT = 200;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
    private final Machine driftedPeer = cluster.getMachine(0);
    private final Machine target = cluster.getMachine(2);

    @Test
    void anotherNodeNotifiesThePeer() {
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(target, ROW_COUNT, 1, 10);
        cluster.assertConvergence(ROW_COUNT);
        SimulatedDisk disk = driftedPeer.getDisk();
        DriftInjector.injectDrift(
                disk.getBaseStore(), disk.getViewStore(), target.getMetadata(), DRIVER_VIEW, DriftKind.MISSING, 1);
        AtomicBoolean isNotifying = new AtomicBoolean();
        SimulatedNetwork network = cluster.getCluster().getNetwork();
        network.setObserver((channel, _) ->
                isNotifying.compareAndSet(false, channel == Channel.PEER_COPY && isSentByNotification()));
        long relayId = cluster.getMachine(1).getDisk().getNodeId();
        network.setFilter((senderId, receiverId, channel, _) -> isNotifying.get()
                && channel == Channel.PEER_COPY
                && senderId != relayId
                && receiverId == disk.getNodeId());

        target.replaceDisk(new SimulatedDisk(cluster.getSimulator()));
        target.start();
        cluster.waitUntil("the copy has compared its peers", isNotifying::get);
        // A repair of a large table takes hours to reach that row.
        driftedPeer.getProcess().setWorkerDelayNanos(Duration.ofMillis(100).toNanos());
        for (int step = 0; step < 6000; step++) {
            cluster.runFor(Duration.ofMillis(5));
            target.getMetadata().jobs().stream()
                    .filter(job -> job.getKind() == JobKind.REPAIR && job.state() == JobState.RUNNING)
                    .forEach(job -> target.callNode(node -> node.getMetadataService()
                            .submit(new MetadataCommand.SetJobState(job.id(), JobState.PAUSED))));
        }

        assertThat(cluster.listStoredRows(driftedPeer, DRIVER_VIEW).size())
                .as("view rows of the drifted peer")
                .isEqualTo(ROW_COUNT);
    }

    private static boolean isSentByNotification() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith("DriftNotification")));
    }
}
