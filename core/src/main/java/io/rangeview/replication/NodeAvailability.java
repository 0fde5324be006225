package io.rangeview.replication;

import io.rangeview.transport.Transport;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Which nodes can vote and store entries, as one shard sees them. It outlives terms and groups, so an election restarts no timer. Only
 * the shard's event loop calls it.
 */
public final class NodeAvailability {
    private final Transport transport;
    private final int exclusionTicks;
    private final LongHashSet stalledNodeIds = new LongHashSet();
    private final LongHashSet reachablePeerIds = new LongHashSet();
    private final Long2LongHashMap disconnectionTicksByNodeId = new Long2LongHashMap(-1);
    private final Long2LongHashMap incarnationsByNodeId = new Long2LongHashMap(0);
    /** Stops while no peer is reachable: after a start or an isolation, the peers connect at different times. */
    private long connectedTickCount;

    NodeAvailability(Transport transport, int exclusionTicks) {
        this.transport = transport;
        this.exclusionTicks = exclusionTicks;
    }

    /** Returns whether the node, which may be this one, is reachable and its disk is not stalled. */
    public boolean isAvailable(long nodeId) {
        return transport.isReachable(nodeId) && !isDiskStalled(nodeId);
    }

    /** Returns the last known result of the node's {@link DiskStallDetector}. */
    public boolean isDiskStalled(long nodeId) {
        return stalledNodeIds.contains(nodeId);
    }

    /** Returns whether the node has been unreachable for {@code exclusionTicks}. */
    boolean hasFailed(long nodeId) {
        return !transport.isReachable(nodeId)
                && connectedTickCount - disconnectionTicksByNodeId.getOrDefault(nodeId, 0L) >= exclusionTicks;
    }

    boolean isReachable(long nodeId) {
        return transport.isReachable(nodeId);
    }

    /** Returns whether {@code incarnation} differs from the recorded one. */
    boolean recordIncarnation(long nodeId, long incarnation) {
        return incarnationsByNodeId.put(nodeId, incarnation) != incarnation;
    }

    /** Returns whether {@code isStalled} differs from the recorded state. */
    boolean recordDiskState(long nodeId, boolean isStalled) {
        return isStalled ? stalledNodeIds.add(nodeId) : stalledNodeIds.remove(nodeId);
    }

    void handleReachabilityChange(long peerId, boolean isReachable) {
        if (isReachable) {
            reachablePeerIds.add(peerId);
        } else if (reachablePeerIds.remove(peerId)) {
            disconnectionTicksByNodeId.put(peerId, connectedTickCount);
        }
    }

    void handleTick() {
        if (!reachablePeerIds.isEmpty()) {
            connectedTickCount++;
        }
    }

    /** Returns whether the cluster is so large that a message to the node mostly needs a socket write of its own. */
    boolean hasFewSharedWrites(long nodeId) {
        return transport.defersMessagesTo(nodeId);
    }

    /** See {@link Transport#getDistanceNanos}. */
    long getDistanceNanos(long nodeId) {
        return transport.getDistanceNanos(nodeId);
    }
}
