package io.rangeview.cluster;

import java.util.UUID;

/**
 * The constants that {@code init} chooses for a cluster.
 *
 * @param initialNodeCount the range map is assigned once this many nodes have joined
 */
public record ClusterIdentity(
        UUID clusterId, String clusterName, int rangeCount, int shardCount, int initialNodeCount) {}
