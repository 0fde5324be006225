package io.rangeview.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine is reverted to a snapshot of its running node. {@link GroupHistory} fails if two replicas apply different entries. */
final class MemorySnapshotTest {
    static LongStream listSeeds() {
        return LongStream.range(0, 60);
    }

    /** The reverted node is a leader or a follower. The other holders of its later entries are down when it resumes. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsTheEntriesThatWereCommittedAfterTheSnapshot(long seed) {
        TestCluster cluster = createCluster(seed, seed % 2 == 0 ? 3 : 5);
        SplittableRandom random = cluster.simulator.getRandom();
        List<TestNode> others = new ArrayList<>(cluster.nodes);
        Collections.shuffle(others, random);
        TestNode reverted = others.removeFirst();
        others.sort(Comparator.comparing(node -> node.getReplica(0).group.isLeader()));
        List<TestNode> laggingNodes = others.subList(0, others.size() / 2);
        List<TestNode> currentNodes = others.subList(others.size() / 2, others.size());
        laggingNodes.forEach(node -> node.getReplica(0).group.setEligibleForLeadership(false));
        laggingNodes.forEach(node -> cluster.network.partition(List.of(node.address), List.of(reverted.address)));
        TestNode continuation = replaceByContinuation(cluster, reverted);
        laggingNodes.forEach(node -> cluster.network.isolate(node.address));
        cluster.commitCommands(0, 1 + random.nextInt(5));
        continuation.process.cutPower();
        currentNodes.forEach(node -> node.process.cutPower());
        cluster.runForMillis(random.nextLong(1000, 8000));
        cluster.nodes.set(cluster.nodes.indexOf(continuation), reverted);

        reverted.process.revertToSnapshot(true);
        reverted.getReplica(0).group.propose(new byte[] {1});
        cluster.runForMillis(random.nextLong(3000));
        cluster.network.healPartitions();

        cluster.runForMillis(10_000);

        assertThat(cluster.findLeader(0)).as("leader without the current nodes").isNull();
        currentNodes.forEach(TestNode::start);
        cluster.commitCommands(0, 3);
        cluster.waitUntilApplied(0);
    }

    @Test
    void peerThatHasSeenTheNodeFurtherStopsItAlthoughItsClocksWereAdvanced() {
        TestCluster cluster = createCluster(1, 3);
        TestNode reverted = cluster.nodes.getLast();
        TestNode continuation = replaceByContinuation(cluster, reverted);
        cluster.commitCommands(0, 10);
        continuation.process.cutPower();

        reverted.process.revertToSnapshot(false);
        cluster.runForMillis(2000);

        assertThat(reverted.oldDiskReason).contains("old copy");
    }

    /** Either the hypervisor advances the monotonic clock, or it reverts the clocks of both reachable voters. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @ExpectedFailure(message = "[all replicas apply the same entry at index 3]")
    void revertWithoutAClockDifferenceElectsNoLeader(boolean areBothReverted) {
        TestCluster cluster = createCluster(1, 3);
        TestNode leader = cluster.nodes.getFirst();
        TestNode lagging = cluster.nodes.get(1);
        TestNode reverted = cluster.nodes.getLast();
        cluster.network.partition(List.of(lagging.address), List.of(reverted.address));
        TestNode continuation = replaceByContinuation(cluster, reverted);
        cluster.network.isolate(lagging.address);
        if (areBothReverted) {
            lagging.process.takeSnapshot();
        }
        cluster.commitCommands(0, 5);
        continuation.process.cutPower();
        leader.process.cutPower();
        cluster.runForMillis(5000);
        cluster.nodes.set(cluster.nodes.indexOf(continuation), reverted);

        reverted.process.revertToSnapshot(areBothReverted);
        if (areBothReverted) {
            lagging.process.revertToSnapshot(true);
        }
        cluster.network.healPartitions();
        cluster.runForMillis(10_000);

        assertThat(cluster.findLeader(0)).as("leader without the current nodes").isNull();
    }

    @Test
    void suspendedLeaderLosesNoEntryAndIsVerifiedAgain() {
        TestCluster cluster = createCluster(1, 3);
        TestNode leader = cluster.nodes.getFirst();
        cluster.proposeCommand(0, 100);
        leader.process.takeSnapshot();
        cluster.runForMillis(2000);
        cluster.commitCommands(0, 3);

        leader.process.revertToSnapshot(true);
        cluster.runForMillis(1000);
        cluster.nodes.get(1).process.cutPower();

        assertThat(cluster.tryCommit(0, Duration.ofSeconds(10))).isTrue();
    }

    @Test
    void revertedLeaderSendsNoNewEntryAndDropsIt() {
        TestCluster cluster = createCluster(1, 3);
        TestNode leader = cluster.nodes.getFirst();
        RaftGroup group = leader.getReplica(0).group;
        long lastIndex = group.getLastIndex();
        leader.process.takeSnapshot();
        cluster.nodes.get(1).process.cutPower();
        cluster.runForMillis(6000);

        leader.process.revertToSnapshot(true);
        assertThat(group.propose(new byte[] {1})).isEqualTo(lastIndex + 1);
        cluster.runForMillis(3000);

        assertThat(cluster.listReplicas(0))
                .extracting(replica -> replica.group.getLastIndex())
                .containsExactly(lastIndex, lastIndex);
    }

    @Test
    void pausedProcessStillCountsAfterTheLeaderHasDied() {
        TestCluster cluster = createCluster(1, 3);
        TestNode paused = cluster.nodes.getLast();
        paused.process.pause();
        cluster.nodes.getFirst().process.cutPower();
        cluster.runForMillis(20_000);

        paused.process.resume();

        assertThat(cluster.tryCommit(0, Duration.ofSeconds(10))).isTrue();
    }

    private static TestCluster createCluster(long seed, int nodeCount) {
        TestCluster cluster = TestCluster.createWithOneGroup(seed, nodeCount);
        cluster.runForMillis(200);
        return cluster;
    }

    private static TestNode replaceByContinuation(TestCluster cluster, TestNode node) {
        TestNode continuation = node.takeSnapshot();
        cluster.nodes.set(cluster.nodes.indexOf(node), continuation);
        // The real machine would have stayed verified.
        cluster.waitUntil(
                "the continuation is verified",
                () -> continuation.getReplica(0).group.isVerified());
        return continuation;
    }
}
