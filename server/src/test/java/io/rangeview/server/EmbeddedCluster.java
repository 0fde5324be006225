package io.rangeview.server;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import io.rangeview.admin.AdminClient;
import io.rangeview.admin.AdminException;
import io.rangeview.admin.ClientCredentials;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.server.config.NodeConfiguration;
import io.rangeview.server.directory.ClusterDirectory;
import io.rangeview.server.directory.ClusterSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Nodes 1 to N on a random loopback prefix, each on its own thread of this JVM. */
final class EmbeddedCluster implements AutoCloseable {
    private static final int RANGE_COUNT = 4;
    private static final int SHARD_COUNT = 2;

    private record RunningNode(NodeSupervisor supervisor, CompletableFuture<Integer> exitCode) {}

    private final Path root;
    private final int initialNodeCount;
    private final Map<String, Object> extraSettings;
    private final ClusterDirectory clusterDirectory;
    private final String addressPrefix;
    private final Map<Integer, RunningNode> nodesByNumber = new TreeMap<>();

    private EmbeddedCluster(Path root, int initialNodeCount, Map<String, Object> extraSettings) {
        Random random = new Random();
        this.root = root;
        this.initialNodeCount = initialNodeCount;
        this.extraSettings = extraSettings;
        this.clusterDirectory = new ClusterDirectory(root.resolve("cluster"));
        // On a shared machine, -Dprefix.embedded=127.X.Y keeps a test of one cluster within assigned addresses.
        this.addressPrefix =
                System.getProperty("prefix.embedded", "127." + random.nextInt(64, 255) + "." + random.nextInt(256))
                        + ".";
    }

    static EmbeddedCluster startCluster(Path root, int nodeCount, Map<String, Object> extraSettings)
            throws InterruptedException {
        return startCluster(root, nodeCount, extraSettings, FeatureVersions.SUPPORTED);
    }

    static EmbeddedCluster startCluster(
            Path root, int nodeCount, Map<String, Object> extraSettings, FeatureVersions featureVersions)
            throws InterruptedException {
        EmbeddedCluster cluster = new EmbeddedCluster(root, nodeCount, extraSettings);
        ClusterSettings settings = new ClusterSettings("test", RANGE_COUNT, SHARD_COUNT, nodeCount);
        cluster.clusterDirectory.initializeCluster(settings, cluster.getDataDirectory(1));
        for (int number = 1; number <= nodeCount; number++) {
            cluster.startNode(number, featureVersions);
        }
        try {
            cluster.waitUntilHealthy();
        } catch (InterruptedException | RuntimeException exception) {
            cluster.close();
            throw exception;
        }
        return cluster;
    }

    /** Returns a stopped cluster with other addresses, on copies of this stopped cluster's files. */
    EmbeddedCluster copyTo(Path newRoot) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                Files.copy(path, newRoot.resolve(root.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
        return new EmbeddedCluster(newRoot, initialNodeCount, extraSettings);
    }

    NodeConfiguration createConfiguration(int number, Path dataDirectory) {
        List<String> seeds =
                Stream.of(1, 2).limit(initialNodeCount).map(this::getAddress).toList();
        return createConfiguration(number, dataDirectory, seeds);
    }

    NodeConfiguration createConfiguration(int number, Path dataDirectory, List<String> seeds) {
        Map<String, Object> settings = new HashMap<>(extraSettings);
        settings.put("address", getAddress(number));
        settings.put("rack", "rack" + number % 3);
        settings.put("data_directory", dataDirectory.toString());
        settings.put("seeds", seeds);
        settings.put("memory", "512m");
        settings.put("event_loop_threads", SHARD_COUNT);
        return NodeConfiguration.parseSettings(settings, root);
    }

    void startNode(int number) {
        startNode(number, FeatureVersions.SUPPORTED);
    }

    void startNode(int number, FeatureVersions featureVersions) {
        NodeSupervisor supervisor =
                new NodeSupervisor(createConfiguration(number, getDataDirectory(number)), featureVersions);
        CompletableFuture<Integer> exitCode = CompletableFuture.supplyAsync(
                supervisor::runNode,
                task -> Thread.ofPlatform().name("node" + number).daemon().start(task));
        nodesByNumber.put(number, new RunningNode(supervisor, exitCode));
    }

    NodeSupervisor getSupervisor(int number) {
        return nodesByNumber.get(number).supervisor();
    }

    int stopNode(int number) {
        getSupervisor(number).requestStop();
        return awaitExit(number);
    }

    int awaitExit(int number) {
        int exitCode = nodesByNumber.get(number).exitCode().join();
        nodesByNumber.remove(number);
        return exitCode;
    }

    void waitUntilHealthy() throws InterruptedException {
        for (int number : nodesByNumber.keySet()) {
            AdminClient client = getClient(number);
            waitUntil(
                    () -> client.describeNode().serving() && client.getStatus().healthy());
        }
    }

    /** Polls {@code condition} until the test's timeout. A node that does not answer yet counts as false. */
    void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!testCondition(condition)) {
            nodesByNumber.forEach((number, node) -> {
                if (node.exitCode().isDone()) {
                    throw new IllegalStateException(
                            "node " + number + " exited with " + node.exitCode().join());
                }
            });
            Thread.sleep(50);
        }
    }

    String getAddress(int number) {
        return addressPrefix + number;
    }

    Path getDataDirectory(int number) {
        return root.resolve("data" + number);
    }

    ClientCredentials getCredentials() {
        return clusterDirectory.readClientCredentials();
    }

    AdminClient getClient(int number) {
        ClientCredentials credentials = extraSettings.containsKey("require_credentials") ? getCredentials() : null;
        return new AdminClient(getAddress(number), NodeConfiguration.DEFAULT_ADMIN_PORT, credentials);
    }

    /** Connects as the superuser, over TLS if the nodes require credentials. */
    CqlSession openSession(String password) {
        Duration timeout = Duration.ofSeconds(30);
        DriverConfigLoader options = DriverConfigLoader.programmaticBuilder()
                .withString(DefaultDriverOption.LOAD_BALANCING_POLICY_CLASS, "DcInferringLoadBalancingPolicy")
                .withDuration(DefaultDriverOption.CONNECTION_INIT_QUERY_TIMEOUT, timeout)
                .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, timeout)
                .withInt(DefaultDriverOption.NETTY_IO_SHUTDOWN_QUIET_PERIOD, 0)
                .withInt(DefaultDriverOption.NETTY_ADMIN_SHUTDOWN_QUIET_PERIOD, 0)
                .build();
        return CqlSession.builder()
                .withConfigLoader(options)
                .addContactPoint(new InetSocketAddress(getAddress(1), NodeConfiguration.DEFAULT_CQL_PORT))
                .withSslContext(
                        extraSettings.containsKey("require_credentials")
                                ? getCredentials().sslContext()
                                : null)
                .withAuthCredentials(getCredentials().userName(), password)
                .build();
    }

    @Override
    public void close() {
        nodesByNumber.values().forEach(node -> node.supervisor().requestStop());
        nodesByNumber.values().forEach(node -> node.exitCode().join());
    }

    private static boolean testCondition(BooleanSupplier condition) {
        try {
            return condition.getAsBoolean();
        } catch (AdminException exception) {
            if (!exception.isTransient()) {
                throw exception;
            }
            return false;
        }
    }
}
