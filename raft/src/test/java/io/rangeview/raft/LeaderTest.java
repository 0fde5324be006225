package io.rangeview.raft;

import static io.rangeview.raft.ScriptedReplica.createAppend;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderTest {
    private static final RaftOptions SMALL_WINDOW = RaftOptions.DEFAULT.withLimits(1000, 2000, 10, 3000);

    private final ScriptedReplica replica = ScriptedReplica.createLeader(SMALL_WINDOW);
    private final RaftNode node = replica.node;

    @Test
    void sendsBeforeOwnSyncAndCountsOwnCopyAfter() {
        proposeCommands(1, 1);
        assertThat(takeSentEntryCount(2)).isEqualTo(1);
        acknowledge(2, 2);
        assertThat(node.getCommitIndex()).isEqualTo(1);
        replica.completeSyncs();
        assertThat(replica.takeMessages(3, Message.Commit.class)).containsExactly(new Message.Commit(1, 2));
        assertThat(node.getUncommittedBytes()).isZero();
    }

    @Test
    void doesNotCommitEntryOfEarlierTermByCountingReplicas() {
        ScriptedReplica successor = ScriptedReplica.createFollower();
        successor.receive(3, createAppend(1, new LogPosition(0, 0), 0, 1));
        successor.completeSyncs();
        successor.winElection();
        successor.receive(2, new Message.Acknowledgement(2, 0, 1, true, true));
        assertThat(successor.node.getCommitIndex()).isZero();
        successor.receive(2, new Message.Acknowledgement(2, 0, 2, true, true));
        assertThat(successor.node.getCommitIndex()).isEqualTo(2);
    }

    @Test
    void countsUnverifiedReplicasOnlyWhenAllVotersAgree() {
        proposeCommands(1, 1);
        replica.completeSyncs();
        replica.receive(2, new Message.Acknowledgement(1, 1, 2, false, true));
        acknowledge(2, 1); // A delayed message from before its restart.
        assertThat(node.getCommitIndex()).isEqualTo(1);
        replica.receive(3, new Message.Acknowledgement(1, 1, 2, false, true));
        assertThat(node.getCommitIndex()).isEqualTo(2);
    }

    @Test
    void limitsUnacknowledgedEntries() {
        proposeCommands(25, 1);
        assertThat(takeSentEntryCount(2)).isEqualTo(10);
        acknowledge(2, 11);
        assertThat(takeSentEntryCount(2)).isEqualTo(10);
    }

    @Test
    void limitsUnacknowledgedBytes() {
        proposeCommands(5, 1500);
        assertThat(takeSentEntryCount(2)).isEqualTo(2);
    }

    @Test
    void rewindsOnceForAllRejectionsOfOneGeneration() {
        proposeCommands(3, 1);
        takeSentEntryCount(2);
        replica.receive(2, new Message.Rejection(1, 0, new LogPosition(2, 1)));
        replica.receive(2, new Message.Rejection(1, 0, new LogPosition(2, 1)));
        assertThat(takeSentEntryCount(2)).isEqualTo(2);
    }

    @Test
    void loadsEvictedEntriesForLaggingFollower() {
        proposeCommands(20, 1000);
        replica.completeSyncs();
        acknowledge(2, 21);
        assertThat(node.getFirstCachedIndex()).isEqualTo(20);
        acknowledge(3, 3);
        assertThat(replica.loads).containsExactly(new EntryLoad(1, 3, 4, 13, 1000));
    }

    @Test
    void answersVerifiedVotersReadWithoutRound() {
        replica.receive(2, new Message.ReadIndexRequest(1, 7, true));
        assertThat(replica.takeMessages(2, Message.class)).containsExactly(new Message.ReadIndexResponse(1, 7, 1));
        assertThat(replica.takeMessages(3, Message.class)).isEmpty();
    }

    @Test
    void confirmsUnverifiedVotersReadWithAnotherVoter() {
        replica.receive(2, new Message.ReadIndexRequest(1, 7, false));
        assertThat(replica.takeMessages(2, Message.ReadIndexResponse.class)).isEmpty();
        acknowledgeLatestRound(3);
        assertThat(replica.takeMessages(2, Message.ReadIndexResponse.class)).hasSize(1);
    }

    @Test
    void doesNotCompleteReadWithRoundThatStartedBeforeIt() {
        long firstId = node.requestReadIndex();
        assertThat(node.requestReadIndex()).isEqualTo(firstId);
        replica.flushNode();
        assertThat(node.requestReadIndex()).isGreaterThan(firstId);
        acknowledgeLatestRound(2);
        assertThat(replica.readIndexes).hasSize(1);
        acknowledgeLatestRound(2);
        assertThat(replica.readIndexes).hasSize(2);
    }

    @Test
    void startsRoundForReadThatWaitedBehindCompletedOneWithoutFurtherInput() {
        node.requestReadIndex();
        replica.flushNode();
        node.requestReadIndex();
        acknowledgeLatestRound(2);
        assertThat(replica.takeMessages(2, Message.Heartbeat.class)).hasSize(1);
    }

    @Test
    void stepsDownWithoutResponsesFromQuorum() {
        replica.runTicks(SMALL_WINDOW.quorumTimeoutTicks());
        assertThat(node.isLeader()).isTrue();
        replica.runTicks(SMALL_WINDOW.heartbeatTicks());
        assertThat(node.isLeader()).isFalse();
    }

    @Test
    void refusesProposalsDuringTransferUntilItTimesOut() {
        proposeCommands(1, 1);
        assertThat(node.transferLeadership(2)).isTrue();
        assertThat(node.proposeCommand(new byte[1])).isEqualTo(-1);
        replica.flushNode();
        assertThat(replica.takeMessages(2, Message.TimeoutNow.class)).hasSize(1);
        replica.runTicks(SMALL_WINDOW.minElectionTicks());
        assertThat(node.proposeCommand(new byte[1])).isEqualTo(3);
    }

    @Test
    void tellsTransferTargetToCampaignOnlyAfterSendingItEveryEntry() {
        proposeCommands(SMALL_WINDOW.maxInflightEntries() + 1, 1);
        assertThat(node.transferLeadership(2)).isTrue();
        replica.flushNode();
        assertThat(replica.takeMessages(2, Message.TimeoutNow.class)).isEmpty();
        acknowledge(2, SMALL_WINDOW.maxInflightEntries() + 1);
        assertThat(replica.takeMessages(2, Message.TimeoutNow.class)).hasSize(1);
    }

    @Test
    void campaignsWithinTwoHeartbeatsIfTransferTargetHasMissedAnEntry() {
        proposeCommands(1, 1);
        assertThat(node.transferLeadership(2)).isTrue();
        replica.flushNode();
        replica.receive(2, new Message.VoteRequest(2, 7, false, new LogPosition(1, 1)));
        replica.completeSyncs();
        replica.runTicks(2 * SMALL_WINDOW.heartbeatTicks());
        assertThat(replica.takeMessages(2, Message.VoteResponse.class))
                .containsExactly(new Message.VoteResponse(2, 7, false, true));
        assertThat(replica.takeMessages(3, Message.VoteRequest.class)).isNotEmpty();
    }

    @Test
    void resumesProposalsWhenTransferTargetMissesTwoHeartbeats() {
        assertThat(node.transferLeadership(2)).isTrue();
        replica.runTicks(2 * SMALL_WINDOW.heartbeatTicks() + 1);
        assertThat(node.proposeCommand(new byte[1])).isEqualTo(2);
        assertThat(node.transferLeadership(2)).isFalse();
    }

    @Test
    void handsOverAtOnceWhenRemovedJustAfterAbandonedTransfer() {
        assertThat(node.transferLeadership(2)).isTrue();
        replica.runTicks(SMALL_WINDOW.minElectionTicks());
        assertThat(node.changeMembership(Membership.ofVoters(1, List.of(2L, 3L, 4L))))
                .isTrue();
        for (long index = 2; index <= 3; index++) {
            replica.completeSyncs();
            acknowledge(3, index);
            acknowledge(4, index);
        }
        assertThat(replica.takeMessages(3, Message.TimeoutNow.class)).hasSize(1);
    }

    @Test
    void handsOverToAnOldVoterWhenRemovedAlthoughTheNewOneHasALongerLog() {
        assertThat(node.changeMembership(Membership.ofVoters(1, List.of(2L, 3L, 4L))))
                .isTrue();
        replica.completeSyncs();
        acknowledge(3, 2);
        acknowledge(4, 2);
        proposeCommands(1, 1);
        acknowledge(4, 4);
        acknowledge(3, 3);

        assertThat(replica.takeMessages(3, Message.TimeoutNow.class)).hasSize(1);
        assertThat(replica.takeMessages(4, Message.TimeoutNow.class)).isEmpty();
    }

    @Test
    void removedLeaderFollowsItsHandoverWithAHeartbeat() {
        assertThat(node.changeMembership(Membership.ofVoters(1, List.of(2L, 3L, 4L))))
                .isTrue();
        replica.completeSyncs();
        acknowledge(3, 2);
        acknowledge(4, 2);
        acknowledge(4, 3);
        replica.takeMessages(3, Message.Heartbeat.class);
        acknowledge(3, 3);

        assertThat(replica.takeMessages(3, Message.class))
                .<Class<?>>extracting(Message::getClass)
                .endsWith(Message.TimeoutNow.class, Message.Heartbeat.class);
    }

    @Test
    void nominatesVoterWithLongestLogWhenItCloses() {
        proposeCommands(2, 1);
        acknowledge(3, 2);
        node.prepareToClose();
        assertThat(replica.takeMessages(3, Message.TimeoutNow.class)).hasSize(1);
        assertThat(replica.takeMessages(2, Message.TimeoutNow.class)).isEmpty();
    }

    @Test
    void needsMajoritiesOfBothVoterSetsInJointMembership() {
        Membership target = Membership.ofVoters(1, List.of(1L, 4L, 5L));
        assertThat(node.changeMembership(target)).isTrue();
        assertThat(node.changeMembership(target)).isFalse();
        replica.completeSyncs();
        acknowledge(4, 2);
        assertThat(node.getCommitIndex()).isEqualTo(1);
        acknowledge(2, 2);
        assertThat(node.getMembership()).isEqualTo(target);
    }

    @Test
    void rejectsMembershipThatRepeatsNode() {
        assertThatThrownBy(() -> node.changeMembership(new Membership(1, List.of(1L, 2L), List.of(), List.of(2L))))
                .isInstanceOf(IllegalArgumentException.class);
    }

    private void proposeCommands(int count, int byteCount) {
        for (int index = 0; index < count; index++) {
            node.proposeCommand(new byte[byteCount]);
        }
        replica.flushNode();
    }

    private void acknowledge(long followerId, long durableIndex) {
        replica.receive(followerId, new Message.Acknowledgement(1, 1, durableIndex, true, true));
    }

    private void acknowledgeLatestRound(long followerId) {
        long round = replica.takeMessages(followerId, Message.Heartbeat.class)
                .getLast()
                .round();
        replica.receive(followerId, new Message.Acknowledgement(1, round, 1, true, true));
    }

    private int takeSentEntryCount(long followerId) {
        return replica.takeMessages(followerId, Message.Append.class).stream()
                .mapToInt(append -> append.entries().size())
                .sum();
    }
}
