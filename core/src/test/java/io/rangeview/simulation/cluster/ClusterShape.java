package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.node.NodeOptions;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.UUID;

/** The size and settings of one run's cluster. Short timeouts and small limits make rare paths common. */
public record ClusterShape(
        ClusterIdentity identity,
        NodeOptions options,
        Duration nodeDownTimeout,
        Duration backgroundRepairInterval,
        int chunkDivisor,
        SiteLayout sites) {
    public ClusterShape(
            ClusterIdentity identity,
            NodeOptions options,
            Duration nodeDownTimeout,
            Duration backgroundRepairInterval,
            int chunkDivisor) {
        this(identity, options, nodeDownTimeout, backgroundRepairInterval, chunkDivisor, SiteLayout.ONE_SITE);
    }

    ClusterShape withSites(SiteLayout newSites) {
        return new ClusterShape(identity, options, nodeDownTimeout, backgroundRepairInterval, chunkDivisor, newSites);
    }

    ClusterShape withNodeCount(int nodeCount) {
        ClusterIdentity newIdentity = new ClusterIdentity(
                identity.clusterId(), identity.clusterName(), identity.rangeCount(), identity.shardCount(), nodeCount);
        return new ClusterShape(newIdentity, options, nodeDownTimeout, backgroundRepairInterval, chunkDivisor, sites);
    }

    public static ClusterShape draw(SplittableRandom random) {
        ClusterIdentity identity = new ClusterIdentity(
                new UUID(random.nextLong(), random.nextLong()),
                "simulation",
                2 << random.nextInt(3),
                random.nextInt(1, 3),
                random.nextInt(3, 7));
        NodeOptions defaults = NodeOptions.DEFAULT;
        Duration changeLogRetention = random.nextInt(4) == 0 ? Duration.ofSeconds(3) : defaults.changeLogRetention();
        long queueBytes = random.nextInt(4) == 0 ? 256 << 10 : defaults.queueBytes();
        NodeOptions options = new NodeOptions(
                defaults.requestTimeout(),
                changeLogRetention,
                defaults.changeLogMaxBytes(),
                defaults.imageLogMaxBytes(),
                MemoryAccounts.computeShardBytes(queueBytes));
        return new ClusterShape(
                identity,
                options,
                Duration.ofSeconds(random.nextInt(10, 30)),
                random.nextInt(4) == 0 ? Duration.ofSeconds(20) : Duration.ofDays(1),
                random.nextInt(4) == 0 ? 1 : random.nextInt(100, 2_000));
    }

    /** Draws 5 to 8 nodes with a {@code layout} of five voters. */
    static ClusterShape drawWithLayout(SplittableRandom random, ReplicaLayout layout) {
        ClusterShape small = draw(random);
        ClusterIdentity identity = new ClusterIdentity(
                small.identity.clusterId(),
                "simulation",
                small.identity.rangeCount(),
                small.identity.shardCount(),
                small.identity.initialNodeCount() + 2,
                layout);
        return new ClusterShape(
                identity, small.options, small.nodeDownTimeout, small.backgroundRepairInterval, small.chunkDivisor);
    }

    /** Draws 16 to 24 nodes with 64 ranges. */
    static ClusterShape drawLarge(SplittableRandom random) {
        ClusterShape small = draw(random);
        ClusterIdentity identity = new ClusterIdentity(
                new UUID(random.nextLong(), random.nextLong()),
                "simulation",
                64,
                small.identity.shardCount(),
                random.nextInt(16, 25));
        return new ClusterShape(
                identity, small.options, small.nodeDownTimeout, small.backgroundRepairInterval, small.chunkDivisor);
    }
}
