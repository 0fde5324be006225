package io.rangeview.cluster.metadata;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.NodeInfo;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * The settings of one node's {@link ReplicatedMetadataService}.
 *
 * @param isFounder true only for the node id that creates the cluster; any other empty disk with this setting would
 *     create a second cluster
 * @param seeds returns the current internode addresses through which this node joins, without blocking; an unknown name is unresolved
 * @param nodeDownTimeout how long a member may be unreachable before its replicas are restored on the others
 * @param maxMovesPerReceiver the most base replicas that one node copies at a time
 * @param diskUsageSupplier called about once a second on a worker thread
 */
public record MetadataOptions(
        ClusterIdentity identity,
        NodeInfo self,
        boolean isFounder,
        DirectoryOrigin origin,
        Supplier<List<InetSocketAddress>> seeds,
        Duration nodeDownTimeout,
        Duration backgroundRepairInterval,
        int maxMovesPerReceiver,

        Supplier<DiskUsage> diskUsageSupplier,
        VersionSupport versionSupport) {
    public static final Duration DEFAULT_NODE_DOWN_TIMEOUT = Duration.ofMinutes(5);
    public static final Duration DEFAULT_BACKGROUND_REPAIR_INTERVAL = Duration.ofHours(24);

    /** Several times what a shard transfers at once, so that a receiver never waits for the planner. */
    private static final int MAX_MOVES_PER_RECEIVER = 16;

    public static MetadataOptions createDefault(
            ClusterIdentity identity, NodeInfo self, boolean isFounder, Supplier<List<InetSocketAddress>> seeds) {
        return new MetadataOptions(
                identity,
                self,
                isFounder,
                DirectoryOrigin.NOT_COPIED,
                seeds,
                DEFAULT_NODE_DOWN_TIMEOUT,
                DEFAULT_BACKGROUND_REPAIR_INTERVAL,
                MAX_MOVES_PER_RECEIVER,
                () -> DiskUsage.UNLIMITED,
                VersionSupport.DEFAULT);
    }

    public MetadataOptions withNodeDownTimeout(Duration timeout) {
        return new MetadataOptions(
                identity,
                self,
                isFounder,
                origin,
                seeds,
                timeout,
                backgroundRepairInterval,
                maxMovesPerReceiver,
                diskUsageSupplier,
                versionSupport);
    }

    /** Sets the time between automatic repairs of everything; zero disables them. */
    public MetadataOptions withBackgroundRepairInterval(Duration interval) {
        return new MetadataOptions(
                identity,
                self,
                isFounder,
                origin,
                seeds,
                nodeDownTimeout,
                interval,
                maxMovesPerReceiver,
                diskUsageSupplier,
                versionSupport);
    }

    public MetadataOptions withMaxMovesPerReceiver(int moveCount) {
        return new MetadataOptions(
                identity,
                self,
                isFounder,
                origin,
                seeds,
                nodeDownTimeout,
                backgroundRepairInterval,
                moveCount,
                diskUsageSupplier,
                versionSupport);
    }

    public MetadataOptions withDiskUsageSupplier(Supplier<DiskUsage> supplier) {
        return new MetadataOptions(
                identity,
                self,
                isFounder,
                origin,
                seeds,
                nodeDownTimeout,
                backgroundRepairInterval,
                maxMovesPerReceiver,
                supplier,
                versionSupport);
    }

    public MetadataOptions withOrigin(DirectoryOrigin newOrigin) {
        return new MetadataOptions(
                identity,
                self,
                isFounder,
                newOrigin,
                seeds,
                nodeDownTimeout,
                backgroundRepairInterval,
                maxMovesPerReceiver,
                diskUsageSupplier,
                versionSupport);
    }

    public MetadataOptions withVersionSupport(VersionSupport support) {
        return new MetadataOptions(
                identity,
                self,
                isFounder,
                origin,
                seeds,
                nodeDownTimeout,
                backgroundRepairInterval,
                maxMovesPerReceiver,
                diskUsageSupplier,
                support);
    }
}
