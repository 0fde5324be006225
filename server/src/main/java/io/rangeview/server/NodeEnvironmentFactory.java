package io.rangeview.server;

import io.rangeview.admin.service.RestoreLimits;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.metadata.DirectoryOrigin;
import io.rangeview.cluster.metadata.MetadataOptions;
import io.rangeview.cluster.metadata.VersionSupport;
import io.rangeview.node.NodeEnvironment;
import io.rangeview.node.NodeOptions;
import io.rangeview.runtime.LinuxCpuMeter;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.netty.SystemClock;
import io.rangeview.server.backup.LocationStorage;
import io.rangeview.server.config.NodeConfiguration;
import io.rangeview.server.directory.DataDirectory;
import io.rangeview.server.directory.NodeIdentity;
import io.rangeview.storage.ChecksummedFile;
import io.rangeview.storage.node.RocksStores;
import io.rangeview.storage.space.DiskPriority;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.transport.Transport;
import java.nio.file.Path;
import java.util.List;

/** Translates a node's configuration into the options of its protocol logic. */
final class NodeEnvironmentFactory {

    private final NodeConfiguration configuration;
    private final ClusterIdentity clusterIdentity;
    private final DataDirectory directory;
    private final DiskReservations disk;
    private final VersionSupport versionSupport;

    NodeEnvironmentFactory(
            NodeConfiguration configuration,
            ClusterIdentity clusterIdentity,
            DataDirectory directory,
            DiskReservations disk,
            VersionSupport versionSupport) {
        this.configuration = configuration;
        this.clusterIdentity = clusterIdentity;
        this.directory = directory;
        this.disk = disk;
        this.versionSupport = versionSupport;
    }

    /** Blocks until {@code storage} is open. */
    NodeEnvironment createEnvironment(
            NodeIdentity identity,
            DirectoryOrigin origin,
            List<ShardRuntime> shards,
            List<Transport> transports,
            NodeStorage storage,
            SeedResolver seedResolver) {
        RocksStores stores = storage.awaitStores();
        return new NodeEnvironment(
                createMetadataOptions(identity, seedResolver).withOrigin(origin),
                shards,
                transports,
                storage.awaitLog(),
                configuration.isDiskNeverRestored() && !origin.isCopied(),
                stores.getBaseStore(),
                stores.getViewStore(),
                disk,
                new ChecksummedFile(directory.getMetadataFile()),
                new LocationStorage(System.getenv()),
                directory.clearScratchDirectory().toString(),
                RestoreLimits::checkLimits,
                new HotSpotCompiler(),
                new LinuxCpuMeter(new SystemClock(), Path.of("/")),
                createNodeOptions());
    }

    private MetadataOptions createMetadataOptions(NodeIdentity identity, SeedResolver seedResolver) {
        NodeInfo self = new NodeInfo(
                identity.nodeId(),
                configuration.site(),
                configuration.rack(),
                configuration.machine(),
                configuration.address().getHostAddress(),
                configuration.internodePort(),
                configuration.cqlPort(),
                configuration.adminPort());
        return MetadataOptions.createDefault(clusterIdentity, self, identity.isFounder(), seedResolver::getAddresses)
                .withNodeDownTimeout(configuration.nodeDownTimeout())
                .withBackgroundRepairInterval(configuration.backgroundRepairInterval())
                .withVersionSupport(versionSupport)
                .withDiskUsageSupplier(this::getDiskUsage);
    }

    private NodeOptions createNodeOptions() {

        int shardCount = clusterIdentity.shardCount();
        long shardBytes = configuration.memory().getAccountedHeapBytes() / shardCount;

        return new NodeOptions(
                configuration.requestTimeout(),
                configuration.changeLogRetention(),
                configuration.changeLogMaxBytes(),
                configuration.changeStreamMaxBytes(),
                shardBytes,
                configuration.undropRetention());
    }

    private DiskUsage getDiskUsage() {
        return new DiskUsage(Math.max(0, disk.getAvailableBytes(DiskPriority.BULK)), disk.getStoredBytes());
    }
}
