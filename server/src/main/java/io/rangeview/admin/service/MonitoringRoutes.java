package io.rangeview.admin.service;

import static io.rangeview.admin.service.MetadataAccess.awaitResult;
import static io.rangeview.admin.service.Route.createGet;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.rangeview.admin.AdminException;
import io.rangeview.admin.MessageResponse;
import io.rangeview.admin.metrics.NodeMetrics;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.node.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The status page, the metrics and the probes. {@code docs/monitoring.md} describes them. */
final class MonitoringRoutes {
    private static final String STALL_MESSAGE = "the node is stalled";
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration MIN_PROBE_INTERVAL = Duration.ofMillis(250);

    private final AdministeredNode node;
    private final ClusterMonitor monitor;
    private @Nullable CompletableFuture<NodeStatus> latestProbe;
    private long latestProbeNanos;

    MonitoringRoutes(AdministeredNode node, ClusterMonitor monitor) {
        this.node = node;
        this.monitor = monitor;
    }

    List<Route> createRoutes() {
        return List.of(
                createGet("/", _ -> Document.readPageFile("index.html")),
                createGet("/page/{file}", request -> Document.readPageFile(request.getPathParameter())),
                createGet("/v1/dashboard", _ -> awaitResult(monitor.getDashboard(), STALL_MESSAGE)),
                createGet("/metrics", _ -> collectMetrics()),
                createGet("/health", _ -> checkHealth()),
                createGet("/ready", _ -> checkReadiness()));
    }

    private Document collectMetrics() {
        NodeStatus status = awaitResult(node.getLocalStatus(), STALL_TIMEOUT, STALL_MESSAGE);
        ClusterMetadata metadata = node.getMetadataService().getMetadata();
        NodeMetrics metrics = new NodeMetrics(
                metadata,
                status,
                awaitResult(node.getLatenciesByTableId(), STALL_TIMEOUT, STALL_MESSAGE),
                node.getCqlStatistics(),
                node.getDiskStatistics(),
                node.listStageTimes(),
                node.getMemoryAccounts(),
                JobOperations.describeJobs(metadata),
                countReachable(metadata.members()));
        return new Document(NodeMetrics.CONTENT_TYPE, metrics.encodeText());
    }

    private MessageResponse checkHealth() {
        awaitResult(probeEventLoops(), STALL_TIMEOUT, STALL_MESSAGE);
        return new MessageResponse("alive");
    }

    /**
     * Readiness ignores the state of single ranges and views. Any node coordinates for all of them, so a fault of one
     * would make every node unready at once.
     */
    private MessageResponse checkReadiness() {
        checkHealth();
        if (!node.describeNode().serving()) {
            throw new AdminException(HTTP_UNAVAILABLE, "the node does not serve CQL: it is joining or stopping");
        }
        if (node.isWarmingUp(node.describeNode().id())) {
            throw new AdminException(HTTP_UNAVAILABLE, "the node is warming up");
        }
        List<Member> members = node.getMetadataService().getMetadata().members().stream()
                .filter(Member::isActive)
                .toList();
        long reachableCount = countReachable(members);
        if (2 * reachableCount <= members.size()) {
            throw new AdminException(
                    HTTP_UNAVAILABLE, "the node reaches only " + reachableCount + " of " + members.size() + " nodes");
        }
        return new MessageResponse("ready");
    }

    /** Every event loop takes part in a status. Probes need no login, so they share one, which bounds their cost. */
    private synchronized CompletableFuture<NodeStatus> probeEventLoops() {
        long nowNanos = System.nanoTime();
        if (latestProbe == null
                || (latestProbe.isDone() && nowNanos - latestProbeNanos >= MIN_PROBE_INTERVAL.toNanos())) {
            latestProbe = node.getLocalStatus();
            latestProbeNanos = nowNanos;
        }
        return latestProbe;
    }

    private long countReachable(List<Member> members) {
        return members.stream()
                .filter(member -> node.isReachable(member.getId()))
                .count();
    }
}
