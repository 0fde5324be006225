package io.rangeview.table.migration.batchlog;

import io.rangeview.request.BatchRank;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import io.rangeview.table.edit.RowBuffer;
import io.rangeview.table.migration.batchrecord.BatchLog;
import io.rangeview.table.migration.batchstate.BatchDecision;
import io.rangeview.table.order.ResendCheck;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.state.RangeState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the entries that log, abort and remove a batch. */
public final class BatchLogApplier {
    private static final int MAX_PENDING_BATCHES = 1024;

    /** Replaces a record of an internal table. Null stands for no record. */
    public interface RecordWriter {
        void replaceRecord(byte[] key, byte @Nullable [] oldRecord, byte @Nullable [] record);
    }

    private final RangeState state;
    private final RowBuffer buffer;
    private final RecordWriter records;
    private @Nullable BatchDecision batchDecision;

    public BatchLogApplier(RangeState state, RowBuffer buffer, RecordWriter records) {
        this.state = state;
        this.buffer = buffer;
        this.records = records;
    }

    /** Returns what the current entry has decided, if anything. Call this after every entry. */
    public @Nullable BatchDecision takeDecision() {
        BatchDecision decision = batchDecision;
        batchDecision = null;
        return decision;
    }

    /** Stores a batch. From here on, every part will be applied. */
    public @Nullable WriteOutcome logBatch(Command.LogBatch command, long index) {
        ResendCheck resends = new ResendCheck(state);
        WriteTimestamp timestamp = command.batch().parts().getFirst().timestamp();
        if (resends.isPossibleResend(command.id(), timestamp)) {
            return resends.createOutcome(command.id(), timestamp);
        }
        BatchRank rank = command.batch().parts().getFirst().batchRank();
        if (rank != null && state.getBatchDecisions().isAborted(rank.batchId())) {
            return new WriteOutcome(command.id(), RequestException.createAbortedBatch());
        }
        if (state.getPendingWork().getBatchCount() >= MAX_PENDING_BATCHES) {
            String message = "The batch was not applied: range "
                    + state.getKeyspace().range() + " has " + MAX_PENDING_BATCHES + " unfinished batches";
            return new WriteOutcome(command.id(), new RequestException(RequestException.Kind.OVERLOADED, message));
        }
        byte[] key = new BatchLog.Key(index, state.getEpoch(), command.id()).toRowKey(state.getKeyspace());
        records.replaceRecord(key, null, BatchLog.encodeRecord(command.leaderTimeMicros(), command.batch()));
        batchDecision = rank == null ? null : new BatchDecision(rank.batchId(), index);
        return null;
    }

    /** It is idempotent, so the caller does not record its outcome. */
    public WriteOutcome abortBatch(Command.AbortBatch command) {
        boolean isPending = state.getBatchDecisions()
                .isPending(command.batchId(), index -> state.getPendingWork().findBatch(index) != null);
        batchDecision = isPending ? null : new BatchDecision(command.batchId(), BatchDecision.ABORTED);
        return new WriteOutcome(command.id(), null, isPending ? new ReadResult(0, new byte[0], null, List.of()) : null);
    }

    /** Removes a batch whose parts are all applied, unless an earlier entry did. */
    public @Nullable WriteOutcome finishBatch(long batchIndex) {
        BatchLog.Key batch = state.getPendingWork().findBatch(batchIndex);
        if (batch == null) {
            return null;
        }
        byte[] key = batch.toRowKey(state.getKeyspace());
        byte[] record = buffer.getRecord(key);
        if (record == null) {
            throw new DriftException("the batch that was logged at index " + batchIndex + " is missing");
        }
        records.replaceRecord(key, record, null);
        return new WriteOutcome(batch.writeId(), null);
    }
}
