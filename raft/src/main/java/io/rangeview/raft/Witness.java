package io.rangeview.raft;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The extra state of a replica without a state machine. It votes and counts in commits like any other, but keeps entries for the full
 * replicas instead of itself: after two of them are lost, it may hold the only copy of a committed entry. It then wins the election,
 * catches up a full replica, and transfers the leadership.
 *
 * <p>Invariant: {@code releasableIndex <= redundantIndex}, and the saved position has the last membership up to {@code releasableIndex}.
 * Neither index falls: a new leader announces 0 beside dead replicas, and entries that became required again would keep the shared log from
 * being trimmed. For the same reason, {@code releasableIndex} is saved with the position.
 */
final class Witness {
    /** About one second of heartbeats. */
    private static final int RETENTIONS_PER_SAVE = 7;

    private final Replica replica;
    private final Consumer<WitnessPosition> positionWriter;
    private @Nullable Membership savedMembership;
    private long redundantIndex;
    private long pinnedIndex;
    private long releasableIndex;
    private long savedReleasableIndex;
    private long unsavedRetentionCount;

    Witness(Replica replica, long releasableIndex, Consumer<WitnessPosition> positionWriter) {
        this.replica = replica;
        this.redundantIndex = releasableIndex;
        this.releasableIndex = releasableIndex;
        this.savedReleasableIndex = releasableIndex;
        this.positionWriter = positionWriter;
    }

    long getReleasableIndex() {
        return releasableIndex;
    }

    long getPinnedIndex() {
        return pinnedIndex;
    }

    void handleRetention(Message.Retention retention) {
        redundantIndex = Math.max(redundantIndex, retention.redundantIndex());
        unsavedRetentionCount++;
        pinnedIndex = retention.pinnedIndex();
    }

    /** Continues the log after {@code position}, unless it contains that. */
    void handleLogBase(AppliedPosition position) {
        if (replica.lacksLogBase(position)) {
            savePosition(position);
            replica.adoptLogBase(position);
        }
    }

    /** Call it after the new entries are written, so that the saved position is never ahead of them. */
    void flush() {
        ReplicaLog log = replica.log;
        long commitIndex = log.getCommitIndex();
        Membership membership = log.getMemberships().getCommitted();
        releasableIndex = Math.min(commitIndex, redundantIndex);
        if (!Objects.equals(membership, savedMembership)
                || (unsavedRetentionCount >= RETENTIONS_PER_SAVE && releasableIndex > savedReleasableIndex)) {
            savePosition(new AppliedPosition(commitIndex, log.getTerms().getTerm(commitIndex), membership));
        }
    }

    private void savePosition(AppliedPosition position) {
        savedMembership = position.membership();
        savedReleasableIndex = releasableIndex;
        unsavedRetentionCount = 0;
        positionWriter.accept(new WitnessPosition(position, releasableIndex));
    }
}
