package io.rangeview.raft;

import java.util.List;

/**
 * Sends a leader's log to one other member, within a window of unacknowledged bytes and entries.
 *
 * <p>Invariant: the entries below {@code nextIndex} were sent in this generation or are assumed to be held. If the
 * member needs entries that the log no longer has, the stream pauses, and heartbeats test the log's base until the
 * member has restored a snapshot.
 */
final class ReplicationStream {
    final long followerId;
    final MemberProgress progress;

    /** The entry that added the member, or 0 if an earlier leader did. */
    long firstIndex;

    // The member's role in the latest membership.
    boolean isWitness;
    boolean isFullVoter;

    /** Whether the latest change of the voters in this term has added the member. */
    boolean isNewVoter;

    private final Replica replica;
    private final InflightWindow inflight = new InflightWindow();
    private long nextIndex;
    private long generation;
    private long sentCommitIndex;
    private boolean isAwaitingSnapshot;
    private boolean isLoading;

    ReplicationStream(Replica replica, long followerId, long nextIndex, long tickCount) {
        this.replica = replica;
        this.followerId = followerId;
        this.nextIndex = nextIndex;
        progress = new MemberProgress(tickCount);
    }

    /** Returns the index up to which this stream needs no cached entries. */
    long getUnusedIndex() {
        return isAwaitingSnapshot ? Long.MAX_VALUE : nextIndex - 1;
    }

    boolean hasSentAllEntries() {
        return !isAwaitingSnapshot && nextIndex > replica.log.getLastIndex();
    }

    void handleAcknowledgement(Message.Acknowledgement acknowledgement, long tickCount) {
        if (acknowledgement.durableIndex() > replica.log.getLastIndex()) {
            return; // Only a faulty member acknowledges entries that this leader never had.
        }
        progress.handleAcknowledgement(acknowledgement, tickCount);
        long durableIndex = acknowledgement.durableIndex();
        inflight.removeUpTo(durableIndex);
        if (isAwaitingSnapshot && durableIndex >= replica.log.getBaseIndex()) {
            restartAfter(durableIndex);
        }
        nextIndex = Math.max(nextIndex, durableIndex + 1);
    }

    void handleRejection(Message.Rejection rejection) {
        if (rejection.generation() == generation) {
            // The match index drops only if the member has lost acknowledged entries.
            progress.matchIndex.lowerTo(rejection.hint().index());
            restartAfter(replica.log.getTerms().findLastIndexAtMost(rejection.hint()));
        }
    }

    void handleLoadedEntries(List<Entry> entries) {
        isLoading = false;
        pauseIfCompacted();
        if (!isAwaitingSnapshot && !entries.isEmpty() && entries.getFirst().index() == nextIndex) {
            sendAppend(entries);
        }
    }

    /** Sends the entries that fit in the window, and the commit index if none carried it. A witness applies nothing, so a heartbeat is soon enough. */
    void sendUpdates() {
        pauseIfCompacted();
        if (isAwaitingSnapshot) {
            return;
        }
        ReplicaLog log = replica.log;
        RaftOptions options = replica.options;
        long sendableIndex = replica.getSendableIndex();
        while (nextIndex <= sendableIndex
                && !isLoading
                && inflight.getByteCount() < options.maxInflightBytes()
                && inflight.getEntryCount() < options.maxInflightEntries()) {
            long windowEndIndex =
                    Math.min(nextIndex + options.maxInflightEntries() - inflight.getEntryCount() - 1, sendableIndex);
            if (nextIndex >= log.getFirstCachedIndex()) {
                sendAppend(log.getCachedEntries(nextIndex, windowEndIndex, options.maxAppendBytes()));
            } else {
                isLoading = true;
                long lastIndex = Math.min(windowEndIndex, log.getFirstCachedIndex() - 1);
                replica.output.loadEntries(
                        new EntryLoad(replica.getTerm(), followerId, nextIndex, lastIndex, options.maxAppendBytes()));
            }
        }
        if (!isWitness && sentCommitIndex < Math.min(log.getCommitIndex(), nextIndex - 1)) {
            sentCommitIndex = log.getCommitIndex();
            replica.output.sendMessage(followerId, new Message.Commit(replica.getTerm(), sentCommitIndex));
        }
    }

    void sendHeartbeat(long round) {
        pauseIfCompacted();
        ReplicaLog log = replica.log;
        LogPosition previous = log.getPosition(isAwaitingSnapshot ? log.getBaseIndex() : nextIndex - 1);
        if (isAwaitingSnapshot && isWitness) {
            sendLogBase(previous);
        }
        sentCommitIndex = log.getCommitIndex();
        replica.output.sendMessage(
                followerId,
                new Message.Heartbeat(
                        replica.getTerm(),
                        generation,
                        previous,
                        sentCommitIndex,
                        round,
                        replica.getReplicatedIndex(),
                        isAwaitingSnapshot));
    }

    void sendLogBase(LogPosition base) {
        MembershipHistory memberships = replica.log.getMemberships();
        // A leader whose state machine is behind its log may not know a committed membership yet.
        if (!memberships.getCommitted().equals(Membership.EMPTY)) {
            var position = new AppliedPosition(base.index(), base.term(), memberships.findAtBase(base.index()));
            replica.output.sendMessage(followerId, new Message.LogBase(replica.getTerm(), position));
        }
    }

    private void sendAppend(List<Entry> entries) {
        LogPosition previous = replica.log.getPosition(nextIndex - 1);
        sentCommitIndex = replica.log.getCommitIndex();
        replica.output.sendMessage(
                followerId, new Message.Append(replica.getTerm(), generation, previous, sentCommitIndex, entries));
        long byteCount = 0;
        for (Entry entry : entries) {
            byteCount += entry.getByteCount();
        }
        nextIndex += entries.size();
        inflight.addAppend(nextIndex - 1, entries.size(), Math.toIntExact(byteCount));
    }

    private void pauseIfCompacted() {
        isAwaitingSnapshot |= nextIndex <= replica.log.getBaseIndex();
    }

    private void restartAfter(long index) {
        generation++;
        nextIndex = index + 1;
        isAwaitingSnapshot = index < replica.log.getBaseIndex();
        inflight.removeUpTo(Long.MAX_VALUE);
    }
}
