package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.findMachine;
import static io.rangeview.simulation.cluster.ClusterFixtures.isSuccessful;
import static io.rangeview.simulation.cluster.ClusterFixtures.listFailedReads;
import static io.rangeview.simulation.cluster.ClusterFixtures.readRange;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.node.NodeOptions;
import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One range, which voter 0 leads. Voter 2 stops, another dies, and voter 2 returns. No leader can be elected then. */
final class FencedReadTest {
    private static final int ROW_COUNT = 4;

    private ShipmentCluster cluster;
    private List<Machine> voters;

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void survivorServesReadsAndRefusesWritesUntilTheDeadNodeReturns(int deadIndex) {
        startCluster(ReplicaLayout.THREE_REPLICAS, 3);
        stopAndUpdateRows(voters.get(2));
        voters.get(deadIndex).crash();
        cluster.runFor(Duration.ofSeconds(20));

        voters.get(2).start();

        assertReadsSucceed(voters.get(2));
        assertReadsSucceed(voters.get(1 - deadIndex));
        assertThat(isSuccessful(cluster, startUpdate(voters.get(2), 0, 2))).isFalse();
        voters.get(deadIndex).start();
        cluster.assertConvergence(ROW_COUNT);
        assertThat(isSuccessful(cluster, startUpdate(voters.get(2), 0, 2))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivorOfFiveVotersServesAfterARackReturns(boolean hasWitnesses) {
        startCluster(hasWitnesses ? ReplicaLayout.TWO_WITNESSES : ReplicaLayout.FIVE_REPLICAS, 5);
        stopAndUpdateRows(voters.get(2), voters.get(4));
        updateRowAsLeaderDies();

        voters.get(2).start();
        voters.get(4).start();

        cluster.runFor(Duration.ofSeconds(10));
        assertThat(listViewDrivers(voters.get(2))).containsExactlyInAnyOrder(3, 2, 2, 2);
    }

    @Test
    void viewsHaveTheLastAcknowledgedWriteAndOnlyItsPartitionIsRefused() {
        startCluster(ReplicaLayout.THREE_REPLICAS, 3);
        stopAndUpdateRows(voters.get(2));
        updateRowAsLeaderDies();

        voters.get(2).start();

        cluster.runFor(Duration.ofSeconds(10));
        assertThat(listViewDrivers(voters.get(2))).containsExactlyInAnyOrder(3, 2, 2, 2);
        assertThat(isSuccessful(cluster, startPartitionRead(1))).isTrue();
        CompletableFuture<ReadResult> read = startPartitionRead(0);
        assertThat(isSuccessful(cluster, read)).isFalse();

        voters.getFirst().start();
        cluster.assertConvergence(ROW_COUNT);
        assertThat(isSuccessful(cluster, startPartitionRead(0))).isTrue();
    }

    @Test
    void survivorWithAnOldDiskServesNothing() {
        startCluster(ReplicaLayout.THREE_REPLICAS, 3);
        stopAndUpdateRows(voters.get(2));
        SimulatedDisk copy = voters.get(1).getDisk().copy();
        cluster.writeRows(voters.getFirst(), ROW_COUNT, 3, 10);
        voters.getFirst().crash();
        voters.get(1).replaceDisk(copy);

        voters.get(1).start();
        voters.get(2).start();

        assertReadsFail();
    }

    /** The returning node has heard no other, so it has no running time that would show the revert. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivorThatIsRevertedToAMemorySnapshotServesNothing(boolean isWallClockCorrected) {
        startCluster(ReplicaLayout.THREE_REPLICAS, 3);
        stopAndUpdateRows(voters.get(2));
        Machine reverted = voters.get(1);
        SimulatedDisk copy = reverted.getDisk().copy();
        reverted.getProcess().takeSnapshot();
        var continuation =
                new Machine(cluster.getCluster(), cluster.getMachines().indexOf(reverted), copy);
        continuation.start();
        cluster.runFor(Duration.ofSeconds(5));
        cluster.writeRows(voters.getFirst(), ROW_COUNT, 3, 10);
        voters.getFirst().getProcess().cutPower();
        continuation.getProcess().cutPower();

        reverted.getProcess().revertToSnapshot(true);
        if (isWallClockCorrected) {
            reverted.setWallClockOffsetMicros(0);
        }
        voters.get(2).start();

        assertReadsFail();
    }

    @Test
    void driftedSurvivorServesNothing() {
        startCluster(ReplicaLayout.THREE_REPLICAS, 3);
        stopAndUpdateRows(voters.get(2));
        SimulatedDisk disk = voters.get(1).getDisk();
        DriftInjector.damageRows(
                disk.getBaseStore(),
                disk.getViewStore(),
                voters.get(1).getMetadata(),
                Shipments.TABLE,
                DriftKind.MISSING,
                1);
        updateRowAsLeaderDies();

        voters.get(2).start();

        assertReadsFail();
    }

    @Test
    void plannedStopJustAfterADeathWaitsUntilTheDeadNodeIsExcluded() {
        startCluster(ReplicaLayout.THREE_REPLICAS, 3);
        voters.getFirst().crash();
        cluster.runFor(Duration.ofSeconds(1));

        stopSafely(voters.get(2));
        voters.get(2).start();

        cluster.runFor(Duration.ofSeconds(10));
        assertThat(isSuccessful(cluster, startUpdate(voters.get(2), 0, 2))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void deathJustAfterAPlannedStopLeavesASurvivor(int stoppedIndex) {
        startCluster(ReplicaLayout.THREE_REPLICAS, 3);
        cluster.writeRows(voters.getFirst(), ROW_COUNT, 2, 10);

        assertThat(stopSafely(voters.get(stoppedIndex))).isLessThan(Duration.ofSeconds(2));
        voters.get(1).crash();
        voters.get(stoppedIndex).start();

        assertReadsSucceed(voters.get(stoppedIndex));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void plannedStopOfAMajorityDoesNotWaitForTheTimeout(int stoppedCount) {
        startCluster(ReplicaLayout.THREE_REPLICAS, 3);

        assertThat(stopSafely(voters.subList(0, stoppedCount).toArray(Machine[]::new)))
                .isLessThan(Duration.ofSeconds(3));

        voters.forEach(Machine::start);
        cluster.assertConvergence(ROW_COUNT);
    }

    @Test
    void plannedStopEndsAtTheTimeoutIfNoExclusionIsPossible() {
        startCluster(ReplicaLayout.THREE_REPLICAS, 3);
        cluster.getCluster()
                .getNetwork()
                .partition(
                        List.of(voters.get(0).getAddress()),
                        List.of(voters.get(1).getAddress()));
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(stopSafely(voters.get(2))).isBetween(Duration.ofSeconds(60), Duration.ofSeconds(62));
    }

    private void startCluster(ReplicaLayout layout, int nodeCount) {
        cluster = new ShipmentCluster(
                1,
                new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, nodeCount, layout),
                NodeOptions.DEFAULT,
                ShipmentCluster.LARGE_LOG_OPTIONS);
        voters = cluster.getCluster().getLatestMetadata().ranges().getFirst().getVoters().stream()
                .map(nodeId -> findMachine(cluster, nodeId))
                .toList();
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(voters.getFirst(), ROW_COUNT, 1, 10);
        cluster.runFor(Duration.ofSeconds(2));
    }

    private void stopAndUpdateRows(Machine... machines) {
        List.of(machines).forEach(Machine::crash);
        cluster.runFor(Duration.ofSeconds(6));
        cluster.writeRows(voters.getFirst(), ROW_COUNT, 2, 10);
        cluster.runFor(Duration.ofSeconds(2));
    }

    /** The leader acknowledges the write, and no follower learns that it is committed. */
    private void updateRowAsLeaderDies() {
        var network = cluster.getCluster().getNetwork();
        var follower = voters.get(1).getProcess().getRaftLog();
        long lastIndex = follower.getGroup(0).lastIndex();
        long leaderId = voters.getFirst().getDisk().getNodeId();
        network.setFilter((senderId, _, channel, _) -> senderId == leaderId
                && (channel == Channel.CHAIN || (channel == Channel.RAFT && hasEntryOnAllFollowers(lastIndex + 1))));
        cluster.waitFor(startUpdate(voters.getFirst(), 0, 3));
        voters.getFirst().crash();
        network.setFilter((_, _, _, _) -> false);
    }

    private boolean hasEntryOnAllFollowers(long index) {
        return voters.stream()
                .filter(Machine::isAlive)
                .allMatch(voter -> voter.getProcess().getRaftLog().getGroup(0).lastIndex() >= index);
    }

    /** Returns how long the slowest of {@code machines} has waited. */
    private Duration stopSafely(Machine... machines) {
        long startNanos = cluster.getSimulator().getNowNanos();
        List.of(machines).forEach(Machine::stopWhenSafe);
        cluster.waitUntil("the nodes stop", () -> Stream.of(machines).noneMatch(Machine::isAlive));
        return Duration.ofNanos(cluster.getSimulator().getNowNanos() - startNanos);
    }

    private void assertReadsSucceed(Machine coordinator) {
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(listViewDrivers(coordinator)).containsExactly(2, 2, 2, 2);
        assertThat(ShipmentCluster.listValues(readRange(cluster, coordinator, Shipments.TABLE, 0), Shipments.DRIVER))
                .containsExactly(2, 2, 2, 2);
    }

    private void assertReadsFail() {
        cluster.runFor(Duration.ofSeconds(20));
        for (Machine coordinator : voters.subList(1, 3)) {
            assertThat(listFailedReads(cluster, coordinator, DRIVER_VIEW)).isNotEmpty();
            assertThat(listFailedReads(cluster, coordinator, Shipments.TABLE)).isNotEmpty();
        }
    }

    private List<Integer> listViewDrivers(Machine coordinator) {
        ReadResult result = cluster.waitFor(cluster.startRead(coordinator, DRIVER_VIEW, 0, true));
        return ShipmentCluster.listValues(ModelRow.decodeRows(DRIVER_VIEW, result), Shipments.DRIVER);
    }

    private CompletableFuture<ReadResult> startPartitionRead(int id) {
        KeyRange keys =
                KeyRange.ofPrefix(RowKeys.encodePartitionPrefix(Shipments.TABLE, List.of(Values.encodeInt(id))));
        ReadRequest request = ModelRow.createRequest(
                Shipments.TABLE, voters.get(1).getMetadata().schema().version(), keys, false, Integer.MAX_VALUE, false);
        return cluster.call(voters.get(1), node -> node.getDatabase().read(request));
    }

    private CompletableFuture<Void> startUpdate(Machine coordinator, int id, int driver) {
        return cluster.startWrite(coordinator, id, List.of(ShipmentCluster.createUpsert(0, driver, 10)));
    }
}
