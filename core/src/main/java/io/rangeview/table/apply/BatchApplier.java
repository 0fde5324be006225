package io.rangeview.table.apply;

import io.rangeview.codec.DecodingException;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.Counters;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.PartitionWrite;
import io.rangeview.table.RequestException;
import io.rangeview.table.RowOperation;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.EntryChanges;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.row.ViewFunction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies one batch of committed entries to one range. It is deterministic: replicas with equal rows produce equal
 * writes, deltas and outcomes, however their entries are divided into batches. It blocks on the disk.
 */
public final class BatchApplier {
    private static final long MAX_DELTA_BYTES = 4 << 20;

    private final RangeState state;
    private final FaultInjector faults;
    private final Counters counters;
    private final RowBuffer buffer;
    private final ChangeRecorder recorder;
    private final List<WriteOutcome> outcomes = new ArrayList<>();

    public BatchApplier(StoreReader store, RangeState state, FaultInjector faults, Counters counters) {
        this.state = state;
        this.faults = faults;
        this.counters = counters;
        this.buffer = new RowBuffer(store);
        this.recorder = new ChangeRecorder(state, buffer);
    }

    /**
     * Applies at least the first of {@code entries}, and adds rows, change log and state to {@code writes}, which the
     * caller must store before it applies another batch.
     *
     * @throws DriftException if a stored row is damaged; {@code writes} is then unchanged and the state is unusable
     */
    public AppliedBatch applyEntries(List<Entry> entries, WriteSet writes) {
        long firstIndex = state.getPosition().index() + 1;
        long previousChain = state.getChain();
        List<EntryChanges> changes = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            changes.add(applyEntry(entry));
            if (recorder.getDeltaBytes() >= MAX_DELTA_BYTES) {
                break;
            }
        }
        AppliedPosition position = state.getPosition();
        ChangeLogRecord record = new ChangeLogRecord(
                firstIndex,
                previousChain,
                position.term(),
                state.getLeaderTimeMicros(),
                state.getChangeLogBytes(),
                changes);
        byte[] encodedRecord = record.toBytes();
        state.addChangeLogBytes(encodedRecord.length);
        writes.addAll(buffer.getWrites());
        writes.put(Family.CHANGE_LOG, state.getKeyspace().getChangeLogKey(position.index()), encodedRecord);
        state.writeCheckpointIfDue(writes, faults.getChunkSize(RangeState.CHECKPOINT_INTERVAL_ENTRIES));
        counters.add(Counters.Counter.APPLIED_ENTRIES, changes.size());
        return new AppliedBatch(record, position, outcomes, recorder.getDeltas(), recorder.getDeltaBytes());
    }

    private EntryChanges applyEntry(Entry entry) {
        if (entry.index() != state.getPosition().index() + 1) {
            throw new IllegalStateException("entry " + entry.index() + " cannot follow entry "
                    + state.getPosition().index());
        }
        List<RowChange> rowChanges = recorder.startEntry(entry.index());
        WriteOutcome outcome = entry.type() == EntryType.COMMAND ? applyCommand(decodeCommand(entry)) : null;
        if (outcome != null) {
            outcomes.add(outcome);
        }
        EntryChanges changes = EntryChanges.create(entry.index(), state.getChain(), outcome, rowChanges);
        state.addEntry(entry, changes);
        return changes;
    }

    /** A malformed entry is not drift: every replica has it, so no snapshot can help. */
    private static Command decodeCommand(Entry entry) {
        try {
            return Command.decode(entry.payload());
        } catch (DecodingException exception) {
            throw new IllegalStateException("entry " + entry.index() + " is malformed", exception);
        }
    }

    /** Returns the outcome of the write that {@code command} finished, if any. */
    private @Nullable WriteOutcome applyCommand(Command command) {
        state.setLeaderTimeMicros(command.leaderTimeMicros());
        return switch (command) {
            case Command.Write write -> isRetry(write.id()) ? null : applyWrite(write);
            case Command.ContinueDelete _ -> continueDelete();
            case Command.SetSchema setSchema -> {
                applySchema(setSchema.schema());
                yield null;
            }
            case Command.PurgeTombstones purge -> {
                purge.keys().forEach(this::purgeTombstones);
                yield null;
            }
        };
    }

    /** Returns whether an earlier entry had {@code id}, and if that write has finished, repeats its outcome. */
    private boolean isRetry(WriteId id) {
        WriteOutcome earlierOutcome = state.getSessions().findOutcome(id);
        if (earlierOutcome != null) {
            outcomes.add(earlierOutcome);
            return true;
        }
        return state.hasPendingDeletes() && state.getPendingDeletes().stream().anyMatch(pending -> pending.hasId(id));
    }

    private @Nullable WriteOutcome applyWrite(Command.Write command) {
        PartitionWrite write = command.write();
        Table table = state.getSchema().getSchema().findTable(write.tableId());
        if (table == null) {
            return new WriteOutcome(command.id(), RequestException.createStaleSchema(write.tableId()));
        }
        WriteOrder order = new WriteOrder(write.timestamp(), command.leaderTimeMicros(), write.isRefusable());
        PartitionEditor partition = openPartition(table, RowKeys.encodePartitionPrefix(table, write.partitionKey()));
        try {
            checkViewKeys(write);
            partition.applyWrite(write, order);
            for (PendingDelete pending : state.getPendingDeletes()) {
                partition.checkSurvival(pending, order);
            }
        } catch (RequestException refusal) {
            return new WriteOutcome(command.id(), refusal);
        }
        if (faults.consumeSkippedWrite()) {
            counters.increment(Counters.Counter.SKIPPED_WRITES);
            return new WriteOutcome(command.id(), null);
        }
        return finishStep(command.id(), order, partition);
    }

    private @Nullable WriteOutcome continueDelete() {
        PendingDelete pending = state.pollPendingDelete();
        if (pending == null) {
            return null;
        }
        PartitionEditor partition = openPartition(pending.getPartitionPrefix());
        if (partition == null) {
            return new WriteOutcome(pending.id(), null);
        }
        pending.remainingKeys().forEach(keys -> partition.deleteRows(keys, pending.order()));
        return finishStep(pending.id(), pending.order(), partition);
    }

    private @Nullable WriteOutcome finishStep(WriteId id, WriteOrder order, PartitionEditor partition) {
        recordPartition(partition);
        if (partition.getUnfinishedDeletes().isEmpty()) {
            return new WriteOutcome(id, null);
        }
        state.addPendingDelete(new PendingDelete(id, order.withoutRefusal(), partition.getUnfinishedDeletes()));
        return null;
    }

    private void purgeTombstones(byte[] key) {
        PartitionEditor partition = openPartition(RowKeys.getPartitionPrefix(key));
        if (partition != null) {
            partition.purgeTombstones(key, state.getLeaderTimeMicros());
            recordPartition(partition);
        }
    }

    private void applySchema(Schema schema) {
        RangeSchema oldSchema = state.getSchema();
        if (schema.version() <= oldSchema.getSchema().version()) {
            return;
        }
        for (int tableId : oldSchema.listBaseTableIds()) {
            if (schema.findTable(tableId) == null && state.getTableDigest(tableId) != 0) {
                RowStorage.deleteRows(state.getKeyspace().getRowKeys(tableId), buffer.getWrites());
            }
        }
        state.setSchema(schema);
    }

    /** Refuses a key value that is too long for a view which the coordinator did not know of yet. */
    private void checkViewKeys(PartitionWrite write) {
        for (RowOperation operation : write.operations()) {
            if (operation instanceof RowOperation.Upsert upsert) {
                for (RowOperation.Assignment assignment : upsert.assignments()) {
                    byte[] value = assignment.value();
                    if (value != null && value.length > ViewFunction.MAX_KEY_VALUE_BYTES) {
                        refuseIfViewKey(write.tableId(), assignment.columnId(), value.length);
                    }
                }
            }
        }
    }

    private void refuseIfViewKey(int tableId, int columnId, int valueLength) {
        for (ViewFunction view : state.getSchema().getViewsOf(tableId)) {
            if (view.isKeyColumn(columnId)) {
                throw new RequestException(
                        RequestException.Kind.INVALID,
                        "A value of " + valueLength + " bytes is too long for the key of view "
                                + view.getView().getQualifiedName() + "; the limit is "
                                + ViewFunction.MAX_KEY_VALUE_BYTES);
            }
        }
    }

    private @Nullable PartitionEditor openPartition(byte[] partitionPrefix) {
        Table table = state.getSchema().getSchema().findTable(RowKeys.getTableId(partitionPrefix));
        return table == null ? null : openPartition(table, partitionPrefix);
    }

    private PartitionEditor openPartition(Table table, byte[] partitionPrefix) {
        return new PartitionEditor(buffer, table, state.getSchema().getViewsOf(table.id()), partitionPrefix);
    }

    private void recordPartition(PartitionEditor partition) {
        recorder.recordPartition(partition, state.getLeaderTimeMicros());
    }
}
