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
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * Makes the Java driver of one control connection leave the nodes that are stopping. Not thread-safe.
 *
 * <p>A server cannot close a busy connection without failing the requests that are on their way. The driver can, and does so only for a
 * removed node. So a stopping node is announced as removed, and as new once it has stopped. A driver that loses its control
 * connection in between reads all nodes again.
 */
final class StopNotices {
    private Set<InetSocketAddress> removedAddresses = Set.of();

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
            removedAddresses = stoppingAddresses;
        }
        return events;
    }
}
