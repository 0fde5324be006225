package io.rangeview.admin.dashboard;

import io.rangeview.admin.BackupStatus;
import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.ClusterStatus.NodeSummary;
import io.rangeview.admin.ClusterStatus.ViewSummary;
import io.rangeview.admin.JobStatus;
import io.rangeview.admin.UpgradeStatus;
import io.rangeview.node.PartitionReport;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the status page shows. Its size does not grow with the number of ranges beyond 64.
 *
 * @param refreshIntervalMillis how long the node reuses this value
 * @param isNew whether the cluster still lacks a view or rows, so that the page shows the first steps
 * @param changeStreamBytes the retained changes of all streams, on all live nodes
 * @param gridsByView by qualified view name
 * @param jobs the unfinished ones, newest first, and then the ended ones, latest end first
 * @param history oldest first. It covers only times at which somebody watched through this node
 */
public record Dashboard(
        long timeMillis,
        long refreshIntervalMillis,
        String clusterName,
        boolean healthy,
        Availability availability,
        List<String> problems,
        List<String> hints,
        int rangeCount,
        int movingRangeCount,
        int tableCount,
        boolean isNew,
        ClusterStatus.Replication replication,
        List<ClusterStatus.SiteSummary> sites,
        Upgrade upgrade,
        @Nullable BackupStatus backup,
        List<ClusterStatus.RetainedTable> retainedTables,
        List<ChangeStream> changeStreams,
        long changeStreamBytes,
        List<NodeLoad> nodes,
        List<MissingNode> missingNodes,
        List<ViewSummary> views,
        Map<String, SegmentGrid> gridsByView,
        List<JobEstimate> jobs,
        PartitionReport partitions,
        List<Sample> history) {
    /** An {@link UpgradeStatus} that only counts its nodes. {@code upgradedNodeCount} of them support the target version. */
    public record Upgrade(
            UpgradeStatus.State state, int activeFeatureVersion, int targetFeatureVersion, long upgradedNodeCount) {
        static Upgrade fromStatus(UpgradeStatus status) {
            return new Upgrade(
                    status.state(),
                    status.activeFeatureVersion(),
                    status.targetFeatureVersion(),
                    status.nodes().stream()
                            .filter(node -> node.latestFeatureVersion() >= status.targetFeatureVersion())
                            .count());
        }
    }

    /** A table with {@code cdc = true}. */
    public record ChangeStream(String table, long retentionSeconds) {}

    /** A node, and the rate of the requests that it coordinates. */
    public record NodeLoad(NodeSummary summary, String host, int cqlPort, double requestsPerSecond) {}

    /**
     * A job.
     *
     * @param remainingMillis null unless the job is running and has made progress
     * @param awaitedNodes the nodes that are down and have not finished the running phase
     * @param featured whether {@link JobSelection} chose it
     */
    public record JobEstimate(
            JobStatus status,
            double completedFraction,
            @Nullable Long remainingMillis,
            List<String> awaitedNodes,
            boolean featured) {}

    /**
     * The cluster between two refreshes. Latencies are null if there was no such request.
     *
     * @param lagP99MillisByView the measured lags of the views with the highest ones
     * @param lagBoundMillis the highest lag bound of any view, or null without a complete replica
     */
    public record Sample(
            long timeMillis,
            double writesPerSecond,
            double readsPerSecond,
            double refusalsPerSecond,
            @Nullable Double writeP99Millis,
            @Nullable Double readP99Millis,
            Map<String, Double> lagP99MillisByView,
            @Nullable Long lagBoundMillis) {}
}
