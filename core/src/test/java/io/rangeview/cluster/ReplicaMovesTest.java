package io.rangeview.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.cluster.MetadataCommand.RemoveNode;
import io.rangeview.cluster.placement.PlacementAssertions;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Membership;
import io.rangeview.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ReplicaMovesTest {
    /** {@code -Drangeview.cluster.seeds=N} runs more seeds of the randomized tests. */
    private static final int SEED_COUNT = Integer.getInteger("rangeview.cluster.seeds", 4);

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, SEED_COUNT);
    }

    @Test
    void growsFromOneNodeToSixAndSurvivesTheFounder() {
        SimulatedCluster cluster = new SimulatedCluster(1, 1);
        for (int nodeCount = 2; nodeCount <= 6; nodeCount++) {
            cluster.addNode();
            cluster.waitUntilStable(nodeCount);
        }
        assertEvenlyPlaced(cluster);
        cluster.killNode(0);
        cluster.waitUntilStable(5);
        assertEvenlyPlaced(cluster);
    }

    @Test
    void tellsARemovedNodeWhetherItWasAlive() {
        SimulatedCluster cluster = new SimulatedCluster(2, 6);
        SimulatedMember founder = cluster.getNode(0);
        assertThat(cluster.waitForResult(founder.getService().submit(new RemoveNode(founder.getNodeId())))
                        .isAccepted())
                .isTrue();
        assertThat(cluster.waitForResult(founder.getService().getRemoval()).wasAlive())
                .isTrue();
        cluster.killNode(0);
        cluster.waitUntilStable(5);

        cluster.killNode(4);
        cluster.waitUntilStable(4);
        cluster.restartNode(4);
        assertThat(cluster.waitForResult(cluster.getNode(4).getService().getRemoval())
                        .wasAlive())
                .isFalse();
    }

    @Test
    void replacesEveryDiskOfThreeNodesInTurn() {
        SimulatedCluster cluster = new SimulatedCluster(3, 3);
        for (int index = 0; index < 3; index++) {
            cluster.restartWithEmptyDisk(index);
            cluster.waitUntilStable(3);
        }
        assertThat(cluster.getNewestMetadata().removedNodes()).hasSize(3);
        assertEvenlyPlaced(cluster);
    }

    @Test
    void movesNothingDuringARackOutageAndReturnsLeadershipAfterIt() {
        SimulatedCluster cluster = new SimulatedCluster(4, 6);
        List<RangePlacement> ranges = cluster.getNewestMetadata().ranges();
        cluster.killNode(0);
        cluster.killNode(3);
        cluster.getSimulator().runFor(SimulatedCluster.NODE_DOWN_TIMEOUT.multipliedBy(3));
        cluster.restartNode(0);
        cluster.restartNode(3);
        cluster.waitUntilStable(6);
        assertThat(cluster.getNewestMetadata().ranges()).isEqualTo(ranges);
    }

    @ParameterizedTest
    @CsvSource({"COPYING, true", "COPYING, false", "PROMOTING, true", "PROMOTING, false"})
    void convergesWhenTheTargetOrTheSourceDiesInAStep(ReplicaMove.Step step, boolean isTargetKilled) {
        SimulatedCluster cluster = new SimulatedCluster(5, 3);
        cluster.addNode();
        cluster.getSimulator()
                .waitUntil(
                        "a move is " + step,
                        Duration.ofSeconds(30),
                        () -> cluster.getNewestMetadata().ranges().stream()
                                .anyMatch(placement -> placement.move() != null
                                        && placement.move().step() == step));
        cluster.killNode(isTargetKilled ? 3 : 0);
        cluster.waitUntilStable(3);
        assertEvenlyPlaced(cluster);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void convergesAfterRandomFaultsDuringMoves(long seed) {
        SimulatedCluster cluster = new SimulatedCluster(seed, 4);
        RandomGenerator random = cluster.getSimulator().getRandom();
        cluster.getNetwork().setLossProbability(0.01);
        cluster.getNetwork().setDuplicationProbability(0.02);
        int nodeCount = 4;
        for (int round = 0; round < 8; round++) {
            if (nodeCount < 7 && random.nextBoolean()) {
                cluster.addNode();
                nodeCount++;
            } else {
                long nodeId = cluster.getNode(random.nextInt(nodeCount)).getNodeId();
                CompletableFuture<CommandResult> _ =
                        cluster.getNode(random.nextInt(nodeCount)).getService().submit(new RemoveNode(nodeId));
            }
            cluster.getSimulator().runFor(Duration.ofMillis(random.nextInt(700)));
            injectFault(cluster, random.nextInt(nodeCount), random);
            replaceRemovedNodes(cluster, nodeCount);
        }
        cluster.getNetwork().setLossProbability(0);
        cluster.getSimulator().runFor(Duration.ofSeconds(30));
        replaceRemovedNodes(cluster, nodeCount);
        int expectedCount = nodeCount;
        cluster.waitUntil("no node is leaving", () -> {
            replaceRemovedNodes(cluster, expectedCount);
            return cluster.getNewestMetadata().members().stream().allMatch(Member::isActive);
        });
        cluster.getSimulator().runFor(Duration.ofSeconds(3));
        replaceRemovedNodes(cluster, nodeCount);
        cluster.waitUntilStable(nodeCount);
    }

    @Test
    void historyDetectsDivergenceAndTheDeletionOfAVoter() {
        RangeHistory history = new RangeHistory();
        AppliedPosition position = new AppliedPosition(5, 1, Membership.ofVoters(1, List.of(1L, 2L)));
        history.recordApplied(0, new CountingReplica.State(0, position, 3));
        assertThatThrownBy(() -> history.recordApplied(0, new CountingReplica.State(0, position, 2)))
                .isInstanceOf(AssertionError.class);
        RangePlacement placement = new RangePlacement(2, 0, List.of(1L), List.of(), null);
        assertThatThrownBy(() -> history.recordDeletion(0, placement, 2)).isInstanceOf(AssertionError.class);
    }

    /** Takes one node out of service for up to one and a half times {@code node_down_timeout}. */
    private static void injectFault(SimulatedCluster cluster, int index, RandomGenerator random) {
        SimulatedProcess process = cluster.getNode(index).getProcess();
        int faultKind = random.nextInt(4);
        switch (faultKind) {
            case 0 -> process.kill();
            case 1 -> process.cutPower();
            case 2 -> process.pause();
            default -> cluster.getNetwork().isolate(process.getAddress());
        }
        cluster.getSimulator().runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 2_000 : 15_000)));
        cluster.getNetwork().healPartitions();
        if (process.isAlive()) {
            process.resume();
        } else {
            cluster.restartNode(index);
        }
    }

    private static void replaceRemovedNodes(SimulatedCluster cluster, int nodeCount) {
        for (int index = 0; index < nodeCount; index++) {
            if (cluster.getNode(index).getService().getRemoval().isDone()) {
                cluster.restartWithEmptyDisk(index);
            }
        }
    }

    private static void assertEvenlyPlaced(SimulatedCluster cluster) {
        PlacementAssertions.assertSlotsAreRacks(cluster.getNewestMetadata(), "rack-0", "rack-1", "rack-2");
        PlacementAssertions.assertBalanced(cluster.getNewestMetadata());
    }
}
