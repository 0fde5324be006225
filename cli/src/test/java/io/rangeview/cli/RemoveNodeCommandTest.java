package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.ClusterStatus.NodeSummary;
import io.rangeview.codec.Json;
import io.rangeview.node.PartitionReport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class RemoveNodeCommandTest {
    private static final long REMOVED_ID = 2;

    private final List<HttpServer> servers = new ArrayList<>();

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void waitsForTheRemovedIdInAStatusThatListsMembers() throws IOException {
        Queue<ClusterStatus> statuses = new ConcurrentLinkedQueue<>();
        int port = startServer(statuses);
        NodeSummary other = createNode(1, "127.0.0.1:7001", port);
        ClusterStatus before = createStatus(other, createNode(REMOVED_ID, "127.0.0.1", port));
        statuses.addAll(List.of(before, before, before, createStatus(), before, createStatus(other)));

        assertThat(removeNode("127.0.0.1:7000", port)).isZero();
        assertThat(statuses).isEmpty();
    }

    @Test
    void failsOverToTheAdminPortOfANodeWithAnotherInternodePort() throws IOException {
        Queue<ClusterStatus> removedStatuses = new ConcurrentLinkedQueue<>();
        Queue<ClusterStatus> otherStatuses = new ConcurrentLinkedQueue<>();
        NodeSummary removed = createNode(REMOVED_ID, "127.0.0.1:7002", startServer(removedStatuses));
        NodeSummary other = createNode(1, "127.0.0.1:7001", startServer(otherStatuses));
        removedStatuses.addAll(List.of(createStatus(other, removed), createStatus(other, removed)));
        otherStatuses.addAll(List.of(createStatus(other), createStatus(other)));

        assertThat(removeNode(removed.address(), removed.adminPort())).isZero();
    }

    /** Returns the port of an admin API that answers with each of {@code statuses} once, and then with status 503. */
    private int startServer(Queue<ClusterStatus> statuses) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        servers.add(server);
        server.createContext("/", exchange -> {
            try (exchange) {
                Object body = exchange.getRequestMethod().equals("POST")
                        ? Map.of("message", "leaving", "node_id", REMOVED_ID)
                        : statuses.poll();
                exchange.sendResponseHeaders(body == null ? 503 : 200, 0);
                exchange.getResponseBody().write(Json.encode(body == null ? Map.of("message", "stopped") : body));
            }
        });
        server.start();
        return server.getAddress().getPort();
    }

    private static int removeNode(String address, int adminPort) {
        return RangeviewCommand.createCommandLine()
                .execute("remove-node", address, "--host=127.0.0.1", "--port=" + adminPort);
    }

    private static NodeSummary createNode(long id, String address, int adminPort) {
        return new NodeSummary(
                id, address, adminPort, "site", "rack", "machine", "ACTIVE", true, false, 1, 0, 0, 0, 0, null, null);
    }

    static ClusterStatus createStatus(NodeSummary... nodes) {
        return new ClusterStatus(
                false,
                List.of(),
                "test",
                "id",
                1,
                List.of(),
                List.of(nodes),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                PartitionReport.EMPTY,
                false,
                List.of(),
                new ClusterStatus.Replication(3, 0, 0, 0),
                List.of(),
                null);
    }
}
