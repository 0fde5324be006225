package io.rangeview.node;

import io.rangeview.flow.CostScheduler;
import io.rangeview.table.apply.AppliedBatch;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.ReplicaObserver;

/** Passes each event to two observers, and counts the cost of each batch. */
record ReplicaObservers(ReplicaObserver first, ReplicaObserver second, CostScheduler scheduler)
        implements ReplicaObserver {
    @Override
    public void handleBatch(BaseReplica replica, AppliedBatch batch) {
        scheduler.recordWrites(batch.record().entries().size(), batch.deltaBytes());
        first.handleBatch(replica, batch);
        second.handleBatch(replica, batch);
    }

    @Override
    public void handleVerified(BaseReplica replica, long index, long chain) {
        first.handleVerified(replica, index, chain);
        second.handleVerified(replica, index, chain);
    }

    @Override
    public void handleClose(BaseReplica replica) {
        first.handleClose(replica);
        second.handleClose(replica);
    }
}
