package io.rangeview.raft;

/**
 * Lets the leader of a group with witnesses acknowledge commands after it has lost all other full voters. The learner that replaces one of them
 * gets a {@link Message.LogBase}, and stores the log from there while it still copies its snapshot. Its sync then counts as the second of a full replica.
 *
 * <p>Invariant: that holds only for acknowledgements. A witness drops only entries that two full <em>voters</em> hold, and the caller promotes
 * a learner only once it has its snapshot. The learner's log is useless without that, so the loss of the leader's disk would otherwise
 * lose those entries even if the failed voters return. See journal/design/replacement-log.md.
 */
final class ReplacementLogging {
    private final Replica replica;
    private final MemberTable members;
    private long sharedIndex = RaftNode.NO_REPLACEMENT_LOG;

    ReplacementLogging(Replica replica, MemberTable members) {
        this.replica = replica;
        this.members = members;
    }

    /** See {@link RaftNode#setReplacementLogStart}. */
    void setSharedIndex(long index) {
        sharedIndex = index;
    }

    /** Call it before the heartbeats, whose rejections then move the streams to the new base. */
    void sendLogBases() {
        for (ReplicationStream stream : members.getStreams()) {
            if (isReplacement(stream) && !stream.isFullVoter) {
                long baseIndex = selectBaseIndex(stream);
                if (stream.progress.matchIndex.getValue() < baseIndex) {
                    stream.sendLogBase(replica.log.getPosition(baseIndex));
                }
            }
        }
    }

    /** Returns the highest committed index that the leader and a replacement have synced, or 0. */
    long computeLoggedIndex() {
        long index = 0;
        if (sharedIndex != RaftNode.NO_REPLACEMENT_LOG) {
            for (ReplicationStream stream : members.getStreams()) {
                index = isReplacement(stream) ? Math.max(index, stream.progress.matchIndex.getValue()) : index;
            }
        }
        return Math.min(index, Math.min(replica.log.getDurableIndex(), replica.log.getCommitIndex()));
    }

    /** A snapshot before the base would need a second one. A learner that joined before {@code sharedIndex} may be copying any that the log continues. */
    private long selectBaseIndex(ReplicationStream stream) {
        long index = sharedIndex < stream.firstIndex ? Math.min(sharedIndex, replica.log.getCommitIndex()) : 0;
        return Math.max(index, replica.log.getBaseIndex());
    }

    /** A promoted one still counts, until the caller has found that it has applied the log. */
    private boolean isReplacement(ReplicationStream stream) {
        return sharedIndex != RaftNode.NO_REPLACEMENT_LOG
                && !stream.isWitness
                && (stream.isNewVoter || !stream.isFullVoter);
    }

    boolean hasReplacementWith(long index) {
        return members.getStreams().stream()
                .anyMatch(stream -> isReplacement(stream)
                        && members.isResponsive(stream)
                        && stream.progress.matchIndex.getValue() >= index);
    }
}
