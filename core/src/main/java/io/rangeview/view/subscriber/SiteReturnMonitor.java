package io.rangeview.view.subscriber;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.view.stream.ProbeStamp;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.agrona.collections.LongHashSet;

/**
 * Decides for how long the feeds of a shard that was cut off from all other sites, or has just started, wait for their source in
 * its own site. In a cluster of one site, its racks take the role of the sites. Each feed's catch-up scans the whole change log of the outage. In the other sites, which serve all clients, those scans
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
    private final LongHashSet remoteNodeIds = new LongHashSet();
    private long metadataVersion = -1;
    private boolean hasSeveralSites;
    private boolean isReturning;
    private long returnNanos;
    private long lastProgressNanos;
    private long minWaitingFeedCount;

    SiteReturnMonitor(SubscriberEnvironment environment) {
        this.environment = environment;
        restartWait();
    }

    /** Returns whether {@code group} takes no source in another site if this site has one. */
    boolean awaitsLocalSource(SegmentGroup group) {
        ProbeStamp proof = group.getSubscription().getProof();
        return isReturning
                && (proof == null || proof.monotonicNanos() - returnNanos < 0)
                && !group.getSubscription().hasTrimmedSource();
    }

    /** Returns whether {@code nodeId} is in this site, or in this rack of the only site. A node that is no member counts as local. */
    boolean isLocal(long nodeId) {
        ClusterMetadata metadata = environment.getMetadata();
        if (metadata.version() != metadataVersion) {
            indexMembers(metadata);
        }
        return !remoteNodeIds.contains(nodeId);
    }

    /** Returns whether feeds wait for {@code nodeId}. A rack is a poor reason to wait for a node that has not returned with this one. */
    boolean isAwaitedSource(long nodeId) {
        return isLocal(nodeId)
                && (hasSeveralSites
                        || environment.transport().isReachable(nodeId)
                        || environment.runtime().getNowNanos() - returnNanos < RECONNECTION_NANOS);
    }

    /** Call it periodically. {@code groups} must include every group without a recent proof. */
    void handleTick(Collection<SegmentGroup> groups) {
        List<Long> remotePeerIds = environment.transport().getReachablePeers().stream()
                .filter(peerId -> !isLocal(peerId))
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

    private void indexMembers(ClusterMetadata metadata) {
        metadataVersion = metadata.version();
        hasSeveralSites = metadata.listSites().size() > 1;
        Function<NodeInfo, String> getLocation = hasSeveralSites ? NodeInfo::site : NodeInfo::getQualifiedRack;
        Member localMember = metadata.findMember(environment.runtime().nodeId());
        remoteNodeIds.clear();
        for (Member member : metadata.members()) {
            if (localMember != null
                    && !getLocation.apply(member.info()).equals(getLocation.apply(localMember.info()))) {
                remoteNodeIds.add(member.getId());
            }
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
                        .anyMatch(nodeId ->
                                !isLocal(nodeId) && environment.transport().isReachable(nodeId)));
    }
}
