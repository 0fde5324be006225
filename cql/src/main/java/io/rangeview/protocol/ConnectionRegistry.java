package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.response.Event;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The open connections of one server. Thread-safe. */
final class ConnectionRegistry {
    private final Set<ClientConnection> connections = ConcurrentHashMap.newKeySet();
    private volatile boolean isShuttingDown;

    void addConnection(ClientConnection connection) {
        connections.add(connection);
    }

    void removeConnection(ClientConnection connection) {
        connections.remove(connection);
    }

    /** Passes {@code events} to every connection, and makes each check that its role can still log in. */
    void publishClusterChange(List<Event> events) {
        for (ClientConnection connection : connections) {
            connection.handleClusterChange(events);
        }
    }

    void publishStoppingNodes(Set<InetSocketAddress> addresses) {
        connections.forEach(connection -> connection.handleStoppingNodes(addresses));
    }

    /** Returns whether every driver has had the time to add the nodes that {@link StopNotices} had removed. */
    boolean areNodesRestored() {
        return connections.stream().noneMatch(ClientConnection::mayLackNodes);
    }

    void closeConnectionsUnlessClientsLeave() {
        connections.forEach(ClientConnection::closeUnlessClientLeaves);
    }

    void closeJavaControlConnections() {
        connections.forEach(ClientConnection::closeIfJavaControlConnection);
    }

    void closeConnectionsWhenIdle() {
        connections.forEach(ClientConnection::closeWhenIdle);
    }

    List<String> listHints() {
        return connections.stream()
                .map(ClientConnection::getHint)
                .filter(Objects::nonNull)
                .distinct()
                .sorted()
                .limit(CqlServer.MAX_CLIENT_HINT_COUNT)
                .toList();
    }

    boolean isEmpty() {
        return connections.isEmpty();
    }

    /** Makes every connection refuse further requests. */
    void startShutdown() {
        isShuttingDown = true;
    }

    boolean isShuttingDown() {
        return isShuttingDown;
    }
}
