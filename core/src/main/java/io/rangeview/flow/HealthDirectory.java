package io.rangeview.flow;

import io.rangeview.cluster.SlowNode;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The one definition of slow nodes and replicas (I18), which all shards of a node share. Leadership, feeds, reads, jobs, the planner, the status and
 * the events for drivers all ask it. They only choose among equally valid nodes by it: no quorum or proof needs more or less because of it.
 * Thread-safe. See journal/design/slow-nodes.md.
 *
 * <p>A node is slow while the {@link NodeHealth} of any of its shards says so. If over a third of the reachable nodes say so, the others could
 * not take their work. Only those with a replica that is behind then count, since they cannot do that work anyway.
 */
public final class HealthDirectory {
    private static final int NODES_PER_SLOW_NODE = 3;

    private record ShardId(long nodeId, int shardIndex) {}

    private final Map<ShardId, SlowNode> reportsByShard = new HashMap<>();
    private int reachableNodeCount = 1;
    private volatile Map<Long, SlowNode> slowNodesById = Map.of();

    /** {@code nodeId} may be this node. */
    public boolean isSlow(long nodeId) {
        return findSlowNode(nodeId) != null;
    }

    public @Nullable SlowNode findSlowNode(long nodeId) {
        Map<Long, SlowNode> slowNodes = slowNodesById;
        return slowNodes.isEmpty() ? null : slowNodes.get(nodeId);
    }

    /** Returns an immutable map by node id. */
    public Map<Long, SlowNode> getSlowNodes() {
        return slowNodesById;
    }

    /** @param report null once that shard is no longer slow */
    synchronized void recordReport(long nodeId, int shardIndex, @Nullable SlowNode report) {
        reportsByShard.compute(new ShardId(nodeId, shardIndex), (_, _) -> report);
        updateSlowNodes();
    }

    /** {@code nodeCount} includes this node. */
    synchronized void setReachableNodeCount(int nodeCount) {
        if (nodeCount != reachableNodeCount) {
            reachableNodeCount = nodeCount;
            updateSlowNodes();
        }
    }

    private void updateSlowNodes() {
        Map<Long, SlowNode> slowNodes = new TreeMap<>();
        reportsByShard.forEach((shard, report) -> slowNodes.merge(shard.nodeId(), report, SlowNode::merge));
        if (slowNodes.size() > reachableNodeCount / NODES_PER_SLOW_NODE) {
            slowNodes.values().removeIf(node -> node.behindRanges().isEmpty());
        }
        slowNodesById = Collections.unmodifiableMap(slowNodes);
    }
}
