package io.rangeview.table.order;

import io.rangeview.request.Attempt;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.SessionSequence;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.changelog.LogPosition;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.edit.StampOrigin;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.recent.EvictedWrites;
import io.rangeview.table.recent.PartitionHashes;
import io.rangeview.table.state.RangeState;
import io.rangeview.table.transaction.PartitionQueue;
import io.rangeview.table.transaction.PartitionToken;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Stops an attempt whose write a range has decided already, or whose ordered session has gone on without it. */
public record DecidedAttempts(RangeState state) {
    /** For so long, a refusal may be on its way to a driver that still answers the challenge of a speculative execution. */
    private static final long REFUSAL_DELIVERY_MICROS = TimeUnit.SECONDS.toMicros(12);

    /** Returns the record that stops the other attempts of a refused write, or null if they cannot be recognized. */
    public @Nullable RecentWrite describeRefusal(PartitionWrite write) {
        BaseTable table = state.getSchema().findBaseTable(write.tableId());
        WriteTimestamp timestamp = write.timestamp();
        if (table == null || !timestamp.hasFinalRefusal()) {
            return null;
        }
        long nowMicros = state.getLeaderTimeMicros();
        return new RecentWrite(
                StampOrigin.toWriterBits(timestamp.writerId()),
                timestamp.micros(),
                PartitionHashes.hashPartition(
                        table, RowKeys.encodePartitionPrefix(table.getTable(), write.partitionKey())),
                0,
                nowMicros,
                false,
                List.of(),
                null,
                new LogPosition(
                        state.getEntryIndex(), nowMicros, nowMicros, 0, LogPosition.IS_REFUSED, null, null, List.of()));
    }

    /** Returns false only if the range has applied no attempt of {@code write}, whose refusal must be final. */
    public boolean mayHaveAppliedAttempt(RecentWrite write, WriteTimestamp timestamp) {
        return hasEvictedSuccessor(write, timestamp)
                || state.getRecentWrites().listWritesSinceTimestamp(write).stream()
                        .anyMatch(other -> other.hasIdentityOf(write) && !other.hasFlag(LogPosition.IS_REFUSED));
    }

    /** @throws RequestException if a later write of the ordered session of {@code timestamp} has reached the partition */
    public void checkSequence(WriteTimestamp timestamp, long partitionHash, PartitionToken partition) {
        SessionSequence sequence = timestamp.findSequence();
        if (sequence == null) {
            return;
        }
        PartitionQueue queue = state.getIntents().findQueue(partition);
        if (state.getRecentWrites().hasSuccessor(sequence, partitionHash)
                || (queue != null && queue.hasSuccessor(sequence))) {
            throw createSuccessorRefusal();
        }
    }

    /**
     * @param laterWrites those of the partition, from the first with the writer and at least the timestamp of the incoming one
     * @param hasResendHash whether {@link ResendCheck} recognizes the write's other attempts
     * @throws RequestException if the attempt must not take effect, or only if its client still awaits it
     */
    void checkAttempt(Overtakes overtakes, Attempt attempt, List<RecentWrite> laterWrites, boolean hasResendHash) {
        RecentWrite incoming = overtakes.incoming();
        WriteTimestamp timestamp = overtakes.timestamp();
        boolean hasFinalAttempt = !laterWrites.isEmpty()
                && laterWrites.stream()
                        .anyMatch(other -> other.hasFlag(LogPosition.IS_REFUSED)
                                ? other.hasIdentityOf(incoming)
                                : other.hasFlag(LogPosition.IS_CONDITIONAL) && overtakes.mayBeAttempt(other));
        boolean isJustRefused = hasFinalAttempt
                && laterWrites.stream()
                        .anyMatch(other -> other.hasFlag(LogPosition.IS_REFUSED)
                                && other.hasIdentityOf(incoming)
                                && other.getApplyMicros() > state.getLeaderTimeMicros() - REFUSAL_DELIVERY_MICROS);
        if (isJustRefused || (hasFinalAttempt && timestamp.identifiesWrite())) {
            throw RequestException.createEarlierAttempt();
        }
        SessionSequence sequence = attempt.sequence();
        boolean mayHaveSuccessor =
                sequence != null && getEvictedWrites().getPositions().mayHaveSuccessor(sequence);
        if (attempt.isConfirmed()) {
            // The confirmation says nothing about a write that was submitted after this attempt had left.
            EvictedWrites.Bounds bounds = getEvictedWrites().findOvertakingBounds(incoming, timestamp.issueTime());
            if (mayHaveSuccessor
                    && attempt.isMonotonic()
                    && bounds != null
                    && bounds.maxTimestampMicros() > attempt.sendMicros()) {
                throw createSuccessorRefusal();
            }
            return;
        }
        if (mayHaveSuccessor) {
            throw RequestException.createChallenge(
                    "a later write of its ordered session may have reached its partition first");
        }
        // Without a declaration, an application may repeat a refused or conditional write with its timestamp.
        boolean mayRepeatDecision =
                timestamp.hasFinalRefusal() || (incoming.hasFlag(LogPosition.IS_CONDITIONAL) && !hasResendHash);
        if (mayRepeatDecision
                && (hasFinalAttempt
                        || (hasEvictedSuccessor(incoming, timestamp)
                                && getEvictedWrites().getPositions().mayHaveFinalAttempt(incoming)))) {
            throw RequestException.createChallenge(
                    "another attempt may have been refused, or have tested its conditions");
        }
    }

    private boolean hasEvictedSuccessor(RecentWrite write, WriteTimestamp timestamp) {
        return state.getRecentWrites().mayHaveEvictedTimestamp(write.timestampMicros())
                && getEvictedWrites().findOvertakingBounds(write, timestamp.issueTime()) != null;
    }

    private EvictedWrites getEvictedWrites() {
        return state.getRecentWrites().getEvictedWrites();
    }

    private static RequestException createSuccessorRefusal() {
        return new RequestException(
                RequestException.Kind.TIMEOUT,
                RequestException.Code.EARLIER_ATTEMPT,
                "This attempt of the write was not applied, because a later write of its ordered session may have reached its partition");
    }
}
