package io.rangeview.table.order;

import io.rangeview.request.Attempt;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.Table;
import io.rangeview.table.changelog.AttemptMark;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import io.rangeview.table.edit.PartitionEditor;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.recent.AttemptMarks;
import io.rangeview.table.recent.EvictedHashes;
import io.rangeview.table.recent.RecentHashes;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.Stamp;
import io.rangeview.table.state.RangeState;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides writes that may be a driver's resend of an applied one. Such a write cannot be told from a new one with the same
 * statement and timestamp, so it is applied only if that changes no value, which is right for both. Otherwise it times out.
 *
 * <p>If it may well be new, it is challenged instead. The Python driver answers that only in a request's first attempt.
 */
public record ResendCheck(RangeState state) {
    /** Returns whether an earlier attempt of the write with {@code id} may have been applied. */
    public boolean isPossibleResend(WriteId id, WriteTimestamp timestamp) {
        if (id.resendHash() == 0) {
            return false;
        }
        if (!timestamp.isFormat1()) {
            state.advanceResendTime();
        }
        RecentHashes hashes = state.getSessions().getAppliedHashes();
        Attempt attempt = timestamp.attempt();
        if (attempt != null && attempt.confirmation() == Attempt.Confirmation.AWAITED) {
            return isBeingApplied(id) || hashes.containsHashWithHost(id.resendHash());
        }
        boolean isDelayed = isFormat4() && timestamp.issueTime().isDelayed();
        return isBeingApplied(id)
                || (isFormat4() && mayBeForgotten(timestamp))
                || hashes.mayContainHash(id.resendHash(), isDelayed)
                || (AttemptCheck.mayBeForgotten(state, timestamp)
                        && hashes.isFull()
                        && !hashes.hasEarlierHashOfHost(id.resendHash()));
    }

    /**
     * Returns whether a client takes {@code outcome} for the final "not applied" of its request, so that an earlier attempt
     * that arrives later must not be applied. The coordinator of a write to several partitions makes a claim instead.
     */
    public boolean blocksResends(Command.Write command, WriteOutcome outcome) {
        RequestException failure = outcome.failure();
        boolean isFinal = failure == null
                ? outcome.currentRows() != null
                : failure.getKind() == RequestException.Kind.INVALID
                        && command.write().isRefusable();
        return isFinal && command.id().resendHash() != 0 && isFormat4();
    }

    /** Returns a mark if the entry may store a resend hash without editing a row, otherwise null. */
    public @Nullable AttemptMark findClaimMark(Command.Write command, WriteOutcome outcome) {
        boolean isClaim = command.id().resendHash() != 0
                && command.write().conditions() == null
                && (command.write().operations().isEmpty() || blocksResends(command, outcome));
        return isClaim && state.getEntryFormat().isAtLeast(EntryFormat.FORMAT_5)
                ? new AttemptMark(AttemptMarks.CLAIM_KEY, state.getLeaderTimeMicros())
                : null;
    }

    /** Returns whether a possible resend is a first attempt if its partition has no record, since an earlier one would have left a row or tombstone. */
    public boolean isNewInEmptyPartition(Command.Write command, Table table) {
        PartitionWrite write = command.write();
        AttemptMark mark = AttemptCheck.findMark(state, write.timestamp());
        if (mark == null || command.kind() != WriteKind.PLAIN || !needsEvaluation(command.id(), write)) {
            return false;
        }
        AttemptMarks marks = state.getAttemptMarks();
        long oldestMicros = Math.min(mark.sendMicros(), state.getLeaderTimeMicros())
                - TimeUnit.MILLISECONDS.toMicros(2 * EvictedHashes.GENERATION_MILLIS);
        return !state.getSessions().getAppliedHashes().containsHash(command.id().resendHash())
                && !mayBeForgotten(write.timestamp())
                && !marks.mayPrecedeRemoval(mark, mark.sendMicros(), table)
                && !marks.mayHaveAttemptSince(new AttemptMark(AttemptMarks.CLAIM_KEY, oldestMicros));
    }

    /** Returns the outcome of a possible resend that is not applied. Release 0.1.0 acknowledged a finished one. */
    public WriteOutcome createOutcome(WriteId id, WriteTimestamp timestamp) {
        if (isBeingApplied(id)) {
            String message = "an earlier attempt of the write is being applied";
            return new WriteOutcome(
                    id,
                    new RequestException(
                            RequestException.Kind.TIMEOUT, RequestException.Code.PENDING_ATTEMPT, message));
        }
        if (mayBeFirstAttempt(id, timestamp)) {
            return new WriteOutcome(id, RequestException.createChallenge("it may be the resend of an applied write"));
        }
        return new WriteOutcome(id, timestamp.isFormat1() ? null : RequestException.createEarlierAttempt());
    }

    /** Returns whether only the stored rows can show that a possible resend changes no value. */
    public boolean needsEvaluation(WriteId id, PartitionWrite write) {
        return !write.timestamp().isFormat1()
                && write.conditions() == null
                && !write.operations().isEmpty()
                && !isBeingApplied(id);
    }

    /** @throws RequestException if the edit changes a value or an expiry, or stores a new timestamp, which a stream would have to show */
    public void checkUnchanged(PartitionEditor partition) {
        boolean hasStream = partition.getTable().getStreamId() != ChangeStreams.NO_STREAM
                && state.getEntryFormat().isAtLeast(EntryFormat.FORMAT_7);
        boolean isChanged = !partition.getUnfinishedDeletes().isEmpty()
                || partition.getRows().stream()
                        .anyMatch(row -> isChanged(row.getOldRow(), row.buildRow())
                                || (hasStream
                                        && !listTimestamps(row.getOldRow()).equals(listTimestamps(row.buildRow()))));
        if (isChanged) {
            throw RequestException.createEarlierAttempt();
        }
    }

    /** A speculative execution answers a challenge even after its request has finished, but shows its delay. */
    private boolean mayBeFirstAttempt(WriteId id, WriteTimestamp timestamp) {
        if (timestamp.attempt() == null || timestamp.issueTime().isDelayed() || mayBeForgotten(timestamp)) {
            return false;
        }
        RecentHashes hashes = state.getSessions().getAppliedHashes();
        long flightMicros = state.getLeaderTimeMicros() - timestamp.issueTime().latestMicros();
        return !hashes.containsHash(id.resendHash())
                || (flightMicros < OvertakeCheck.MIN_SPECULATION_AGE_MICROS
                        && !hashes.containsHashWithHost(id.resendHash()));
    }

    /** An old timestamp alone does not count, because its clock may only be slow. */
    private boolean mayBeForgotten(WriteTimestamp timestamp) {
        long oldestMicros =
                state.getLeaderTimeMicros() - TimeUnit.MILLISECONDS.toMicros(EvictedHashes.GENERATION_MILLIS);
        IssueTime issueTime = timestamp.issueTime();
        long issueMicros = issueTime.equals(IssueTime.UNKNOWN) ? timestamp.micros() : issueTime.latestMicros();
        return !issueTime.equals(IssueTime.EARLIEST)
                && issueMicros < oldestMicros
                && state.getSessions().getAppliedHashes().isFull();
    }

    private boolean isFormat4() {
        return state.getEntryFormat().isAtLeast(EntryFormat.FORMAT_4);
    }

    private boolean isBeingApplied(WriteId id) {
        return state.mayHaveUnfinishedWork() && state.getPendingWork().hasResendHash(id.resendHash());
    }

    private static boolean isChanged(BaseRow oldRow, BaseRow newRow) {
        return !newRow.findChangedColumns(oldRow).isEmpty()
                || (oldRow.liveness() == null) != (newRow.liveness() == null)
                || !Arrays.equals(encodeExpiry(oldRow), encodeExpiry(newRow));
    }

    private static List<Long> listTimestamps(BaseRow row) {
        return Stream.concat(
                        Stream.ofNullable(row.liveness()),
                        row.cells().stream().filter(Cell::isValue).map(Cell::stamp))
                .map(Stamp::micros)
                .toList();
    }

    private static byte @Nullable [] encodeExpiry(BaseRow row) {
        return row.expiry() == null ? null : row.expiry().toBytes();
    }
}
