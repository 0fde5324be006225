package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.getNodeId;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.InternalCommand;
import io.rangeview.schema.Table;
import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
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

    @Test
    void twoConnectedNodesServeAfterBothLinksOfTheThirdBreakInTurn() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 16);
        breakLink(cluster, cluster.getMachine(0), cluster.getMachine(1));
        assertThat(ClusterFixtures.listFailedReads(cluster, cluster.getMachine(2), Shipments.TABLE))
                .isEmpty();

        breakLink(cluster, cluster.getMachine(2), cluster.getMachine(1));

        assertThat(ClusterFixtures.listFailedReads(cluster, cluster.getMachine(2), Shipments.TABLE))
                .as("failed reads of the connected majority")
                .isEmpty();
    }

    @Test
    void relayedWritePrecedesLaterOnesOnceItsRelayIsTheLeader() {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
        Machine leader = ClusterFixtures.findMachine(
                cluster, cluster.getMachine(0).getMetadata().ranges().getFirst().preferredLeaderId());
        Machine coordinator = ClusterFixtures.listOthers(cluster, leader).getFirst();
        Machine relay = ClusterFixtures.listOthers(cluster, leader).getLast();
        breakLink(cluster, coordinator, leader);
        cluster.writeRows(coordinator, 1, 0, 10);
        var transfer = new InternalCommand.SetPreferredLeader(0, getNodeId(relay));
        AtomicBoolean isAnnounced = new AtomicBoolean();
        cluster.getCluster().getNetwork().setFilter((senderId, receiverId, channel, _) -> {
            if (channel == Channel.LEADERS && senderId == getNodeId(relay)) {
                isAnnounced.set(true);
            }
            return channel == Channel.REQUEST && receiverId == getNodeId(leader);
        });
        cluster.waitFor(cluster.call(relay, node -> node.getMetadataService().submit(transfer)));
        List<CompletableFuture<Void>> relayedWrites = new ArrayList<>();
        for (int id = 1; id < 1000 && !isAnnounced.get(); id++) {
            relayedWrites.add(cluster.startWrite(coordinator, id, List.of(ShipmentCluster.createUpsert(0, 1, 10))));
            cluster.runFor(Duration.ofMillis(50));
        }
        assertThat(isAnnounced).isTrue();
        cluster.runFor(Duration.ofMillis(5));

        cluster.writeRows(coordinator, 1, 2, 10);

        assertThat(relayedWrites.getLast()).isCompleted();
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

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void readsDoNotWaitForAReplicaThatCannotReachItsLeader(int nodeCount) {
        ShipmentCluster cluster = new ShipmentCluster(1, nodeCount, 32);
        breakLink(cluster, cluster.getMachine(0), cluster.getMachine(1));
        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (Machine machine : cluster.getMachines()) {
            for (int range = 0; range < cluster.getRangeCount(); range++) {
                reads.add(cluster.startRead(machine, Shipments.TABLE, range, false));
            }
        }

        cluster.runFor(Duration.ofMillis(100));

        assertThat(reads).allSatisfy(read -> assertThat(read).isCompleted());
    }

    private static void breakLink(ShipmentCluster cluster, Machine first, Machine second) {
        cluster.getCluster().getNetwork().partition(List.of(first.getAddress()), List.of(second.getAddress()));
        cluster.runFor(Duration.ofSeconds(20));
    }
}
