package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.ProtocolConstants.StatusChangeType;
import com.datastax.oss.protocol.internal.response.Event;
import com.datastax.oss.protocol.internal.response.event.StatusChangeEvent;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.coordinator.Database;
import io.rangeview.query.system.AdvertisedNode;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns changes in the reachability of peers into STATUS_CHANGE events. Not thread-safe.
 *
 * <p>A driver answers UP with one immediate connection attempt and then returns to its exponential backoff. A restarted
 * node is reachable before it opens its CQL port, so UP is repeated a few times.
 */
final class NodeStatusMonitor {
    private static final List<Integer> POLL_COUNTS_WITH_UP_EVENT = List.of(1, 4, 12);
    private static final int STABLE_POLL_COUNT = POLL_COUNTS_WITH_UP_EVENT.getLast() + 1;

    private final Database database;
    /** For each peer, the consecutive polls in which it was reachable, up to {@link #STABLE_POLL_COUNT}. */
    private Map<InetSocketAddress, Integer> reachablePollCounts = new HashMap<>();

    NodeStatusMonitor(Database database) {
        this.database = database;
    }

    List<Event> pollEvents() {
        List<Event> events = new ArrayList<>();
        Map<InetSocketAddress, Integer> newCounts = new HashMap<>();
        for (AdvertisedNode node : AdvertisedNode.listNodes(database.getMetadata())) {
            if (node.hasMember(database.getLocalNodeId())) {
                continue;
            }
            int previousCount = reachablePollCounts.getOrDefault(node.cqlAddress(), STABLE_POLL_COUNT);
            boolean isReachable = database.isReachable(node.getNewestMember().getId());
            int count = isReachable ? Math.min(previousCount + 1, STABLE_POLL_COUNT) : 0;
            newCounts.put(node.cqlAddress(), count);
            if (POLL_COUNTS_WITH_UP_EVENT.contains(count)) {
                events.add(new StatusChangeEvent(StatusChangeType.UP, node.cqlAddress()));
            } else if (count == 0 && previousCount > 0 && canServeAnyRange()) {
                events.add(new StatusChangeEvent(StatusChangeType.DOWN, node.cqlAddress()));
            }
        }
        reachablePollCounts = newCounts;
        return events;
    }

    /** Otherwise this node may be the one that is cut off. Its DOWN events would make gocql leave every node that can serve it. */
    private boolean canServeAnyRange() {
        return database.getMetadata().ranges().stream()
                .anyMatch(placement -> RangePlacement.isMajority(
                        placement.getVoters(),
                        nodeId -> nodeId == database.getLocalNodeId() || database.isReachable(nodeId)));
    }
}
