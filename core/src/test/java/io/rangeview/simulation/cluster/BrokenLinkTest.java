package io.rangeview.simulation.cluster;

import static io.rangeview.simulation.cluster.ClusterFixtures.getNodeId;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.Table;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two nodes cannot reach each other, and both lead ranges. */
final class BrokenLinkTest {
    private static final int ROW_COUNT = 60;

    @Test
    void rangesElectLeadersAfterTheThirdNodeRestarts() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 16);
        cluster.getCluster()
                .getNetwork()
                .partition(
                        List.of(cluster.getMachine(0).getAddress()),
                        List.of(cluster.getMachine(1).getAddress()));
        cluster.runFor(Duration.ofSeconds(20));
        cluster.getMachine(2).getProcess().kill();
        cluster.getMachine(2).start();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(ClusterFixtures.listFailedReads(cluster, cluster.getMachine(2), Shipments.TABLE)
                        .size())
                .as("failed reads")
                .isZero();
    }

    @Test
    void writesToOneLeaderShareARelayUntilItFails() {
        ShipmentCluster cluster = new ShipmentCluster(1, 5, 32);
        Machine coordinator = cluster.getMachine(0);
        Machine leader = cluster.getMachine(1);
        var network = cluster.getCluster().getNetwork();
        network.partition(List.of(coordinator.getAddress()), List.of(leader.getAddress()));
        cluster.runFor(Duration.ofSeconds(20));
        cluster.writeRows(coordinator, ROW_COUNT, 0, 10);
        Set<Long> relayIds = new TreeSet<>();
        network.setFilter((senderId, receiverId, channel, _) -> {
            if (channel == Channel.REQUEST && receiverId == getNodeId(leader)) {
                relayIds.add(senderId);
            }
            return false;
        });

        cluster.writeRows(coordinator, ROW_COUNT, 1, 10);

        assertThat(relayIds).hasSize(1);
        network.setFilter((senderId, receiverId, channel, _) ->
                channel == Channel.REQUEST && receiverId == getNodeId(leader) && relayIds.contains(senderId));
        cluster.writeRows(coordinator, ROW_COUNT, 2, 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void bothEndsServeAllRanges(int nodeCount) {
        ShipmentCluster cluster = new ShipmentCluster(1, nodeCount, 16);
        cluster.createView(ShipmentCluster.DRIVER_VIEW);
        cluster.getCluster()
                .getNetwork()
                .partition(
                        List.of(cluster.getMachine(0).getAddress()),
                        List.of(cluster.getMachine(1).getAddress()));
        cluster.runFor(Duration.ofSeconds(20));

        for (int driver = 0; driver < 6; driver++) {
            Machine coordinator = cluster.getMachine(driver % 2);
            cluster.writeRows(coordinator, ROW_COUNT, driver, 10);
            assertThat(ClusterFixtures.listFailedReads(cluster, coordinator, Shipments.TABLE))
                    .isEmpty();
            assertThat(ClusterFixtures.listFailedReads(cluster, coordinator, ShipmentCluster.DRIVER_VIEW))
                    .isEmpty();
        }
        for (int index = 0; index < 2; index++) {
            Table table = Shipments.createTable(9 + index);
            cluster.waitFor(cluster.call(
                    cluster.getMachine(index),
                    node -> node.getDatabase().changeSchema(schema -> schema.withTable(table))));
        }

        cluster.getCluster().getNetwork().healPartitions();
        cluster.assertConvergence(ROW_COUNT);
        assertThat(ShipmentCluster.listValues(cluster.listRows(Shipments.TABLE), Shipments.DRIVER))
                .containsOnly(5);
    }
}
