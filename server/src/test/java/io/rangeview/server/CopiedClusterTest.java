package io.rangeview.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import io.rangeview.admin.ClusterStatus;
import io.rangeview.replication.QuorumStatus.WaitCause;
import io.rangeview.server.config.NodeConfiguration;
import io.rangeview.server.directory.CredentialFiles;
import io.rangeview.server.directory.DataDirectory;
import io.rangeview.server.directory.NodeCloner;
import io.rangeview.server.directory.NodeMover;
import io.rangeview.testing.ExpectedFailure;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Data directories that are copied or moved to other addresses. */
@Timeout(120)
class CopiedClusterTest {
    private static final List<Integer> NODE_NUMBERS = List.of(1, 2, 3);

    @TempDir
    Path root;

    private final List<AutoCloseable> resources = new ArrayList<>();
    private EmbeddedCluster original;
    private ClusterStatus originalStatus;
    private EmbeddedCluster copy;

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void copyStartsOnlyAsSeparateClusterAndNeverDialsItsOriginal() throws Exception {
        copyCluster(3);
        List<ServerSocketChannel> originalPorts = listenAtOriginalAddresses();
        convertIdentityToFormatVersion1(copy.getDataDirectory(3));
        for (int number : NODE_NUMBERS) {
            copy.startNode(number);
            assertThat(copy.awaitExit(number)).isEqualTo(NodeSupervisor.EXIT_INVALID_CONFIGURATION);
        }
        assertThatThrownBy(() -> cloneNode(getConfiguration(1))).hasMessageContaining("describes no clone");
        Files.move(getConfiguration(1).clusterDirectory(), root.resolve("unused"));
        NodeConfiguration withOriginalSeeds =
                copy.createConfiguration(1, copy.getDataDirectory(1), List.of(original.getAddress(2)));
        assertThatThrownBy(() -> cloneNode(withOriginalSeeds)).hasMessageContaining("'seeds' names");

        NODE_NUMBERS.forEach(number -> cloneNode(getConfiguration(number)));
        assertThat(new NodeSupervisor(withOriginalSeeds).runNode())
                .isEqualTo(NodeSupervisor.EXIT_INVALID_CONFIGURATION);
        ClusterStatus status = startCopy();

        assertThat(status.clusterId()).isNotEqualTo(originalStatus.clusterId());
        for (ServerSocketChannel port : originalPorts) {
            assertThat(port.accept())
                    .as("a connection to %s", port.getLocalAddress())
                    .isNull();
        }
    }

    @Test
    void cloneThatWasCreatedOnAnOutdatedNodeRefusesNodesThatKnowMoreMembers() throws Exception {
        original = EmbeddedCluster.startCluster(root.resolve("original"), 3, Map.of());
        resources.add(original);
        original.stopNode(3);
        original.startNode(4);
        original.waitUntil(() -> original.getClient(4).describeNode().serving());
        List.of(1, 2, 4).forEach(original::stopNode);
        copy = original.copyTo(root.resolve("copy"));
        Files.move(getConfiguration(1).clusterDirectory(), root.resolve("unused"));

        cloneNode(getConfiguration(3));

        assertThatThrownBy(() -> cloneNode(getConfiguration(4)))
                .hasMessageContaining("did not know the original's node " + original.getAddress(4));
    }

    @Test
    void wholeClusterMovesToNewAddresses() throws Exception {
        copyCluster(3);
        for (int number : NODE_NUMBERS) {
            moveNode(number);
        }
        assertThat(startCopy().clusterId()).isEqualTo(originalStatus.clusterId());
    }

    @Test
    void copyOfARunningNodeCannotTakeItsId() throws Exception {
        copyCluster(1);
        original.startNode(1);
        original.waitUntilHealthy();
        byte[] copiedIdentity = readIdentityFile(copy.getDataDirectory(1));

        assertThatThrownBy(() -> moveNode(1))
                .hasMessageContainingAll("still runs at " + original.getAddress(1), "clone-node");
        assertThat(readIdentityFile(copy.getDataDirectory(1))).isEqualTo(copiedIdentity);
    }

    @Test
    void copyCannotTakeTheIdOfANodeThatRefusesItsPassword() throws Exception {
        copyCluster(1);
        startServerAtOriginalAddress(HttpURLConnection.HTTP_UNAUTHORIZED);

        assertThatThrownBy(() -> moveNode(1)).hasMessageContainingAll(original.getAddress(1), "refuses the password");
    }

    @Test
    void copyWithoutRequireCredentialsCannotTakeTheIdOfANodeWithTls() throws Exception {
        copyRunningNodeWithTls();
        NodeConfiguration configuration = NodeConfiguration.parseSettings(
                Map.of("address", copy.getAddress(1), "data_directory", "data1"), root.resolve("copy"));

        try (DataDirectory directory = DataDirectory.lockDirectory(configuration.dataDirectory())) {
            assertThatThrownBy(() -> NodeMover.moveNode(configuration, directory))
                    .hasMessageContaining("still runs at " + original.getAddress(1));
        }
    }

    @Test
    void copyWithAnUnusablePasswordFileCannotTakeTheIdOfARunningNode() throws Exception {
        copyRunningNodeWithTls();
        Path passwordFile = getConfiguration(1).clusterDirectory().resolve("admin-password");
        Files.setPosixFilePermissions(passwordFile, PosixFilePermissions.fromString("rw-r--r--"));

        assertThatThrownBy(() -> moveNode(1)).hasMessageContaining("chmod 600");
    }

    @Test
    void copyWithAnotherAuthorityTakesTheIdOnlyAfterTheOriginalHasStopped() throws Exception {
        copyRunningNodeWithTls();
        new CredentialFiles(root.resolve("authority")).generateAuthority();
        Files.write(
                getConfiguration(1).clusterDirectory().resolve("ca.crt"),
                Files.readAllBytes(root.resolve("authority/ca.crt")));

        assertThatThrownBy(() -> moveNode(1)).hasMessageContainingAll(original.getAddress(1), "untrusted certificate");
        original.stopNode(1);
        assertThatCode(() -> moveNode(1)).doesNotThrowAnyException();
    }

    @Test
    void restoredOnlyNodeWaitsForOneConfirmation() throws Exception {
        copyCluster(1);
        Files.move(original.getDataDirectory(1), root.resolve("unused"));
        Files.move(copy.getDataDirectory(1), original.getDataDirectory(1));
        byte[] copiedIdentity = readIdentityFile(original.getDataDirectory(1));
        original.startNode(1);
        original.waitUntil(() -> original.getClient(1).getStatus().waits().stream()
                .anyMatch(wait -> wait.metadata() && wait.cause() == WaitCause.SOLE_VOTER));

        original.getClient(1).confirmDisks();
        original.waitUntilHealthy();
        original.stopNode(1);
        assertThat(readIdentityFile(original.getDataDirectory(1))).isNotEqualTo(copiedIdentity);
        original.startNode(1);
        original.waitUntilHealthy();
    }

    /** The command has the same inputs as in {@link #wholeClusterMovesToNewAddresses}, so a fix needs a further one. */
    @Test
    @ExpectedFailure(message = "[refusal of move-node]")
    void copyOfAStoppedNodeCannotTakeItsId() throws Exception {
        copyCluster(1);

        assertThat(catchThrowable(() -> moveNode(1))).as("refusal of move-node").isNotNull();
    }

    @Test
    @ExpectedFailure(message = "[refusal of move-node]")
    void copyWithoutAPasswordFileCannotTakeTheIdOfANodeWithTls() throws Exception {
        copyRunningNodeWithTls();
        Files.delete(getConfiguration(1).clusterDirectory().resolve("admin-password"));

        assertThat(catchThrowable(() -> moveNode(1))).as("refusal of move-node").isNotNull();
    }

    /** The server stands for a proxy. A connection timeout has the same effect as its error. */
    @Test
    @ExpectedFailure(message = "chmod 600")
    void stoppedNodeMovesDespiteTheModeOfAnUnusedPasswordFile() throws Exception {
        copyCluster(1);
        Path passwordFile = getConfiguration(1).clusterDirectory().resolve("admin-password");
        Files.setPosixFilePermissions(passwordFile, PosixFilePermissions.fromString("rw-r--r--"));
        startServerAtOriginalAddress(HttpURLConnection.HTTP_BAD_GATEWAY);

        assertThat(catchThrowable(() -> moveNode(1))).isNull();
    }

    private void startServerAtOriginalAddress(int statusCode) throws IOException {
        HttpServer server = HttpServer.create(
                new InetSocketAddress(original.getAddress(1), NodeConfiguration.DEFAULT_ADMIN_PORT),
                0,
                "/",
                exchange -> {
                    exchange.sendResponseHeaders(statusCode, -1);
                    exchange.close();
                });
        resources.add(() -> server.stop(0));
        server.start();
    }

    private void copyRunningNodeWithTls() throws IOException, InterruptedException {
        copyCluster(1, Map.of("require_credentials", true));
        original.startNode(1);
        original.waitUntilHealthy();
    }

    private void copyCluster(int nodeCount) throws IOException, InterruptedException {
        copyCluster(nodeCount, Map.of());
    }

    private void copyCluster(int nodeCount, Map<String, Object> settings) throws IOException, InterruptedException {
        original = EmbeddedCluster.startCluster(root.resolve("original"), nodeCount, settings);
        resources.add(original);
        originalStatus = original.getClient(1).getStatus();
        NODE_NUMBERS.subList(0, nodeCount).forEach(original::stopNode);
        copy = original.copyTo(root.resolve("copy"));
        resources.add(copy);
    }

    /** Starts the copy, and checks that it consists of the original's node ids at its own addresses. */
    private ClusterStatus startCopy() throws InterruptedException {
        NODE_NUMBERS.forEach(copy::startNode);
        copy.waitUntil(() -> copy.getClient(1).getStatus().healthy());
        ClusterStatus status = copy.getClient(1).getStatus();
        copy.waitUntilHealthy();
        assertThat(status.nodes())
                .extracting(ClusterStatus.NodeSummary::id)
                .isEqualTo(originalStatus.nodes().stream()
                        .map(ClusterStatus.NodeSummary::id)
                        .toList());
        assertThat(status.nodes())
                .extracting(ClusterStatus.NodeSummary::address)
                .containsExactlyInAnyOrderElementsOf(
                        NODE_NUMBERS.stream().map(copy::getAddress).toList());
        return status;
    }

    private List<ServerSocketChannel> listenAtOriginalAddresses() throws IOException {
        List<ServerSocketChannel> ports = new ArrayList<>();
        for (int number : NODE_NUMBERS) {
            ServerSocketChannel port = ServerSocketChannel.open();
            resources.add(port);
            port.bind(new InetSocketAddress(original.getAddress(number), NodeConfiguration.DEFAULT_INTERNODE_PORT));
            port.configureBlocking(false);
            ports.add(port);
        }
        return ports;
    }

    private NodeConfiguration getConfiguration(int number) {
        return copy.createConfiguration(number, copy.getDataDirectory(number));
    }

    private void moveNode(int number) {
        try (DataDirectory directory = DataDirectory.lockDirectory(copy.getDataDirectory(number))) {
            NodeMover.moveNode(getConfiguration(number), directory);
        }
    }

    private static void cloneNode(NodeConfiguration configuration) {
        try (DataDirectory directory = DataDirectory.lockDirectory(configuration.dataDirectory())) {
            NodeCloner.cloneNode(configuration, directory);
        }
    }

    private static byte[] readIdentityFile(Path dataDirectory) throws IOException {
        return Files.readAllBytes(dataDirectory.resolve("identity"));
    }

    /** Removes the location, so that only the metadata file holds the node's address. */
    private static void convertIdentityToFormatVersion1(Path dataDirectory) throws IOException {
        ByteBuffer content = ByteBuffer.allocate(34).putInt(1).put(readIdentityFile(dataDirectory), 4, 26);
        CRC32C checksum = new CRC32C();
        checksum.update(content.array(), 0, content.position());
        Files.write(
                dataDirectory.resolve("identity"),
                content.putInt((int) checksum.getValue()).array());
    }
}
