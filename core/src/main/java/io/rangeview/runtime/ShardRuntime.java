package io.rangeview.runtime;

import java.util.random.RandomGenerator;

/**
 * The identity, time, threads and randomness of one shard of one node.
 *
 * <p>All nodes of a cluster have the same {@code shardCount}, and shard i of one node talks only to shard i of another.
 *
 * @param nodeId positive random id of the data directory; an empty disk gets a new one
 * @param incarnation positive random id of this start of the node
 * @param clusterClock shared by all shards; the time for everything that is stored or expires
 * @param foregroundWorkers for work that a client waits for
 * @param backgroundWorkers for scans, copies and flushes
 * @param random for use on {@code loop} only
 */
public record ShardRuntime(
        long nodeId,
        long incarnation,
        int shardIndex,
        int shardCount,
        Clock clock,
        ClusterClock clusterClock,
        EventLoop loop,
        WorkerPool foregroundWorkers,
        WorkerPool backgroundWorkers,
        RandomGenerator random) {

    /** The value of a node id that names no node. */
    public static final long NO_NODE = 0;

    /** Returns whether this shard handles the Raft group and the outgoing and incoming feeds of {@code baseRange}. */
    public boolean ownsRange(int baseRange) {
        return baseRange % shardCount == shardIndex;
    }

    public ShardRuntime withForegroundWorkers(WorkerPool workers) {
        return new ShardRuntime(
                nodeId,
                incarnation,
                shardIndex,
                shardCount,
                clock,
                clusterClock,
                loop,
                workers,
                backgroundWorkers,
                random);
    }

    public long getNowNanos() {
        return clock.getMonotonicNanos();
    }
}
