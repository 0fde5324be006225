package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.findMachine;
import static io.rangeview.simulation.cluster.ClusterFixtures.getNodeId;
import static io.rangeview.simulation.cluster.ClusterFixtures.isSuccessful;
import static io.rangeview.simulation.cluster.ClusterFixtures.listFailedReads;
import static io.rangeview.simulation.cluster.ClusterFixtures.listOthers;
import static io.rangeview.simulation.cluster.ClusterFixtures.readRange;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.ReplicaMove;
import io.rangeview.metrics.Counters.Counter;
import io.rangeview.node.NodeOptions;
import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.cluster.ClusterFixtures;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One range with three replicas and two witnesses, on seven nodes. The replica in slot 0 leads at first, and voters 3 and 4 are the witnesses. */
final class WitnessLayoutTest {
    private static final int ROW_COUNT = 4;
    private static final long FULL_DISK_FREE_BYTES = 40 << 20;

    private final ShipmentCluster cluster = new ShipmentCluster(
            1,
            new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, 7, ReplicaLayout.TWO_WITNESSES),
            NodeOptions.DEFAULT,
            SimulatedProcess.SMALL_LOG_OPTIONS);
    private final List<Machine> voters = getPlacement().getVoters().stream()
            .map(nodeId -> findMachine(cluster, nodeId))
            .toList();
    private final List<Machine> spareMachines = listOthers(cluster, voters.toArray(Machine[]::new));

    @BeforeEach
    void writeRows() {
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(voters.getFirst(), ROW_COUNT, 1, 10);
        cluster.runFor(Duration.ofSeconds(2));
    }

    @Test
    void witnessesStoreNoRowsAndTrimTheirLogs() {
        writeBeyondLogSize();

        assertThat(voters)
                .map(voter -> cluster.listStoredRows(voter, Shipments.TABLE).size())
                .containsExactly(ROW_COUNT, ROW_COUNT, ROW_COUNT, 0, 0);
        assertThat(voters).allMatch(voter -> voter.getProcess().getRaftLog().getBaseIndex(0) > 0);
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 3", "1, 2, 4", "0, 4, 3", "3, 4, 0"})
    void servesEveryReadAndHealsAfterTwoVotersDie(int firstIndex, int secondIndex, int coordinatorIndex) {
        Machine coordinator = voters.get(coordinatorIndex);
        voters.get(firstIndex).retire();
        voters.get(secondIndex).retire();

        assertViewReadsSucceedFor(coordinator, 15);
        assertThat(cluster.getCluster().getLatestMetadata().countActiveMembers())
                .as("members before any timeout")
                .isEqualTo(7);
        assertThat(isSuccessful(cluster, startUpdate(coordinator))).isTrue();

        assertViewReadsSucceedFor(coordinator, 90);
        assertHealsWithUpdate();
    }

    @Test
    void keepsAWriteThatOnlyARestartedWitnessHolds() {
        writeBeyondLogSize();
        voters.get(3).stop();
        cluster.runFor(Duration.ofSeconds(2));
        voters.get(3).start();
        cluster.waitUntilHealthy();
        dropRaftMessagesTo(voters.get(2), voters.get(4));
        cluster.waitFor(startUpdate(voters.getFirst()));

        voters.subList(0, 2).forEach(Machine::retire);
        dropRaftMessagesTo();

        assertViewReadsSucceedFor(voters.get(2), 100);
        assertHealsWithUpdate();
    }

    @Test
    void acknowledgesAWriteOnlyAfterASecondReplicaHasSyncedIt() {
        dropRaftMessagesTo(voters.get(1), voters.get(2));
        CompletableFuture<Void> write = startUpdate(voters.getFirst());
        cluster.runFor(Duration.ofMillis(300));
        assertThat(listDrivers(cluster.listStoredRows(voters.getFirst(), Shipments.TABLE)))
                .contains(2);
        assertThat(write).isNotDone();

        dropRaftMessagesTo();
        cluster.runFor(Duration.ofMillis(200));

        assertThat(write).isCompleted();
    }

    @Test
    void soleSurvivorServesReadsAndRefusesWritesUntilAReplicaReturns() {
        prohibitCopies();
        voters.subList(0, 2).forEach(Machine::crash);

        assertViewReadsSucceedFor(voters.get(3), 20);
        assertThat(listFailedReads(cluster, voters.get(3), Shipments.TABLE)).isEmpty();
        assertThatThrownBy(() -> cluster.waitFor(startUpdate(voters.get(3))))
                .hasMessageContaining("it has one live replica");

        voters.getFirst().start();
        assertViewReadsSucceedFor(voters.get(3), 5);
        assertThat(isSuccessful(cluster, startUpdate(voters.get(3)))).isTrue();
    }

    @Test
    void survivorThatMissedAnUpdateServesNothingAndIsReplacedByTheReturningReplicas() {
        Machine survivor = voters.get(2);
        dropChainReports();
        survivor.declareDiskNeverRestored();
        survivor.skipWrite();
        cluster.runFor(Duration.ofMillis(100));
        cluster.waitFor(startUpdate(voters.getFirst()));
        cluster.runFor(Duration.ofMillis(300));
        voters.subList(0, 2).forEach(Machine::crash);
        // After a restart, only the change log shows the missed update.
        survivor.getDisk().getBaseStore().flush();
        survivor.stop();
        dropRaftMessagesTo();
        cluster.runFor(Duration.ofSeconds(2));
        survivor.start();

        cluster.runFor(Duration.ofSeconds(20));
        assertThat(cluster.getStatus(survivor).replicas().getFirst().leaderId())
                .as("%s", cluster.getStatus(survivor).quorums())
                .isEqualTo(getNodeId(survivor));
        assertThat(listFailedReads(cluster, survivor, Shipments.TABLE)).isNotEmpty();
        voters.subList(0, 2).forEach(Machine::start);

        assertHealsWithUpdate();
        assertOnlyReplaced(survivor);
    }

    @Test
    void copyOfADriftedSurvivorDoesNotOutvoteTheReturningReplicas() {
        Machine survivor = voters.get(2);
        cluster.waitFor(startUpdate(voters.getFirst()));
        voters.subList(0, 2).forEach(Machine::crash);
        cluster.getCluster().markDriftInjected();
        SimulatedDisk disk = survivor.getDisk();
        DriftInjector.damageRows(
                disk.getBaseStore(),
                disk.getViewStore(),
                survivor.getMetadata(),
                Shipments.TABLE,
                DriftKind.MISSING,
                1);

        cluster.runFor(Duration.ofSeconds(20));
        assertThat(spareMachines)
                .allMatch(machine ->
                        cluster.listStoredRows(machine, Shipments.TABLE).isEmpty());
        voters.subList(0, 2).forEach(Machine::start);

        assertHealsWithUpdate();
        assertOnlyReplaced(survivor);
    }

    @Test
    void finishesAViewBuildAfterTwoReplicasDie() {
        Table view = Shipments.createDriverView(3);
        cluster.startView(view);
        voters.subList(1, 3).forEach(Machine::retire);

        assertViewReadsSucceedFor(voters.getFirst(), 100);
        cluster.waitUntilHealthy();

        assertThat(readRange(cluster, voters.getFirst(), view, 0)).hasSize(ROW_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listWritesWithoutEffect")
    void soleSurvivorServesAndIsCopiedAfterAnUnconfirmedWriteWithoutEffect(
            RowOperation operation, WriteTimestamp timestamp) {
        dropChainReports();
        var _ = startWrite(operation, timestamp);
        cluster.runFor(Duration.ofMillis(300));
        voters.subList(0, 2).forEach(Machine::crash);
        dropRaftMessagesTo();

        assertViewReadsSucceedFor(voters.get(2), 15);
        assertThat(cluster.getCluster().getLatestMetadata().countActiveMembers())
                .isEqualTo(7);
        assertThat(isSuccessful(cluster, startUpdate(voters.get(2)))).isTrue();
    }

    static Stream<Arguments> listWritesWithoutEffect() {
        RowOperation.Upsert upsert = (RowOperation.Upsert) ShipmentCluster.createUpsert(0, 2, 10);
        return Stream.of(
                argumentSet("old timestamp", upsert, WriteTimestamp.ofExplicit(1)),
                argumentSet(
                        "old timestamp of a statement", new RowOperation.Timestamped(1, upsert), WriteTimestamp.NONE),
                argumentSet(
                        "only unset values",
                        new RowOperation.Upsert(upsert.clustering(), false, List.of()),
                        WriteTimestamp.NONE));
    }

    @Test
    void survivorThatMissedAnUpdateIsNotCopiedAfterTheOtherReplicasTimeOut() {
        timeOutOtherReplicasAfterMissedUpdate(voters.get(2));
        assertThat(spareMachines)
                .allMatch(machine ->
                        cluster.listStoredRows(machine, Shipments.TABLE).isEmpty());

        voters.subList(0, 2).forEach(Machine::start);

        assertHealsWithUpdate();
    }

    @Test
    void secondCopyDoesNotWaitForTheViewsOfAnEarlierMove() {
        List<Long> spareIds =
                spareMachines.stream().map(ClusterFixtures::getNodeId).toList();
        cluster.getCluster()
                .getNetwork()
                .setFilter((_, receiverId, channel, _) ->
                        List.of(Channel.PEER_COPY, Channel.FEED_SOURCE, Channel.FEED_SUBSCRIBER)
                                        .contains(channel)
                                && spareIds.contains(receiverId));
        voters.getFirst().retire();
        cluster.runFor(Duration.ofSeconds(50));
        cluster.waitUntil(
                "the first copy awaits its views",
                () -> getPlacement().move() != null && getPlacement().move().step() == ReplicaMove.Step.COPYING_VIEWS);
        Machine firstTarget = findMachine(cluster, getPlacement().move().targetId());
        cluster.runFor(Duration.ofSeconds(5));

        voters.subList(1, 3).forEach(Machine::crash);
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(isSuccessful(cluster, startUpdate(firstTarget)))
                .as("write beside two dead replicas")
                .isTrue();
        dropRaftMessagesTo();
        cluster.runFor(Duration.ofMinutes(6)); // A peer copy waits five minutes for its peers.
        assertThat(cluster.listStoredRows(firstTarget, DRIVER_VIEW)).hasSize(ROW_COUNT);
        assertViewReadsSucceedFor(firstTarget, 1);
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 2", "1, 2, 0", "0, 2, 1"})
    void secondCopyStartsIfTheTwoLiveReplicasHaveNoLink(int firstSlot, int secondSlot, int deadSlot) {
        voters.get(deadSlot).retire();
        cluster.getCluster()
                .getNetwork()
                .partition(
                        List.of(voters.get(firstSlot).getAddress()),
                        List.of(voters.get(secondSlot).getAddress()));
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(isSuccessful(cluster, startUpdate(voters.get(3))))
                .as("write beside a broken link")
                .isTrue();
    }

    @Test
    void secondCopyStartsIfTheLinkOfTheTwoLiveReplicasFlaps() {
        List<Long> replicaIds = getPlacement().replicas();
        voters.get(2).retire();
        cluster.runFor(Duration.ofSeconds(5));

        var network = cluster.getCluster().getNetwork();
        for (int cycle = 0; cycle < 6; cycle++) {
            network.partition(
                    List.of(voters.get(0).getAddress()), List.of(voters.get(1).getAddress()));
            cluster.runFor(Duration.ofMillis(2500));
            network.healPartitions();
            cluster.runFor(Duration.ofMillis(1500));
        }

        assertThat(getPlacement().replicas()).as("replicas before the timeout").isNotEqualTo(replicaIds);
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 1300, 1600, 1900, 2200})
    void shortPauseOfASecondReplicaStartsNoCopy(int pauseMillis) {
        List<Long> replicaIds = getPlacement().replicas();
        voters.get(2).retire();
        cluster.runFor(Duration.ofSeconds(5));

        voters.get(1).getProcess().pause();
        cluster.runFor(Duration.ofMillis(pauseMillis));
        voters.get(1).getProcess().resume();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(getPlacement().replicas()).as("replicas before the timeout").isEqualTo(replicaIds);
        assertThat(getPlacement().move()).isNull();
    }

    @Test
    void operatorCanKeepASurvivorThatMissedAnUpdate() {
        Machine survivor = voters.get(2);
        timeOutOtherReplicasAfterMissedUpdate(survivor);

        var override = new MetadataCommand.OverrideRange(0, 0, getNodeId(survivor), true);
        cluster.waitFor(cluster.call(survivor, node -> node.getMetadataService().submit(override)));
        cluster.runFor(Duration.ofSeconds(30));

        assertViewReadsSucceedFor(survivor, 1);
        assertThat(isSuccessful(cluster, startUpdate(survivor))).isTrue();
    }

    @Test
    void refusesAWriteUnlessTwoReplicasHaveDiskSpace() {
        voters.subList(1, 3).forEach(machine -> machine.setFreeDiskBytes(() -> FULL_DISK_FREE_BYTES));
        cluster.runFor(Duration.ofSeconds(10));

        assertThatThrownBy(() -> cluster.waitFor(startUpdate(voters.getFirst())))
                .hasMessageContaining("is full");
        cluster.waitFor(cluster.startWrite(voters.getFirst(), 1, List.of(new RowOperation.DeleteRow(List.of()))));

        voters.get(1).setFreeDiskBytes(() -> 1L << 40);
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(isSuccessful(cluster, startUpdate(voters.getFirst()))).isTrue();
    }

    private void timeOutOtherReplicasAfterMissedUpdate(Machine survivor) {
        dropChainReports();
        survivor.skipWrite();
        cluster.runFor(Duration.ofMillis(100));
        cluster.waitFor(startUpdate(voters.getFirst()));
        cluster.runFor(Duration.ofMillis(300));
        voters.subList(0, 2).forEach(Machine::crash);
        dropRaftMessagesTo();

        cluster.runFor(Duration.ofMinutes(2));
        assertThat(cluster.getCluster().getLatestMetadata().countActiveMembers())
                .isEqualTo(5);
        assertThat(listFailedReads(cluster, survivor, Shipments.TABLE)).isNotEmpty();
    }

    private CompletableFuture<?> startWrite(RowOperation operation, WriteTimestamp timestamp) {
        var write = new PartitionWrite(
                Shipments.TABLE.id(),
                voters.getFirst().getMetadata().schema().version(),
                List.of(Values.encodeInt(0)),
                List.of(operation),
                timestamp,
                true);
        return cluster.call(voters.getFirst(), node -> node.getDatabase().write(write));
    }

    private void dropChainReports() {
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.CHAIN);
    }

    private RangePlacement getPlacement() {
        return cluster.getCluster().getLatestMetadata().ranges().getFirst();
    }

    private void writeBeyondLogSize() {
        for (int round = 0; round < 40; round++) {
            cluster.writeRows(voters.getFirst(), ROW_COUNT, 1, 4000);
        }
        cluster.runFor(Duration.ofSeconds(3));
    }

    private void prohibitCopies() {
        spareMachines.forEach(machine -> machine.setDiskUsage(new DiskUsage(0, 0)));
        cluster.runFor(Duration.ofSeconds(20));
    }

    private void dropRaftMessagesTo(Machine... machines) {
        List<Long> nodeIds = Stream.of(machines).map(ClusterFixtures::getNodeId).toList();
        cluster.getCluster()
                .getNetwork()
                .setFilter((_, receiverId, channel, _) -> channel == Channel.RAFT && nodeIds.contains(receiverId));
    }

    private CompletableFuture<Void> startUpdate(Machine coordinator) {
        return cluster.startWrite(coordinator, 0, List.of(ShipmentCluster.createUpsert(0, 2, 10)));
    }

    private void assertViewReadsSucceedFor(Machine coordinator, int seconds) {
        for (int second = 0; second < seconds; second++) {
            assertThat(listFailedReads(cluster, coordinator, DRIVER_VIEW))
                    .as("after %d s", second)
                    .isEmpty();
            cluster.runFor(Duration.ofSeconds(1));
        }
    }

    private void assertHealsWithUpdate() {
        cluster.runFor(Duration.ofSeconds(10));
        cluster.waitUntilHealthy();
        cluster.assertConvergence(ROW_COUNT);
        assertThat(listDrivers(cluster.listRows(Shipments.TABLE))).containsExactlyInAnyOrder(2, 1, 1, 1);
    }

    private void assertOnlyReplaced(Machine machine) {
        assertThat(cluster.getMachines())
                .filteredOn(other -> cluster.getCounter(other, Counter.DRIFTED_BASE_REPLICAS) > 0)
                .containsExactly(machine);
    }

    private static List<Integer> listDrivers(List<ModelRow> rows) {
        return ShipmentCluster.listValues(rows, Shipments.DRIVER);
    }
}
