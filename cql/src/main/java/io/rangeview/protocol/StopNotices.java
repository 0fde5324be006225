package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.ProtocolConstants.TopologyChangeType;
import com.datastax.oss.protocol.internal.response.Event;
import com.datastax.oss.protocol.internal.response.event.TopologyChangeEvent;
import io.rangeview.cluster.ClusterMetadata;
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
 * Makes the Java driver of one control connection leave the nodes that are stopping. Confined to its event loop.
 *
 * <p>A server cannot close a busy connection without failing the requests that are on their way. The driver can, and does so only for a
 * removed node. So a stopping node is announced as removed, and as new once it has stopped. A driver that loses its control
 * connection in between reads all nodes again, but only from a node that it still knows. So a node that stops first announces all
 * nodes as new, and serves the control connection until the driver has added them.
 */
final class StopNotices {
    /** The driver acts on events once none has arrived for a second, and then queries the node on its control connection. */
    private static final long ADDITION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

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
        Set<InetSocketAddress> addresses = new HashSet<>();
        for (List<AdvertisedNode> siteNodes : AdvertisedNode.listNodes(metadata).stream()
                .collect(Collectors.groupingBy(
                        node -> node.getNewestMember().info().site()))
                .values()) {
            List<InetSocketAddress> stoppingAddresses = siteNodes.stream()
                    .filter(node -> isStopping.test(node.getNewestMember().getId()))
                    .map(AdvertisedNode::cqlAddress)
                    .toList();
            if (2 * stoppingAddresses.size() <= siteNodes.size()) {
                addresses.addAll(stoppingAddresses);
            }
        }
        return addresses;
    }

    /** Returns the events after which the driver lacks exactly {@code stoppingAddresses} among the nodes of {@code metadata}. */
    List<Event> computeEvents(Set<InetSocketAddress> stoppingAddresses, ClusterMetadata metadata) {
        List<Event> events = new ArrayList<>();
        if (!stoppingAddresses.equals(removedAddresses)) {
            for (AdvertisedNode node : AdvertisedNode.listNodes(metadata)) {
                boolean isStopping = stoppingAddresses.contains(node.cqlAddress());
                if (isStopping != removedAddresses.contains(node.cqlAddress())) {
                    events.add(new TopologyChangeEvent(
                            isStopping ? TopologyChangeType.REMOVED_NODE : TopologyChangeType.NEW_NODE,
                            node.cqlAddress()));
                }
            }
            additionDeadlineNanos = System.nanoTime() + ADDITION_TIMEOUT_NANOS;
            removedAddresses = stoppingAddresses;
        }
        return events;
    }
}
