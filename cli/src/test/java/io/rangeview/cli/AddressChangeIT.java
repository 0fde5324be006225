package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rangeview.admin.ClusterStatus;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.console.Poller;
import io.rangeview.cli.fixture.Launcher;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.cli.local.AddressPrefix;
import io.rangeview.codec.Json;
import io.rangeview.server.config.NodeConfiguration;
import io.rangeview.testing.ExpectedFailure;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node processes that know each other by DNS name. Each has a hosts file of its own as its resolver. */
class AddressChangeIT {
    private static final List<Integer> NODE_NUMBERS = List.of(1, 2, 3);
    private static final int NO_RECORD = 0;

    private final Map<Integer, Process> processesByNodeNumber = new HashMap<>();
    private String addressPrefix;

    @TempDir
    Path directory;

    @BeforeEach
    void findAddresses() throws IOException {
        addressPrefix = AddressPrefix.findFreePrefix(5) + ".";
    }

    @AfterEach
    void killNodes() throws InterruptedException {
        for (Process process : processesByNodeNumber.values()) {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void nodesFollowTheirNamesAndASnapshotCannotTakeOne() throws Exception {
        for (int number : NODE_NUMBERS) {
            writeConfiguration(number, Map.of("seeds", List.of("db1.test", "db2.test", "db3.test")));
        }
        writeHostsFiles(NODE_NUMBERS, 1, 2, 3);
        initializeCluster(3);
        startNodes(NODE_NUMBERS);
        Map<String, Long> originalIds = awaitNodeIdsByAddress(1);
        executeStatements(1, """
                CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3};
                CREATE TABLE k.t (id text PRIMARY KEY);
                INSERT INTO k.t (id) VALUES ('first');
                """);

        // Like a disk snapshot on a cloned machine, it has the same files, and only its own resolver gives it the name.
        stopNodes(List.of(3));
        writeHostsFiles(List.of(3), 1, NO_RECORD, 4);
        launchNode(3);
        waitForLogText(1, "It is a copy");
        waitForLogText(2, "It is a copy");
        assertThat(createClient(1).getStatus().nodes())
                .filteredOn(node -> !node.live())
                .extracting(ClusterStatus.NodeSummary::address)
                .containsExactly(addressPrefix + 3);
        assertThat(readLog(3)).doesNotContain("Serving CQL");

        writeHostsFiles(NODE_NUMBERS, 1, 2, 4);
        waitForLogText(3, "Serving CQL");
        assertThat(awaitNodeIdsByAddress(4))
                .hasSize(3)
                .containsEntry(addressPrefix + 4, originalIds.get(addressPrefix + 3));
        executeStatements(4, "INSERT INTO k.t (id) VALUES ('second')");

        stopNodes(NODE_NUMBERS);
        writeHostsFiles(NODE_NUMBERS, 2, 1, 5);
        startNodes(NODE_NUMBERS);
        assertThat(awaitNodeIdsByAddress(2))
                .hasSize(3)
                .containsEntry(addressPrefix + 2, originalIds.get(addressPrefix + 1));
        assertThat(awaitNodeIdsByAddress(5).values()).containsExactlyInAnyOrderElementsOf(originalIds.values());
        assertThat(executeStatements(5, "SELECT id FROM k.t")).contains("first", "second");

        stopNodes(List.of(3));
        Path dataDirectory = directory.resolve("data3");
        Path originalDirectory = Files.move(dataDirectory, directory.resolve("original"));
        Launcher.runProcess(new ProcessBuilder("cp", "-r", originalDirectory.toString(), dataDirectory.toString()))
                .assertSuccess();
        writeHostsFiles(NODE_NUMBERS, 2, 1, 4);
        assertThat(launchNode(3).waitFor(ProcessCluster.TIMEOUT)).isTrue();
        assertThat(readLog(3)).contains("belongs to the node at");
    }

    /** The first node has its peers' former records, and the second has none. */
    @Test
    void clusterFormsOnceStaleAndMissingRecordsAreCurrent() throws Exception {
        List<Integer> nodeNumbers = List.of(1, 2);
        for (int number : nodeNumbers) {
            writeConfiguration(number, Map.of("seeds", List.of("db1.test", "db2.test")));
        }
        writeHostsFiles(nodeNumbers, 1, 2);
        initializeCluster(2);
        startNodes(nodeNumbers);
        Map<String, Long> originalIds = awaitNodeIdsByAddress(1);
        stopNodes(nodeNumbers);

        writeHostsFiles(List.of(1), 3, 2);
        writeHostsFiles(List.of(2), NO_RECORD, 4);
        for (int number : nodeNumbers) {
            launchNode(number);
            waitForLogText(number, "has changed");
        }
        writeHostsFiles(nodeNumbers, 3, 4);

        waitForLogText(1, "Serving CQL");
        assertThat(awaitNodeIdsByAddress(3).values()).containsExactlyInAnyOrderElementsOf(originalIds.values());
    }

    @Test
    void peerThatRestartsWithoutDnsAcceptsANodeThatItHasVerifiedBefore() throws Exception {
        startTwoNodes();
        stopNodes(List.of(2));
        writeHostsFiles(List.of(1, 2), 1, 3);
        startNodes(List.of(2));
        assertThat(awaitNodeIdsByAddress(1)).containsKey(addressPrefix + 3);

        stopNodes(List.of(1));
        assertFirstNodeAcceptsItsPeerWithoutDns();
    }

    @Test
    @ExpectedFailure(message = "[log of the restarted peer]")
    void peerThatRestartsWithoutDnsAcceptsANodeThatMovedWhileItWasDown() throws Exception {
        startTwoNodes();
        stopNodes(List.of(1, 2));
        writeHostsFiles(List.of(2), 1, 3);
        launchNode(2);

        assertFirstNodeAcceptsItsPeerWithoutDns();
    }

    @Test
    void nodeListensOnAnotherAddressThanItAdvertises() throws Exception {
        writeConfiguration(1, Map.of("listen_address", addressPrefix + 2));
        writeHostsFiles(List.of(1), 1);
        initializeCluster(1);

        startNodes(List.of(1));

        assertThat(awaitNodeIdsByAddress(2)).containsOnlyKeys(addressPrefix + 1);
        assertThat(executeStatements(2, "SELECT rpc_address FROM system.local")).contains(addressPrefix + 1);
        new Socket(addressPrefix + 2, NodeConfiguration.DEFAULT_INTERNODE_PORT).close();
    }

    @Test
    void nodeReadsTheGroupReadableFilesOfASecretMount() throws Exception {
        assumeTrue(Files.getAttribute(directory, "unix:uid").equals(0), "only root can create such files");
        writeConfiguration(1, Map.of("require_credentials", true));
        writeHostsFiles(List.of(1), 1);
        initializeCluster(1);
        Path keyFile = directory.resolve("cluster/ca.key");
        for (Path file : List.of(keyFile, directory.resolve("cluster/admin-password"))) {
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));
            Files.createSymbolicLink(file, Files.move(file, directory.resolve(file.getFileName())));
        }

        startNodes(List.of(1));
        stopNodes(List.of(1));

        Files.setAttribute(keyFile, "unix:uid", 1);
        assertThat(launchNode(1).waitFor(ProcessCluster.TIMEOUT)).isTrue();
        assertThat(readLog(1)).contains("the owner root and mode 0440");
    }

    private void startTwoNodes() throws IOException, InterruptedException {
        List<Integer> nodeNumbers = List.of(1, 2);
        for (int number : nodeNumbers) {
            writeConfiguration(number, Map.of("seeds", List.of("db1.test", "db2.test")));
        }
        writeHostsFiles(nodeNumbers, 1, 2);
        initializeCluster(2);
        startNodes(nodeNumbers);
        awaitNodeIdsByAddress(1);
    }

    private void assertFirstNodeAcceptsItsPeerWithoutDns() throws IOException, InterruptedException {
        writeHostsFiles(List.of(1), 1, NO_RECORD);
        launchNode(1);
        new Poller(new PrintWriter(Writer.nullWriter()))
                .waitUntil(
                        "node 1 serves or refuses node 2",
                        ProcessCluster.TIMEOUT,
                        () -> Optional.of(readLog(1))
                                .filter(log -> !log.contains("Serving CQL") && !log.contains("It is a copy")));

        assertThat(readLog(1)).as("log of the restarted peer").doesNotContain("It is a copy");
    }

    private void writeConfiguration(int number, Map<String, Object> extraSettings) throws IOException {
        Map<String, Object> settings = new HashMap<>(extraSettings);
        settings.put("address", "db" + number + ".test");
        settings.put("rack", "rack" + number);
        settings.put("data_directory", "data" + number);
        settings.put("memory", "512m");
        settings.put("request_timeout", "8s");
        Files.write(directory.resolve(number + ".yaml"), Json.encode(settings));
    }

    /** Makes each of {@code nodeNumbers} resolve the names of nodes 1, 2 and so on to the addresses that end with {@code lastOctets}. */
    private void writeHostsFiles(List<Integer> nodeNumbers, int... lastOctets) throws IOException {
        StringBuilder content = new StringBuilder();
        for (int index = 0; index < lastOctets.length; index++) {
            if (lastOctets[index] != NO_RECORD) {
                content.append("%s%d db%d.test%n".formatted(addressPrefix, lastOctets[index], index + 1));
            }
        }
        for (int number : nodeNumbers) {
            Files.writeString(directory.resolve(number + ".hosts"), content);
        }
    }

    private ProcessBuilder buildCommand(int number, String command) {
        ProcessBuilder builder = Launcher.buildCommand(command, "--config", directory.resolve(number + ".yaml"));
        builder.environment().put("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + directory.resolve(number + ".hosts"));
        return builder;
    }

    private void initializeCluster(int nodeCount) throws IOException, InterruptedException {
        ProcessBuilder builder = buildCommand(1, "init");
        builder.command().addAll(List.of("--nodes=" + nodeCount, "--ranges=4", "--shards=2"));
        Launcher.runProcess(builder).assertSuccess();
    }

    private Process launchNode(int number) throws IOException {
        Process process = buildCommand(number, "node")
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(number + ".log").toFile())
                .start();
        processesByNodeNumber.put(number, process);
        return process;
    }

    private void startNodes(List<Integer> nodeNumbers) throws IOException, InterruptedException {
        for (int number : nodeNumbers) {
            launchNode(number);
        }
        for (int number : nodeNumbers) {
            waitForLogText(number, "Serving CQL");
        }
    }

    private void stopNodes(List<Integer> nodeNumbers) throws InterruptedException {
        nodeNumbers.forEach(number -> processesByNodeNumber.get(number).destroy());
        for (int number : nodeNumbers) {
            assertThat(processesByNodeNumber.get(number).waitFor(ProcessCluster.TIMEOUT))
                    .isTrue();
        }
    }

    private void waitForLogText(int number, String text) throws InterruptedException {
        new Poller(new PrintWriter(Writer.nullWriter()))
                .waitUntil("node " + number + " logs '" + text + "'", ProcessCluster.TIMEOUT, () -> {
                    String log = readLog(number);
                    assertThat(processesByNodeNumber.get(number).isAlive())
                            .as("the node runs: %s", log)
                            .isTrue();
                    return log.contains(text) ? Optional.empty() : Optional.of(log);
                });
    }

    private String readLog(int number) {
        try {
            return Files.readString(directory.resolve(number + ".log"));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private ClusterClient createClient(int lastOctet) {
        return new ClusterClient(
                addressPrefix + lastOctet,
                NodeConfiguration.DEFAULT_ADMIN_PORT,
                null,
                new PrintWriter(Writer.nullWriter()));
    }

    private Map<String, Long> awaitNodeIdsByAddress(int lastOctet) throws InterruptedException {
        return createClient(lastOctet).waitUntilHealthy(ProcessCluster.TIMEOUT).nodes().stream()
                .collect(Collectors.toMap(ClusterStatus.NodeSummary::address, ClusterStatus.NodeSummary::id));
    }

    private String executeStatements(int lastOctet, String statements) throws IOException, InterruptedException {
        return Launcher.runCommand("shell", "--host", addressPrefix + lastOctet, "-e", statements)
                .assertSuccess()
                .output();
    }
}
