package io.rangeview.admin.service;

import static io.rangeview.admin.service.MetadataAccess.awaitResult;
import static io.rangeview.admin.service.Route.createGet;
import static io.rangeview.admin.service.Route.createPost;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;

import io.rangeview.admin.AdminException;
import io.rangeview.admin.BackupRequest;
import io.rangeview.admin.BlockedPeers;
import io.rangeview.admin.FaultRequest;
import io.rangeview.admin.JobRequest;
import io.rangeview.admin.MessageResponse;
import io.rangeview.admin.PreferredSiteRequest;
import io.rangeview.admin.RangeOverrideRequest;
import io.rangeview.admin.ReplicationRequest;
import io.rangeview.admin.StandbyRequest;
import io.rangeview.admin.UndropRequest;
import io.rangeview.admin.service.Route.Request;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.transport.netty.TrafficFilter;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The endpoints of the admin API. {@code docs/admin-api.md} lists them. */
final class AdminRoutes {
    private static final String STALL_MESSAGE = "the node is stalled";
    private static final long MAX_CHUNK_DELAY_MILLIS = Duration.ofHours(1).toMillis();

    private final AdministeredNode node;
    private final JobOperations jobs;
    private final ClusterOperations cluster;
    private final BackupOperations backups;
    private final UpgradeOperations upgrade;
    private final UndropOperations undrops;
    private final StandbyOperations standby;

    AdminRoutes(AdministeredNode node) {
        MetadataAccess metadataAccess = new MetadataAccess(node.getMetadataService());
        this.node = node;
        this.jobs = new JobOperations(metadataAccess);
        this.backups = new BackupOperations(metadataAccess, jobs, node.getBackupStorage());
        this.undrops = new UndropOperations(node, metadataAccess);
        this.standby = new StandbyOperations(node, metadataAccess);
        this.cluster = new ClusterOperations(node, metadataAccess);
        this.upgrade = new UpgradeOperations(node, metadataAccess);
    }

    List<Route> createOperatorRoutes() {
        return List.of(
                createGet("/v1/node", _ -> node.describeNode()),
                createGet("/v1/node/status", _ -> awaitResult(node.getLocalStatus(), STALL_MESSAGE)),
                createGet("/v1/status", _ -> cluster.getStatus()),
                createGet("/v1/jobs", _ -> jobs.listJobs()),
                createGet("/v1/jobs/{number}", request -> jobs.getJob(request.getNumericPathParameter())),
                createJobStartRoute("/v1/repair", JobKind.REPAIR),
                createJobStartRoute("/v1/rebuild", JobKind.REBUILD),
                createPost("/v1/backup", request -> backups.startBackup(request.decodeBody(BackupRequest.class))),
                createPost("/v1/backup/list", request -> backups.listBackups(request.decodeBody(BackupRequest.class))),
                createPost("/v1/restore", request -> backups.startRestore(request.decodeBody(BackupRequest.class))),
                createPost("/v1/undrop", request -> undrops.undropTables(request.decodeBody(UndropRequest.class))),
                createPost(
                        "/v1/undrop/release",
                        request -> undrops.releaseTables(request.decodeBody(UndropRequest.class))),
                createGet("/v1/standby", _ -> standby.getStatus()),
                createPost(
                        "/v1/standby/start",
                        request -> standby.startStandby(request.decodeBody(StandbyRequest.Start.class))),
                createPost(
                        "/v1/standby/promote",
                        request -> standby.promoteStandby(request.decodeBody(StandbyRequest.Promote.class))),
                createPost("/v1/fence", _ -> standby.startFence()),
                createPost(
                        "/v1/fence/advance",
                        request -> standby.advanceFence(request.decodeBody(StandbyRequest.Fence.class))),
                createPost("/v1/fence/lift", _ -> standby.liftFence()),
                createJobStateRoute("/v1/jobs/{number}/pause", JobState.PAUSED),
                createJobStateRoute("/v1/jobs/{number}/resume", JobState.RUNNING),
                createJobStateRoute("/v1/jobs/{number}/cancel", JobState.CANCELLED),
                createPost("/v1/nodes/{text}/remove", request -> cluster.removeNode(request.getPathParameter())),
                createPost(
                        "/v1/replication",
                        request -> cluster.setReplicaLayout(request.decodeBody(ReplicationRequest.class))),
                createPost(
                        "/v1/preferred-site",
                        request -> cluster.setPreferredSite(
                                request.decodeBody(PreferredSiteRequest.class).site())),
                createGet("/v1/upgrade", _ -> upgrade.getStatus()),
                createPost("/v1/upgrade/finalize", _ -> upgrade.startFinalization()),
                createPost("/v1/confirm-disks", _ -> cluster.confirmDisks()),
                createPost("/v1/confirm-roles", _ -> cluster.confirmRoles()),
                createPost("/v1/ranges/{number}/override", this::overrideRange));
    }

    List<Route> createFaultRoutes() {
        return List.of(
                createFaultRoute("skip-writes", this::skipWrites),
                createFaultRoute("drop-messages", this::dropMessages),
                createFaultRoute("delay-copy-chunks", this::delayCopyChunks),
                createFaultRoute("blocked-peers", this::blockPeers),
                createFaultRoute("flush", _ -> awaitResult(node.flushStores(), "the flush has not ended yet")));
    }

    private Route createJobStartRoute(String path, JobKind kind) {
        return createPost(path, request -> jobs.startJob(kind, request.decodeBody(JobRequest.class)));
    }

    private Route createJobStateRoute(String path, JobState state) {
        return createPost(path, request -> jobs.setJobState(request.getNumericPathParameter(), state));
    }

    private static Route createFaultRoute(String name, Consumer<Request> action) {
        return createPost("/v1/faults/" + name, request -> {
            action.accept(request);
            return new MessageResponse("applied " + name);
        });
    }

    private MessageResponse overrideRange(Request request) {
        RangeOverrideRequest body = request.decodeBody(RangeOverrideRequest.class);
        return cluster.overrideRange(request.getNumericPathParameter(), body.survivor(), body.force());
    }

    private void skipWrites(Request request) {
        node.getFaultInjector()
                .skipWrites(request.decodeBody(FaultRequest.SkipWrites.class).count());
    }

    private void dropMessages(Request request) {
        FaultRequest.DropMessages fault = request.decodeBody(FaultRequest.DropMessages.class);
        node.getFaultInjector().dropMessages(requireField("channel", fault.channel()), fault.count());
    }

    private void delayCopyChunks(Request request) {
        long delayMillis =
                request.decodeBody(FaultRequest.DelayCopyChunks.class).delayMillis();
        if (delayMillis < 0 || delayMillis > MAX_CHUNK_DELAY_MILLIS) {
            throw new AdminException(
                    HTTP_BAD_REQUEST,
                    "delay_millis must be from 0 to " + MAX_CHUNK_DELAY_MILLIS + ", got " + delayMillis);
        }
        node.getFaultInjector().setCopyChunkDelay(Duration.ofMillis(delayMillis));
    }

    private void blockPeers(Request request) {
        BlockedPeers peers = request.decodeBody(BlockedPeers.class);
        TrafficFilter filter = new TrafficFilter(
                parseAddresses(requireField("inbound", peers.inbound())),
                parseAddresses(requireField("outbound", peers.outbound())));
        awaitResult(node.setTrafficFilter(filter), STALL_MESSAGE);
    }

    private static Set<InetAddress> parseAddresses(List<String> addresses) {
        return addresses.stream().map(ClusterOperations::parseAddress).collect(Collectors.toSet());
    }

    private static <T> T requireField(String name, @Nullable T value) {
        if (value == null) {
            throw new AdminException(HTTP_BAD_REQUEST, "the request body needs the field " + name);
        }
        return value;
    }
}
