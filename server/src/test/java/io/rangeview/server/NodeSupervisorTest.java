package io.rangeview.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.admin.BlockedPeers;
import io.rangeview.admin.ClientCredentials;
import io.rangeview.admin.ClusterStatus.NodeSummary;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whole nodes with real sockets and disks, in this JVM. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NodeSupervisorTest {
    @TempDir
    Path root;

    private EmbeddedCluster cluster;

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void founderWithADamagedStoreKeepsItAndRejoinsUnderANewId() throws Exception {
        cluster = EmbeddedCluster.startCluster(root, 3, Map.of());
        long oldNodeId = cluster.getClient(1).describeNode().id();
        assertThat(cluster.stopNode(1)).isEqualTo(NodeSupervisor.EXIT_STOPPED);
        Files.writeString(cluster.getDataDirectory(1).resolve("base/CURRENT"), "damaged");

        cluster.startNode(1);
        cluster.waitUntilHealthy();

        assertThat(cluster.getClient(1).describeNode().id()).isNotEqualTo(oldNodeId);
        assertThat(cluster.getDataDirectory(1).resolve("set-aside-1/base/CURRENT"))
                .hasContent("damaged");
    }

    @Test
    void nodeRemovedWhileRunningExitsAndNodeRemovedInItsAbsenceRejoins() throws Exception {
        cluster = EmbeddedCluster.startCluster(root, 5, Map.of());
        cluster.getClient(1).removeNode(cluster.getAddress(5));
        assertThat(cluster.awaitExit(5)).isEqualTo(NodeSupervisor.EXIT_STOPPED);
        assertThat(cluster.getDataDirectory(5).resolve("set-aside-1")).doesNotExist();

        long oldNodeId = cluster.getClient(4).describeNode().id();
        cluster.stopNode(4);
        cluster.getClient(1).removeNode(cluster.getAddress(4));
        cluster.waitUntil(() -> listMembers().size() == 3);
        cluster.startNode(4);
        cluster.waitUntil(() -> listMembers().size() == 4);

        assertThat(listMembers()).extracting(NodeSummary::id).doesNotContain(oldNodeId);
        assertThat(cluster.getDataDirectory(4).resolve("set-aside-1/untrusted"))
                .content()
                .contains("removed");
    }

    @Test
    void removalsInItsAbsenceDoNotCountTowardTheExitForABadDisk() throws InterruptedException {
        cluster = EmbeddedCluster.startCluster(root, 4, Map.of("fault_injection", true));

        for (int removalCount = 0; removalCount <= NodeSupervisor.MAX_SHORT_RUN_COUNT; removalCount++) {
            removeFourthNodeAndAwaitRejoin();
        }

        assertThat(cluster.stopNode(4)).isEqualTo(NodeSupervisor.EXIT_STOPPED);
    }

    @Test
    void rejoinedNodeRetainsNothingOfItsPreviousInstance() throws InterruptedException {
        cluster = EmbeddedCluster.startCluster(root, 4, Map.of("fault_injection", true));
        // Every event loop references its instance, so a retained part of the node would keep this reachable too.
        WeakReference<NodeInstance> previousInstance =
                new WeakReference<>(cluster.getSupervisor(4).findCurrentInstance());
        assertThat(previousInstance.get()).isNotNull();

        removeFourthNodeAndAwaitRejoin();

        cluster.waitUntil(() -> {
            System.gc();
            return previousInstance.refersTo(null);
        });
        assertThat(cluster.stopNode(4)).isEqualTo(NodeSupervisor.EXIT_STOPPED);
    }

    @Test
    void statusShowsAPartitionedNodeAsDownUntilThePartitionHeals() throws Exception {
        cluster = EmbeddedCluster.startCluster(root, 3, Map.of("fault_injection", true));
        List<String> others = List.of(cluster.getAddress(1), cluster.getAddress(2));

        cluster.getClient(3).setBlockedPeers(new BlockedPeers(others, others));

        assertThat(listMembers())
                .filteredOn(NodeSummary::live)
                .extracting(NodeSummary::address)
                .containsExactlyInAnyOrderElementsOf(others);
        cluster.getClient(3).setBlockedPeers(BlockedPeers.NONE);
        cluster.waitUntilHealthy();
    }

    @Test
    void secondNodeAtTheSameAddressDoesNotStartOrDisturbTheFirst() throws IOException, InterruptedException {
        cluster = EmbeddedCluster.startCluster(root, 1, Map.of());

        int exitCode = new NodeSupervisor(cluster.createConfiguration(1, root.resolve("other-data"))).runNode();

        assertThat(exitCode).isEqualTo(NodeSupervisor.EXIT_INVALID_CONFIGURATION);
        assertThat(listMembers()).extracting(NodeSummary::state).containsExactly("ACTIVE");
    }

    @Test
    void clusterWithCredentialsServesCqlOnlyWithThePassword() throws Exception {
        cluster = EmbeddedCluster.startCluster(root, 3, Map.of("require_credentials", true));
        ClientCredentials credentials = cluster.getCredentials();

        try (CqlSession session = cluster.openSession(credentials.password())) {
            assertThat(session.execute("SELECT cluster_name FROM system.local")
                            .one()
                            .getString(0))
                    .isEqualTo("test");
        }
        assertThatThrownBy(() -> cluster.openSession("wrong"))
                .isInstanceOf(AllNodesFailedException.class)
                .hasMessageContaining("Authentication");
    }

    private void removeFourthNodeAndAwaitRejoin() throws InterruptedException {
        List<String> others = List.of(cluster.getAddress(1), cluster.getAddress(2), cluster.getAddress(3));
        cluster.getClient(4).setBlockedPeers(new BlockedPeers(others, others));
        cluster.waitUntil(() -> !listMembers().stream().allMatch(NodeSummary::live));
        cluster.getClient(1).removeNode(cluster.getAddress(4));
        cluster.waitUntil(() -> listMembers().size() == 3);
        cluster.getClient(4).setBlockedPeers(BlockedPeers.NONE);
        cluster.waitUntil(() -> listMembers().size() == 4);
        cluster.waitUntilHealthy();
    }

    private List<NodeSummary> listMembers() {
        return cluster.getClient(1).getStatus().nodes();
    }
}
