package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.coordinator.Database;
import io.rangeview.flow.NodePhase;
import io.rangeview.node.Node;
import io.rangeview.request.RequestException;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which work a node takes while it starts, stops, is cut off or returns. All times are simulated. */
final class NodeReturnTest {
    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 32);
    private final SimulatedNetwork network = cluster.getCluster().getNetwork();
    private final Machine peer = cluster.getMachine(0);
    private final Machine machine = cluster.getMachine(2);
    private long initialLeaderCount;

    @BeforeEach
    void createView() {
        cluster.createView(DRIVER_VIEW);
        cluster.runFor(Duration.ofSeconds(5));
        initialLeaderCount = countLeaderships(machine);
        assertThat(initialLeaderCount).isGreaterThanOrEqualTo(10);
    }

    @Test
    void takesLeadershipsAndThenClientsGraduallyAfterARestartUnderLoad() {
        sendWrites(0);
        machine.setCompilerBusy(true);
        restartMachine();
        CompletableFuture<Void> readiness = cluster.call(machine, Node::awaitClientReadiness);

        cluster.runFor(Duration.ofSeconds(6));
        assertThat(getPhase(machine)).isEqualTo(NodePhase.WARMING_UP);
        assertThat(countLeaderships(machine)).isZero();
        assertThat(readiness).isNotDone();

        machine.setCompilerBusy(false);
        cluster.waitFor(readiness);
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(countLeaderships(machine)).isStrictlyBetween(0L, initialLeaderCount);
        assertThat(getPhase(machine)).isEqualTo(NodePhase.WARMING_UP);

        cluster.runFor(Duration.ofSeconds(4));
        assertThat(countLeaderships(machine)).isEqualTo(initialLeaderCount);
        assertThat(getPhase(machine)).isEqualTo(NodePhase.SERVING);
    }

    @Test
    void givesANewNodeItsLeadershipsGradually() {
        sendWrites(0);
        Machine newMachine = cluster.getCluster().addMachine();
        newMachine.setCompilerBusy(true);
        newMachine.start();
        cluster.runFor(Duration.ofSeconds(8));
        assertThat(cluster.getStatus(newMachine).replicas()).hasSizeGreaterThanOrEqualTo(16);
        long earlyLeaderCount = countLeaderships(newMachine);

        newMachine.setCompilerBusy(false);
        cluster.runFor(Duration.ofSeconds(8));

        assertThat(2 * earlyLeaderCount).isLessThan(countLeaderships(newMachine));
    }

    @Test
    void skipsTheWarmUpWithoutLoad() {
        machine.setCompilerBusy(true);
        restartMachine();
        CompletableFuture<Void> readiness = cluster.call(machine, Node::awaitClientReadiness);
        cluster.runFor(Duration.ofMillis(500));

        assertThat(readiness).isDone();
        assertThat(getPhase(machine)).isEqualTo(NodePhase.SERVING);
    }

    @Test
    void takesClientsDuringTheWarmUpOnceAnotherNodeDies() {
        sendWrites(0);
        machine.setCompilerBusy(true);
        restartMachine();
        CompletableFuture<Void> readiness = cluster.call(machine, Node::awaitClientReadiness);
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(readiness).isNotDone();

        cluster.getMachine(1).getProcess().kill();
        cluster.runFor(Duration.ofMillis(300));

        assertThat(readiness).isDone();
    }

    @Test
    void firstNodeOfARestartedClusterTakesNoClientsBeforeItsReplay() {
        cluster.waitFor(CompletableFuture.allOf(
                IntStream.range(0, 1_000).mapToObj(_ -> startWrite(peer, 1)).toArray(CompletableFuture<?>[]::new)));
        cluster.getMachines().forEach(each -> each.getProcess().kill());
        machine.start();
        cluster.waitUntil("the node has started", machine::isRunning);
        CompletableFuture<Void> readiness = cluster.call(machine, Node::awaitClientReadiness);
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(readiness).isNotDone();

        peer.start();
        cluster.getMachine(1).start();
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(readiness).isDone();
    }

    @Test
    void restartedClusterTakesClientsOnceAllNodesHaveReplayed() {
        cluster.waitFor(CompletableFuture.allOf(
                IntStream.range(0, 1_000).mapToObj(_ -> startWrite(peer, 1)).toArray(CompletableFuture<?>[]::new)));
        cluster.getMachines().forEach(each -> each.getProcess().kill());
        machine.start();
        cluster.runFor(Duration.ofSeconds(5));
        peer.start();
        cluster.getMachine(1).start();
        cluster.getMachine(1)
                .getProcess()
                .setWorkerDelayNanos(Duration.ofMillis(200).toNanos());

        cluster.waitFor(cluster.call(machine, Node::awaitClientReadiness));

        assertThat(cluster.getMachines()).extracting(this::getPhase).doesNotContain(NodePhase.REPLAYING);
    }

    @Test
    void tellsItsPeersThatItIsStopping() {
        cluster.waitFor(cluster.call(machine, Node::handOverLeadership));

        assertThat(getPhase(machine)).isEqualTo(NodePhase.STOPPING);
    }

    @Test
    void refusesWritesAtOnceWithoutAMajorityAndStillReadsItsViews() {
        network.isolate(machine.getAddress());
        cluster.runFor(Duration.ofMillis(1400));

        assertRefusedAtOnce(startWrite(machine, 1));
        cluster.runFor(Duration.ofSeconds(4));
        assertThat(cluster.waitFor(cluster.startRead(machine, DRIVER_VIEW, 0, false)))
                .isNotNull();

        cluster.runFor(Duration.ofSeconds(4));
        assertRefusedAtOnce(cluster.startRead(machine, DRIVER_VIEW, 0, false));
    }

    @Test
    void sendsNoWriteWhileAllPeersAreSilentSoThatItCanBeRefused() {
        network.isolate(machine.getAddress());
        cluster.runFor(Duration.ofMillis(550));
        CompletableFuture<Void> write = startWrite(machine, 1);
        cluster.runFor(Duration.ofMillis(950));

        assertRefusedAtOnce(write);
    }

    @Test
    void writeThatSearchesForALeaderContinuesAfterItsNodeBecomesUnreachable() {
        network.setFilter((_, _, channel, _) -> channel == Channel.RAFT);
        cluster.runFor(Duration.ofMillis(1200));
        network.isolate(machine.getAddress());
        cluster.runFor(Duration.ofMillis(700));
        List<CompletableFuture<Void>> writes =
                IntStream.range(0, 16).mapToObj(id -> startWrite(peer, id)).toList();
        cluster.runFor(Duration.ofMillis(20));
        network.setFilter((_, _, channel, _) -> channel == Channel.LEADERS);
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(writes).allSatisfy(write -> assertThat(write).isCompleted());
    }

    @Test
    void sendsTheHeldWritesAfterAShortSilence() {
        network.isolate(machine.getAddress());
        cluster.runFor(Duration.ofMillis(550));
        CompletableFuture<Void> write = startWrite(machine, 1);
        cluster.runFor(Duration.ofMillis(20));
        network.healPartitions();

        cluster.waitFor(write);
        assertThat(write).isCompleted();
    }

    @Test
    void refusesWritesWhileItsLinksFlap() {
        for (int cycle = 0; cycle < 2; cycle++) {
            isolateMachine(Duration.ofSeconds(3));
            cluster.runFor(Duration.ofSeconds(1));
        }
        assertThat(getDatabase(machine).isReachable(peer.getDisk().getNodeId())).isTrue();
        assertRefusedAtOnce(startWrite(machine, 1));

        cluster.runFor(Duration.ofSeconds(3));
        cluster.waitFor(startWrite(machine, 1));
    }

    @Test
    void testsALinkWithALargeMessageWhenItReturnsAndAfterwards() {
        List<Integer> messageSizes = new ArrayList<>();
        isolateMachine(Duration.ofSeconds(3));
        network.setFilter((_, _, channel, bytes) -> {
            if (channel == Channel.HEALTH) {
                messageSizes.add(bytes.length);
            }
            return false;
        });
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(messageSizes.getFirst()).isGreaterThan(1_500);

        messageSizes.clear();
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(messageSizes)
                .as("sizes of later pings and replies")
                .anyMatch(size -> size > 1_500)
                .anyMatch(size -> size < 100);
    }

    @Test
    void refusesWritesUntilItsReturnedLinksHavePassedTheLargeMessage() {
        isolateMachine(Duration.ofSeconds(3));
        network.blockChannel(Channel.HEALTH);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(getDatabase(machine).isReachable(peer.getDisk().getNodeId())).isTrue();
        assertRefusedAtOnce(startWrite(machine, 1));
    }

    @Test
    void servesAtOnceAfterAllLinksHaveFlapped() {
        for (int cycle = 0; cycle < 2; cycle++) {
            network.isolate(peer.getAddress());
            isolateMachine(Duration.ofSeconds(3));
            cluster.runFor(Duration.ofSeconds(1));
        }
        List<CompletableFuture<Void>> writes =
                cluster.getMachines().stream().map(each -> startWrite(each, 1)).toList();
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(writes).allSatisfy(write -> assertThat(write).isCompleted());
    }

    @Test
    void takesNoLeadershipForAWhileAfterItsSecondPartition() {
        isolateMachine(Duration.ofSeconds(12));
        cluster.runFor(Duration.ofSeconds(7));
        assertThat(countLeaderships(machine)).isEqualTo(initialLeaderCount);

        isolateMachine(Duration.ofSeconds(12));
        cluster.runFor(Duration.ofSeconds(9));
        assertThat(countLeaderships(machine)).isZero();
        assertThat(getDatabase(machine).defersConnections()).isFalse();

        cluster.runFor(Duration.ofSeconds(7));
        assertThat(countLeaderships(machine)).isEqualTo(initialLeaderCount);
    }

    @Test
    void defersConnectionsForLongerThanItWasPaused() {
        pauseMachines(List.of(machine));
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(getDatabase(machine).defersConnections()).isTrue();
        assertThat(countLeaderships(machine)).isZero();

        cluster.runFor(Duration.ofSeconds(2));
        assertThat(getDatabase(machine).defersConnections()).isFalse();
    }

    @Test
    void majorityAcceptsConnectionsAfterAPauseOfAllNodes() {
        pauseMachines(cluster.getMachines());
        cluster.runFor(Duration.ofMillis(1200));

        assertThat(cluster.getMachines())
                .filteredOn(each -> getDatabase(each).defersConnections())
                .hasSizeLessThanOrEqualTo(1);
    }

    private void assertRefusedAtOnce(CompletableFuture<?> request) {
        cluster.runFor(Duration.ofMillis(60));
        assertThat(request).isCompletedExceptionally();
        assertThat(request.exceptionNow())
                .isInstanceOfSatisfying(
                        RequestException.class,
                        failure -> assertThat(failure.getKind()).isEqualTo(RequestException.Kind.UNAVAILABLE));
    }

    private void isolateMachine(Duration duration) {
        network.isolate(machine.getAddress());
        cluster.runFor(duration);
        network.healPartitions();
    }

    private void pauseMachines(List<Machine> machines) {
        machines.forEach(each -> each.getProcess().pause());
        cluster.runFor(Duration.ofSeconds(4));
        machines.forEach(each -> each.getProcess().resume());
    }

    private void restartMachine() {
        cluster.waitFor(cluster.call(machine, Node::handOverLeadership));
        machine.getProcess().kill();
        machine.start();
        cluster.waitUntil("the node has started", machine::isRunning);
        cluster.waitFor(cluster.call(machine, Node::awaitReplay));
    }

    /** Sends 3,000 writes a second until the test ends. */
    private void sendWrites(int batchNumber) {
        for (int index = 0; index < 30; index++) {
            var _ = startWrite(peer, (30 * batchNumber + index) % 1_000);
        }
        cluster.getSimulator().schedule(Duration.ofMillis(10).toNanos(), () -> sendWrites(batchNumber + 1));
    }

    private CompletableFuture<Void> startWrite(Machine coordinator, int id) {
        return cluster.startWrite(coordinator, id, List.of(createUpsert(0, 1, 10)));
    }

    private long countLeaderships(Machine leader) {
        return cluster.getStatus(leader).replicas().stream()
                .filter(replica -> replica.leaderId() == leader.getDisk().getNodeId())
                .count();
    }

    private NodePhase getPhase(Machine subject) {
        return getDatabase(peer).getPhase(subject.getDisk().getNodeId());
    }

    private Database getDatabase(Machine owner) {
        return cluster.waitFor(cluster.call(owner, node -> CompletableFuture.completedFuture(node.getDatabase())));
    }
}
