package io.rangeview.table.apply;

import static java.util.Objects.requireNonNull;

import io.rangeview.metrics.Counters;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.WriteKind;
import io.rangeview.request.transaction.PartId;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.changelog.AttemptMark;
import io.rangeview.table.changelog.EntryChanges;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import io.rangeview.table.edit.PartitionEditor;
import io.rangeview.table.edit.PendingDelete;
import io.rangeview.table.edit.PendingDeleteMask;
import io.rangeview.table.edit.RowBuffer;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.migration.batchstate.BatchDecision;
import io.rangeview.table.order.AttemptCheck;
import io.rangeview.table.order.DecidedAttempts;
import io.rangeview.table.order.ResendCheck;
import io.rangeview.table.state.RangeState;
import io.rangeview.table.transaction.Intent;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Applies clients' writes, and the later steps of those that take several entries, for one batch of entries. */
final class WriteApplier {

    private final RangeState state;
    private final RowBuffer buffer;
    private final ChangeRecorder recorder;
    private final Counters counters;
    private final ResendCheck resends;
    private final List<WriteOutcome> unrecordedOutcomes;
    private final WriteStages.Context context;

    /** With the following fields, what the current entry adds to its {@link EntryChanges}. */
    private @Nullable RecentWrite recentWrite;

    private @Nullable AttemptMark attemptMark;
    private boolean blocksResends;
    private boolean omitsEdit;
    private boolean isMerged;

    /** Creates an applier that adds to {@code unrecordedOutcomes} the answers that the session table must not get. */
    WriteApplier(
            RangeState state,
            RowBuffer buffer,
            ChangeRecorder recorder,
            FaultInjector faults,
            Counters counters,
            List<WriteOutcome> unrecordedOutcomes) {
        this.state = state;
        this.buffer = buffer;
        this.recorder = recorder;
        this.counters = counters;
        this.resends = new ResendCheck(state);
        this.unrecordedOutcomes = unrecordedOutcomes;
        this.context = new WriteStages.Context(
                state, buffer, recorder, faults, resends, new ArrayList<>(0), new ArrayList<>(0), new TreeSet<>());
    }

    /** Returns the write's outcome if this entry finished it. */
    @Nullable
    WriteOutcome applyWrite(Command.Write command) {

        return isRetry(command.id()) ? null : finishWrite(command, WriteStages.decideWrite(context, command));
    }

    @Nullable
    WriteOutcome finishWrite(Command.Write command, WriteResult result) {
        WriteOutcome outcome = storeResult(command, result);
        RequestException failure = outcome == null ? null : outcome.failure();
        if (failure != null
                && failure.getKind() == RequestException.Kind.INVALID
                && !command.kind().isBatchPart()
                && state.getEntryFormat().isAtLeast(EntryFormat.FORMAT_7)) {
            recordRefusal(new DecidedAttempts(state).describeRefusal(command.write()));
        }
        blocksResends = outcome != null && resends.blocksResends(command, outcome);
        AttemptMark claimMark = outcome == null ? null : resends.findClaimMark(command, outcome);
        // The claim of a generated key keeps its writer's mark, because it stops only another claim.
        attemptMark = attemptMark == null ? claimMark : attemptMark;
        return outcome;
    }

    /** Completes the {@code changes} of the current entry. Call this after every entry. */
    EntryChanges finishEntry(EntryChanges changes, @Nullable BatchDecision batchDecision) {
        EntryChanges allChanges = changes.withWriteOrder(
                recentWrite,
                attemptMark,
                blocksResends,
                batchDecision,
                omitsEdit,
                isMerged,
                state.mayHaveUnfinishedWork() ? state.getIntents().takeChanges() : null);
        omitsEdit = false;
        isMerged = false;
        recentWrite = null;
        attemptMark = null;
        blocksResends = false;
        return allChanges;
    }

    WriteStages.Context getContext() {
        return context;
    }

    /** Makes the range retain a result of {@link DecidedAttempts#describeRefusal}. */
    void recordRefusal(@Nullable RecentWrite refusal) {
        recentWrite = refusal;
    }

    /** States that the current entry succeeds, and rightly edits no row. */
    void markWithoutEdit() {
        omitsEdit = true;
    }

    /** States that the current entry has compared its rows with the stored ones, which may equal them. */
    void markMerged() {
        isMerged = true;
    }

    /** Refuses only the current entry, so that a later one with {@code id} may apply the write. */
    void postponeWrite(WriteId id, RequestException cause) {
        unrecordedOutcomes.add(new WriteOutcome(id, cause, null, state.getEntryIndex()));
    }

    /** As in {@link AppliedBatch}. */
    List<PartitionWrite> getCancellations() {
        return context.cancellations();
    }

    /** As in {@link AppliedBatch}. */
    List<WriteId> getRowDependentIds() {
        return context.rowDependentIds();
    }

    Set<Integer> getConditionTableIds() {
        return context.conditionTableIds();
    }

    @Nullable
    WriteOutcome continueDelete() {
        return continueDelete(List.of());
    }

    /** Applies a step of the first unfinished delete. It takes the rows at the ascending {@code firstRowKeys} before all others. */
    @Nullable
    WriteOutcome continueDelete(List<byte[]> firstRowKeys) {
        PendingDelete pending = state.pollPendingDelete();
        if (pending == null) {
            return null;
        }
        isMerged = true;
        byte[] partitionPrefix = pending.getPartitionPrefix();
        BaseTable table = state.getSchema().findBaseTable(RowKeys.getTableId(partitionPrefix));
        if (table == null) {
            return new WriteOutcome(pending.id(), null);
        }
        // Opening a row removes its expired values, which an unfinished part with conditions may still have to see.
        long timeMicros = state.getEntryFormat().isAtLeast(EntryFormat.FORMAT_7)
                ? state.getIntents().limitExpiryMicros(state.getLeaderTimeMicros())
                : state.getLeaderTimeMicros();
        PartitionEditor partition = new PartitionEditor(buffer, table, partitionPrefix, timeMicros);
        partition.includeEarlierDeletes(
                PendingDeleteMask.createForEntry(state.getPendingWork().getDeletes(), buffer, table));
        RequestException failure =
                (firstRowKeys.isEmpty() ? pending : pending.prioritizeRows(firstRowKeys)).applyStep(partition);
        context.rowDependentIds().add(pending.id());
        Intent part = pending.id().isIntent()
                ? state.getIntents().findIntent(pending.id().sequence())
                : null;
        PartId partId = part == null ? null : part.partId();
        recorder.getStreams().setTransaction(partId == null ? null : partId.transactionId());
        recorder.getStreams().setRunningDelete(pending);
        recorder.recordPartition(partition);
        recorder.getStreams().setRunningDelete(null);
        recorder.getStreams().setTransaction(null);
        recorder.archiveChange(
                new ArchivedChange.DeleteStep(pending.id(), pending.remainders(), partition.getUnfinishedDeletes()));
        return finishStep(pending.id(), partition.getUnfinishedDeletes()) == null
                ? null
                : new WriteOutcome(pending.id(), failure);
    }

    /** Returns whether an earlier entry had {@code id}, and if that write has finished, repeats its outcome. */
    boolean isRetry(WriteId id) {
        WriteOutcome earlierOutcome = state.getSessions().findOutcome(id);
        if (earlierOutcome != null) {
            unrecordedOutcomes.add(earlierOutcome);
            return true;
        }
        return state.mayHaveUnfinishedWork() && state.getPendingWork().hasWrite(id);
    }

    @Nullable
    WriteOutcome storeResult(Command.Write command, WriteResult result) {
        WriteId id = command.id();
        return switch (result) {
            case WriteResult.Edited edited -> {
                recentWrite = edited.recentWrite();
                isMerged = true;
                attemptMark = AttemptCheck.findMark(state, command.write().timestamp());
                if (!edited.unfinishedDeletes().isEmpty()) {
                    recorder.archiveChange(new ArchivedChange.DeleteStep(id, List.of(), edited.unfinishedDeletes()));
                }
                yield finishStep(id, edited.unfinishedDeletes());
            }
            case WriteResult.Unedited unedited -> {
                recentWrite = unedited.recentWrite();
                omitsEdit = true;
                yield new WriteOutcome(id, null, unedited.checkResult());
            }
            case WriteResult.ConditionsFailed failed -> {
                recentWrite = failed.recentWrite();
                attemptMark = AttemptCheck.findMark(state, command.write().timestamp());
                yield new WriteOutcome(id, null, failed.currentRows());
            }
            case WriteResult.Resent resent -> resent.outcome();
            case WriteResult.Refused refused ->
                command.kind().isBatchPart()
                        ? refusePart(command, refused.cause())
                        : new WriteOutcome(id, refused.cause());
            case WriteResult.Postponed postponed -> {
                recentWrite = postponed.recentWrite();
                postponeWrite(id, postponed.cause());
                yield null;
            }
            case WriteResult.Skipped skipped -> {
                recentWrite = skipped.recentWrite();
                attemptMark = AttemptCheck.findMark(state, command.write().timestamp());
                counters.increment(Counters.Counter.SKIPPED_WRITES);
                yield new WriteOutcome(id, null);
            }
        };
    }

    /**
     * Only the drop of its table ends a part without applying it. Any other refusal is not recorded, so the part is sent
     * again, and its batch is not acknowledged meanwhile.
     */
    private @Nullable WriteOutcome refusePart(Command.Write command, RequestException refusal) {
        boolean exceedsLimit = refusal.getKind() == RequestException.Kind.INVALID;
        if (command.kind() == WriteKind.COMMITTED_PART
                && refusal.getKind() == RequestException.Kind.STALE_SCHEMA
                && state.getEntryFormat().isAtLeast(EntryFormat.FORMAT_7)) {
            recorder.archiveChange(new ArchivedChange.DiscardedPart());
        }
        if (command.kind() == WriteKind.COMMITTED_PART && refusal.getKind() != RequestException.Kind.STALE_SCHEMA) {
            counters.increment(Counters.Counter.REFUSED_BATCH_PARTS);
            Intent part =
                    requireNonNull(state.getIntents().findIntent(command.id().sequence()));
            state.getIntents().getRefusedParts().addRefusal(part.getPartId(), refusal);
        }
        if (refusal.getKind() == RequestException.Kind.STALE_SCHEMA
                || command.kind() == WriteKind.COMMITTED_PART
                || (exceedsLimit && command.kind() == WriteKind.VERSION_1_BATCH_PART)) {
            return new WriteOutcome(command.id(), refusal);
        }
        if (exceedsLimit) {
            counters.increment(Counters.Counter.REFUSED_BATCH_PARTS);
        }
        unrecordedOutcomes.add(new WriteOutcome(
                command.id(),
                new RequestException(RequestException.Kind.OVERLOADED, String.valueOf(refusal.getMessage()))));
        return null;
    }

    private @Nullable WriteOutcome finishStep(WriteId id, List<PendingDelete.Remainder> unfinishedDeletes) {
        if (unfinishedDeletes.isEmpty()) {
            return new WriteOutcome(id, null);
        }
        state.addPendingDelete(new PendingDelete(id, unfinishedDeletes));
        return null;
    }
}
