package io.rangeview.raft;

import static io.rangeview.raft.ScriptedReplica.createAppend;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FollowerTest {
    private static final LogPosition START = new LogPosition(0, 0);

    private final ScriptedReplica replica = ScriptedReplica.createFollower();
    private final RaftNode node = replica.node;

    @Test
    void acknowledgesOnceAfterSyncAndNeverForCommit() {
        node.handleMessage(2, createAppend(1, START, 0, 1));
        replica.receive(2, createAppend(1, new LogPosition(1, 1), 0, 1));
        assertThat(takeAcknowledgedIndexes(2)).isEmpty();
        replica.completeSyncs();
        assertThat(takeAcknowledgedIndexes(2)).containsExactly(2L);
        replica.receive(2, new Message.Commit(1, 2));
        assertThat(node.getCommitIndex()).isEqualTo(2);
        assertThat(replica.takeMessages(2, Message.class)).isEmpty();
    }

    @Test
    void ignoresSyncOfEntriesThatWereReplacedSince() {
        replica.receive(2, createAppend(1, START, 0, 1, 1));
        replica.receive(3, createAppend(3, START, 0));
        replica.receive(3, createAppend(3, START, 0, 2));
        replica.completeOldestSync();
        replica.completeOldestSync();
        assertThat(takeAcknowledgedIndexes(3)).isEmpty();
        replica.completeOldestSync();
        assertThat(takeAcknowledgedIndexes(3)).containsExactly(1L);
    }

    @Test
    void grantsOneVotePerTermAndOnlyAfterSync() {
        replica.receive(2, new Message.VoteRequest(1, 7, false, START));
        assertThat(takeGrants(2)).isEmpty();
        replica.completeSyncs();
        assertThat(takeGrants(2)).containsExactly(true);

        replica.receive(2, new Message.VoteRequest(1, 8, false, START));
        replica.receive(3, new Message.VoteRequest(1, 9, false, START));
        replica.completeSyncs();
        assertThat(takeGrants(2)).isEmpty();
        assertThat(takeGrants(3)).containsExactly(false);
    }

    @Test
    void leadsOnlyAfterOwnVoteIsSynced() {
        replica.collectVotes();
        assertThat(node.isLeader()).isFalse();
        replica.completeOldestSync();
        assertThat(node.isLeader()).isTrue();
    }

    @Test
    void refusesPreVoteUntilLeaderDisconnects() {
        replica.receive(2, createAppend(1, START, 0));
        replica.receive(3, new Message.VoteRequest(1, 7, true, START));
        node.handleDisconnection(2);
        replica.receive(3, new Message.VoteRequest(1, 7, true, START));
        assertThat(takeGrants(3)).containsExactly(false, true);
        assertThat(node.getTerm()).isEqualTo(1);
    }

    @Test
    void keepsAcknowledgedEntriesAfterMatchingSnapshot() {
        replica.receive(2, createAppend(1, START, 0, 1, 1, 1));
        node.restoreFromSnapshot(new AppliedPosition(2, 1, node.getMembership()));
        replica.receive(2, new Message.Commit(1, 3));
        assertThat(node.getCommittedEntries(2, 100)).extracting(Entry::index).containsExactly(3L);
    }

    @Test
    void doesNotAcknowledgeDeposedLeadersEntryThatConflictsWithSnapshot() {
        replica.receive(2, createAppend(1, START, 0, 1, 1));
        node.restoreFromSnapshot(new AppliedPosition(2, 1, node.getMembership()));
        replica.receive(3, createAppend(2, new LogPosition(1, 1), 0, 2));
        replica.completeSyncs();
        assertThat(takeAcknowledgedIndexes(3)).isEmpty();
    }

    @Test
    void requiresSnapshotUntilItHoldsLeadersLogStart() {
        Message heartbeat = new Message.Heartbeat(1, 0, new LogPosition(50, 1), 60, 1, 0, true);
        replica.receive(2, heartbeat);
        node.restoreFromSnapshot(new AppliedPosition(55, 1, node.getMembership()));
        replica.receive(2, heartbeat);
        assertThat(replica.requiredSnapshotIndexes).containsExactly(50L);
        assertThat(replica.takeMessages(2, Message.Rejection.class))
                .containsExactly(new Message.Rejection(1, 0, new LogPosition(55, 1)));
    }

    @Test
    void revertsMembershipWhenItsEntryIsReplaced() {
        Membership founding = node.getMembership();
        Membership changed = new Membership(1, founding.voters(), List.of(), List.of(4L));
        Entry entry = new Entry(1, 1, EntryType.MEMBERSHIP, changed.toBytes());
        replica.receive(2, new Message.Append(1, 0, START, 0, List.of(entry)));
        assertThat(node.getMembership()).isEqualTo(changed);
        replica.receive(3, createAppend(2, START, 0, 2));
        assertThat(node.getMembership()).isEqualTo(founding);
    }

    @Test
    void campaignsAsLearnerWhenItsLogDefeatsCandidate() {
        ScriptedReplica learner = new ScriptedReplica(RaftOptions.DEFAULT, List.of(2L, 3L));
        learner.receive(2, createAppend(1, START, 0, 1));
        learner.completeSyncs();
        learner.runTicks(100);
        assertThat(learner.takeMessages(3, Message.VoteRequest.class)).isEmpty();
        learner.receive(3, new Message.VoteRequest(1, 7, true, START));
        assertThat(learner.takeMessages(3, Message.VoteRequest.class)).hasSize(1);
    }

    private List<Long> takeAcknowledgedIndexes(long leaderId) {
        return replica.takeMessages(leaderId, Message.Acknowledgement.class).stream()
                .map(Message.Acknowledgement::durableIndex)
                .toList();
    }

    private List<Boolean> takeGrants(long candidateId) {
        return replica.takeMessages(candidateId, Message.VoteResponse.class).stream()
                .map(Message.VoteResponse::isGranted)
                .toList();
    }
}
