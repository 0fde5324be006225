package io.rangeview.view.subscriber;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.LocalSite;
import io.rangeview.runtime.ShardRuntime;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Chooses a group's source among the replicas of its base range. It prefers the paired one, takes the next slot after each
 * failure, and passes over a slow or replaying node while a healthy one remains to be tried (invariant I18).
 * A {@linkplain SiteReturnMonitor returning site or rack} is the exception.
 */
final class SourceSelector {
    private final long nodeId;
    private final Supplier<ClusterMetadata> metadata;
    private final LocalSite localSite;
    private final SiteReturnMonitor siteReturn;
    private final LongPredicate isReachable;
    private final LongPredicate isSlow;
    private final LongPredicate mayBeReplaying;
    private final LongPredicate hasBacklog;

    SourceSelector(SubscriberEnvironment environment, SiteReturnMonitor siteReturn) {
        this.siteReturn = siteReturn;
        this.nodeId = environment.runtime().nodeId();
        this.metadata = environment.metadata();
        this.localSite = new LocalSite(nodeId, metadata);
        this.isReachable = environment.transport()::isReachable;
        this.isSlow = environment.isSlow();
        this.mayBeReplaying = environment.mayBeReplaying();
        this.hasBacklog = environment.hasBacklog();
    }

    /** Returns {@link ShardRuntime#NO_NODE} if no eligible replica is reachable. */
    long selectSource(SegmentGroup group) {
        if (metadata.get().ranges().isEmpty()) {
            return ShardRuntime.NO_NODE;
        }
        if (siteReturn.awaitsLocalSource(group) && hasLocalAndRemoteReplicas(group)) {
            long localId = selectSource(group, isReachable.and(siteReturn::isLocal));
            if (isPairedSource(group, localId)) {
                group.getSubscription().resetSlotOffset();
            }
            return localId;
        }
        return selectSource(group, isReachable);
    }

    private long selectSource(SegmentGroup group, LongPredicate isEligible) {
        Subscription subscription = group.getSubscription();
        int firstSlot = findPairedSlot(group) + subscription.getSlotOffset();
        long healthyId =
                subscription.getFailureCount() < metadata.get().replicaLayout().replicaCount()
                        ? findReplica(group, firstSlot, isEligible.and(this::isHealthy))
                        : ShardRuntime.NO_NODE;
        return healthyId == ShardRuntime.NO_NODE ? findReplica(group, firstSlot, isEligible) : healthyId;
    }

    /** Returns whether {@link #selectSource} would return a healthy replica for {@code group}. */
    boolean canSelectHealthySource(SegmentGroup group) {
        long sourceId = selectSource(group);
        return sourceId != ShardRuntime.NO_NODE && isHealthy(sourceId);
    }

    /** Returns whether a healthy replica comes before the group's source, counted from the paired one, and could take it now. */
    boolean canReturnToPair(SegmentGroup group) {
        long preferredId = findReplica(group, findPairedSlot(group), this::isHealthy);
        return preferredId != ShardRuntime.NO_NODE
                && preferredId != group.getSubscription().getSourceId()
                && !hasBacklog.test(preferredId)
                && group.getPosition().isExact();
    }

    /** Returns whether this node, or a replica to which the group could move, reports a backlog. The delay is then not the source's alone. */
    boolean isBacklogShared(SegmentGroup group) {
        long sourceId = group.getSubscription().getSourceId();
        return hasBacklog.test(nodeId)
                || getReplicas(group).stream()
                        .anyMatch(replicaId -> replicaId != sourceId && hasBacklog.test(replicaId));
    }

    boolean isPairedSource(SegmentGroup group, long sourceId) {
        return findReplica(group, findPairedSlot(group), _ -> true) == sourceId;
    }

    List<Long> listReachableSources(SegmentGroup group) {
        return getReplicas(group).stream().filter(isReachable::test).toList();
    }

    private boolean hasLocalAndRemoteReplicas(SegmentGroup group) {
        return getReplicas(group).stream().anyMatch(siteReturn::isAwaitedSource)
                && !getReplicas(group).stream().allMatch(siteReturn::isLocal);
    }

    private boolean isHealthy(long sourceId) {
        return isReachable.test(sourceId) && !isSlow.test(sourceId) && !mayBeReplaying.test(sourceId);
    }

    private long findReplica(SegmentGroup group, int firstSlot, LongPredicate isSuitable) {
        List<Long> replicas = getReplicas(group);
        for (int offset = 0; offset < replicas.size(); offset++) {
            long sourceId = replicas.get(Math.floorMod(firstSlot + offset, replicas.size()));
            if (isSuitable.test(sourceId)) {
                return sourceId;
            }
        }
        return ShardRuntime.NO_NODE;
    }

    /** Returns this node's own slot in the base range if it has one, and otherwise the nearest one from its slot in the view ranges on. */
    private int findPairedSlot(SegmentGroup group) {
        int localSlot = getReplicas(group).indexOf(nodeId);
        return localSlot >= 0
                ? localSlot
                : localSite.findNearestSlot(
                        getReplicas(group),
                        metadata.get()
                                .ranges()
                                .get(group.computeSubscribedRanges().nextSetBit(0))
                                .getSlot(nodeId));
    }

    private List<Long> getReplicas(SegmentGroup group) {
        return metadata.get().ranges().get(group.getFeed().getBaseRange()).replicas();
    }
}
