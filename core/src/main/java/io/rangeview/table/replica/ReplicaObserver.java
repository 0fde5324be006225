package io.rangeview.table.replica;

import io.rangeview.table.apply.AppliedBatch;

/** Follows the base replicas of one shard, on its event loop. */
public interface ReplicaObserver {
    /** Reports a batch that is in the store. */
    void handleBatch(BaseReplica replica, AppliedBatch batch);

    /** Reports that another voter derived the same deltas up to the applied {@code index}, where the chain is {@code chain}. */
    void handleVerified(BaseReplica replica, long index, long chain);

    /** Reports that {@code replica} no longer serves. A restored range gets a new instance. */
    void handleClose(BaseReplica replica);
}
