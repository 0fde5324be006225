package io.rangeview.coordinator;

import io.rangeview.cluster.Member;
import io.rangeview.replication.RaftGroup;
import io.rangeview.storage.Store;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.RangeMember;
import io.rangeview.table.replica.ReplicaHost;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.transport.Channel;
import io.rangeview.view.subscriber.ViewHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Slows writes, and then refuses them, so that healthy view replicas stay less than a second behind.
 *
 * <p>Each shard measures its backlog, the time that committed entries wait to be applied and view rows to be stored,
 * and tells its peers on the LOAD channel (a varint of milliseconds) while it has one. The worst backlog delays new
 * writes a little. Writes are refused only when replicas in two racks are behind, as one slow replica merely leaves
 * reads to the other two. A node that is down or far behind counts for nothing.
 */
public final class AdmissionController {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long REPORT_LIFETIME_NANOS = 3 * TICK_NANOS;
    private static final long DELAY_BACKLOG_MILLIS = 150;
    private static final long REFUSAL_BACKLOG_MILLIS = 600;
    private static final long IGNORED_BACKLOG_MILLIS = 2000;
    private static final long WRITE_STALL_BACKLOG_MILLIS = 300;
    private static final long MAX_DELAY_MILLIS = 50;
    private static final long BACKLOG_PER_DELAY = 8;

    private final ShardContext context;
    private final ReplicaHost replicas;
    private final ViewHost views;
    private final List<Store> stores;
    private final Map<Long, Report> reportsByNodeId = new TreeMap<>();
    private Map<BaseReplica, CommitSample> commitSamples = Map.of();
    private long writeDelayNanos;
    private @Nullable String refusalCause;

    private record Report(long backlogMillis, long receivedNanos) {}

    private record CommitSample(long commitIndex, long nanos) {}

    public AdmissionController(ShardContext context, ReplicaHost replicas, ViewHost views, List<Store> stores) {
        this.context = context;
        this.replicas = replicas;
        this.views = views;
        this.stores = stores;
        context.getTransport()
                .setHandler(Channel.LOAD, (senderId, reader) -> addReport(senderId, reader.readVarLong()));
        context.getRuntime().loop().scheduleRepeatedly(TICK_NANOS, this::handleTick);
    }

    long getWriteDelayNanos() {
        return writeDelayNanos;
    }

    /** Returns why new writes are refused, or null if they are not. */
    @Nullable
    String getRefusalCause() {
        return refusalCause;
    }

    private void handleTick() {
        long backlogMillis = measureBacklogMillis();
        if (backlogMillis >= DELAY_BACKLOG_MILLIS) {
            addReport(context.getNodeId(), backlogMillis);
            for (long peerId : context.getTransport().getReachablePeers()) {
                context.getTransport().send(peerId, Channel.LOAD, writer -> writer.writeVarLong(backlogMillis));
            }
        }
        reportsByNodeId
                .values()
                .removeIf(report -> context.getNowNanos() - report.receivedNanos() >= REPORT_LIFETIME_NANOS);
        context.setBackloggedNodeIds(Set.copyOf(reportsByNodeId.keySet()));
        updateLimits();
    }

    private void addReport(long nodeId, long backlogMillis) {
        reportsByNodeId.put(nodeId, new Report(backlogMillis, context.getNowNanos()));
    }

    private long measureBacklogMillis() {
        long nowNanos = context.getNowNanos();
        long applyBacklogNanos = 0;
        Map<BaseReplica, CommitSample> samples = new HashMap<>();
        for (RangeMember member : replicas.listMembers()) {
            BaseReplica replica = member.getReplica();
            RaftGroup group = member.getRaftGroup();
            if (replica != null
                    && group.getCommitIndex() > replica.getAppliedIndex()
                    && group.getMembership().isVoter(context.getNodeId())) {
                CommitSample sample = commitSamples.get(replica);
                boolean isStillWaiting = sample != null && sample.commitIndex() > replica.getAppliedIndex();
                CommitSample current =
                        sample != null && isStillWaiting ? sample : new CommitSample(group.getCommitIndex(), nowNanos);
                samples.put(replica, current);
                applyBacklogNanos = Math.max(applyBacklogNanos, nowNanos - current.nanos());
            }
        }
        commitSamples = samples;
        long stallMillis = stores.stream().anyMatch(Store::isNearWriteStall) ? WRITE_STALL_BACKLOG_MILLIS : 0;
        return Math.max(stallMillis, TimeUnit.NANOSECONDS.toMillis(applyBacklogNanos + views.getBacklogNanos()));
    }

    private void updateLimits() {
        long worstBacklogMillis = 0;
        Set<String> laggingRacks = new TreeSet<>();
        for (Map.Entry<Long, Report> entry : reportsByNodeId.entrySet()) {
            long backlogMillis = entry.getValue().backlogMillis();
            Member member = context.getMetadata().findMember(entry.getKey());
            if (backlogMillis < IGNORED_BACKLOG_MILLIS) {
                worstBacklogMillis = Math.max(worstBacklogMillis, backlogMillis);
            }
            if (member != null && backlogMillis >= REFUSAL_BACKLOG_MILLIS) {
                laggingRacks.add(member.info().rack());
            }
        }
        long delayMillis =
                Math.clamp((worstBacklogMillis - DELAY_BACKLOG_MILLIS) / BACKLOG_PER_DELAY, 0, MAX_DELAY_MILLIS);
        writeDelayNanos = TimeUnit.MILLISECONDS.toNanos(delayMillis);
        boolean isRefusing = !laggingRacks.isEmpty() && laggingRacks.size() >= Math.min(2, countRacks());
        refusalCause = isRefusing
                ? "replicas in racks " + laggingRacks + " are more than " + REFUSAL_BACKLOG_MILLIS + " ms behind"
                : null;
    }

    private long countRacks() {
        return context.getMetadata().members().stream()
                .map(member -> member.info().rack())
                .distinct()
                .count();
    }
}
