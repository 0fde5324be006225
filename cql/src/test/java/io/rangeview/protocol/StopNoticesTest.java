package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import io.rangeview.coordinator.Database;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StopNoticesTest {
    @AutoClose
    private final TestCluster cluster = new TestCluster(3);

    /** Node 1 has the control connection. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void javaDriverLeavesAStoppingNodeWithoutFailingARequestAndReturns(long nodeId) {
        CompletableFuture<Void> outcome = new CompletableFuture<>();
        cluster.database.writeHandler = _ -> outcome;
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            var statement = SimpleStatement.newInstance(
                            "UPDATE shop.items SET name = 'a' WHERE id = 1 AND position = 1")
                    .setNode(findNode(session, nodeId).orElseThrow());
            CompletableFuture<?> write = session.executeAsync(statement).toCompletableFuture();
            TestCluster.waitUntil("the write has arrived", () -> !cluster.database.writes.isEmpty());

            cluster.database.stoppingNodeIds.add(nodeId);
            cluster.getServer(nodeId).startLeaving();
            TestCluster.waitUntil(
                    "the driver has left", () -> findNode(session, nodeId).isEmpty());
            outcome.complete(null);
            assertThat(write.join()).isNotNull();
            TestCluster.waitUntil(
                    "the driver has closed", () -> cluster.getServer(nodeId).getConnectionCount() == 0);

            cluster.getServer(nodeId).close();
            cluster.database.stoppingNodeIds.clear();
            TestCluster.waitUntil(
                    "the driver knows the node", () -> findNode(session, nodeId).isPresent());
            cluster.startServer(nodeId);
            TestCluster.waitUntil(
                    "the driver has connected", () -> cluster.getServer(nodeId).getConnectionCount() > 0);
        }
    }

    /** Node 1 has the control connection. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void javaDriverLeavesASlowNodeWithoutFailingOrRepeatingARequestAndReturns(long nodeId) {
        CompletableFuture<Void> outcome = new CompletableFuture<>();
        cluster.database.writeHandler = _ -> outcome;
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            var statement = SimpleStatement.newInstance(
                            "UPDATE shop.items SET name = 'a' WHERE id = 1 AND position = 1")
                    .setTimeout(Duration.ofMinutes(5))
                    .setNode(findNode(session, nodeId).orElseThrow());
            CompletableFuture<?> write = session.executeAsync(statement).toCompletableFuture();
            TestCluster.waitUntil("the write has arrived", () -> !cluster.database.writes.isEmpty());

            cluster.database.slowNodeIds.add(nodeId);
            TestCluster.waitUntil(
                    "the driver has left", () -> findNode(session, nodeId).isEmpty());
            outcome.complete(null);
            assertThat(write.join()).isNotNull();
            assertThat(cluster.database.writes).hasSize(1);
            TestCluster.waitUntil(
                    "the driver has closed", () -> cluster.getServer(nodeId).getConnectionCount() == 0);

            cluster.database.slowNodeIds.clear();
            TestCluster.waitUntil(
                    "the driver has connected", () -> cluster.getServer(nodeId).getConnectionCount() > 0);
        }
    }

    @Test
    void announcesASlowNodeOnlyIfHalfOfItsSiteRemains() {
        cluster.database.slowNodeIds.add(3L);
        Database database = cluster.database.createNodeView(1);
        assertThat(StopNotices.selectSlowAddresses(database, _ -> false)).containsExactly(cluster.getAddress(3));
        assertThat(StopNotices.selectSlowAddresses(cluster.database.createNodeView(3), _ -> false))
                .isEmpty();
        assertThat(StopNotices.selectSlowAddresses(database, nodeId -> nodeId == 2))
                .isEmpty();

        cluster.database.unreachableNodeIds.add(2L);
        assertThat(StopNotices.selectSlowAddresses(database, _ -> false)).isEmpty();
    }

    @Test
    void announcesNoNodeWhenMostOfASiteStops() {
        assertThat(StopNotices.selectAddresses(cluster.database.getMetadata(), nodeId -> nodeId == 3))
                .containsExactly(cluster.getAddress(3));
        assertThat(StopNotices.selectAddresses(cluster.database.getMetadata(), nodeId -> nodeId >= 2))
                .isEmpty();
    }

    private Optional<Node> findNode(CqlSession session, long nodeId) {
        return session.getMetadata().getNodes().values().stream()
                .filter(node -> node.getEndPoint().resolve().equals(cluster.getAddress(nodeId)))
                .findFirst();
    }
}
