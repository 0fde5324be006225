package io.rangeview.view.subscriber;

import io.rangeview.cluster.LocalSite;
import io.rangeview.view.stream.ProbeStamp;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides for how long the feeds of a shard that was cut off from all other sites, or has just started, wait for their source in
 * its own site. Each feed's catch-up scans the whole change log of the outage. In the other sites, which serve all clients, those scans
 * would take four times the CPU time of all other work for the return. See journal/design/sites.md.
 *
 * <p>The wait ends for good once the other sites may need this shard's views, or no feed has recovered for a while. Of two sites that
 * return together, the earlier one sees the other out of service, so they never both wait.
 */
final class SiteReturnMonitor {
    /** The time from the first connection to another site until all remote nodes have connected and reported their phase. */
    private static final long RECONNECTION_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final SubscriberEnvironment environment;
    private final LocalSite localSite;
    private boolean isReturning;
    private long returnNanos;
    private long lastProgressNanos;
    private long minWaitingFeedCount;

    SiteReturnMonitor(SubscriberEnvironment environment) {
        this.environment = environment;
        this.localSite = new LocalSite(environment.runtime().nodeId(), environment.metadata());
        restartWait();
    }

    /** Returns whether {@code group} takes no source in another site if this site has one. */
    boolean awaitsLocalSource(SegmentGroup group) {
        ProbeStamp proof = group.getSubscription().getProof();
        return isReturning
                && (proof == null || proof.monotonicNanos() - returnNanos < 0)
                && !group.getSubscription().hasTrimmedSource();
    }

    /** Call it periodically. {@code groups} must include every group without a recent proof. */
    void handleTick(Collection<SegmentGroup> groups) {
        List<Long> remotePeerIds = environment.transport().getReachablePeers().stream()
                .filter(peerId -> !localSite.containsNode(peerId))
                .toList();
        if (remotePeerIds.isEmpty()) {
            restartWait();
        } else if (isReturning) {
            recordProgress(groups.stream().filter(this::awaitsLocalSource).count());
            long nowNanos = environment.runtime().getNowNanos();
            isReturning = nowNanos - returnNanos < RECONNECTION_NANOS
                    ? remotePeerIds.stream().noneMatch(environment.isOutOfService()::test)
                    : minWaitingFeedCount > 0
                            && nowNanos - lastProgressNanos < PROGRESS_TIMEOUT_NANOS
                            && remotePeerIds.stream().noneMatch(environment.mayBeReplaying()::test)
                            && areAllViewRangesReachableElsewhere();
        }
    }

    private void restartWait() {
        isReturning = true;
        returnNanos = environment.runtime().getNowNanos();
        lastProgressNanos = returnNanos;
        minWaitingFeedCount = Long.MAX_VALUE;
    }

    private void recordProgress(long waitingFeedCount) {
        if (waitingFeedCount < minWaitingFeedCount) {
            minWaitingFeedCount = waitingFeedCount;
            lastProgressNanos = environment.runtime().getNowNanos();
        }
    }

    private boolean areAllViewRangesReachableElsewhere() {
        return environment.getMetadata().ranges().stream()
                .allMatch(placement -> placement.getViewReplicas().stream()
                        .anyMatch(nodeId -> !localSite.containsNode(nodeId)
                                && environment.transport().isReachable(nodeId)));
    }
}
