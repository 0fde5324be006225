package io.rangeview.table.replica;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataService;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.flow.MaintenanceBudget;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.memory.BufferPool;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.memory.MemoryUse;
import io.rangeview.metrics.Counters;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.table.FaultInjector;
import io.rangeview.transport.Transport;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * What a shard needs to open, apply and restore its base replicas.
 *
 * @param metadataSupplier returns the metadata that the shard's components have been told of
 * @param queueBytes the size limit of the entries that are being applied, however many ranges share it
 * @param largeEntryPermits shared by all shards
 * @param shortLivedValues shared by all shards
 */
public record ReplicaEnvironment(
        ShardRuntime runtime,
        Transport transport,
        RangeLayout layout,
        Supplier<ClusterMetadata> metadataSupplier,
        MetadataService metadataService,
        MaintenanceBudget maintenanceBudget,
        LongPredicate isSlow,
        FaultInjector faults,
        Counters counters,
        long queueBytes,
        MemoryAccounts memory,
        LargeEntryPermits largeEntryPermits,
        ShortLivedValues shortLivedValues,
        DiskReservations disk,
        BufferPool fileBuffers) {
    ClusterMetadata getMetadata() {
        return metadataSupplier.get();
    }

    MaintenancePriority getSnapshotPriority(int range, boolean isUnpaced) {
        RangePlacement placement = getMetadata().ranges().get(range);
        long liveReplicaCount = placement.replicas().stream()
                .filter(nodeId -> nodeId == runtime.nodeId() || transport.isReachable(nodeId))
                .count();
        if (liveReplicaCount == 1 && !placement.witnesses().isEmpty()) {
            return MaintenancePriority.SECOND_COPY;
        }
        return isUnpaced ? MaintenancePriority.UNPACED_COPY : MaintenancePriority.RESTORE;
    }

    /** Returns this shard's account of {@code use}. */
    MemoryAccount getAccount(MemoryUse use) {
        return memory.getAccount(use, runtime.shardIndex());
    }
}
