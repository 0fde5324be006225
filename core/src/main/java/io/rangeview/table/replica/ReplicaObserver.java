package io.rangeview.table.replica;

import io.rangeview.table.apply.AppliedBatch;

/** Follows the base replicas of one shard, on its event loop. */
public interface ReplicaObserver {
    /** Reports a batch that is in the store. */
    void handleBatch(BaseReplica replica, AppliedBatch batch);

    /** Reports that {@code replica} no longer serves. A restored range gets a new instance. */
    void handleClose(BaseReplica replica);
}
