package io.rangeview.table.replica;

import io.rangeview.runtime.WorkerPool;
import io.rangeview.storage.Family;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.command.Command;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.migration.batchlog.BatchLogDelivery;
import io.rangeview.table.migration.batchrecord.BatchLog;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects a replica to its {@link BatchLogDelivery}. */
record BatchLogReplica(BaseReplica replica, WorkerPool workers) implements BatchLogDelivery.Replica {
    @Override
    public RangeKeyspace getKeyspace() {
        return replica.getKeyspace();
    }

    @Override
    public List<BatchLog.Key> listDeliverableBatches() {
        List<BatchLog.Key> batches = replica.getPendingWork().batches();
        return batches.isEmpty()
                        || !replica.getProposer().canPropose()
                        || replica.getDamagedTables().containsTable(InternalTables.BATCH_LOG_ID)
                ? List.of()
                : batches;
    }

    @Override
    public void loadRecord(BatchLog.Key batch, Consumer<byte @Nullable []> callback) {
        byte[] key = batch.toRowKey(getKeyspace());
        replica.readSnapshot(workers, snapshot -> Optional.ofNullable(snapshot.get(Family.ROWS, key)), record -> {
            if (record != null && record.isEmpty()) {
                reportDriftIfUnfinished(batch);
            }
            callback.accept(record == null ? null : record.orElse(null));
        });
    }

    @Override
    public void proposeRemoval(BatchLog.Key batch) {
        WriteProposer proposer = replica.getProposer();
        if (proposer.canPropose()) {
            proposer.propose(Command.encodeFinishBatch(proposer.getLeaderTimeMicros(), batch.index()));
        }
    }

    /** The store can be ahead of the applied index. */
    private void reportDriftIfUnfinished(BatchLog.Key batch) {
        replica.awaitApplied(replica.getRaftGroup().getCommitIndex(), isApplied -> {
            if (isApplied && replica.getPendingWork().batches().contains(batch)) {
                replica.reportDrift("the batch that was logged at index " + batch.index() + " is missing");
            }
        });
    }
}
