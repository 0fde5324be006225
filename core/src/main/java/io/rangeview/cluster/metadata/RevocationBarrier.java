package io.rangeview.cluster.metadata;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.metadata.MetadataMessage.VersionQuery;
import io.rangeview.cluster.metadata.MetadataMessage.VersionReport;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.rpc.RpcChannel;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Waits until no node authorizes by roles that are older than one metadata version. Not thread-safe.
 *
 * <p>All members but one must have that version on disk. The last, absent one must have its roles in memory, or else each
 * {@link RoleLease} that the others had granted to it must have expired. Any later grant carries the new roles.
 * The leases granted to nodes that were removed while unreachable must have expired too.
 *
 * <p>Such a node counts as the absent one while it is still a member. Another absent member might not know of its removal, and the
 * two could renew each other's leases.
 */
final class RevocationBarrier {
    private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ShardRuntime runtime;
    private final RpcChannel<MetadataMessage> channel;
    private final ClusterMetadata metadata;
    private final CompletableFuture<Void> future;
    private final long startNanos;

    /** The members whose report is missing, apart from the absent one. */
    private final Set<Long> pendingNodeIds = new TreeSet<>();

    private long absentNodeId = ShardRuntime.NO_NODE;

    /** The end of the absent member's leases, relative to {@code startNanos}. */
    private long leaseEndOffsetNanos;

    /** The end of the leases of removed nodes, relative to {@code startNanos}. */
    private long removedLeaseEndOffsetNanos;

    RevocationBarrier(
            ShardRuntime runtime,
            RpcChannel<MetadataMessage> channel,
            ClusterMetadata metadata,
            CompletableFuture<Void> future) {
        this.runtime = runtime;
        this.channel = channel;
        this.metadata = metadata;
        this.future = future;
        startNanos = runtime.getNowNanos();
    }

    void startPolling() {
        expectAllReports();
        pollMembers(MIN_POLL_INTERVAL_NANOS);
    }

    private void queryVersion(long nodeId) {
        VersionQuery query = new VersionQuery(absentNodeId);
        channel.pollNode(
                nodeId,
                query,
                VersionReport.class,
                CommandForwarder.TIMEOUT.toNanos(),
                report -> handleReport(nodeId, query, report));
    }

    private void handleReport(long senderId, VersionQuery query, VersionReport report) {
        if (senderId == absentNodeId) {
            if (report.rolesVersion() >= metadata.version()) {
                recordRemovedNodeLease(report);
                pendingNodeIds.clear();
                leaseEndOffsetNanos = 0;
                if (haveLeasesExpired()) {
                    future.complete(null);
                }
            }
            return;
        }
        if (query.absentNodeId() != absentNodeId
                || report.durableVersion() < metadata.version()
                || !pendingNodeIds.remove(senderId)) {
            return;
        }
        recordRemovedNodeLease(report);
        if (absentNodeId != ShardRuntime.NO_NODE) {
            leaseEndOffsetNanos =
                    Math.max(leaseEndOffsetNanos, runtime.getNowNanos() - startNanos + report.remainingLeaseNanos());
        } else if (pendingNodeIds.size() == 1
                && AbsentNodes.listMemberIds(metadata).isEmpty()) {
            absentNodeId = pendingNodeIds.iterator().next();
            pendingNodeIds.clear();
            expectAllReports();
        }
    }

    private void recordRemovedNodeLease(VersionReport report) {
        removedLeaseEndOffsetNanos = Math.max(
                removedLeaseEndOffsetNanos, runtime.getNowNanos() - startNanos + report.removedNodeLeaseNanos());
    }

    private boolean haveLeasesExpired() {
        return runtime.getNowNanos() - startNanos >= Math.max(leaseEndOffsetNanos, removedLeaseEndOffsetNanos);
    }

    private void expectAllReports() {
        for (Member member : metadata.members()) {
            if (!member.isDiskLost() && member.getId() != absentNodeId) {
                pendingNodeIds.add(member.getId());
            }
        }
    }

    private void pollMembers(long intervalNanos) {
        long elapsedNanos = runtime.getNowNanos() - startNanos;
        if (pendingNodeIds.isEmpty() && haveLeasesExpired()) {
            future.complete(null);
        } else if (elapsedNanos >= CommandForwarder.TIMEOUT.toNanos()) {
            future.completeExceptionally(new TimeoutException(describeTimeout()));
        } else if (!future.isDone()) {
            pendingNodeIds.forEach(this::queryVersion);
            if (absentNodeId != ShardRuntime.NO_NODE) {
                queryVersion(absentNodeId);
            }
            runtime.loop()
                    .schedule(intervalNanos, () -> pollMembers(Math.min(2 * intervalNanos, MAX_POLL_INTERVAL_NANOS)));
        }
    }

    private String describeTimeout() {
        if (pendingNodeIds.isEmpty() && removedLeaseEndOffsetNanos > leaseEndOffsetNanos) {
            return "The role change is committed, but a removed node that is still running may allow the old permissions for up to "
                    + TimeUnit.NANOSECONDS.toSeconds(removedLeaseEndOffsetNanos) + " s";
        }
        Set<Long> nodeIds = pendingNodeIds.isEmpty() ? Set.of(absentNodeId) : pendingNodeIds;
        List<String> addresses = metadata.members().stream()
                .filter(member -> nodeIds.contains(member.getId()))
                .map(member -> member.info().address())
                .toList();
        return "The role change is committed, but the nodes " + addresses
                + " have not confirmed it, and may still allow the old permissions";
    }
}
