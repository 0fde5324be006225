package io.rangeview.cluster.placement;

import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.SlowNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;

/**
 * What the metadata leader observes about the members. It is not replicated.
 *
 * @param downDurations how long each member that is down has been unreachable or has had a stalled disk
 * @param deadNodeIds active members that exceeded {@code node_down_timeout} outside a rack outage or partition
 * @param diskUsages the last report of each member that has sent one
 * @param stalledNodeIds the members that are down only because their disk is stalled
 * @param partitionedNodeIds the members that are down for the leader, and that a majority of the metadata voters reaches
 * @param fullNodeIds the members that have had no space for copies for {@code node_down_timeout}, and are still nearly full
 * @param isLinkBroken tests the ids of two members
 * @param slowNodes by id
 * @param laggingNodeIds the slow members whose replicas have been behind for {@code node_down_timeout}, without becoming fewer
 */
public record ClusterHealth(
        Map<Long, Duration> downDurations,
        List<Long> deadNodeIds,
        Map<Long, DiskUsage> diskUsages,
        List<Long> stalledNodeIds,
        List<Long> partitionedNodeIds,
        List<Long> fullNodeIds,
        BiPredicate<Long, Long> isLinkBroken,
        Map<Long, SlowNode> slowNodes,
        List<Long> laggingNodeIds) {
    public ClusterHealth(Map<Long, Duration> downDurations, List<Long> deadNodeIds, Map<Long, DiskUsage> diskUsages) {
        this(
                downDurations,
                deadNodeIds,
                diskUsages,
                List.of(),
                List.of(),
                List.of(),
                (_, _) -> false,
                Map.of(),
                List.of());
    }

    /** Returns this health with its stalled and partitioned members, and its broken links. A partitioned member is not dead. */
    public ClusterHealth classifyDownNodes(
            LongPredicate isReachable, LongPredicate isAvailableToMajority, BiPredicate<Long, Long> isLinkBroken) {
        List<Long> stalledIds =
                downDurations.keySet().stream().filter(isReachable::test).toList();
        List<Long> partitionedIds = downDurations.keySet().stream()
                .filter(isAvailableToMajority::test)
                .toList();
        List<Long> deadIds = deadNodeIds.stream()
                .filter(nodeId -> !partitionedIds.contains(nodeId))
                .toList();
        return new ClusterHealth(
                downDurations,
                deadIds,
                diskUsages,
                stalledIds,
                partitionedIds,
                fullNodeIds,
                isLinkBroken,
                slowNodes,
                laggingNodeIds);
    }

    public ClusterHealth withSlowNodes(Map<Long, SlowNode> newSlowNodes, List<Long> newLaggingNodeIds) {
        return new ClusterHealth(
                downDurations,
                deadNodeIds,
                diskUsages,
                stalledNodeIds,
                partitionedNodeIds,
                fullNodeIds,
                isLinkBroken,
                newSlowNodes,
                newLaggingNodeIds);
    }

    public boolean isSlow(long nodeId) {
        return slowNodes.containsKey(nodeId);
    }

    public boolean isReplicaBehind(long nodeId, int range) {
        SlowNode node = slowNodes.get(nodeId);
        return node != null && node.behindRanges().contains(range);
    }

    public boolean isLive(long nodeId) {
        return !downDurations.containsKey(nodeId);
    }

    public boolean isDownFor(long nodeId, Duration duration) {
        Duration downDuration = downDurations.get(nodeId);
        return downDuration != null && downDuration.compareTo(duration) >= 0;
    }
}
