package io.rangeview.coordinator;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Transport;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Selects the node that relays one shard's writes to an unreachable leader. All ranges of that leader use one relay until it fails,
 * because {@link RequestHandler} discards a write that a later one has overtaken.
 */
final class RelaySelector {
    private final ShardRuntime runtime;
    private final Transport transport;
    private final Long2ObjectHashMap<Route> routesByDestinationId = new Long2ObjectHashMap<>();

    private record Route(long relayId, long startNanos, boolean hasFailed) {}

    RelaySelector(ShardRuntime runtime, Transport transport) {
        this.runtime = runtime;
        this.transport = transport;
    }

    /** Returns the current relay to {@code destinationId}, or else the next reachable one of {@code replicaIds}, or 0. */
    long selectRelay(long destinationId, List<Long> replicaIds) {
        Route route = routesByDestinationId.get(destinationId);
        if (route != null && !route.hasFailed() && transport.isReachable(route.relayId())) {
            return route.relayId();
        }
        List<Long> relayIds = replicaIds.stream()
                .filter(nodeId -> nodeId != runtime.nodeId() && transport.isReachable(nodeId))
                .toList();
        if (relayIds.isEmpty()) {
            return ShardRuntime.NO_NODE;
        }
        if (route != null && relayIds.equals(List.of(route.relayId()))) {
            // The other ranges must not return to a failed relay because this one has no further replica.
            relayIds = transport.getReachablePeers();
        }
        long relayId = relayIds.get(route == null ? 0 : (relayIds.indexOf(route.relayId()) + 1) % relayIds.size());
        routesByDestinationId.put(destinationId, new Route(relayId, runtime.getNowNanos(), false));
        return relayId;
    }

    /** Ends the route of the current attempt of {@code call}, if it has one that is still in use. */
    void recordFailure(Call call) {
        Route route = routesByDestinationId.get(call.getDestinationId());
        long nowNanos = runtime.getNowNanos();
        if (route != null
                && route.relayId() == call.getTargetId()
                && !call.hasWaitedFor(nowNanos - route.startNanos() + 1, nowNanos)) {
            routesByDestinationId.put(call.getDestinationId(), new Route(route.relayId(), route.startNanos(), true));
        }
    }
}
