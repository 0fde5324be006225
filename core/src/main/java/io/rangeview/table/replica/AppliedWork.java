package io.rangeview.table.replica;

import static java.util.Objects.requireNonNull;

import io.rangeview.table.apply.AppliedBatch;

/** The result of applying one batch of {@code replica}, on the loop or on a worker. */
record AppliedWork(BaseReplica replica, CheckedRead<AppliedBatch> batch, long durationNanos) {
    /** Call it on the loop, once the store has the batch's writes. */
    void publishResult() {
        if (batch.driftCause() != null) {
            replica.reportDrift(batch.driftCause());
        } else if (!replica.isClosed()) {
            AppliedBatch appliedBatch = requireNonNull(batch.value());
            int entryCount = (int) (appliedBatch.position().index() - replica.getAppliedIndex());
            replica.getApplyCost().recordBatch(entryCount, durationNanos);
            replica.publishBatch(appliedBatch);
        }
    }
}
