package io.rangeview.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Nodes 1 to 3 are full voters, 4 and 5 are witnesses, and 6 is the learner that replaces node 2. {@link SimulatedReplica} checks at each flush that two
 * full replicas have synced what is acknowledged, and that two with snapshots hold what a witness releases.
 */
class ReplacementLoggingTest {
    private static final long FIRST_SEED = Long.getLong("raft.seed", 1);
    private static final long SEED_COUNT = Long.getLong("raft.seedCount", 200);
    private static final List<Long> WITNESS_IDS = List.of(4L, 5L);
    private static final long LEARNER_ID = 6;

    private SimulatedGroup group;
    private long sharedIndex;

    @Test
    void learnerWithoutASnapshotCountsForAcknowledgementsAndNotForWitnesses() {
        startReplacement(1);

        runCommands(2000);

        RaftNode leader = group.getNode(1);
        assertThat(leader.hasLoggingReplacement()).isTrue();
        assertThat(leader.computeRedundantIndex()).isGreaterThan(sharedIndex + 10);
        assertThat(group.getNode(LEARNER_ID).getBaseIndex()).isEqualTo(sharedIndex);
        assertThat(group.getReplica(LEARNER_ID).getRestoredSnapshotCount()).isZero();
        assertThat(group.getNode(4).computeReleasableIndex(0)).isLessThanOrEqualTo(sharedIndex);
    }

    @Test
    void acknowledgesNothingWhileTheLearnerIsCutOff() {
        startReplacement(1);
        runCommands(1000);
        group.isolateNode(LEARNER_ID);
        group.runFor(100);
        long redundantIndex = group.getNode(1).computeRedundantIndex();

        runCommands(1000);

        assertThat(group.getNode(1).hasLoggingReplacement()).isFalse();
        assertThat(group.getNode(1).computeRedundantIndex()).isEqualTo(redundantIndex);
    }

    @Test
    void returningVoterGetsEveryAcknowledgedEntryAfterTheLeaderIsLost() {
        startReplacement(1);
        runCommands(2000);
        long acknowledgedIndex = group.getNode(1).computeRedundantIndex();
        List.of(1L, 4L, 5L).forEach(nodeId -> group.getReplica(nodeId).compactLog(0));

        group.getReplica(1).crash();
        group.getReplica(2).start();
        group.getReplica(3).start();
        group.lostNodeIds.add(1L);

        group.runUntil(
                "the acknowledged entries",
                20_000,
                () -> group.getReplica(2).getApplied().index() >= acknowledgedIndex);
    }

    @Test
    void staysSafeAndRecoversUnderRandomFaults() {
        long loggingCount = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            startReplacement(seed);
            SplittableRandom random = new SplittableRandom(seed);
            for (int step = 0; step < 40; step++) {
                assertThatCode(() -> runStep(random)).as("seed %d", seed).doesNotThrowAnyException();
                SimulatedReplica leader = group.findLeader();
                loggingCount += leader != null && leader.getNode().hasLoggingReplacement() ? 1 : 0;
            }
            group.healNetwork();
            group.faultProbability = 0;
            group.areSnapshotsDelayed = false;
            group.replicas.stream().filter(replica -> !replica.isRunning()).forEach(SimulatedReplica::start);
            long commitIndex = group.checker.getHighestCommitIndex();
            runCommands(15_000);
            assertThat(group.getReplica(LEARNER_ID).getApplied().index())
                    .as("seed %d", seed)
                    .isGreaterThan(commitIndex);
        }
        assertThat(loggingCount).isGreaterThan(5 * SEED_COUNT);
    }

    private void runStep(SplittableRandom random) {
        SimulatedReplica replica = group.replicas.get(random.nextInt(group.replicas.size()));
        switch (random.nextInt(12)) {
            case 0 -> {
                if (replica.isRunning()) {
                    group.restartNodes(replica.id);
                }
            }
            case 1 -> group.isolateNode(replica.id);
            case 2, 3, 4 -> group.healNetwork();
            case 5 -> {
                group.faultProbability = random.nextBoolean() ? 0 : random.nextDouble(0.1);
                group.maxSyncMillis = random.nextInt(1, 100);
            }
            case 6 -> group.areSnapshotsDelayed = random.nextInt(3) > 0;
            case 7 -> {
                if (!replica.isRunning() && random.nextInt(3) == 0) {
                    replica.start();
                }
            }
            default ->
                group.replicas.stream().filter(SimulatedReplica::isRunning).forEach(other -> other.compactLog(0));
        }
        runCommands(random.nextInt(1000));
    }

    private void startReplacement(long seed) {
        group = new SimulatedGroup(seed, 5, 6, WITNESS_IDS, RaftOptions.DEFAULT);
        group.areSnapshotsDelayed = true;
        group.tryCommit(2000);
        sharedIndex = group.findLeader().getNode().computeRedundantIndex();
        group.getReplica(2).crash();
        group.getReplica(3).crash();
        group.tryCommit(1000);
        Membership target = new Membership(1, List.of(1L, 2L, 3L, 4L, 5L), List.of(), List.of(LEARNER_ID))
                .withWitnesses(WITNESS_IDS);
        group.getReplica(1).handleInput(node -> {
            node.changeMembership(target);
            node.setReplacementLogStart(sharedIndex);
        });
        group.filter = (_, recipientId, message) -> recipientId != LEARNER_ID || !(message instanceof Message.Append);
        group.runFor(500);
        group.filter = (_, _, _) -> true;
    }

    private void runCommands(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 50) {
            for (SimulatedReplica replica : group.replicas) {
                replica.handleInput(node -> node.setReplacementLogStart(sharedIndex));
                group.proposeCommands(replica, 1);
            }
            group.runFor(50);
        }
    }
}
