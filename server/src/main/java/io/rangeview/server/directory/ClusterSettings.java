package io.rangeview.server.directory;

import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.server.config.ConfigurationException;

/**
 * What {@code init} chooses for a cluster. Only {@code replicaLayout} can change later.
 *
 * @param rangeCount a power of two
 * @param shardCount the most event loops that a node can use
 * @param initialNodeCount ranges are placed when this many nodes have joined
 */
public record ClusterSettings(
        String clusterName, int rangeCount, int shardCount, int initialNodeCount, ReplicaLayout replicaLayout) {
    private static final int MAX_RANGE_COUNT = 16_384;
    private static final int MAX_SHARD_COUNT = 64;

    public ClusterSettings {
        if (clusterName.isBlank()) {
            throw new ConfigurationException("the cluster name must not be empty");
        }
        if (rangeCount < 1 || rangeCount > MAX_RANGE_COUNT || Integer.bitCount(rangeCount) != 1) {
            throw new ConfigurationException(
                    "the range count must be a power of two up to " + MAX_RANGE_COUNT + ", got " + rangeCount);
        }
        if (shardCount < 1 || shardCount > MAX_SHARD_COUNT) {
            throw new ConfigurationException(
                    "the shard count must be from 1 to " + MAX_SHARD_COUNT + ", got " + shardCount);
        }
        if (initialNodeCount < 1) {
            throw new ConfigurationException("the initial node count must be positive, got " + initialNodeCount);
        }
        if (initialNodeCount < replicaLayout.getMinNodeCount()) {
            throw new ConfigurationException(replicaLayout.replicaCount() + " replicas need at least "
                    + replicaLayout.getMinNodeCount() + " initial nodes, got " + initialNodeCount);
        }
    }

    public ClusterSettings(String clusterName, int rangeCount, int shardCount, int initialNodeCount) {
        this(clusterName, rangeCount, shardCount, initialNodeCount, ReplicaLayout.THREE_REPLICAS);
    }
}
