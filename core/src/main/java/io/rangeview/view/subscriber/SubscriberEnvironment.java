package io.rangeview.view.subscriber;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataService;
import io.rangeview.flow.MaintenanceBudget;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.metrics.Counters;
import io.rangeview.metrics.ShardStatistics;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.transport.Transport;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * What one shard's view replicas use of the rest of the node.
 *
 * @param metadata returns the version that the shard has been told of
 * @param isSlow whether a node should source no feed
 * @param mayBeReplaying whether a peer should take no feed because it may still replay its log
 * @param isOutOfService whether a peer reports that it replays, returns or stops
 * @param hasBacklog whether a node should not take feeds back yet
 * @param isBypassed whether all feeds must stop, because the disk is full and the other nodes continue
 * @param frameMemory bounds the received frames
 * @param stagingMemory bounds the staged rows
 */
public record SubscriberEnvironment(
        ShardRuntime runtime,
        Transport transport,
        Supplier<ClusterMetadata> metadata,
        MetadataService metadataService,
        MaintenanceBudget budget,
        Counters counters,
        ShardStatistics statistics,
        LongPredicate isSlow,
        LongPredicate mayBeReplaying,
        LongPredicate isOutOfService,
        LongPredicate hasBacklog,
        DiskReservations disk,
        BooleanSupplier isBypassed,
        MemoryAccount frameMemory,
        MemoryAccount stagingMemory) {

    ClusterMetadata getMetadata() {
        return metadata.get();
    }
}
