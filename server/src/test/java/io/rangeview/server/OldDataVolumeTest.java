package io.rangeview.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.ClusterStatus;
import io.rangeview.replication.QuorumStatus;
import io.rangeview.server.directory.DataDirectory;
import io.rangeview.server.directory.NodeIdentity;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The data directory of a former one-node cluster is put back, with the birth time of its lock file, while the later nodes are down. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class OldDataVolumeTest {
    @Test
    void waitsAtEveryStartUntilTheDiskIsConfirmed(@TempDir Path root, @TempDir Path snapshotRoot) throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.startCluster(root, 1, Map.of())) {
            cluster.stopNode(1);
            Path snapshot = cluster.copyTo(snapshotRoot.resolve("copy")).getDataDirectory(1);
            IntStream.rangeClosed(1, 3).forEach(cluster::startNode);
            cluster.waitUntilHealthy();
            IntStream.rangeClosed(1, 3).forEach(cluster::stopNode);
            Path dataDirectory = cluster.getDataDirectory(1);
            Files.move(dataDirectory.resolve("lock"), snapshot.resolve("lock"), StandardCopyOption.REPLACE_EXISTING);
            Files.move(dataDirectory, snapshotRoot.resolve("replaced"));
            Files.move(snapshot, dataDirectory);
            AdminClient client = cluster.getClient(1);

            assertStartWaits(cluster, client);
            cluster.stopNode(1);
            assertStartWaits(cluster, client);

            client.confirmDisks();
            cluster.waitUntilHealthy();
            cluster.stopNode(1);
            cluster.startNode(1);
            cluster.waitUntilHealthy();
        }
    }

    private static void assertStartWaits(EmbeddedCluster cluster, AdminClient client) throws InterruptedException {
        cluster.startNode(1);
        cluster.waitUntil(() ->
                client.getStatus().healthy() || !client.getStatus().waits().isEmpty());
        assertThat(client.getStatus().waits())
                .extracting(ClusterStatus.Wait::cause)
                .contains(QuorumStatus.WaitCause.SOLE_VOTER);
    }

    @Test
    void deletesTheDiskProofThatARollbackWouldTrust(@TempDir Path root) throws Exception {
        try (EmbeddedCluster cluster = EmbeddedCluster.startCluster(root, 1, Map.of())) {
            cluster.stopNode(1);
            NodeIdentity identity;
            try (DataDirectory directory = DataDirectory.lockDirectory(cluster.getDataDirectory(1))) {
                identity = directory.readIdentity();
            }
            Path proofFile = Files.createFile(
                    Path.of("/dev/shm", "rangeview-" + identity.clusterId() + "-" + identity.nodeId()));

            cluster.startNode(1);
            cluster.waitUntilHealthy();

            assertThat(Files.deleteIfExists(proofFile)).as("the proof exists").isFalse();
        }
    }
}
