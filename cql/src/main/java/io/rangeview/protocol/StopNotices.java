package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.ProtocolConstants.TopologyChangeType;
import com.datastax.oss.protocol.internal.response.Event;
import com.datastax.oss.protocol.internal.response.event.TopologyChangeEvent;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.coordinator.Database;
import io.rangeview.query.system.AdvertisedNode;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * Makes the Java driver of one control connection leave the nodes that are stopping or slow. Confined to its event loop.
 *
 * <p>A server cannot close a busy connection without failing the requests that are on their way. The driver can, and does so only for a
 * removed node. So such a node is announced as removed, and as new once it has stopped or recovered. A driver that loses its control
 * connection in between reads all nodes again, but only from a node that it still knows. So a node that stops first announces all
 * nodes as new, and serves the control connection until the driver has added them.
 *
 * <p>Other drivers get no notice. Node ignores one, and Python and gocql close connections that have requests in flight.
 */
final class StopNotices {
    /** The driver acts on events once none has arrived for a second, and then queries the node on its control connection. */
    private static final long ADDITION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** The driver adds a removed node again whenever it reads all nodes. This exceeds the second for which each event delays its reaction. */
    private static final long REPETITION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private long repetitionNanos = System.nanoTime();
    private volatile Set<InetSocketAddress> removedAddresses = Set.of();
    private volatile long additionDeadlineNanos = System.nanoTime();

    /** Returns whether the driver may lack a node because of these events. Thread-safe. */
    boolean mayLackNodes() {
        return !removedAddresses.isEmpty() || System.nanoTime() - additionDeadlineNanos < 0;
    }

    /**
     * Returns the stopping nodes that may be announced. Those of a site in which over half of the nodes stop are not, because a driver
     * that knows no live node of its site never connects again.
     */
    static Set<InetSocketAddress> selectAddresses(ClusterMetadata metadata, LongPredicate isStopping) {
        return selectAddresses(metadata, isStopping, isStopping);
    }

    /** Returns the other nodes that are slow coordinators, in sites of which at least half of the nodes remain to take their clients. */
    static Set<InetSocketAddress> selectSlowAddresses(Database database, LongPredicate isStopping) {
        return selectAddresses(
                database.getMetadata(),
                nodeId -> nodeId != database.getLocalNodeId() && database.isSlowCoordinator(nodeId),
                isStopping.or(database::isSlowCoordinator).or(nodeId -> !database.isReachable(nodeId)));
    }

    private static Set<InetSocketAddress> selectAddresses(
            ClusterMetadata metadata, LongPredicate isSelected, LongPredicate isUnusable) {
        Set<InetSocketAddress> addresses = new HashSet<>();
        for (List<AdvertisedNode> siteNodes : AdvertisedNode.listNodes(metadata).stream()
                .collect(Collectors.groupingBy(
                        node -> node.getNewestMember().info().site()))
                .values()) {
            long unusableCount = siteNodes.stream()
                    .filter(node -> isUnusable.test(node.getNewestMember().getId()))
                    .count();
            if (2 * unusableCount <= siteNodes.size()) {
                siteNodes.stream()
                        .filter(node -> isSelected.test(node.getNewestMember().getId()))
                        .forEach(node -> addresses.add(node.cqlAddress()));
            }
        }
        return addresses;
    }

    /** Returns the events after which the driver lacks exactly {@code addresses} among the nodes of {@code metadata}. */
    List<Event> computeEvents(Set<InetSocketAddress> addresses, ClusterMetadata metadata) {
        List<Event> events = new ArrayList<>();
        long nowNanos = System.nanoTime();
        if (!addresses.equals(removedAddresses) || (!addresses.isEmpty() && nowNanos - repetitionNanos >= 0)) {
            for (AdvertisedNode node : AdvertisedNode.listNodes(metadata)) {
                if (addresses.contains(node.cqlAddress())) {
                    events.add(new TopologyChangeEvent(TopologyChangeType.REMOVED_NODE, node.cqlAddress()));
                } else if (removedAddresses.contains(node.cqlAddress())) {
                    events.add(new TopologyChangeEvent(TopologyChangeType.NEW_NODE, node.cqlAddress()));
                }
            }
            additionDeadlineNanos = nowNanos + ADDITION_TIMEOUT_NANOS;
            repetitionNanos = nowNanos + REPETITION_INTERVAL_NANOS;
            removedAddresses = addresses;
        }
        return events;
    }
}
