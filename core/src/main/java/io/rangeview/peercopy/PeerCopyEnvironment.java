package io.rangeview.peercopy;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.MetadataService;
import io.rangeview.flow.MaintenanceBudget;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.metrics.Counters;
import io.rangeview.repair.digest.DigestFetcher;
import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.ShardCalls;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.Store;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.table.FaultInjector;
import io.rangeview.transport.Transport;
import io.rangeview.view.subscriber.ViewHost;
import io.rangeview.view.subscriber.ViewRangeId;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * What a shard's peer copies use.
 *
 * @param runtime that of the calling shard, which also runs the callbacks
 */
public record PeerCopyEnvironment(
        ShardRuntime runtime,
        Transport transport,
        RangeLayout layout,
        Supplier<ClusterMetadata> metadataSupplier,
        MetadataService metadataService,
        MaintenanceBudget maintenanceBudget,
        LongPredicate isSlow,
        FaultInjector faults,
        Counters counters,
        ShardCalls<ViewHost> views,
        DigestFetcher digests,
        Store viewStore,
        DiskReservations disk,
        MemoryAccount chunkMemory) {
    EventLoop getLoop() {
        return runtime.loop();
    }

    int getMaxPartBytes() {
        return faults.getChunkSize(viewStore.getBulkWriteBytes());
    }

    ClusterMetadata getMetadata() {
        return metadataSupplier.get();
    }

    /** Counts segments that are replaced outside a repair, so that the next repair's result includes them. */
    void reportDriftedSegments(int segmentCount) {
        counters.add(Counters.Counter.DRIFTED_SEGMENTS, segmentCount);
        metadataService.submit(new MetadataCommand.ReportSegmentDrift(runtime.nodeId(), segmentCount, 0));
    }

    /** Returns whether the view exists and this node holds the range. */
    boolean isHeld(ViewRangeId id) {
        return isHeldBy(runtime.nodeId(), id);
    }

    boolean isHeldBy(long nodeId, ViewRangeId id) {
        ClusterMetadata metadata = getMetadata();
        return metadata.schema().findTable(id.viewId()) != null
                && metadata.ranges().get(id.range()).areViewsHeldBy(nodeId);
    }
}
