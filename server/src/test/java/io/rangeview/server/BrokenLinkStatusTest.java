package io.rangeview.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.admin.BlockedPeers;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The link between nodes 2 and 3 is broken, so the cluster depends on node 1. */
final class BrokenLinkStatusTest {
    private static final int SAMPLE_COUNT = 100;

    /** An election can lower the count for a moment, so the test takes many samples. */
    @Test
    void statusToleratesNoFailure(@TempDir Path root) throws InterruptedException {
        try (EmbeddedCluster cluster = EmbeddedCluster.startCluster(root, 3, Map.of("fault_injection", true))) {
            List<String> addresses = List.of(cluster.getAddress(3));
            cluster.getClient(2).setBlockedPeers(new BlockedPeers(addresses, addresses));
            cluster.waitUntil(() -> Stream.of(2, 3)
                    .noneMatch(number -> cluster.getClient(number).getStatus().healthy()));

            for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
                Thread.sleep(300);
                assertThat(cluster.getClient(1).getStatus().replication().toleratedFailureCount())
                        .as("tolerated failures")
                        .isZero();
            }
            assertThat(cluster.getClient(1).getStatus().problems())
                    .anyMatch(problem -> problem.contains("no connection to each other")
                            && problem.contains(cluster.getAddress(2))
                            && problem.contains(cluster.getAddress(3)));
        }
    }
}
