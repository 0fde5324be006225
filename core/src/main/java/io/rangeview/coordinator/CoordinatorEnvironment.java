package io.rangeview.coordinator;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.flow.Connectivity;
import io.rangeview.flow.LoadDirectory;
import io.rangeview.flow.MaintenanceBudget;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.memory.MemoryUse;
import io.rangeview.metrics.Counters;
import io.rangeview.metrics.ShardStatistics;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Transport;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * What the coordinator of one shard takes from its shard.
 *
 * @param metadata returns the metadata that the shard's components have been told of
 * @param lacksDiskSpace whether this node leaves its work to other replicas, because its disk is full
 * @param doViewsExceedCache whether this node's view replicas are larger than their cache
 * @param isLocalViewFresh whether this node's replica of a view range is within the view's {@code max_staleness}
 * @param defersConnections whether new client connections should wait; thread-safe
 */
public record CoordinatorEnvironment(
        ShardRuntime runtime,
        Transport transport,
        Supplier<ClusterMetadata> metadata,
        LoadDirectory loads,
        Connectivity connectivity,
        BooleanSupplier areAllPeersSilent,
        BooleanSupplier defersConnections,
        LongPredicate isSlowNode,
        BooleanSupplier lacksDiskSpace,
        BooleanSupplier doViewsExceedCache,
        ViewRangePredicate isLocalViewFresh,
        MaintenanceBudget maintenanceBudget,
        Counters counters,
        ShardStatistics statistics,
        MemoryAccounts memory) {
    /** A condition on one range of a view. */
    @FunctionalInterface
    public interface ViewRangePredicate {
        boolean testRange(int viewId, int viewRange);
    }

    /** Returns this shard's account of {@code use}. */
    MemoryAccount getAccount(MemoryUse use) {
        return memory.getAccount(use, runtime.shardIndex());
    }
}
