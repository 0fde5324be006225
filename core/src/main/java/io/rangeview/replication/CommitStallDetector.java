package io.rangeview.replication;

import io.rangeview.raft.Message;
import java.util.concurrent.TimeUnit;

/**
 * Tells a follower that stores no entries whether its group commits without it. Reachable voters with free space do not show that,
 * because a voter that has returned counts only after commits that need this follower.
 */
final class CommitStallDetector {
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private long commitIndex;
    private long lastOfferedIndex;

    /** Whether a commit beyond {@code commitIndex} is expected, and since when. */
    private boolean isWaiting;

    private long waitStartNanos;

    void recordAppend(Message.Append append, long nowNanos) {
        lastOfferedIndex = Math.max(
                lastOfferedIndex, append.previous().index() + append.entries().size());
        if (append.commitIndex() > commitIndex) {
            commitIndex = append.commitIndex();
            isWaiting = false;
        }
        if (lastOfferedIndex > commitIndex) {
            expectCommit(nowNanos);
        }
    }

    /** A follower that is far behind is not offered the uncommitted entries, so the loss of a voter must start the timeout too. */
    void expectCommit(long nowNanos) {
        if (!isWaiting) {
            isWaiting = true;
            waitStartNanos = nowNanos;
        }
    }

    boolean isCommitStalled(long nowNanos) {
        return isWaiting && nowNanos - waitStartNanos >= STALL_TIMEOUT_NANOS;
    }
}
