package io.rangeview.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.server.config.NodeConfiguration;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class BusyPortTest {
    @Test
    void nodeWithABusyCqlPortExitsWithoutJoining(@TempDir Path root) throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.startCluster(root, 1, Map.of());
                ServerSocket _ = new ServerSocket(
                        NodeConfiguration.DEFAULT_CQL_PORT, 1, InetAddress.ofLiteral(cluster.getAddress(2)))) {
            cluster.startNode(2);

            assertThat(cluster.awaitExit(2)).isEqualTo(NodeSupervisor.EXIT_INVALID_CONFIGURATION);
            assertThat(cluster.getClient(1).getStatus().nodes()).hasSize(1);
        }
    }
}
