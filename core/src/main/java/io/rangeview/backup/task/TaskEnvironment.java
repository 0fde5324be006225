package io.rangeview.backup.task;

import io.rangeview.backup.format.BackupStorage;
import io.rangeview.coordinator.ClusterDatabase;
import io.rangeview.flow.MaintenanceBudget;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.runtime.ShardRuntime;
import java.util.concurrent.CompletableFuture;

/** What backup and restore use of their node. They run on shard 0. */
public record TaskEnvironment(
        ShardRuntime runtime, BackupStorage storage, MaintenanceBudget budget, ClusterDatabase database) {
    /** Charges a chunk to the node's budget, and completes when the next may start. */
    CompletableFuture<Boolean> paceChunk(long byteCount, long rowCount) {
        CompletableFuture<Boolean> future = new CompletableFuture<>();
        budget.paceRead(MaintenancePriority.REBUILD, byteCount, rowCount, () -> future.complete(true));
        return future;
    }
}
