package io.rangeview.admin.dashboard;

import io.rangeview.admin.ClusterStatus.NodeSummary;
import io.rangeview.admin.ClusterStatus.ViewSummary;
import io.rangeview.admin.JobStatus;
import io.rangeview.node.PartitionReport;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the status page shows. Its size does not grow with the number of ranges beyond 64.
 *
 * @param refreshIntervalMillis how long the node reuses this value
 * @param gridsByView by qualified view name
 * @param jobs see {@link JobSelection}
 * @param history oldest first. It covers only times at which somebody watched through this node
 */
public record Dashboard(
        long timeMillis,
        long refreshIntervalMillis,
        String clusterName,
        boolean healthy,
        List<String> problems,
        int rangeCount,
        List<NodeLoad> nodes,
        List<ViewSummary> views,
        Map<String, SegmentGrid> gridsByView,
        List<JobEstimate> jobs,
        PartitionReport partitions,
        List<Sample> history) {
    /** A node, and the rate of the requests that it coordinates. */
    public record NodeLoad(NodeSummary summary, double requestsPerSecond) {}

    /** A job. {@code remainingMillis} is null unless the job is running and has made progress. */
    public record JobEstimate(
            JobStatus status,
            double completedFraction,
            @Nullable Long remainingMillis) {}

    /**
     * The cluster between two refreshes. Latencies are null if there was no such request.
     *
     * @param lagMillisByView the lag bounds of the views with the highest ones
     */
    public record Sample(
            long timeMillis,
            double writesPerSecond,
            double readsPerSecond,
            double refusalsPerSecond,
            @Nullable Double writeP99Millis,
            @Nullable Double readP99Millis,
            Map<String, Long> lagMillisByView) {}
}
