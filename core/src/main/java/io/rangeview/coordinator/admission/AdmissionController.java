package io.rangeview.coordinator.admission;

import static java.util.Objects.requireNonNull;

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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Slows writes, and then refuses them, so that healthy view replicas stay less than a second behind.
 *
 * <p>Each shard measures its backlog, the time that committed entries wait to be applied and view rows to be stored.
 * While it has one, it tells its peers in a {@link LoadReport}.
 * The worst backlog delays new writes, by at most 5 ms if one rack has a backlog and 50 ms otherwise. Writes are refused
 * only when two racks' replicas of one range are behind, as one slow replica merely leaves reads to the other two. A
 * node that is down or replaying counts for nothing.
 *
 * <p>Views also fall behind in ways that neither queue shows: their source's log lags, or their feed is catching up.
 * Old proofs show both. They count only while the shard refuses writes at its {@link ConcurrencyLimiter}, because
 * otherwise their cause is a fault and not the load. Such a shard also throttles its limits while proofs are late in two racks.
 */
public final class AdmissionController {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** A report goes to every peer, so reports are one tick further apart for each this many members. */
    private static final int MEMBERS_PER_REPORT_TICK = 64;

    private static final long DELAY_BACKLOG_MILLIS = 150;
    private static final long REFUSAL_BACKLOG_MILLIS = 600;
    private static final long IGNORED_BACKLOG_MILLIS = 2000;
    private static final long WRITE_STALL_BACKLOG_MILLIS = 300;
    /** With no lag at all, a proof gets up to 750 ms old before the next arrives. */
    private static final long MIN_LATE_PROOF_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Where probes and proofs are deferred and batched, that is up to 1.5 s. */
    private static final long MIN_LATE_DEFERRED_PROOF_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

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
    private final Map<Long, ReceivedReport> reportsByNodeId = new TreeMap<>();
    private Map<BaseReplica, CommitSample> commitSamples = Map.of();
    private volatile Set<Long> replayingNodeIds = Set.of();
    private int remainingSaturatedTickCount;
    private int remainingReportTickCount;
    private long writeDelayNanos;
    private @Nullable String refusalCause;

    private record ReceivedReport(LoadReport load, long receivedNanos) {}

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
                .setHandler(Channel.LOAD, (senderId, reader) -> addReport(senderId, LoadReport.readFrom(reader)));
        context.getRuntime().loop().scheduleRepeatedly(TICK_NANOS, this::handleTick);
    }

    /** Reads have their own limit, so that neither excess writes nor those that wait for an election displace them. */
    public ConcurrencyLimiter getLimiter(boolean isWrite) {
        return isWrite ? writeLimiter : readLimiter;
    }

    public CompletableFuture<Void> getReplayCompletion() {
        return replayMonitor.getCompletion();
    }

    /** Returns whether this shard of {@code nodeId} reports that it replays its log. Any thread may call this. */
    public boolean isReplaying(long nodeId) {
        return !replayingNodeIds.isEmpty() && replayingNodeIds.contains(nodeId);
    }

    /** Returns whether reads should try another replica first, because this shard of {@code nodeId} is far behind. */
    public boolean isFarBehind(long nodeId) {
        ReceivedReport report = reportsByNodeId.isEmpty() ? null : reportsByNodeId.get(nodeId);
        return report != null && (report.load().isReplaying() || report.load().isBehindBy(REFUSAL_BACKLOG_MILLIS));
    }

    public long getWriteDelayNanos() {
        return writeDelayNanos;
    }

    /** Returns why new writes are refused, or null if they are not. */
    @Nullable
    public String getRefusalCause() {
        return refusalCause;
    }

    private void handleTick() {
        remainingSaturatedTickCount = writeLimiter.consumeSaturation()
                ? SATURATION_MEMORY_TICKS
                : Math.max(0, remainingSaturatedTickCount - 1);
        LoadReport load = measureLoad();
        int reportTickCount = 1 + context.getMetadata().members().size() / MEMBERS_PER_REPORT_TICK;
        remainingReportTickCount = Math.max(0, remainingReportTickCount - 1);
        boolean isReportNeeded = load.isBehindBy(DELAY_BACKLOG_MILLIS) || load.isReplaying() || load.hasLateProofs();
        if (isReportNeeded && remainingReportTickCount == 0) {
            remainingReportTickCount = reportTickCount;
            addReport(context.getNodeId(), load);
            for (long peerId : context.getTransport().getReachablePeers()) {
                context.getTransport().sendDeferrable(peerId, Channel.LOAD, load);
            }
        }
        reportsByNodeId
                .values()
                .removeIf(
                        report -> context.getNowNanos() - report.receivedNanos() >= (reportTickCount + 2) * TICK_NANOS);
        context.setBackloggedNodeIds(Set.copyOf(reportsByNodeId.keySet()));
        replayingNodeIds = findNodes(LoadReport::isReplaying);
        updateLimits();
    }

    private void addReport(long nodeId, LoadReport load) {
        reportsByNodeId.put(nodeId, new ReceivedReport(load, context.getNowNanos()));
    }

    private LoadReport measureLoad() {
        if (replayMonitor.pollReplay()) {
            return LoadReport.REPLAYING;
        }
        long proofAgeNanos = remainingSaturatedTickCount > 0 ? views.computeOldestProofAgeNanos() : 0;
        long minLateNanos =
                context.getMetadata().defersMessages() ? MIN_LATE_DEFERRED_PROOF_NANOS : MIN_LATE_PROOF_NANOS;
        boolean hasLateProofs = proofAgeNanos >= minLateNanos && proofAgeNanos < MAX_OLD_PROOF_NANOS;
        long proofBacklogMillis = hasLateProofs && proofAgeNanos >= MIN_OLD_PROOF_NANOS ? REFUSAL_BACKLOG_MILLIS : 0;
        return new LoadReport(Math.max(measureBacklogMillis(), proofBacklogMillis), false, hasLateProofs);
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
        long worstBacklogMillis = reportsByNodeId.values().stream()
                .mapToLong(report -> report.load().backlogMillis())
                .filter(backlogMillis -> backlogMillis < IGNORED_BACKLOG_MILLIS)
                .max()
                .orElse(0);
        Set<Long> delayedNodeIds = findNodes(load -> load.isBehindBy(DELAY_BACKLOG_MILLIS));
        long maxDelayMillis = RangeSharing.spansTwoRacksOfAnyRange(context.getMetadata(), delayedNodeIds)
                ? MAX_DELAY_MILLIS
                : MAX_DELAY_MILLIS_FOR_ONE_RACK;
        long delayMillis =
                Math.clamp((worstBacklogMillis - DELAY_BACKLOG_MILLIS) / BACKLOG_PER_DELAY, 0, maxDelayMillis);
        writeDelayNanos = TimeUnit.MILLISECONDS.toNanos(delayMillis);
        Set<Long> laggingNodeIds = findNodes(load -> load.isBehindBy(REFUSAL_BACKLOG_MILLIS));
        refusalCause = affectsTwoRacks(laggingNodeIds)
                ? "replicas in racks " + listRacks(laggingNodeIds) + " are more than " + REFUSAL_BACKLOG_MILLIS
                        + " ms behind"
                : null;
        List<ConcurrencyLimiter> limiters = List.of(writeLimiter, readLimiter);
        if (remainingSaturatedTickCount == 0) {
            limiters.forEach(ConcurrencyLimiter::restoreMinimumLimit);
        } else if (affectsTwoRacks(findNodes(LoadReport::hasLateProofs))) {
            limiters.forEach(ConcurrencyLimiter::throttleLimit);
        }
    }

    /** In a cluster with one rack, that rack is enough. */
    private boolean affectsTwoRacks(Set<Long> nodeIds) {
        return !nodeIds.isEmpty()
                && (countRacks() == 1 || RangeSharing.spansTwoRacksOfAnyRange(context.getMetadata(), nodeIds));
    }

    /** Returns the members whose current report satisfies {@code predicate}. */
    private Set<Long> findNodes(Predicate<LoadReport> predicate) {
        Set<Long> nodeIds = new TreeSet<>();
        reportsByNodeId.forEach((nodeId, report) -> {
            if (predicate.test(report.load()) && context.getMetadata().findMember(nodeId) != null) {
                nodeIds.add(nodeId);
            }
        });
        return nodeIds;
    }

    private Set<String> listRacks(Set<Long> nodeIds) {
        return nodeIds.stream()
                .map(nodeId -> requireNonNull(context.getMetadata().findMember(nodeId))
                        .info()
                        .rack())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private long countRacks() {
        return context.getMetadata().members().stream()
                .map(member -> member.info().rack())
                .distinct()
                .count();
    }
}
