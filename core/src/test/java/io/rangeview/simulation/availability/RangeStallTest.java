package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.confirmDisks;
import static io.rangeview.simulation.cluster.ClusterFixtures.listFailedReads;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.metrics.Counters.Counter;
import io.rangeview.node.Node;
import io.rangeview.node.NodeOptions;
import io.rangeview.replication.QuorumStatus.WaitCause;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Ranges that have two running replicas, and must serve without a further command. */
final class RangeStallTest {
    private static final int ROW_COUNT = 20;

    @Test
    void restartedReplicaSendsASnapshotAfterTheDisksAreConfirmed() {
        ShipmentCluster cluster =
                new ShipmentCluster(1, 3, 1, NodeOptions.DEFAULT.queueBytes(), SimulatedProcess.SMALL_LOG_OPTIONS);
        Machine restarted = cluster.getMachine(0);
        Machine lagging = cluster.getMachine(1);
        lagging.getProcess().kill();
        for (int driver = 0; driver < 20; driver++) {
            cluster.runFor(Duration.ofSeconds(1));
            cluster.writeRows(restarted, ROW_COUNT, driver, 2_000);
        }
        cluster.getMachine(2).getProcess().kill();
        restarted.getProcess().kill();
        restarted.start();
        lagging.start();
        cluster.runFor(Duration.ofSeconds(10));

        confirmDisks(restarted);
        cluster.runFor(Duration.ofSeconds(90));

        assertThat(cluster.getStatus(restarted).replicas().getFirst().leaderId())
                .isNotZero();
        assertThat(listFailedReads(cluster, restarted, Shipments.TABLE))
                .as("failed reads")
                .isEmpty();
    }

    @Test
    void slowElectionOfVerifiedVotersAsksForNoConfirmationOfDisks() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3);
        Machine survivor = cluster.getMachine(0);
        cluster.writeRows(survivor, ROW_COUNT, 1, 10);
        cluster.getMachine(2).getProcess().kill();
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.RAFT);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(cluster.getStatus(survivor).replicas().getFirst().leaderId()).isZero();
        assertThat(cluster.getStatus(survivor).quorums())
                .noneMatch(quorum -> quorum.waitCause() == WaitCause.UNREACHABLE_VOTER);

        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(listFailedReads(cluster, survivor, Shipments.TABLE)).isEmpty();
    }

    @Test
    void intactReplicaIsCopiedAfterOneDriftAndOneLostDisk() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3);
        Machine intact = cluster.getMachine(0);
        Machine drifted = cluster.getMachine(1);
        Machine wiped = cluster.getMachine(2);
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(intact, ROW_COUNT, 1, 10);
        drifted.callNode(node -> {
            node.getFaultInjector().dropMessages(Channel.CHAIN, Integer.MAX_VALUE);
            node.getFaultInjector().skipWrites(ROW_COUNT);
        });
        IntStream.range(0, ROW_COUNT).forEach(id -> cluster.startWrite(intact, id, List.of(createUpsert(0, 2, 10))));
        cluster.runFor(Duration.ofSeconds(5));
        wiped.crash();
        cluster.runFor(Duration.ofSeconds(5));
        drifted.callNode(node -> node.getFaultInjector().dropMessages(Channel.CHAIN, 0));
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(cluster.getCounter(drifted, Counter.DRIFTED_BASE_REPLICAS)).isPositive();

        wiped.replaceDisk(new SimulatedDisk(cluster.getSimulator()));
        wiped.start();
        cluster.runFor(Duration.ofMinutes(2));

        assertThat(listFailedReads(cluster, intact, Shipments.TABLE))
                .as("failed reads")
                .isEmpty();
        assertThat(ShipmentCluster.listValues(cluster.listStoredRows(wiped, Shipments.TABLE), Shipments.DRIVER))
                .hasSize(ROW_COUNT)
                .containsOnly(2);
    }

    /** {@link ExclusionDelayTest} has the same times without the second change of leader. */
    @Test
    void secondChangeOfLeaderDoesNotDelayTheExclusionOfADeadVoter() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 8);
        Machine restarted = cluster.getMachine(1);
        cluster.runFor(Duration.ofSeconds(20));

        cluster.getMachine(0).getProcess().kill();
        cluster.runFor(Duration.ofMillis(2500));
        restarted.callNode(Node::handOverLeadership);
        cluster.runFor(Duration.ofSeconds(2));
        restarted.getProcess().kill();
        restarted.start();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(listFailedReads(cluster, restarted, Shipments.TABLE))
                .as("failed reads")
                .isEmpty();
    }
}
