package io.rangeview.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections of a three-voter group whose first leader is node 1. */
class ElectionTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void handsOverAfterIneligibleReplicaWithMostRecentLogWins(long seed) {
        SimulatedGroup group = startGroup(seed);
        group.getReplica(2).setEligible(false);
        group.isolateNode(3);
        commitCommand(group);
        group.getReplica(1).crash();
        group.healNetwork();
        group.runUntil("node 3 to lead", 1500, () -> group.getNode(3).isLeader());
        commitCommand(group);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void electsEligibleReplicaDirectlyWhenLogsAreEqual(long seed) {
        SimulatedGroup group = startGroup(seed);
        group.getReplica(2).setEligible(false);
        group.getReplica(1).crash();
        group.reportDisconnection(1);
        group.runUntil("node 3 to lead", 300, () -> group.getNode(3).isLeader());
        assertThat(group.checker.getLeaderCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void keepsLeaderWhenOneFollowerCannotHearIt(long seed) {
        SimulatedGroup group = startGroup(seed);
        group.blockLink(1, 3);
        group.runFor(10_000);
        group.healNetwork();
        group.runFor(1000);
        assertThat(group.getNode(3).getLeaderId()).isEqualTo(1);
        assertThat(group.getNode(3).getTerm()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void replacesLeaderThatCannotHearItsFollowers(long seed) {
        SimulatedGroup group = startGroup(seed);
        group.blockLink(2, 1);
        group.blockLink(3, 1);
        group.runUntil("another leader", 4000, () -> group.checker.getLeaderCount() == 2);
        commitCommand(group);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void electsLeaderWhenSyncsTakeLongerThanElectionTimeout(long seed) {
        SimulatedGroup group = startGroup(seed);
        group.minSyncMillis = 1000;
        group.maxSyncMillis = 2000;
        group.getReplica(1).crash();
        group.runUntil("another leader", 30_000, () -> group.findLeader() != null);
        commitCommand(group);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void electsLeaderWhenOnlyARequiredVoterSyncsSlowerThanElectionTimeout(long seed) {
        SimulatedGroup group = startGroup(seed);
        group.isolateNode(3);
        commitCommand(group);
        group.getReplica(3).setExtraSyncMillis(1200);
        group.getReplica(1).crash();
        group.healNetwork();
        group.runUntil("node 2 to lead", 10_000, () -> group.getNode(2).isLeader());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void electsLeaderWithRoundTripsOf300Milliseconds(long seed) {
        SimulatedGroup group = startGroup(seed);
        group.maxDelayMillis = 160;
        group.minDelayMillis = 140;
        group.getReplica(1).crash();
        group.runUntil("another leader", 10_000, () -> group.findLeader() != null);
        commitCommand(group);
    }

    private static SimulatedGroup startGroup(long seed) {
        SimulatedGroup group = new SimulatedGroup(seed, 3, 3, RaftOptions.DEFAULT);
        group.runFor(500);
        assertThat(group.getNode(1).isLeader()).isTrue();
        return group;
    }

    private static void commitCommand(SimulatedGroup group) {
        group.runUntil("a leader with a committed term", 10_000, () -> {
            SimulatedReplica leader = group.findLeader();
            return leader != null
                    && leader.getApplied().term() == leader.getNode().getTerm();
        });
        long commitIndex = group.checker.getHighestCommitIndex();
        group.proposeCommands(group.findLeader(), 1);
        group.runUntil("a commit", 10_000, () -> group.checker.getHighestCommitIndex() > commitIndex);
    }
}
