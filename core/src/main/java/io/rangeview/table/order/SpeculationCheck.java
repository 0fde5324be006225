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
    private SpeculationCheck() {}

    /**
     * @throws RequestException a challenge, if an equal write of the same writer precedes a foreign one that may have taken effect
     *     after this attempt was sent
     */
    static void checkAttempt(RangeState state, PartitionWrite write, Attempt attempt, RecentWrite incoming) {
        WriteTimestamp timestamp = write.timestamp();
        if (attempt.declaration() != Attempt.Declaration.BLOCKING
                || attempt.confirmation() == Attempt.Confirmation.AWAITED
                || timestamp.source() != WriteTimestamp.Source.DRIVER
                || incoming.hasConditions()) {
            return;
        }
        RecentWrites recentWrites = state.getRecentWrites();
        IssueTime issueTime = timestamp.issueTime();
        long estimateMicros = Math.min(attempt.sendMicros(), issueTime.latestMicros() - issueTime.uncertaintyMicros());
        long sendMicros = issueTime.isDelayed() ? timestamp.getEarliestIssueMicros() : estimateMicros;
        // A part is checked only before it joins the queue, whose writes may all precede it.
        List<RecentWrite> queuedWrites =
                incoming.hasFlag(LogPosition.IS_PART) ? listQueuedWrites(state, write) : List.of();
        boolean mayHaveAttempt = estimateMicros <= incoming.proposalMicros() - OvertakeCheck.MIN_SPECULATION_AGE_MICROS
                && recentWrites.mayHaveEvictedWritesSince(estimateMicros - OvertakeCheck.MIN_SPECULATION_AGE_MICROS);
        for (RecentWrite other : recentWrites.listWrites(incoming.partitionHash())) {
            if (mayHaveAttempt && other.getApplyMicros() >= sendMicros && isReplacement(other, incoming)) {
                throw createChallenge();
            }
            mayHaveAttempt |= isEqualWrite(other, incoming);
        }
        if ((mayHaveAttempt || queuedWrites.stream().anyMatch(other -> isEqualWrite(other, incoming)))
                && queuedWrites.stream().anyMatch(other -> isReplacement(other, incoming))) {
            throw createChallenge();
        }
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

    private static RequestException createChallenge() {
        return RequestException.createChallenge(
                "it may be a speculative execution of a write that another client has replaced since");
    }
}
