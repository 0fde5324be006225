package io.rangeview.cluster.placement;

import io.rangeview.cluster.DiskUsage;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * What the metadata leader observes about the members. It is not replicated.
 *
 * @param downDurations how long each unreachable member has been unreachable
 * @param deadNodeIds active members that exceeded {@code node_down_timeout} outside a rack outage or partition
 * @param diskUsages the last report of each member that has sent one
 */
public record ClusterHealth(
        Map<Long, Duration> downDurations, List<Long> deadNodeIds, Map<Long, DiskUsage> diskUsages) {
    public boolean isLive(long nodeId) {
        return !downDurations.containsKey(nodeId);
    }

    public boolean isDownFor(long nodeId, Duration duration) {
        Duration downDuration = downDurations.get(nodeId);
        return downDuration != null && downDuration.compareTo(duration) >= 0;
    }
}
