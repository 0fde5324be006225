package io.rangeview.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes 1 to 3 are full voters, 4 and 5 are witnesses, and 6 is a witness that is no member yet. Node 1 leads at first. */
class WitnessTest {
    private final SimulatedGroup group = new SimulatedGroup(1, 5, 6, List.of(4L, 5L, 6L), RaftOptions.DEFAULT);

    @BeforeEach
    void electLeader() {
        assertThat(group.tryCommit(1000)).isTrue();
        assertThat(group.getNode(1).isLeader()).isTrue();
    }

    @Test
    void acknowledgesOnlyAfterThreeSyncsOfWhichTwoAreFull() {
        long index = group.getNode(1).getCommitIndex();
        group.connectOnly(1L, 2L);
        assertThat(group.tryCommit(100)).isFalse();
        assertThat(group.getNode(1).computeRedundantIndex()).isEqualTo(index);

        group.connectOnly(1L, 4L, 5L);
        assertThat(group.tryCommit(300)).isTrue();
        assertThat(group.getNode(1).computeRedundantIndex()).isEqualTo(index + 1);

        group.connectOnly(1L, 2L, 5L);
        group.runFor(200);
        assertThat(group.getNode(1).computeRedundantIndex()).isEqualTo(index + 4);
    }

    @Test
    void witnessCatchesUpTheLastFullReplicaAndTransfersLeadership() {
        group.connectOnly(1L, 2L, 4L);
        group.tryCommit(500);

        group.connectOnly(3L, 4L, 5L);

        assertLeadsWithAllCommits(3);
    }

    @Test
    void leaderThatReachesOnlyWitnessesYieldsToTheOtherFullVoters() {
        cutLinks(1, 2, 3);
        group.tryCommit(6000);

        long leaderId = group.getNode(4).getLeaderId();
        assertThat(leaderId).isIn(2L, 3L);
        long term = group.getNode(leaderId).getTerm();
        long index = group.getNode(leaderId).getLastIndex();
        group.tryCommit(40_000);
        assertThat(group.getNode(leaderId).getTerm()).isEqualTo(term);
        assertThat(group.getNode(leaderId).computeRedundantIndex()).isGreaterThan(index);

        group.healNetwork();
        group.runFor(2000);
        group.getReplica(leaderId).handleInput(node -> node.transferLeadership(1));
        group.runFor(1000);
        assertThat(group.getNode(1).isLeader()).isTrue();
    }

    @Test
    void excludedFullVotersThatReturnWithoutLinksToTheLeaderTakeOver() {
        group.isolateNode(2);
        group.isolateNode(3);
        group.tryCommit(6000);
        long index = group.checker.getHighestCommitIndex();
        group.healNetwork();
        cutLinks(1, 2, 3);
        group.tryCommit(10_000);

        assertThat(group.getNode(group.getNode(4).getLeaderId()).computeRedundantIndex())
                .as("index on two full voters")
                .isGreaterThan(index);
    }

    @Test
    void leaderStaysIfTheWitnessesReachOnlyOneOtherFullVoter() {
        long term = group.getNode(1).getTerm();
        cutLinks(1, 2);
        group.getReplica(3).crash();
        group.tryCommit(40_000);

        assertThat(group.getNode(1).isLeader()).isTrue();
        assertThat(group.getNode(1).getTerm()).isEqualTo(term);
    }

    @Test
    void fullVotersThatAllReachOnlyWitnessesRarelyChangeTheLeader() {
        cutLinks(1, 2, 3);
        cutLinks(2, 3);
        group.tryCommit(30_000);
        long term = group.getNode(4).getTerm();
        group.tryCommit(60_000);

        assertThat(group.getNode(4).getTerm() - term).isLessThan(10);
    }

    @Test
    void witnessesKeepEntriesThatOnlyOneFullReplicaHolds() {
        group.connectOnly(1L, 4L, 5L);
        group.tryCommit(1000);
        compactLogs(4, 5);

        group.getReplica(1).crash();
        group.connectOnly(3L, 4L, 5L);

        assertLeadsWithAllCommits(3);
    }

    @Test
    void witnessWithOldDiskElectsNoLeaderThatLacksACommit() {
        DiskImage image = group.getReplica(4).copyDisk();
        group.connectOnly(1L, 2L, 4L);
        group.tryCommit(500);

        group.restartWithDisk(4, image);
        group.connectOnly(3L, 4L, 5L);
        assertThat(group.tryCommit(10_000)).isFalse();

        group.connectOnly(2L, 3L, 4L, 5L);
        assertLeadsWithAllCommits(2);
    }

    @Test
    void witnessRestoresCommitsThatTwoFullReplicasWithOldDisksHaveLost() {
        DiskImage firstImage = group.getReplica(1).copyDisk();
        DiskImage secondImage = group.getReplica(2).copyDisk();
        group.connectOnly(1L, 2L, 4L);
        group.tryCommit(500);
        long commitIndex = group.checker.getHighestCommitIndex();

        group.restartWithDisk(1, firstImage);
        group.restartWithDisk(2, secondImage);
        group.connectOnly(1L, 2L, 3L, 5L);
        assertThat(group.tryCommit(10_000)).isFalse();

        group.connectOnly(1L, 2L, 3L, 4L, 5L);
        group.runFor(5000);
        assertThat(group.findLeader().isWitness()).isFalse();
        assertThat(group.getReplica(1).getApplied().index()).isGreaterThan(commitIndex);
    }

    @Test
    void witnessLeadsAfterARestartWithoutAnyMembershipEntry() {
        group.areProofsEnabled = true;
        group.returningNodeIds.add(6L); // An exclusion would append membership entries.
        replaceFifthVoter();
        group.connectOnly(1L, 2L, 3L, 4L);
        group.tryCommit(500);
        compactLogs(1);
        group.connectOnly(1L, 2L, 3L, 4L, 6L);
        group.runFor(500);
        assertThat(group.getNode(6).getBaseIndex()).isEqualTo(group.getNode(1).getBaseIndex());

        group.connectOnly(1L, 2L, 6L);
        group.tryCommit(300);
        group.restartNodes(6);
        group.connectOnly(3L, 4L, 6L);

        assertLeadsWithAllCommits(3);
    }

    @Test
    void newWitnessHasTheEntriesThatTheSlowestReplicaLacks() {
        compactLogs(1, 2);
        group.returningNodeIds.add(3L);
        group.connectOnly(1L, 2L, 5L, 6L);
        group.returningNodeIds.add(4L);
        group.tryCommit(500);
        replaceFifthVoter();

        group.getReplica(1).crash();
        group.getReplica(2).crash();
        group.connectOnly(3L, 4L, 6L);

        assertLeadsWithAllCommits(3);
        assertThat(group.getNode(6).getBaseIndex()).isPositive();
    }

    @Test
    void witnessAcknowledgesALogBaseOnlyAfterItsSync() {
        group.connectOnly(1L, 2L, 3L);
        group.tryCommit(300);
        compactLogs(1);
        long baseIndex = group.getNode(1).getBaseIndex();
        group.minSyncMillis = 400;
        group.maxSyncMillis = 400;
        List<Long> syncedIndexes = new ArrayList<>();
        group.filter = (senderId, _, message) -> {
            if (senderId == 4
                    && message instanceof Message.Acknowledgement reply
                    && reply.durableIndex() >= baseIndex) {
                syncedIndexes.add(group.getReplica(4).copyDisk().getLastIndex());
            }
            return true;
        };

        group.runFor(2000);

        assertThat(syncedIndexes).containsOnly(baseIndex);
    }

    private void replaceFifthVoter() {
        Membership withLearner =
                new Membership(1, List.of(1L, 2L, 3L, 4L, 5L), List.of(), List.of(6L)).withWitnesses(group.witnessIds);
        group.getReplica(1).handleInput(node -> node.changeMembership(withLearner));
        group.runFor(500);
        Membership target = Membership.ofVoters(1, List.of(1L, 2L, 3L, 4L, 6L)).withWitnesses(group.witnessIds);
        group.getReplica(1).handleInput(node -> node.changeMembership(target));
        group.runFor(300);
        assertThat(group.checker.getCommittedPosition().membership()).isEqualTo(target);
    }

    private void cutLinks(long nodeId, long... peerIds) {
        group.areProofsEnabled = true; // The replicas know their connections.
        for (long peerId : peerIds) {
            group.blockLink(nodeId, peerId);
            group.blockLink(peerId, nodeId);
        }
    }

    private void compactLogs(long... nodeIds) {
        for (long nodeId : nodeIds) {
            group.getReplica(nodeId).compactLog(0);
        }
    }

    /** {@link SafetyChecker} compares the entries that the node applies. */
    private void assertLeadsWithAllCommits(long nodeId) {
        long commitIndex = group.checker.getHighestCommitIndex();
        group.runUntil(
                "the leadership of node " + nodeId,
                5000,
                () -> group.getNode(nodeId).isLeader()
                        && group.getReplica(nodeId).getApplied().index() > commitIndex);
        assertThat(group.getReplica(nodeId).getRestoredSnapshotCount()).isZero();
    }
}
