package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.findReplica;
import static io.rangeview.simulation.cluster.ClusterFixtures.isSuccessful;
import static io.rangeview.simulation.cluster.ClusterFixtures.listFailedReads;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.metrics.Counters.Counter;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RowOperation;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One range with five replicas, on seven nodes. The replica in slot 0 leads at first. */
final class FiveReplicaTest {
    private static final int ROW_COUNT = 4;

    private final ShipmentCluster cluster = new ShipmentCluster(
            1,
            new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, 7, ReplicaLayout.FIVE_REPLICAS),
            NodeOptions.DEFAULT,
            ShipmentCluster.LARGE_LOG_OPTIONS);
    private final List<Machine> replicas = IntStream.range(0, 5)
            .mapToObj(slot -> findReplica(cluster, 0, slot))
            .toList();

    @BeforeEach
    void writeRows() {
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(replicas.getFirst(), ROW_COUNT, 1, 10);
        cluster.runFor(Duration.ofSeconds(2));
    }

    @Test
    void storesFiveCopiesOfTheBaseAndThreeOfTheView() {
        assertThat(replicas)
                .allMatch(replica ->
                        cluster.listStoredRows(replica, Shipments.TABLE).size() == ROW_COUNT);
        assertThat(replicas)
                .map(replica -> cluster.listStoredRows(replica, DRIVER_VIEW).size())
                .containsExactly(ROW_COUNT, ROW_COUNT, ROW_COUNT, 0, 0);
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 3", "1, 2, 4", "0, 4, 3", "3, 4, 0"})
    void servesAndHealsAfterTwoReplicasDie(int firstSlot, int secondSlot, int coordinatorSlot) {
        Machine coordinator = replicas.get(coordinatorSlot);
        replicas.get(firstSlot).retire();
        replicas.get(secondSlot).retire();

        for (int driver = 2; driver < 50; driver++) {
            cluster.writeRows(coordinator, ROW_COUNT, driver, 10);
            assertThat(listFailedReads(cluster, coordinator, DRIVER_VIEW)).isEmpty();
            cluster.runFor(Duration.ofSeconds(2));
        }

        cluster.waitUntilHealthy();
        cluster.assertConvergence(ROW_COUNT);
    }

    @Test
    @ExpectedFailure(message = "[write without the dead replicas]")
    void continuesAfterTwoReplicasDieBesideAFullDiskThatGetsSpace() {
        killTwoReplicasBesideFullDisk();

        assertThat(tryWrite()).as("write without the dead replicas").isTrue();
    }

    @Test
    void continuesWhenBothReplicasThatDiedBesideAFullDiskReturn() {
        killTwoReplicasBesideFullDisk();
        replicas.subList(0, 2).forEach(Machine::start);
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(tryWrite()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 4", "2, 3"})
    void replacesOnlyTheTwoReplicasThatMissedTheSameUpdate(int firstSlot, int secondSlot) {
        List<Machine> driftedReplicas = List.of(replicas.get(firstSlot), replicas.get(secondSlot));
        List<Long> driftedIds = driftedReplicas.stream()
                .map(replica -> replica.getDisk().getNodeId())
                .toList();
        // Each of the others hears only those two at first, which confirm each other.
        cluster.getCluster()
                .getNetwork()
                .setFilter((senderId, receiverId, channel, _) ->
                        channel == Channel.CHAIN && !driftedIds.contains(senderId) && !driftedIds.contains(receiverId));
        missUpdate(driftedReplicas);
        cluster.runFor(Duration.ofSeconds(2));
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);

        assertReplaced(driftedReplicas);
    }

    @Test
    void twoReplicasThatMissedTheSameUpdateAnswerNoRead() {
        List<Machine> driftedReplicas = replicas.subList(0, 2);
        List<Long> driftedIds = driftedReplicas.stream()
                .map(replica -> replica.getDisk().getNodeId())
                .toList();
        cluster.getCluster()
                .getNetwork()
                .setFilter((senderId, receiverId, channel, _) ->
                        channel == Channel.CHAIN && driftedIds.contains(senderId) != driftedIds.contains(receiverId));
        missUpdate(driftedReplicas);
        cluster.runFor(Duration.ofMillis(100));

        CompletableFuture<ReadResult> read = cluster.startRead(replicas.getFirst(), Shipments.TABLE, 0, true);

        if (isSuccessful(cluster, read)) {
            assertThat(ShipmentCluster.listValues(ModelRow.decodeRows(Shipments.TABLE, read.join()), Shipments.DRIVER))
                    .containsExactlyInAnyOrder(2, 1, 1, 1);
        }
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        assertReplaced(driftedReplicas);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void replacesAReplicaThatMissedAnUpdateWhileTwoOthersAreDown(int driftedSlot) {
        replicas.subList(3, 5).forEach(replica -> replica.getProcess().kill());
        missUpdate(List.of(replicas.get(driftedSlot)));
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(listFailedReads(cluster, replicas.get(2), DRIVER_VIEW)).isEmpty();
        replicas.subList(3, 5).forEach(Machine::start);

        assertReplaced(List.of(replicas.get(driftedSlot)));
    }

    @Test
    void keepsTheOnlyIntactOneOfThreeRunningReplicas() {
        replicas.subList(3, 5).forEach(replica -> replica.getProcess().kill());
        missUpdate(replicas.subList(0, 2));
        cluster.runFor(Duration.ofSeconds(20));
        replicas.subList(3, 5).forEach(Machine::start);

        assertReplaced(replicas.subList(0, 2));
    }

    /** A replica restarts on a full disk, so it cannot catch up, and stays excluded. It has space again after the two deaths. */
    private void killTwoReplicasBesideFullDisk() {
        Machine fullReplica = replicas.get(4);
        fullReplica.setFreeDiskBytes(() -> 0);
        fullReplica.crash();
        cluster.writeRows(replicas.get(2), ROW_COUNT, 2, 10);
        cluster.runFor(Duration.ofSeconds(6));
        // It gets no entry before it has measured its free space.
        long fullId = fullReplica.getDisk().getNodeId();
        cluster.getCluster().getNetwork().setFilter((_, receiverId, _, _) -> receiverId == fullId);
        fullReplica.start();
        cluster.runFor(Duration.ofSeconds(2));
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        for (int driver = 3; driver < 18; driver++) {
            cluster.writeRows(replicas.get(2), ROW_COUNT, driver, 10);
            cluster.runFor(Duration.ofSeconds(1));
        }
        replicas.subList(0, 2).forEach(replica -> replica.getProcess().kill());
        cluster.runFor(Duration.ofSeconds(2));
        fullReplica.setDiskUsage(DiskUsage.UNLIMITED);
        cluster.runFor(Duration.ofSeconds(30));
    }

    private boolean tryWrite() {
        return isSuccessful(
                cluster, cluster.startWrite(replicas.get(2), 1, List.of(new RowOperation.DeleteRow(List.of()))));
    }

    private void missUpdate(List<Machine> driftedReplicas) {
        driftedReplicas.forEach(Machine::skipWrite);
        cluster.runFor(Duration.ofMillis(100));
        var _ = cluster.startWrite(replicas.getFirst(), 0, List.of(ShipmentCluster.createUpsert(0, 2, 10)));
    }

    private void assertReplaced(List<Machine> driftedReplicas) {
        cluster.runFor(Duration.ofSeconds(10));
        cluster.waitUntilHealthy();
        assertThat(replicas)
                .filteredOn(replica -> cluster.getCounter(replica, Counter.DRIFTED_BASE_REPLICAS) > 0)
                .isEqualTo(driftedReplicas);
        cluster.assertConvergence(ROW_COUNT);
        assertThat(ShipmentCluster.listValues(cluster.listRows(Shipments.TABLE), Shipments.DRIVER))
                .containsExactlyInAnyOrder(2, 1, 1, 1);
    }
}
