package io.rangeview.cluster.metadata;

import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.InternalCommand.JoinNode;
import io.rangeview.replication.RaftGroup;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Transport;
import io.rangeview.transport.rpc.RpcChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends and answers {@link MetadataMessage.NodeReport}s. Not thread-safe.
 *
 * <p>A node reports to the leader once a second, and to random peers while it has none. The receiver proposes a join
 * if the metadata does not list the sender as it describes itself. It replies with a snapshot if the sender asks for
 * one, is in an older epoch, or was removed. So this one exchange covers joining, a changed address, a return after a
 * timeout or removal, and catching up beyond the log.
 */
final class NodeReporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeReporter.class);
    private static final long JOIN_WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long REPORT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long JOIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Other joining nodes cannot answer, so a joining node asks several peers. */
    private static final int JOIN_PEER_COUNT = 3;

    /** Every this many reports, one also goes to a random peer, which may know of a newer epoch than the leader. */
    private static final int PEER_REPORT_PERIOD = 10;

    private final ShardRuntime runtime;
    private final Transport transport;
    private final RpcChannel<MetadataMessage> channel;
    private final MetadataOptions options;
    private final MetadataReplica replica;
    private final CommandForwarder forwarder;
    private final Set<Long> joiningNodeIds = new HashSet<>();
    private long reportAtNanos;
    private long joinWarningNanos;
    private long reportedLeaderId;
    private long reportCount;
    private boolean isMeasuring;

    NodeReporter(
            ShardRuntime runtime,
            Transport transport,
            RpcChannel<MetadataMessage> channel,
            MetadataOptions options,
            MetadataReplica replica,
            CommandForwarder forwarder) {
        this.runtime = runtime;
        this.transport = transport;
        this.channel = channel;
        this.options = options;
        this.replica = replica;
        this.forwarder = forwarder;
        this.reportAtNanos = runtime.getNowNanos();
        this.joinWarningNanos = runtime.getNowNanos();
    }

    void sendReportIfDue() {
        long nowNanos = runtime.getNowNanos();
        if (isMeasuring || (nowNanos - reportAtNanos < 0 && reportedLeaderId == replica.getLeaderId())) {
            return;
        }
        reportedLeaderId = replica.getLeaderId();
        reportAtNanos = nowNanos + (replica.getApplied() == null ? JOIN_INTERVAL_NANOS : REPORT_INTERVAL_NANOS);
        isMeasuring = true;
        runtime.foregroundWorkers().submit(options.diskUsageSupplier(), this::sendReport);
    }

    void handleReport(MetadataMessage.NodeReport report) {
        MetadataSnapshot durable = replica.getDurable();
        if (durable == null || report.epoch() > durable.epoch()) {
            return;
        }
        long nodeId = report.info().id();
        RaftGroup group = replica.getGroup();
        if (group != null && group.getMembership().isMember(nodeId)) {
            replica.getVoterObservations().recordObservation(nodeId, report.unavailableIds(), runtime.getNowNanos());
        }
        // Only the leader ends a leave, since it would declare a node that it cannot reach dead again.
        boolean mayJoin = replica.getLeaderId() == runtime.nodeId()
                || durable.getMetadata().findMember(nodeId) == null;
        if (mayJoin
                && !replica.getAvailability().isDiskStalled(nodeId)
                && NodeTransitions.isJoinRequired(durable.getMetadata(), report.info())
                && joiningNodeIds.add(nodeId)) {
            forwarder.submitCommand(new JoinNode(report.info()), () -> {
                joiningNodeIds.remove(nodeId);
                sendSnapshotIfRequired(report);
            });
        }
        sendSnapshotIfRequired(report);
    }

    private void sendReport(DiskUsage diskUsage) {
        isMeasuring = false;
        MetadataSnapshot applied = replica.getApplied();
        if (applied == null) {
            logPendingJoinIfDue();
            sendToRandomPeers(
                    new MetadataMessage.NodeReport(options.self(), 0, 1, diskUsage, List.of()), JOIN_PEER_COUNT);
            return;
        }
        if (applied.getMetadata().findRemovedNode(runtime.nodeId()) != null) {
            return;
        }
        long leaderId = replica.getLeaderId();
        boolean hasLeader = leaderId != ShardRuntime.NO_NODE && transport.isReachable(leaderId);
        long minSnapshotIndex =
                hasLeader ? replica.getRequiredIndex() : applied.position().index() + 1;
        MetadataMessage report = new MetadataMessage.NodeReport(
                options.self(),
                applied.epoch(),
                minSnapshotIndex,
                diskUsage,
                replica.listUnavailableIds(applied.getMetadata()));
        if (hasLeader) {
            channel.sendNotification(leaderId, report);
        }
        reportCount++;
        if (!hasLeader || reportCount % PEER_REPORT_PERIOD == 0) {
            sendToRandomPeers(report, 1);
        }
    }

    private void logPendingJoinIfDue() {
        if (runtime.getNowNanos() - joinWarningNanos >= JOIN_WARNING_INTERVAL_NANOS) {
            joinWarningNanos = runtime.getNowNanos();
            LOGGER.warn(
                    "This node has not joined yet, and reaches {} nodes through the seeds {}. 'seeds' must list a running member, and the metadata group must have a leader",
                    transport.getReachablePeers().size(),
                    options.seeds().get());
        }
    }

    private void sendToRandomPeers(MetadataMessage report, int peerCount) {
        List<Long> peerIds = new ArrayList<>(transport.getReachablePeers());
        Collections.shuffle(peerIds, runtime.random());
        peerIds.stream().limit(peerCount).forEach(peerId -> channel.sendNotification(peerId, report));
    }

    private void sendSnapshotIfRequired(MetadataMessage.NodeReport report) {
        MetadataSnapshot durable = Objects.requireNonNull(replica.getDurable());
        long nodeId = report.info().id();
        boolean isRequested =
                report.minSnapshotIndex() > 0 && durable.position().index() >= report.minSnapshotIndex();
        boolean isUseful =
                durable.getMetadata().findMember(nodeId) != null && (isRequested || report.epoch() < durable.epoch());
        if (isUseful || durable.getMetadata().findRemovedNode(nodeId) != null) {
            channel.sendNotification(nodeId, new MetadataMessage.Snapshot(replica.getDurableBytes()));
        }
    }
}
