package io.rangeview.admin.dashboard;

import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.ClusterStatus.NodeSummary;
import io.rangeview.admin.ClusterStatus.ViewSummary;
import io.rangeview.admin.UpgradeStatus;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobState;
import io.rangeview.metrics.Access;
import io.rangeview.metrics.Counters;
import io.rangeview.metrics.LatencyHistogram;
import io.rangeview.node.NodeStatus;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds successive {@link Dashboard}s, and derives rates from the differences between them. Not thread-safe. */
public final class DashboardBuilder {
    private static final long HISTORY_MILLIS = TimeUnit.MINUTES.toMillis(5);
    private static final int MAX_LAG_SERIES = 8;
    private static final int MAX_SENTENCES = 20;
    private static final long MAX_NEW_NODE_BYTES = 1 << 20;

    /** A longer interval is a gap in the history, because nobody was watching. */
    private static final int MAX_REFRESH_INTERVALS_PER_SAMPLE = 5;

    private final JobEstimator jobEstimator = new JobEstimator();
    private final AvailabilityClassifier classifier = new AvailabilityClassifier();
    private final Deque<Dashboard.Sample> history = new ArrayDeque<>();
    private Map<Long, NodeActivity> previousTotals = Map.of();
    private long previousTimeMillis;

    /** {@code statuses} holds the live nodes by id, and {@code status} is their summary. */
    public Dashboard buildDashboard(
            ClusterMetadata metadata,
            Map<Long, NodeStatus> statuses,
            ClusterStatus status,
            UpgradeStatus upgrade,
            long nowMillis,
            long refreshIntervalMillis) {
        long elapsedMillis = nowMillis - previousTimeMillis;
        boolean isContinuous =
                elapsedMillis > 0 && elapsedMillis <= MAX_REFRESH_INTERVALS_PER_SAMPLE * refreshIntervalMillis;
        Map<Long, NodeActivity> activities = measureActivities(statuses, isContinuous);
        double seconds = Math.max(1, elapsedMillis) / 1000.0;
        previousTimeMillis = nowMillis;
        history.removeIf(
                sample -> sample.timeMillis() < nowMillis - HISTORY_MILLIS || sample.timeMillis() >= nowMillis);
        NodeActivity totalActivity = activities.values().stream().reduce(NodeActivity.NONE, NodeActivity::add);
        if (isContinuous) {
            history.add(createSample(nowMillis, seconds, totalActivity, metadata.schema(), status.views()));
        }
        List<Dashboard.NodeLoad> nodes = status.nodes().stream()
                .map(node -> describeNode(
                        node,
                        metadata,
                        activities.getOrDefault(node.id(), NodeActivity.NONE).countRequests() / seconds))
                .toList();
        Map<String, SegmentGrid> gridsByView = new TreeMap<>();
        for (Table view : metadata.schema().getViews()) {
            gridsByView.put(view.getQualifiedName(), SegmentGrid.buildGrid(metadata, statuses, view.id()));
        }
        return new Dashboard(
                nowMillis,
                refreshIntervalMillis,
                status.clusterName(),
                status.healthy(),
                classifier.classifyStatus(status, totalActivity),
                limitSentences(status.problems()),
                limitSentences(status.hints()),
                status.ranges().size(),
                (int) status.ranges().stream()
                        .filter(range -> !range.moveTarget().isEmpty())
                        .count(),
                (int) metadata.schema().listNamedTables().stream()
                        .filter(table -> !table.isView())
                        .count(),
                isNewCluster(status, statuses.values()),
                status.replication(),
                status.sites(),
                Dashboard.Upgrade.fromStatus(upgrade),
                status.backup(),
                status.retainedTables(),
                listChangeStreams(metadata.schema()),
                statuses.values().stream()
                        .mapToLong(node -> node.getCounter(Counters.Counter.CHANGE_STREAM_BYTES))
                        .sum(),
                nodes,
                MissingNode.listNodes(metadata, statuses, status, nowMillis),
                status.views(),
                gridsByView,
                jobEstimator.estimateJobs(
                        status.jobs(), job -> listAwaitedNodes(metadata.findJob(job.id()), status), nowMillis),
                status.partitions(),
                List.copyOf(history));
    }

    /** A restart resets the count of writes, so larger stores also show that the cluster is in use. */
    private static boolean isNewCluster(ClusterStatus status, Collection<NodeStatus> statuses) {
        boolean hasNoWrites = statuses.stream()
                .allMatch(node -> node.getLatencies(Access.TABLE_WRITE).countRequests() == 0);
        boolean isSmall = statuses.stream().allMatch(node -> node.diskBytes() <= MAX_NEW_NODE_BYTES);
        return isSmall && (hasNoWrites || status.views().isEmpty());
    }

    private static List<Dashboard.ChangeStream> listChangeStreams(Schema schema) {
        return schema.listNamedTables().stream()
                .filter(table -> ChangeStreams.getStreamId(schema, table) != ChangeStreams.NO_STREAM)
                .map(table ->
                        new Dashboard.ChangeStream(table.getQualifiedName(), ChangeStreams.getRetentionSeconds(table)))
                .toList();
    }

    private static Dashboard.NodeLoad describeNode(
            NodeSummary node, ClusterMetadata metadata, double requestsPerSecond) {
        NodeInfo info = Objects.requireNonNull(metadata.findMember(node.id())).info();
        return new Dashboard.NodeLoad(node, info.address(), info.cqlPort(), requestsPerSecond);
    }

    private static List<String> limitSentences(List<String> sentences) {
        if (sentences.size() <= MAX_SENTENCES) {
            return sentences;
        }
        String remainder = "and " + (sentences.size() - MAX_SENTENCES) + " more, which \"rangeview status\" lists";
        return Stream.concat(sentences.stream().limit(MAX_SENTENCES), Stream.of(remainder))
                .toList();
    }

    private static List<String> listAwaitedNodes(@Nullable Job job, ClusterStatus status) {
        if (job == null || job.state() != JobState.RUNNING || job.getKind().hasDriver()) {
            return List.of();
        }
        return status.nodes().stream()
                .filter(node -> !node.live() && !job.isPhaseFinishedBy(node.id()))
                .map(NodeSummary::address)
                .toList();
    }

    /** Returns the activity since the previous call of each node that answered both times. */
    private Map<Long, NodeActivity> measureActivities(Map<Long, NodeStatus> statuses, boolean isContinuous) {
        Map<Long, NodeActivity> totals = new HashMap<>();
        Map<Long, NodeActivity> activities = new HashMap<>();
        statuses.forEach((nodeId, status) -> {
            NodeActivity total = NodeActivity.fromStatus(status);
            NodeActivity previousTotal = previousTotals.get(nodeId);
            totals.put(nodeId, total);
            if (isContinuous && previousTotal != null) {
                activities.put(nodeId, total.subtract(previousTotal));
            }
        });
        previousTotals = totals;
        return activities;
    }

    private static Dashboard.Sample createSample(
            long timeMillis, double seconds, NodeActivity sum, Schema schema, List<ViewSummary> views) {
        Map<String, Double> lagP99MillisByView = schema.getViews().stream()
                .flatMap(view -> Stream.ofNullable(
                                estimateP99Millis(sum.lagsByViewId().getOrDefault(view.id(), LatencyHistogram.EMPTY)))
                        .map(lagMillis -> Map.entry(view.getQualifiedName(), lagMillis)))
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(MAX_LAG_SERIES)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        Long lagBoundMillis = views.stream()
                .filter(view -> view.completeReplicaCount() > 0)
                .map(ViewSummary::maxLagMillis)
                .max(Comparator.naturalOrder())
                .orElse(null);
        return new Dashboard.Sample(
                timeMillis,
                sum.writes().countRequests() / seconds,
                sum.reads().countRequests() / seconds,
                sum.refusalCount() / seconds,
                estimateP99Millis(sum.writes()),
                estimateP99Millis(sum.reads()),
                lagP99MillisByView,
                lagBoundMillis);
    }

    private static @Nullable Double estimateP99Millis(LatencyHistogram latencies) {
        return latencies.countRequests() == 0 ? null : latencies.estimateQuantileNanos(0.99) / 1e6;
    }
}
