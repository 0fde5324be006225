package io.rangeview.backup.task;

import io.rangeview.backup.format.BackupStorage;
import io.rangeview.cluster.MetadataService;
import io.rangeview.coordinator.ClusterDatabase;
import io.rangeview.flow.MaintenanceBudget;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.flow.MemoryQueue;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Schema;
import io.rangeview.storage.Store;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.table.FaultInjector;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** What backup and restore use of their node. They run on shard 0. */
public record TaskEnvironment(
        ShardRuntime runtime,
        BackupStorage storage,
        String scratchLocation,
        BiConsumer<Schema, Schema> restoreLimitCheck,
        MaintenanceBudget budget,
        MemoryQueue memory,
        Store baseStore,
        DiskReservations disk,
        FaultInjector faults,
        MetadataService metadataService,
        ClusterDatabase database,
        MaintenancePriority priority) {

    TaskEnvironment withPriority(MaintenancePriority newPriority) {
        return new TaskEnvironment(
                runtime,
                storage,
                scratchLocation,
                restoreLimitCheck,
                budget,
                memory,
                baseStore,
                disk,
                faults,
                metadataService,
                database,
                newPriority);
    }
    /** Charges a chunk to the node's budget, and completes when the next may start. */
    CompletableFuture<Boolean> paceChunk(long byteCount, long rowCount) {
        CompletableFuture<Boolean> future = new CompletableFuture<>();
        budget.paceRead(priority, byteCount, rowCount, () -> future.complete(true));
        return future;
    }

    /** As {@link #paceChunk}, for rows to store. All nodes receive equal shares, so this node's store stands for theirs. */
    CompletableFuture<Boolean> paceWrite(long byteCount, long rowCount) {
        CompletableFuture<Boolean> future = new CompletableFuture<>();
        budget.paceWrite(priority, baseStore, byteCount, rowCount, () -> future.complete(true));
        return future;
    }
}
