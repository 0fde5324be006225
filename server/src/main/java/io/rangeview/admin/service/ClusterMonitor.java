package io.rangeview.admin.service;

import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.dashboard.Dashboard;
import io.rangeview.admin.dashboard.DashboardBuilder;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataService;
import io.rangeview.node.NodeStatus;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.system.ViewStatusSource;
import io.rangeview.runtime.Clock;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves the status page and the CQL status table. It asks the nodes only on demand, and all callers share one result
 * for a refresh interval, so more viewers cost the cluster nothing. Thread-safe and non-blocking.
 */
final class ClusterMonitor implements ViewStatusSource {
    private static final long MIN_REFRESH_INTERVAL_MILLIS = 1000;

    /** The interval grows with the cluster, so that a node decodes at most 50 statuses a second. */
    private static final long REFRESH_MILLIS_PER_NODE = 20;

    private final AdministeredNode node;
    private final Clock clock;
    private final DashboardBuilder builder = new DashboardBuilder();
    private @Nullable Refresh latestRefresh;
    private volatile List<ViewStatus> views = List.of();

    private record Refresh(long startNanos, long schemaVersion, CompletableFuture<Dashboard> result) {}

    ClusterMonitor(AdministeredNode node, Clock clock) {
        this.node = node;
        this.clock = clock;
    }

    @Override
    public CompletableFuture<Void> refreshViews() {
        return getDashboard().handle((_, failure) -> {
            if (failure != null) {
                throw new QueryException(QueryException.Kind.UNAVAILABLE, "cannot collect the status: " + failure);
            }
            return null;
        });
    }

    @Override
    public List<ViewStatus> listViews() {
        return views;
    }

    synchronized CompletableFuture<Dashboard> getDashboard() {
        ClusterMetadata metadata = node.getMetadataService().getMetadata();
        long intervalMillis = Math.max(
                MIN_REFRESH_INTERVAL_MILLIS,
                REFRESH_MILLIS_PER_NODE * metadata.members().size());
        long nowNanos = clock.getMonotonicNanos();
        if (latestRefresh == null
                || (latestRefresh.result().isDone()
                        && (nowNanos - latestRefresh.startNanos() >= TimeUnit.MILLISECONDS.toNanos(intervalMillis)
                                || latestRefresh.schemaVersion()
                                        != metadata.schema().version()))) {
            long nowMillis = TimeUnit.MICROSECONDS.toMillis(clock.getWallClockMicros());
            CompletableFuture<Dashboard> result = node.collectStatuses()
                    .thenApplyAsync(
                            statuses -> buildDashboard(statuses, nowMillis, intervalMillis),
                            Thread::startVirtualThread);
            latestRefresh = new Refresh(nowNanos, metadata.schema().version(), result);
        }
        return latestRefresh.result();
    }

    /** One refresh runs at a time, so the builder needs no lock. */
    private Dashboard buildDashboard(Map<Long, NodeStatus> statuses, long timeMillis, long intervalMillis) {
        MetadataService service = node.getMetadataService();
        ClusterMetadata metadata = service.getMetadata();
        ClusterStatus status = ClusterStatusBuilder.buildStatus(
                metadata, statuses, service.getLeaderId(), node::isReachable, node::isWarmingUp);
        views = status.views().stream()
                .map(ClusterMonitor::convertView)
                .sorted(Comparator.comparing(ViewStatus::keyspace).thenComparing(ViewStatus::name))
                .toList();
        return builder.buildDashboard(
                metadata,
                statuses,
                status,
                UpgradeOperations.buildStatus(metadata, statuses),
                timeMillis,
                intervalMillis);
    }

    /** A keyspace name has no dot. */
    private static ViewStatus convertView(ClusterStatus.ViewSummary view) {
        int dotIndex = view.name().indexOf('.');
        return new ViewStatus(
                view.name().substring(0, dotIndex),
                view.name().substring(dotIndex + 1),
                view.state().name(),
                view.replicaCount(),
                view.completeReplicaCount(),
                view.freshReplicaCount(),
                view.maxLagMillis());
    }
}
