package io.rangeview.flow;

import static io.rangeview.flow.ServiceLimits.MAX_QUEUE_DELAY_NANOS;
import static io.rangeview.flow.ServiceLimits.MAX_VIEW_LAG_NANOS;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What one shard knows of the view lag of the same shard on all nodes, and so of each view range. A shard sends {@link
 * LoadReport}s only while it lags or is not in full service, so silence means neither.
 *
 * <p>The lag of a view range is the second highest of its replicas: one slow replica merely leaves reads to the others.
 * A replica that is out of service or beyond {@link ServiceLimits#MAX_VIEW_LAG_NANOS} has a fault that no refusal cures, and
 * does not count while another one does. Beside an unreachable replica, one that lags suffices, because all views then need it to prove its base range.
 */
public final class LoadDirectory {
    /** How often to call {@link #publishReport}. */
    public static final long TICK_NANOS = ServiceLimits.VIEW_LAG_NANOS / 10;

    /** A report goes to every peer, so reports are one tick further apart for each this many peers. */
    private static final int PEERS_PER_REPORT_TICK = 64;

    /** A report outlives its interval by this long, which covers deferral and the queues of an overloaded node. */
    private static final long REPORT_GRACE_NANOS = ServiceLimits.VIEW_LAG_NANOS / 2;

    /** The event loop of a node that has just started can stall for longer than {@link #REPORT_GRACE_NANOS}. */
    private static final long REPLAY_GRACE_NANOS = ServiceLimits.VIEW_LAG_NANOS;

    private final ShardRuntime runtime;
    private final Transport transport;
    private final Map<Long, ReceivedReport> reportsByNodeId = new ConcurrentHashMap<>();

    /** The time of each peer's latest connection or report of being out of service, until {@link #REPLAY_GRACE_NANOS} have passed. */
    private final Long2LongHashMap replayNanosByPeerId = new Long2LongHashMap(Long.MIN_VALUE);
    /** By descending lag. */
    private List<LaggingRange> laggingRanges = List.of();

    private volatile boolean areMostRangesLagging;
    private long reportIntervalNanos = TICK_NANOS;
    private long nextReportNanos;

    private record ReceivedReport(LoadReport load, long receivedNanos) {}

    private record LaggingRange(int viewRange, long lagNanos) {}

    public LoadDirectory(ShardRuntime runtime, Transport transport) {
        this.runtime = runtime;
        this.transport = transport;
        this.nextReportNanos = runtime.getNowNanos();
        transport.setHandler(
                Channel.LOAD,
                (senderId, reader) -> handleReport(senderId, ProtobufMessage.readMessage(reader, LoadReport.class)));
        transport.addPeerListener((peerId, isReachable) -> {
            if (isReachable) {
                replayNanosByPeerId.put(peerId, runtime.getNowNanos());
            } else if (getPhase(peerId) == NodePhase.STOPPING) {
                reportsByNodeId.remove(peerId);
            }
        });
    }

    /** Publishes this shard's own load, and derives the lag of each of {@code ranges} from all current reports. */
    public void publishReport(LoadReport load, List<RangePlacement> ranges) {
        long nowNanos = runtime.getNowNanos();
        boolean endsEarlierReport = reportsByNodeId.containsKey(runtime.nodeId());
        if (load.phase() != getPhase(runtime.nodeId())
                || ((needsReport(load) || endsEarlierReport) && nowNanos - nextReportNanos >= 0)) {
            List<Long> peerIds = transport.getReachablePeers();
            peerIds.forEach(peerId -> transport.sendDeferrable(peerId, Channel.LOAD, load));
            addReport(runtime.nodeId(), load);
            reportIntervalNanos = (1 + peerIds.size() / PEERS_PER_REPORT_TICK) * TICK_NANOS;
            nextReportNanos = nowNanos + reportIntervalNanos - TICK_NANOS / 2;
        }
        reportsByNodeId
                .values()
                .removeIf(report -> nowNanos - report.receivedNanos() >= getLifetimeNanos(report.load()));
        replayNanosByPeerId
                .values()
                .removeIf(replayNanos -> nowNanos - replayNanos >= reportIntervalNanos + REPLAY_GRACE_NANOS);
        laggingRanges = reportsByNodeId.isEmpty() ? List.of() : findLaggingRanges(ranges);
        areMostRangesLagging = laggingRanges.size() > ranges.size() / 2;
    }

    /** Returns the phase of this shard of {@code nodeId}; {@code SERVING} if it is unreachable. Any thread may call this. */
    public NodePhase getPhase(long nodeId) {
        ReceivedReport report = findReport(nodeId);
        return report == null ? NodePhase.SERVING : report.load().phase();
    }

    /** Returns whether this shard of {@code nodeId} declines no work. */
    public boolean isInFullService(long nodeId) {
        ReceivedReport report = findReport(nodeId);
        return report == null || isInFullService(report.load());
    }

    /**
     * Returns whether the leadership of {@code range} may be transferred to {@code peerId}.
     *
     * @param isIsolated whether this shard reaches no majority of the members. A warm peer declines only for that same reason
     */
    public boolean acceptsLeadership(long peerId, int range, boolean isIsolated) {
        ReceivedReport report = findReport(peerId);
        // Fibonacci hashing spreads any regular sequence of ranges evenly.
        long rangePercentile = (Integer.toUnsignedLong(range * 0x9E3779B9) * 100) >>> Integer.SIZE;
        return !mayPeerBeReplaying(peerId)
                && (report == null
                        || rangePercentile < report.load().leadershipPercent()
                        || (isIsolated && report.load().phase() == NodePhase.SERVING));
    }

    /**
     * Returns whether this shard of {@code peerId} has recently been out of service, or has connected so recently that its first report
     * may not have arrived. It is false for this node.
     */
    public boolean mayPeerBeReplaying(long peerId) {
        return replayNanosByPeerId.containsKey(peerId);
    }

    /** Returns whether this shard of {@code nodeId} is out of service, or lags by more than a queue should delay it. */
    public boolean isBehind(long nodeId) {
        return isBehind(nodeId, MAX_QUEUE_DELAY_NANOS);
    }

    /** As {@link #isBehind(long)}, with a {@code maxLagNanos} of at least {@link ServiceLimits#MAX_QUEUE_DELAY_NANOS}. No lower lag is reported. */
    public boolean isBehind(long nodeId, long maxLagNanos) {
        ReceivedReport report = findReport(nodeId);
        return report != null && isBehind(report.load(), maxLagNanos);
    }

    /** Returns the highest lag of a view range, or 0 if none lags. */
    public long getMaxViewLagNanos() {
        return laggingRanges.isEmpty() ? 0 : laggingRanges.getFirst().lagNanos();
    }

    /** Returns whether more than half of all view ranges lag by more than a queue should delay them. Any thread may call this. */
    public boolean areMostRangesLagging() {
        return areMostRangesLagging;
    }

    /** Returns whether more than half of all {@code rangeCount} view ranges lag so far that they refuse writes. */
    public boolean areMostRangesRefusing(int rangeCount) {
        return laggingRanges.size() > rangeCount / 2
                && laggingRanges.get(rangeCount / 2).lagNanos() > ServiceLimits.MIN_REFUSAL_LAG_NANOS;
    }

    /** Returns the view ranges that the next write may not change, or null if there are none. */
    public @Nullable BitSet drawRefusedViewRanges() {
        if (getMaxViewLagNanos() <= ServiceLimits.MIN_REFUSAL_LAG_NANOS) {
            return null;
        }
        long toleratedLagNanos = ServiceLimits.drawToleratedLagNanos(runtime.random());
        BitSet viewRanges = new BitSet();
        for (LaggingRange range : laggingRanges) {
            if (range.lagNanos() <= toleratedLagNanos) {
                break;
            }
            viewRanges.set(range.viewRange());
        }
        return viewRanges.isEmpty() ? null : viewRanges;
    }

    private static boolean isBehind(LoadReport load, long maxLagNanos) {
        return load.phase().isOutOfService() || load.viewLagNanos() >= maxLagNanos;
    }

    private static boolean isInFullService(LoadReport load) {
        return load.phase() == NodePhase.SERVING && load.leadershipPercent() == 100;
    }

    private static boolean needsReport(LoadReport load) {
        return isBehind(load, MAX_QUEUE_DELAY_NANOS) || !isInFullService(load);
    }

    private long getLifetimeNanos(LoadReport load) {
        return reportIntervalNanos + (load.phase() == NodePhase.WARMING_UP ? REPLAY_GRACE_NANOS : REPORT_GRACE_NANOS);
    }

    private void handleReport(long peerId, LoadReport load) {
        if (load.phase().isOutOfService()) {
            replayNanosByPeerId.put(peerId, runtime.getNowNanos());
        }
        addReport(peerId, load);
    }

    private void addReport(long nodeId, LoadReport load) {
        if (needsReport(load)) {
            reportsByNodeId.put(nodeId, new ReceivedReport(load, runtime.getNowNanos()));
        } else {
            reportsByNodeId.remove(nodeId);
        }
    }

    private @Nullable ReceivedReport findReport(long nodeId) {
        return reportsByNodeId.isEmpty() ? null : reportsByNodeId.get(nodeId);
    }

    private List<LaggingRange> findLaggingRanges(List<RangePlacement> ranges) {
        List<LaggingRange> result = new ArrayList<>();
        for (int range = 0; range < ranges.size(); range++) {
            long lagNanos = computeLagNanos(ranges.get(range).getViewReplicas());
            if (lagNanos > 0) {
                result.add(new LaggingRange(range, lagNanos));
            }
        }
        result.sort(Comparator.comparingLong(LaggingRange::lagNanos).reversed());
        return result;
    }

    private long computeLagNanos(List<Long> replicaIds) {
        long lowestNanos = Long.MAX_VALUE;
        long highestNanos = 0;
        long secondHighestNanos = 0;
        boolean areAllReachable = true;
        for (long nodeId : replicaIds) {
            ReceivedReport report = findReport(nodeId);
            if (!transport.isReachable(nodeId)) {
                areAllReachable = false;
            } else if (report == null || !report.load().phase().isOutOfService()) {
                long lagNanos = report == null ? 0 : report.load().viewLagNanos();
                lowestNanos = Math.min(lowestNanos, lagNanos);
                if (lagNanos < MAX_VIEW_LAG_NANOS) {
                    secondHighestNanos = Math.max(secondHighestNanos, Math.min(highestNanos, lagNanos));
                    highestNanos = Math.max(highestNanos, lagNanos);
                }
            }
        }
        return lowestNanos == Long.MAX_VALUE
                ? 0
                : Math.max(lowestNanos, areAllReachable ? secondHighestNanos : highestNanos);
    }
}
