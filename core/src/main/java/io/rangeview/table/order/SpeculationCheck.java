package io.rangeview.table.order;

import io.rangeview.request.Attempt;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.table.changelog.LogPosition;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.recent.RecentWrites;
import io.rangeview.table.state.RangeState;
import io.rangeview.table.transaction.Intent;
import io.rangeview.table.transaction.PartitionQueue;
import io.rangeview.table.transaction.PartitionToken;
import java.util.ArrayList;
import java.util.List;

/** Stops a speculative execution of a {@linkplain Attempt.Declaration#BLOCKING blocking} driver whose call may have returned. */
final class SpeculationCheck {
    private static final long NO_ATTEMPT = Long.MIN_VALUE;

    private SpeculationCheck() {}

    /**
     * @throws RequestException a challenge, if an equal write of the same writer precedes a foreign one that may have taken effect
     *     after this attempt was sent. For a batch, {@link #isDelayedAttempt} or {@link #hasGreaterLag} must hold too, and an old one gets a timeout
     */
    static void checkAttempt(RangeState state, PartitionWrite write, Attempt attempt, RecentWrite incoming) {
        WriteTimestamp timestamp = write.timestamp();
        if (!attempt.isBlocking()
                || attempt.confirmation() == Attempt.Confirmation.AWAITED
                || timestamp.source() != WriteTimestamp.Source.DRIVER
                || incoming.hasConditions()) {
            return;
        }
        RecentWrites recentWrites = state.getRecentWrites();
        IssueTime issueTime = timestamp.issueTime();
        long estimateMicros = Math.min(attempt.sendMicros(), issueTime.latestMicros() - issueTime.uncertaintyMicros());
        long sendMicros = issueTime.isDelayed() ? timestamp.getEarliestIssueMicros() : estimateMicros;
        // Only another client's write can have replaced another attempt.
        if (!incoming.hasFlag(LogPosition.IS_PART) && !recentWrites.mayHaveForeignWrite(incoming)) {
            return;
        }
        List<RecentWrite> otherWrites = new ArrayList<>(recentWrites.listWrites(incoming.partitionHash()));
        int appliedCount = otherWrites.size();
        // A part is checked only before it joins the queue, whose writes may all precede it.
        if (incoming.hasFlag(LogPosition.IS_PART)) {
            otherWrites.addAll(listQueuedWrites(state, write));
        }
        boolean mayHaveEvictedAttempt = estimateMicros
                        <= incoming.proposalMicros() - OvertakeCheck.MIN_SPECULATION_AGE_MICROS
                && recentWrites.mayHaveEvictedWritesSince(estimateMicros - OvertakeCheck.MIN_SPECULATION_AGE_MICROS);
        // When the latest possible other attempt was applied.
        long attemptMicros =
                mayHaveEvictedAttempt ? recentWrites.getEvictedWrites().getLastProposalMicros() : NO_ATTEMPT;
        // The same, among those that a foreign write may follow.
        long replacedMicros = NO_ATTEMPT;
        boolean hasQueuedReplacement = false;
        long steadyIssueMicros = getSteadyIssueMicros(timestamp, attempt);
        // Whether the attempt lags behind another that was unanswered at its issue, and whether a foreign write may
        // follow that one.
        boolean lagsBehindAttempt = false;
        boolean lagsBehindReplacedAttempt = false;
        for (int index = 0; index < otherWrites.size(); index++) {
            RecentWrite other = otherWrites.get(index);
            boolean isQueued = index >= appliedCount;
            if (isEqualWrite(other, incoming)) {
                long applyMicros = isQueued ? incoming.proposalMicros() : other.getApplyMicros();
                attemptMicros = Math.max(attemptMicros, applyMicros);
                lagsBehindAttempt |= steadyIssueMicros <= applyMicros && hasGreaterLag(incoming, other);
            } else if (other.getApplyMicros() >= sendMicros && isReplacement(other, incoming)) {
                replacedMicros = attemptMicros;
                lagsBehindReplacedAttempt = lagsBehindAttempt;
                hasQueuedReplacement |= isQueued;
            }
        }
        if (hasQueuedReplacement) {
            replacedMicros = attemptMicros;
            lagsBehindReplacedAttempt = lagsBehindAttempt;
        }
        if (replacedMicros != NO_ATTEMPT
                && (attempt.declaration() == Attempt.Declaration.BLOCKING
                        || lagsBehindReplacedAttempt
                        || isDelayedAttempt(replacedMicros, recentWrites, issueTime, steadyIssueMicros, incoming))) {
            String cause = "it may be a speculative execution of a write that another client has replaced since";
            throw createRefusal(timestamp, attempt, cause);
        }
    }

    /** Returns a challenge, or a timeout for an old batch: the coordinator would take that for a slow clock's, and confirm its resend. */
    static RequestException createRefusal(WriteTimestamp timestamp, Attempt attempt, String cause) {
        return attempt.isOld() && attempt.declaration() == Attempt.Declaration.BLOCKING_BATCH
                ? timestamp.createOrderRefusal("batch", cause)
                : RequestException.createChallenge(cause);
    }

    static long getSteadyIssueMicros(WriteTimestamp timestamp, Attempt attempt) {
        return attempt.steadyIssueMicros() == 0 ? timestamp.micros() : attempt.steadyIssueMicros();
    }

    /**
     * Returns whether {@code incoming} was delayed, and sent before an equal write was applied at {@code attemptMicros}. A batch
     * times out only on such evidence. The estimates are upper bounds of the issue time, so a slow client clock does not pass for a delay.
     * A backward step does: it lowers {@code steadyIssueMicros} exactly as a delay that both executions share.
     */
    private static boolean isDelayedAttempt(
            long attemptMicros,
            RecentWrites recentWrites,
            IssueTime issueTime,
            long steadyIssueMicros,
            RecentWrite incoming) {
        long maxIssueMicros =
                Math.min(attemptMicros, incoming.proposalMicros() - OvertakeCheck.MIN_SPECULATION_AGE_MICROS);
        return issueTime.latestMicros() <= maxIssueMicros
                || (issueTime.isDelayed() && steadyIssueMicros <= maxIssueMicros)
                || recentWrites.wasIssuedBy(incoming, maxIssueMicros);
    }

    /** The offset of their client's clock cancels out, and so does a step that precedes both writes. */
    static boolean hasGreaterLag(RecentWrite incoming, RecentWrite other) {
        long otherLagMicros = other.proposalMicros() - other.timestampMicros();
        return incoming.proposalMicros() - incoming.timestampMicros()
                >= otherLagMicros + OvertakeCheck.MIN_SPECULATION_AGE_MICROS;
    }

    private static List<RecentWrite> listQueuedWrites(RangeState state, PartitionWrite write) {
        PartitionQueue queue = state.getIntents().findQueue(PartitionToken.fromWrite(write));
        List<RecentWrite> writes = new ArrayList<>();
        for (Intent intent : queue == null ? List.<Intent>of() : queue.listIntents()) {
            RecentWrite access = intent.access();
            if (access != null) {
                writes.add(access);
            }
        }
        return writes;
    }

    private static boolean isEqualWrite(RecentWrite other, RecentWrite incoming) {
        return !other.isForeignTo(incoming)
                && other.valueHash() == incoming.valueHash()
                && other.mayConflictWith(incoming);
    }

    private static boolean isReplacement(RecentWrite other, RecentWrite incoming) {
        return other.isForeignTo(incoming)
                && other.mayConflictWith(incoming)
                && !(other.valueHash() == incoming.valueHash() && other.covers(incoming));
    }
}
