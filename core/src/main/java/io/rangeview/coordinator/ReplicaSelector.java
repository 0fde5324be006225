package io.rangeview.coordinator;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.LocalSite;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.flow.ServiceLimits;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RequestException;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Table;
import io.rangeview.transport.Transport;
import io.rangeview.view.gate.CacheAffinity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Long2LongHashMap;

/**
 * Chooses the replica for each attempt of a read, and of a write whose leader is unknown: the local one or one in this site first, unless it is
 * behind, and then the reachable ones in turn.
 *
 * <p>Once the views have outgrown this node's cache, a page goes first to the replica that {@link CacheAffinity} names. That ends while
 * that replica is slow or far behind, and while reads of the range queue up, because a hot range needs the CPUs of all its replicas. But
 * a node whose own writes are delayed takes over no page: it would read the disk, fall behind, and shed its pages in turn.
 *
 * <p>In a large cluster, all serial reads of indexes go first to one slot. They are small, and their proofs then cost only that slot's sources a round.
 *
 * <p>In the first round of a view read, a replica without a recent proof declines. When all do, that round would only
 * quadruple the reads of a cluster that already lags, so reads of that view skip it for a second. A repeated read
 * also leaves that round once it has waited {@link ServiceLimits#MAX_QUEUE_DELAY_NANOS}, because the others could use up its timeout. For that reason it then goes to this
 * node, if its replica can answer at once.
 *
 * <p>While the event loops are saturated, a further attempt would use it up too. A read then prefers this node, and accepts any lag within {@code max_staleness}.
 */
final class ReplicaSelector {
    /** Another replica reads the table files, at several times the cost, so a short queue must not divert reads. */
    private static final int MAX_PENDING_READS_WITH_AFFINITY = 32;

    /** Near the peak, the replicas lag briefly in turn. Diverted pages would cost the others enough to make them lag too. */
    private static final long MAX_CACHING_REPLICA_LAG_NANOS = ServiceLimits.VIEW_LAG_NANOS;

    private static final int MAX_PENDING_LOOKUPS_IN_ONE_SLOT = 32;

    /** An expiry stops a consumer, so it waits this long for a replica that is paused or restarts. */
    private static final long CURSOR_EXPIRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(20);

    private final CoordinatorEnvironment environment;
    private final BooleanSupplier areLoopsSaturated;
    private final BooleanSupplier areWritesDelayed;
    private final LocalSite localSite;
    private final Long2LongHashMap skipDeadlinesByViewId = new Long2LongHashMap(Long.MIN_VALUE);
    private final long startNanos;

    /** The value is empty while the node is reachable. A node without an entry has not been reachable since {@link #startNanos}. */
    private final Map<Long, OptionalLong> unreachableSinceNanosByNodeId = new HashMap<>();

    ReplicaSelector(
            CoordinatorEnvironment environment, BooleanSupplier areLoopsSaturated, BooleanSupplier areWritesDelayed) {
        this.areWritesDelayed = areWritesDelayed;
        this.environment = environment;
        this.areLoopsSaturated = areLoopsSaturated;
        this.localSite = new LocalSite(environment.runtime().nodeId(), environment.metadata());
        this.startNanos = environment.runtime().getNowNanos();
        environment.transport().getReachablePeers().forEach(nodeId -> recordReachability(nodeId, true));
    }

    void recordReachability(long nodeId, boolean isReachable) {
        if (isReachable) {
            unreachableSinceNanosByNodeId.put(nodeId, OptionalLong.empty());
        } else if (getUnreachableSinceNanos(nodeId).isEmpty()) {
            unreachableSinceNanosByNodeId.put(
                    nodeId, OptionalLong.of(environment.runtime().getNowNanos()));
        }
    }

    /** Returns the node to ask for cells of {@code range}: this one, or else one of {@code chosenNodeIds}, if it is healthy and no farther. */
    long chooseNode(int range, Set<Long> chosenNodeIds) {
        return chooseNode(environment.metadata().get().getReplicas(range), chosenNodeIds);
    }

    /** As {@link #chooseNode(int, Set)}, among {@code replicaIds}. */
    long chooseNode(List<Long> replicaIds, Set<Long> chosenNodeIds) {
        long defaultNodeId = findReachableReplica(replicaIds, chooseFirstSlot(replicaIds, ShardRuntime.NO_NODE));
        if (defaultNodeId != environment.runtime().nodeId()) {
            for (long nodeId : replicaIds) {
                if (chosenNodeIds.contains(nodeId)
                        && !shouldAvoid(nodeId)
                        && (localSite.containsNode(nodeId) || !localSite.containsNode(defaultNodeId))) {
                    return nodeId;
                }
            }
        }
        return defaultNodeId;
    }

    /** @param pendingViewReadCount this shard's other unanswered view reads of {@code range} */
    int chooseFirstSlot(int range, Call.Operation operation, int pendingViewReadCount) {
        ReadRequest viewRead = operation.findViewRead();
        if (viewRead != null
                && shouldShareProofs(viewRead, areWritesDelayed.getAsBoolean() ? 0 : pendingViewReadCount)) {
            List<Long> replicaIds = getReplicaIds(range, operation);
            return skipAvoidedSlots(replicaIds, localSite.findNearestSlot(replicaIds, 0));
        }
        List<Long> replicaIds = getReplicaIds(range, operation);
        if (viewRead == null || operation.getPreferredNodeId() != ShardRuntime.NO_NODE) {
            return chooseFirstSlot(replicaIds, operation.getPreferredNodeId());
        }
        long cachingNodeId = findCachingReplica(range, viewRead);
        int cachingSlot = replicaIds.indexOf(cachingNodeId);
        if (cachingSlot >= 0 && areWritesDelayed.getAsBoolean() && isInService(cachingNodeId)) {
            return cachingSlot;
        }
        if (pendingViewReadCount >= MAX_PENDING_READS_WITH_AFFINITY
                || environment.isSlowNode().test(environment.runtime().nodeId())) {
            return chooseFirstSlot(replicaIds, ShardRuntime.NO_NODE);
        }
        return cachingSlot >= 0 && !shouldAvoid(cachingNodeId, MAX_CACHING_REPLICA_LAG_NANOS)
                ? cachingSlot
                : chooseFirstSlot(replicaIds, cachingNodeId);
    }

    /** Returns how many replicas can answer {@code operation} in the cluster's layout. */
    int countSlots(Call.Operation operation) {
        return operation.findViewRead() == null
                ? environment.metadata().get().replicaLayout().replicaCount()
                : ReplicaLayout.VIEW_SLOT_COUNT;
    }

    /** Returns the reachable replica whose turn it is, or 0. */
    long findNextReplica(Call call) {
        if (!call.hasFirstSlot()) {
            call.setFirstSlot(chooseFirstSlot(call.getRange(), call.getOperation(), 0));
        }
        List<Long> replicaIds = getReplicaIds(call.getRange(), call.getOperation());
        long ownId = environment.runtime().nodeId();
        ReadRequest viewRead = call.getOperation().findViewRead();
        boolean returnsToThisNode = call.getAttemptCount() > 0
                && call.getDestinationId() != ownId
                && viewRead != null
                && !call.getOperation().startsPage()
                && replicaIds.contains(ownId)
                && ((call.getAttemptCount() == 1 && areLoopsSaturated.getAsBoolean() && !shouldAvoid(ownId))
                        || (hasWaitedLong(call)
                                && !viewRead.isSerial()
                                && environment.isLocalViewFresh().testRange(viewRead.tableId(), call.getRange())));
        return returnsToThisNode ? ownId : findReachableReplica(replicaIds, call.getNextSlot());
    }

    /**
     * Returns whether each replica has reported the expiry, or has been unreachable for {@link #CURSOR_EXPIRY_DELAY_NANOS} while this shard
     * reached a majority. Without one, an unreachable replica may be healthy.
     */
    boolean hasCursorExpiredOnReachableReplicas(Call call) {
        long nowNanos = environment.runtime().getNowNanos();
        return getReplicaIds(call.getRange(), call.getOperation()).stream()
                .allMatch(nodeId -> call.hasCursorExpiredOn(nodeId)
                        || (!environment.transport().isReachable(nodeId)
                                && environment.connectivity().getMajorityDurationNanos() >= CURSOR_EXPIRY_DELAY_NANOS
                                && nowNanos - getUnreachableSinceNanos(nodeId).orElse(nowNanos)
                                        >= CURSOR_EXPIRY_DELAY_NANOS));
    }

    /** Returns the {@code expiry} that one replica has reported, with a note if another has not answered. */
    RequestException describeCursorExpiry(Call call, RequestException expiry) {
        return getReplicaIds(call.getRange(), call.getOperation()).stream().allMatch(call::hasCursorExpiredOn)
                ? expiry
                : new RequestException(
                        expiry.getKind(),
                        expiry.getCode(),
                        expiry.getMessage()
                                + ". A replica of that range is unreachable, so the cursor may work again after its return");
    }

    private OptionalLong getUnreachableSinceNanos(long nodeId) {
        return unreachableSinceNanosByNodeId.getOrDefault(nodeId, OptionalLong.of(startNanos));
    }

    /** @param preferredNodeId takes precedence over this node, unless it is 0 */
    private int chooseFirstSlot(List<Long> replicaIds, long preferredNodeId) {
        ShardRuntime runtime = environment.runtime();
        int preferredSlot =
                replicaIds.indexOf(preferredNodeId == ShardRuntime.NO_NODE ? runtime.nodeId() : preferredNodeId);
        int slot = preferredSlot >= 0
                ? preferredSlot
                : localSite.findNearestSlot(
                        replicaIds,
                        runtime.random().nextInt(Math.max(replicaIds.size(), ReplicaLayout.VIEW_SLOT_COUNT)));
        return skipAvoidedSlots(replicaIds, slot);
    }

    private boolean shouldShareProofs(ReadRequest viewRead, int pendingViewReadCount) {
        if (!viewRead.isSerial() || pendingViewReadCount >= MAX_PENDING_LOOKUPS_IN_ONE_SLOT) {
            return false;
        }
        ClusterMetadata metadata = environment.metadata().get();
        Table view = metadata.schema().findTable(viewRead.tableId());
        return view != null && view.isIndex() && metadata.members().size() > Transport.MAX_PEER_COUNT_WITHOUT_DEFERRAL;
    }

    private int skipAvoidedSlots(List<Long> replicaIds, int slot) {
        for (int offset = 0; offset < replicaIds.size(); offset++) {
            if (!shouldAvoid(replicaIds.get((slot + offset) % replicaIds.size()))) {
                return slot + offset;
            }
        }
        return slot;
    }

    /** Returns the first reachable replica from {@code slot} on, taken modulo the replica count, or 0. */
    private long findReachableReplica(List<Long> replicaIds, int slot) {
        for (int offset = 0; offset < replicaIds.size(); offset++) {
            long nodeId = replicaIds.get((slot + offset) % replicaIds.size());
            if (environment.transport().isReachable(nodeId)) {
                return nodeId;
            }
        }
        return ShardRuntime.NO_NODE;
    }

    /** Returns whether the next attempt of {@code call} asks for a recent proof, if it reads a view. */
    boolean requiresRecentProof(Call call) {
        if (!skipDeadlinesByViewId.isEmpty()) {
            long deadlineNanos = skipDeadlinesByViewId.get(call.getOperation().getTableId());
            if (deadlineNanos != Long.MIN_VALUE
                    && deadlineNanos - environment.runtime().getNowNanos() > 0) {
                return false;
            }
            skipDeadlinesByViewId.remove(call.getOperation().getTableId());
        }
        return call.isInFirstRound()
                && !areLoopsSaturated.getAsBoolean()
                && (call.getAttemptCount() == 0 || !hasWaitedLong(call));
    }

    private boolean hasWaitedLong(Call call) {
        return environment.runtime().getNowNanos() - call.getAdmission().startNanos()
                >= ServiceLimits.MAX_QUEUE_DELAY_NANOS;
    }

    /** Records a successful read. */
    void recordAnswer(Call call) {
        if (call.countRepeatedAttempts() == 1) {
            skipDeadlinesByViewId.put(
                    call.getOperation().getTableId(),
                    environment.runtime().getNowNanos() + ServiceLimits.VIEW_LAG_NANOS);
        }
    }

    /** Returns the replica that caches the partition of {@code viewRead}, or 0 if that is not worth a hop. */
    private long findCachingReplica(int range, ReadRequest viewRead) {
        if (viewRead.rowLimit() == 1
                || viewRead.keys().isSingleKey()
                || !environment.doViewsExceedCache().getAsBoolean()) {
            return ShardRuntime.NO_NODE;
        }
        return CacheAffinity.findCachingReplica(environment.metadata().get(), localSite, range, viewRead);
    }

    private boolean isInService(long nodeId) {
        return !environment.loads().getPhase(nodeId).isOutOfService()
                && !(nodeId == environment.runtime().nodeId()
                        && environment.lacksDiskSpace().getAsBoolean());
    }

    private boolean shouldAvoid(long nodeId) {
        return shouldAvoid(nodeId, ServiceLimits.MAX_QUEUE_DELAY_NANOS);
    }

    /** A slow coordinator gains nothing from another replica, whose answer would pass through the same link and queues. */
    private boolean shouldAvoid(long nodeId, long maxLagNanos) {
        if (nodeId == environment.runtime().nodeId()
                && environment.lacksDiskSpace().getAsBoolean()) {
            return true;
        }
        if (nodeId == environment.runtime().nodeId() && areLoopsSaturated.getAsBoolean()) {
            return environment.loads().getPhase(nodeId).isOutOfService();
        }
        return environment.loads().isBehind(nodeId, maxLagNanos)
                || (nodeId != environment.runtime().nodeId()
                        && environment.isSlowNode().test(nodeId));
    }

    private List<Long> getReplicaIds(int range, Call.Operation operation) {
        ClusterMetadata metadata = environment.metadata().get();
        return operation.findViewRead() == null ? metadata.getReplicas(range) : metadata.getViewReplicas(range);
    }
}
