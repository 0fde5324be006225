package io.rangeview.transport.netty;

import io.rangeview.transport.Transport.PeerListener;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The one established connection of each peer, and the listeners that observe its reachability. */
final class PeerTable {
    private final Long2ObjectHashMap<Connection> connectionsByNodeId = new Long2ObjectHashMap<>();
    private final Set<InetSocketAddress> connectedAddresses = new HashSet<>();
    private final List<PeerListener> listeners = new ArrayList<>();

    void addListener(PeerListener listener) {
        listeners.add(listener);
    }

    @Nullable
    Connection findConnection(long nodeId) {
        return connectionsByNodeId.get(nodeId);
    }

    int getConnectionCount() {
        return connectionsByNodeId.size();
    }

    boolean isConnectedTo(InetSocketAddress listenAddress) {
        return connectedAddresses.contains(listenAddress);
    }

    List<Long> getReachableNodeIds() {
        List<Long> nodeIds = new ArrayList<>();
        for (Connection connection : connectionsByNodeId.values()) {
            if (connection.isReachable()) {
                nodeIds.add(connection.getPeer().nodeId());
            }
        }
        nodeIds.sort(null);
        return nodeIds;
    }

    /** Adds {@code connection}, after closing the one that it replaces. */
    void addConnection(Connection connection) {
        Hello peer = connection.getPeer();
        Connection previous = findConnection(peer.nodeId());
        if (previous != null) {
            previous.close();
        }
        connectionsByNodeId.put(peer.nodeId(), connection);
        connectedAddresses.add(peer.listenAddress());
        notifyListeners(peer.nodeId(), true);
    }

    /** Returns whether {@code connection} was its peer's established one. */
    boolean removeConnection(Connection connection) {
        if (!connection.hasPeer()
                || !connection.equals(findConnection(connection.getPeer().nodeId()))) {
            return false;
        }
        Hello peer = connection.getPeer();
        connectionsByNodeId.remove(peer.nodeId());
        connectedAddresses.clear();
        connectionsByNodeId
                .values()
                .forEach(other -> connectedAddresses.add(other.getPeer().listenAddress()));
        if (connection.isReachable()) {
            notifyListeners(peer.nodeId(), false);
        }
        return true;
    }

    void notifyListeners(long nodeId, boolean isReachable) {
        for (PeerListener listener : List.copyOf(listeners)) {
            listener.handleReachabilityChange(nodeId, isReachable);
        }
    }
}
