package io.rangeview.table.apply;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.DecodingException;
import io.rangeview.metrics.Counters;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.transaction.TransactionRequest;
import io.rangeview.schema.Schema;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.ChangeLogRecordWriter;
import io.rangeview.table.changelog.EntryChanges;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import io.rangeview.table.edit.ApplyBudget;
import io.rangeview.table.edit.MemoryCosts;
import io.rangeview.table.edit.RowBuffer;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.migration.batchlog.BatchLogApplier;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.state.DeferredTruncations;
import io.rangeview.table.state.RangeState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies one batch of committed entries to one range. It is deterministic: replicas with equal rows produce equal
 * writes, deltas and outcomes, however their entries are divided into batches. It blocks on the disk.
 */
public final class BatchApplier {
    /** The store writes, view deltas and rows of failed conditions after which a batch takes no further entry. */
    private static final long MAX_OUTPUT_BYTES = 4 << 20;

    /** A batch is one change log record, which a reader decodes whole. One entry may still exceed this. */
    private static final int MAX_ROW_COUNT = 1024;

    private static final long MAX_BACKLOG_ENTRIES = 4_000_000;

    private final RangeState state;
    private final FaultInjector faults;
    private final Counters counters;
    private final ApplyScratch scratch;
    private final RowBuffer buffer;
    private final ChangeRecorder recorder;
    private final WriteApplier writeApplier;

    private final List<WriteOutcome> outcomes = new ArrayList<>(1);

    /** What the current entry found in the expiry index, or 0. The state takes it after the entry's own changes. */
    private long nextExpirySeconds;

    /** Null until an entry needs it. */
    private @Nullable TransactionApplier transactionApplier;

    /** Null until an entry of release 0.3.0 or earlier needs it. */
    private @Nullable BatchLogApplier batchLogApplier;

    private long postponedSweepIndex;
    private long outcomeRowBytes;

    public BatchApplier(StoreReader store, RangeState state, FaultInjector faults, Counters counters) {
        this(store, state, faults, counters, _ -> {});
    }

    /** Creates an applier that calls {@code permitAcquirer}, which may block, whenever an entry needs much memory. */
    public BatchApplier(
            StoreReader store, RangeState state, FaultInjector faults, Counters counters, LongConsumer permitAcquirer) {
        this(store, state, faults, counters, permitAcquirer, ApplyScratch.createEmpty());
    }

    /** Creates an applier that uses {@code scratch} until {@link #applyEntries} returns. */
    public BatchApplier(
            StoreReader store,
            RangeState state,
            FaultInjector faults,
            Counters counters,
            LongConsumer permitAcquirer,
            ApplyScratch scratch) {
        this.scratch = scratch;
        this.state = state;
        this.faults = faults;
        this.counters = counters;
        this.buffer = new RowBuffer(store, new ApplyBudget(permitAcquirer), scratch.rows);
        this.recorder = new ChangeRecorder(state, buffer, scratch.deltas);

        this.writeApplier = new WriteApplier(state, buffer, recorder, faults, counters, outcomes);
    }

    /** Makes the schema change at {@code index}, whose sweep has failed on all replicas, leave its first step to a later entry. */
    public BatchApplier postponeSweep(long index) {
        postponedSweepIndex = index;
        return this;
    }

    /**
     * Applies at least the first of {@code entries}, and adds rows, change log and state to {@code writes}, which the
     * caller must store before it applies another batch.
     *
     * @throws DriftException if a stored row is damaged; {@code writes} is then unchanged and the state is unusable
     */
    public AppliedBatch applyEntries(List<Entry> entries, WriteSet writes) {
        return applyEntries(entries, writes, () -> false);
    }

    /** As {@link #applyEntries(List, WriteSet)}, but it stops after the first entry at which {@code isTimeUp} is true. */
    public AppliedBatch applyEntries(List<Entry> entries, WriteSet writes, BooleanSupplier isTimeUp) {
        int startOperationCount = writes.getOperationCount();
        buffer.setWrites(writes);
        try {
            return applyBatch(entries, writes, isTimeUp);
        } catch (RuntimeException failure) {
            writes.truncateOperations(startOperationCount);
            throw failure;
        } finally {
            scratch.clearBuffers();
        }
    }

    private AppliedBatch applyBatch(List<Entry> entries, WriteSet writes, BooleanSupplier isTimeUp) {
        long firstIndex = state.getEntryIndex();
        long previousChain = state.getChain();
        List<EntryChanges> changes = new ArrayList<>(entries.size());
        var recordWriter = new ChangeLogRecordWriter(scratch.changeLog);
        int rowCount = 0;
        long firstDeltaTimeMicros = 0;
        long startByteCount = writes.getByteCount();
        while (true) {
            EntryChanges entryChanges = applyEntry(entries.get(changes.size()), recordWriter);
            changes.add(entryChanges);
            if (firstDeltaTimeMicros == 0 && recorder.getDeltaBytes() > 0) {
                firstDeltaTimeMicros = state.getLeaderTimeMicros();
            }
            rowCount += entryChanges.rowChanges().size();
            long outputBytes = recorder.getDeltaBytes() + writes.getByteCount() - startByteCount + outcomeRowBytes;
            if (changes.size() == entries.size()
                    || outputBytes >= MAX_OUTPUT_BYTES
                    || rowCount >= MAX_ROW_COUNT
                    || isTimeUp.getAsBoolean()) {
                break;
            }
        }
        state.getRecentWrites().discardDecodedWrites();
        AppliedPosition position = state.getPosition();
        ChangeLogRecord record = new ChangeLogRecord(
                firstIndex,
                previousChain,
                position.term(),
                state.getLeaderTimeMicros(),
                state.getChangeLogBytes(),
                changes,
                state.getEntryTimestampMicros());
        ByteSlice encodedRecord = recordWriter.finishRecord(record);
        state.addChangeLogBytes(encodedRecord.getLength());
        recorder.finishBatch();
        writes.put(
                Family.CHANGE_LOG, new ByteSlice(state.getKeyspace().getChangeLogKey(position.index())), encodedRecord);
        state.writeCheckpointIfDue(writes, faults.getChunkSize(RangeState.CHECKPOINT_INTERVAL_ENTRIES));
        counters.add(Counters.Counter.APPLIED_ENTRIES, changes.size());
        return new AppliedBatch(
                record,
                position,
                outcomes,
                recorder.getDeltas(),
                recorder.getDeltaBytes(),
                firstDeltaTimeMicros,
                writeApplier.getCancellations(),
                writeApplier.getRowDependentIds(),
                writeApplier.getConditionTableIds(),
                buffer.getReadPartitions());
    }

    private EntryChanges applyEntry(Entry entry, ChangeLogRecordWriter recordWriter) {
        if (entry.index() != state.getEntryIndex()) {
            throw new IllegalStateException("entry " + entry.index() + " cannot follow entry "
                    + state.getPosition().index());
        }
        scratch.rows.releaseTables();
        List<RowChange> rowChanges = recorder.startEntry(entry.index());
        WriteOutcome outcome =
                entry.type() == EntryType.COMMAND ? applyCommand(decodeCommand(entry), entry.index()) : null;
        if (outcome != null) {
            outcomes.add(outcome);
            outcomeRowBytes += outcome.countRowBytes();
        }
        EntryChanges changes = writeApplier.finishEntry(
                EntryChanges.create(
                        entry.index(),
                        state.getChain(),
                        outcome,
                        rowChanges,
                        state.getEntryFormat().isAtLeast(EntryFormat.FORMAT_4)),
                batchLogApplier == null ? null : batchLogApplier.takeDecision());
        state.addEntry(entry, changes, recordWriter.addEntry(changes));
        if (nextExpirySeconds != 0) {
            state.setNextExpirySeconds(nextExpirySeconds);
            nextExpirySeconds = 0;
        }
        return changes;
    }

    /** Also selects the entry's format. A malformed entry is not drift: every replica has it, so no snapshot can help. */
    private Command decodeCommand(Entry entry) {
        try {
            state.setEntryFormat(EntryFormat.readFormat(entry.payload()));
            buffer.getBudget().startEntry(state.getEntryFormat());
            buffer.getBudget()
                    .reserveUnchargedBytes(MemoryCosts.MAX_DECODED_BYTES_PER_COMMAND_BYTE * entry.payload().length);
            Command command = scratch.reads.takeCommand(entry.payload());
            return command != null ? command : Command.decode(entry.payload(), state.getSchemaCache());
        } catch (DecodingException exception) {
            throw new IllegalStateException("entry " + entry.index() + " is malformed", exception);
        }
    }

    /** Returns the outcome of the write that {@code command} finished, if any. */
    private @Nullable WriteOutcome applyCommand(Command command, long index) {
        state.startCommand(command.leaderTimeMicros());
        recorder.startCommand();
        WriteOutcome outcome = command instanceof Command.Write write && !state.mayHaveUnfinishedWork()
                ? writeApplier.applyWrite(write)
                : dispatchCommand(command, index);
        state.startDueSweeps();
        recorder.finishEntry();
        return outcome;
    }

    private @Nullable WriteOutcome dispatchCommand(Command command, long index) {
        state.expectUnfinishedWork();
        WriteOutcome outcome = null;
        switch (command) {
            case Command.Write write ->
                outcome = postponeIfTruncating(write.id(), write.write())
                        ? null
                        : getTransactionApplier().applyWrite(write);
            case Command.Transaction step ->
                outcome = step.request() instanceof TransactionRequest.Prepare prepare
                                && postponeIfTruncating(step.id(), prepare.write())
                        ? null
                        : getTransactionApplier().applyRequest(step);
            case Command.RunIntent step -> outcome = getTransactionApplier().runIntent(step);
            case Command.ContinueDelete step ->
                outcome = state.getPendingWork().selectNextDelete(step.suspendedTableIds())
                        ? getTransactionApplier().finishDelete(writeApplier.continueDelete())
                        : null;
            case Command.LogBatch batch ->
                outcome = writeApplier.isRetry(batch.id())
                        ? null
                        : getBatchLogApplier().logBatch(batch, index);
            case Command.AbortBatch abort -> outcomes.add(getBatchLogApplier().abortBatch(abort));
            case Command.FinishBatch finish -> outcome = getBatchLogApplier().finishBatch(finish.batchIndex());
            case Command.Restore restore -> {
                outcome = new RowRestorer(state, buffer, recorder).restoreRows(restore);
                writeApplier.markMerged();
            }
            case Command.SealTables seal -> {
                outcome = new RowRestorer(state, buffer, recorder).sealTables(seal);
                writeApplier.markMerged();
            }
            case Command.ApplyImages images -> {
                if (!writeApplier.isRetry(images.id())) {
                    outcome = new StandbyApplier(state, buffer, recorder).applyImages(images);
                    writeApplier.markMerged();
                }
            }
            case Command.SetSchema setSchema -> applySchema(setSchema.schema());
            case Command.ContinueSweep _ -> createCleaner().continueSweep();
            case Command.RestartSweep restart -> state.restartAggregateSweep(restart.viewId());
            case Command.ExpireRows _ -> expireRows();
            case Command.PurgeTombstones purge -> createCleaner().purgeTombstones(purge.keys());
        }
        return outcome;
    }

    /** Limits the backlog of changes that must follow a deferred truncation. */
    private boolean postponeIfTruncating(WriteId id, PartitionWrite write) {
        BaseTable table = state.hasDeferredTruncations() ? state.getSchema().findBaseTable(write.tableId()) : null;
        DeferredTruncations.Truncation truncation = table == null
                ? null
                : state.getDeferredTruncations().findTruncation(table.getStreamId(), write.tableId());
        boolean isTruncating = truncation != null
                && truncation.backlogStart() == null
                && state.getPosition().index() - truncation.index() > MAX_BACKLOG_ENTRIES;
        if (isTruncating) {
            String cause = "its change stream has waited for over " + MAX_BACKLOG_ENTRIES
                    + " log entries for a logged batch or a delete of many rows that precedes a TRUNCATE";
            writeApplier.postponeWrite(id, new RequestException(RequestException.Kind.UNAVAILABLE, cause));
        }
        return isTruncating;
    }

    /** Records or defers the truncations between {@code oldSchema} and the current schema. */
    private void recordTruncations(RangeSchema oldSchema) {
        for (BaseTable table : state.getSchema().listStreamTables()) {
            BaseTable oldTable = oldSchema.findStreamTable(table.getStreamId());
            if (oldTable != null
                    && oldTable.getTable().id() != table.getTable().id()
                    && !state.tryDeferTruncation(
                            table.getStreamId(),
                            oldTable.getTable().id(),
                            table.getTable().id())) {
                recorder.getStreamAppender()
                        .appendTruncation(table.getStreamId(), table.getTable().id());
            }
        }
    }

    private void applySchema(RangeSchema newSchema) {
        Schema schema = newSchema.getSchema();
        RangeSchema oldSchema = state.getSchema();
        if (schema.version() <= oldSchema.getSchema().version()) {
            return;
        }
        for (int tableId : oldSchema.listBaseTableIds()) {
            if (!InternalTables.isStored(tableId, schema)
                    && (state.getTableDigest(tableId) != 0 || state.isUnsealed(tableId))) {
                RowStorage.deleteRows(state.getKeyspace().getRowKeys(tableId), buffer.getWrites());
            }
        }
        if (state.getEntryFormat().isAtLeast(EntryFormat.FORMAT_5)) {
            state.getAttemptMarks().addRemovals(oldSchema.getSchema(), schema, state.getLeaderTimeMicros());
        }
        long oldDigestSum = state.sumTableDigests();
        state.setSchema(newSchema);
        recorder.getImages().replaceLogs(oldSchema.listImageLogIds(), newSchema.listImageLogIds());
        recordTruncations(oldSchema);
        recorder.archiveChange(new ArchivedChange.SchemaVersion(
                state.sumTableDigests() - oldDigestSum, schema.version(), newSchema.getEncodedSchema()));
        if (!schema.isStandby()) {
            state.addColumnDrops(oldSchema);
            if (oldSchema.getSchema().isStandby()) {
                StandbyApplier.startSweeps(state);
            }
        }
        AggregateSweep.startSweeps(state, oldSchema);
        if (state.getEntryIndex() != postponedSweepIndex) {
            createCleaner().continueSweep();
        }
    }

    private void expireRows() {
        RowCleaner cleaner = createCleaner();
        nextExpirySeconds = cleaner.expireRows();
        counters.add(Counters.Counter.EXPIRED_ROWS, cleaner.getRowCount());
    }

    private TransactionApplier getTransactionApplier() {
        if (transactionApplier == null) {
            transactionApplier = new TransactionApplier(writeApplier, outcomes);
        }
        return transactionApplier;
    }

    private BatchLogApplier getBatchLogApplier() {
        if (batchLogApplier == null) {
            batchLogApplier = new BatchLogApplier(state, buffer, recorder::recordInternal);
        }
        return batchLogApplier;
    }

    private RowCleaner createCleaner() {
        return new RowCleaner(state, buffer, recorder);
    }
}
