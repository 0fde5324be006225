package io.rangeview.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Replica 1 of a group, whose peers and disk a test plays by hand. It records the node's effects. */
final class ScriptedReplica implements RaftOutput {
    private record SentMessage(long recipientId, Message message) {}

    final RaftNode node;
    final List<Long> readIndexes = new ArrayList<>();
    final List<Long> requiredSnapshotIndexes = new ArrayList<>();
    final List<EntryLoad> loads = new ArrayList<>();
    final List<AppliedPosition> witnessPositions = new ArrayList<>();

    private final List<SentMessage> sentMessages = new ArrayList<>();
    private final ArrayDeque<SyncPoint> pendingSyncs = new ArrayDeque<>();
    private long tickNumber;

    ScriptedReplica(RaftOptions options, List<Long> voters) {
        this(options, Membership.ofVoters(0, voters));
    }

    ScriptedReplica(RaftOptions options, Membership membership) {
        AppliedPosition founding = new AppliedPosition(0, 0, membership);
        node = new RaftNode(1, options, RecoveredState.EMPTY, founding, this, new SplittableRandom(1), _ -> false);
        if (membership.witnesses().contains(1L)) {
            node.becomeWitness(0, position -> witnessPositions.add(position.committed()));
        }
        node.markVerified();
        completeSyncs();
    }

    /** Returns a replica of three that does not campaign first. */
    static ScriptedReplica createFollower() {
        return new ScriptedReplica(RaftOptions.DEFAULT, List.of(2L, 1L, 3L));
    }

    /** Returns a leader of three whose first entry, at index 1 in term 1, all replicas hold. */
    static ScriptedReplica createLeader(RaftOptions options) {
        ScriptedReplica replica = new ScriptedReplica(options, List.of(2L, 1L, 3L));
        replica.winElection();
        replica.receive(2, new Message.Acknowledgement(1, 1, 1, true, true));
        replica.receive(3, new Message.Acknowledgement(1, 1, 1, true, true));
        replica.sentMessages.clear();
        return replica;
    }

    /** Returns an append of one command per element of {@code entryTerms}. */
    static Message.Append createAppend(long term, LogPosition previous, long commitIndex, long... entryTerms) {
        List<Entry> entries = new ArrayList<>();
        for (long entryTerm : entryTerms) {
            entries.add(new Entry(previous.index() + entries.size() + 1, entryTerm, EntryType.COMMAND, new byte[1]));
        }
        return new Message.Append(term, 0, previous, commitIndex, entries);
    }

    /** Times out, and gets the pre-vote and the vote of node 2. The own vote is not synced yet. */
    void collectVotes() {
        runTicks(RaftOptions.DEFAULT.maxElectionTicks());
        // A witness lets the full voters campaign first.
        while (node.isWitness()
                && sentMessages.stream().noneMatch(sent -> sent.message() instanceof Message.VoteRequest)) {
            assertThat(tickNumber).isLessThan(10L * RaftOptions.DEFAULT.maxElectionTicks());
            runTicks(1);
        }
        for (int phase = 0; phase < 2; phase++) {
            Message.VoteRequest request =
                    takeMessages(2, Message.VoteRequest.class).getLast();
            receive(2, new Message.VoteResponse(request.term(), request.campaignId(), true, true));
        }
    }

    void winElection() {
        collectVotes();
        completeSyncs();
        assertThat(node.isLeader()).isTrue();
    }

    void receive(long senderId, Message message) {
        node.handleMessage(senderId, message);
        flushNode();
    }

    void runTicks(int tickCount) {
        for (int index = 0; index < tickCount; index++) {
            node.handleTick(++tickNumber);
            flushNode();
        }
    }

    void flushNode() {
        SyncPoint point = node.flush();
        if (point != null) {
            pendingSyncs.add(point);
        }
    }

    void completeOldestSync() {
        node.handleSync(pendingSyncs.removeFirst());
        flushNode();
    }

    void completeSyncs() {
        flushNode();
        while (!pendingSyncs.isEmpty()) {
            completeOldestSync();
        }
    }

    /** Removes the messages sent to the node, and returns those of {@code type}. */
    <T extends Message> List<T> takeMessages(long recipientId, Class<T> type) {
        List<T> messages = sentMessages.stream()
                .filter(sent -> sent.recipientId() == recipientId && type.isInstance(sent.message()))
                .map(sent -> type.cast(sent.message()))
                .toList();
        sentMessages.removeIf(sent -> sent.recipientId() == recipientId);
        return messages;
    }

    @Override
    public void sendMessage(long recipientId, Message message) {
        sentMessages.add(new SentMessage(recipientId, message));
    }

    @Override
    public void saveHardState(HardState hardState) {}

    @Override
    public void appendEntries(List<Entry> entries) {}

    @Override
    public void resetLog(LogPosition base) {}

    @Override
    public void loadEntries(EntryLoad load) {
        loads.add(load);
    }

    @Override
    public void requireSnapshot(long minIndex) {
        requiredSnapshotIndexes.add(minIndex);
    }

    @Override
    public void completeReads(long readId, long readIndex) {
        readIndexes.add(readIndex);
    }
}
