package io.rangeview.node;

import io.rangeview.table.apply.AppliedBatch;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.ReplicaObserver;

/** Passes each event to two observers. */
record ReplicaObservers(ReplicaObserver first, ReplicaObserver second) implements ReplicaObserver {
    @Override
    public void handleBatch(BaseReplica replica, AppliedBatch batch) {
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
