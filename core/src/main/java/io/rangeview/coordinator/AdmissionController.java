package io.rangeview.coordinator;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.Member;
import io.rangeview.cluster.RangeSharing;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Slows writes, and then refuses them, so that healthy view replicas stay less than a second behind.
 *
 * <p>Each shard measures its backlog, the time that committed entries wait to be applied and view rows to be stored,
 * and tells its peers on the LOAD channel (a varint of milliseconds, and whether it replays its log) while it has one. The worst backlog delays new
 * writes, by at most 5 ms if one rack has a backlog and 50 ms otherwise. Writes are refused only when two racks' replicas of one range are behind, as one slow replica merely leaves
 * reads to the other two. A node that is down or far behind counts for nothing.
 *
 * <p>Views also fall behind in ways that neither queue shows: their source's log lags, or their feed is catching up.
 * Old proofs show both. They count only while the shard refuses requests at its {@link ConcurrencyLimiter}, because
 * otherwise their cause is a fault and not the load.
 */
public final class AdmissionController {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** A report goes to every peer, so reports are one tick further apart for each this many members. */
    private static final int MEMBERS_PER_REPORT_TICK = 64;

    private static final long DELAY_BACKLOG_MILLIS = 150;
    private static final long REFUSAL_BACKLOG_MILLIS = 600;
    private static final long IGNORED_BACKLOG_MILLIS = 2000;
    private static final long WRITE_STALL_BACKLOG_MILLIS = 300;
    private static final long MIN_OLD_PROOF_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long MAX_OLD_PROOF_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final int SATURATION_MEMORY_TICKS = 20;
    private static final long MAX_DELAY_MILLIS = 50;
    private static final long MAX_DELAY_MILLIS_FOR_ONE_RACK = 5;
    private static final long BACKLOG_PER_DELAY = 8;

    private final ShardContext context;
    private final ReplicaHost replicas;
    private final ViewHost views;
    private final List<Store> stores;
    private final ConcurrencyLimiter writeLimiter;
    private final ConcurrencyLimiter readLimiter;
    private final ReplayMonitor replayMonitor;
    private final Map<Long, Report> reportsByNodeId = new TreeMap<>();
    private Map<BaseReplica, CommitSample> commitSamples = Map.of();
    private volatile Set<Long> replayingNodeIds = Set.of();
    private int remainingSaturatedTickCount;
    private int remainingReportTickCount;
    private long writeDelayNanos;
    private @Nullable String refusalCause;

    private record Report(long backlogMillis, boolean isReplaying, long receivedNanos) {}

    private record CommitSample(long commitIndex, long nanos) {}

    public AdmissionController(ShardContext context, ReplicaHost replicas, ViewHost views, List<Store> stores) {
        this.context = context;
        this.replicas = replicas;
        this.views = views;
        this.stores = stores;
        this.writeLimiter = new ConcurrencyLimiter(context.getRuntime().shardCount(), context.getNowNanos());
        this.readLimiter = new ConcurrencyLimiter(context.getRuntime().shardCount(), context.getNowNanos());
        this.replayMonitor = new ReplayMonitor(context, replicas);
        context.getTransport()
                .setHandler(
                        Channel.LOAD,
                        (senderId, reader) -> addReport(senderId, reader.readVarLong(), reader.readBoolean()));
        context.getRuntime().loop().scheduleRepeatedly(TICK_NANOS, this::handleTick);
    }

    /** Reads have their own limit, so that neither excess writes nor those that wait for an election displace them. */
    ConcurrencyLimiter getLimiter(boolean isWrite) {
        return isWrite ? writeLimiter : readLimiter;
    }

    CompletableFuture<Void> getReplayCompletion() {
        return replayMonitor.getCompletion();
    }

    /** Returns whether this shard of {@code nodeId} reports that it replays its log. Any thread may call this. */
    boolean isReplaying(long nodeId) {
        return !replayingNodeIds.isEmpty() && replayingNodeIds.contains(nodeId);
    }

    /** Returns whether reads should try another replica first, because this shard of {@code nodeId} is far behind. */
    boolean isFarBehind(long nodeId) {
        Report report = reportsByNodeId.isEmpty() ? null : reportsByNodeId.get(nodeId);
        return report != null && (report.isReplaying() || report.backlogMillis() >= REFUSAL_BACKLOG_MILLIS);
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
        remainingSaturatedTickCount = writeLimiter.consumeSaturation()
                ? SATURATION_MEMORY_TICKS
                : Math.max(0, remainingSaturatedTickCount - 1);
        long backlogMillis = Math.max(measureBacklogMillis(), areViewsBehindUnderLoad() ? REFUSAL_BACKLOG_MILLIS : 0);
        boolean isReplaying = replayMonitor.pollReplay();
        int reportTickCount = 1 + context.getMetadata().members().size() / MEMBERS_PER_REPORT_TICK;
        remainingReportTickCount = Math.max(0, remainingReportTickCount - 1);
        if ((backlogMillis >= DELAY_BACKLOG_MILLIS || isReplaying) && remainingReportTickCount == 0) {
            remainingReportTickCount = reportTickCount;
            addReport(context.getNodeId(), backlogMillis, isReplaying);
            for (long peerId : context.getTransport().getReachablePeers()) {
                context.getTransport()
                        .sendDeferrable(
                                peerId,
                                Channel.LOAD,
                                writer -> writer.writeVarLong(backlogMillis).writeBoolean(isReplaying));
            }
        }
        reportsByNodeId
                .values()
                .removeIf(
                        report -> context.getNowNanos() - report.receivedNanos() >= (reportTickCount + 2) * TICK_NANOS);
        context.setBackloggedNodeIds(Set.copyOf(reportsByNodeId.keySet()));
        replayingNodeIds = reportsByNodeId.keySet().stream()
                .filter(nodeId -> requireNonNull(reportsByNodeId.get(nodeId)).isReplaying())
                .collect(Collectors.toUnmodifiableSet());
        updateLimits();
    }

    private void addReport(long nodeId, long backlogMillis, boolean isReplaying) {
        reportsByNodeId.put(nodeId, new Report(backlogMillis, isReplaying, context.getNowNanos()));
    }

    private boolean areViewsBehindUnderLoad() {
        long proofAgeNanos = remainingSaturatedTickCount > 0 ? views.computeOldestProofAgeNanos() : 0;
        return proofAgeNanos >= MIN_OLD_PROOF_NANOS && proofAgeNanos < MAX_OLD_PROOF_NANOS;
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
        Set<Long> reportingNodeIds = new TreeSet<>();
        Set<Long> laggingNodeIds = new TreeSet<>();
        Set<String> laggingRacks = new TreeSet<>();
        for (Map.Entry<Long, Report> entry : reportsByNodeId.entrySet()) {
            // A node that replays its log is as good as down.
            long backlogMillis =
                    entry.getValue().isReplaying() ? 0 : entry.getValue().backlogMillis();
            Member member = context.getMetadata().findMember(entry.getKey());
            if (backlogMillis < IGNORED_BACKLOG_MILLIS) {
                worstBacklogMillis = Math.max(worstBacklogMillis, backlogMillis);
            }
            if (member != null && backlogMillis >= DELAY_BACKLOG_MILLIS) {
                reportingNodeIds.add(member.getId());
            }
            if (member != null && backlogMillis >= REFUSAL_BACKLOG_MILLIS) {
                laggingRacks.add(member.info().rack());
                laggingNodeIds.add(member.getId());
            }
        }
        long maxDelayMillis = RangeSharing.spansTwoRacksOfAnyRange(context.getMetadata(), reportingNodeIds)
                ? MAX_DELAY_MILLIS
                : MAX_DELAY_MILLIS_FOR_ONE_RACK;
        long delayMillis =
                Math.clamp((worstBacklogMillis - DELAY_BACKLOG_MILLIS) / BACKLOG_PER_DELAY, 0, maxDelayMillis);
        writeDelayNanos = TimeUnit.MILLISECONDS.toNanos(delayMillis);
        boolean isRefusing = !laggingRacks.isEmpty()
                && (countRacks() == 1 || RangeSharing.spansTwoRacksOfAnyRange(context.getMetadata(), laggingNodeIds));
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
