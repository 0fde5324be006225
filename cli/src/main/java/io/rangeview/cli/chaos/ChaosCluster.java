package io.rangeview.cli.chaos;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.AdminException;
import io.rangeview.admin.ClusterStatus;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.client.JobReports;
import io.rangeview.cli.console.Poller;
import io.rangeview.cli.local.AddressPrefix;
import io.rangeview.cli.local.CpuList;
import io.rangeview.cli.local.LaunchOptions;
import io.rangeview.cli.local.LocalCluster;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.cli.local.NodeController;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.server.config.NodeConfiguration;
import io.rangeview.server.directory.ClusterSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The node processes of a run. {@link #close}, Ctrl-C and SIGTERM kill them and keep their files. */
public final class ChaosCluster implements AutoCloseable {
    /** Bounds every wait. It detects a cluster that is stuck, not one that is slow. */
    public static final Duration STEP_TIMEOUT = Duration.ofMinutes(3);

    private static final Map<String, String> DEFAULT_SETTINGS = Map.of("memory", "768m", "node_down_timeout", "25s");

    /** Below this, the optimizing compilers of restarted nodes take more CPU time than their code saves. */
    private static final int MIN_CPUS_FOR_OPTIMIZING_COMPILER = 12;

    private final Path directory;
    private final AddressPrefix addressPrefix;
    private final LaunchOptions launchOptions;
    private final LocalCluster cluster;
    private final List<LocalNode> nodes;
    private final PrintWriter discardedOutput = new PrintWriter(Writer.nullWriter());
    private final NodeController controller;
    private final Map<LocalNode, SmallDisk> smallDisks = new ConcurrentHashMap<>();
    private final Set<LocalNode> stoppedNodes = new HashSet<>();
    private volatile boolean isClosed;

    ChaosCluster(Path directory, AddressPrefix addressPrefix, ChaosOptions options) throws IOException {
        this(directory, addressPrefix, options.createClusterSettings(), createLaunchOptions(options));
    }

    /** Writes the files of a new cluster, and starts no node. */
    public ChaosCluster(
            Path directory, AddressPrefix addressPrefix, ClusterSettings settings, LaunchOptions launchOptions)
            throws IOException {
        this(directory, addressPrefix, settings, 1, launchOptions);
    }

    /** Assigns the nodes to {@code siteCount} sites in turn. */
    public ChaosCluster(
            Path directory,
            AddressPrefix addressPrefix,
            ClusterSettings settings,
            int siteCount,
            LaunchOptions launchOptions)
            throws IOException {
        this.directory = directory;
        this.addressPrefix = addressPrefix;
        this.launchOptions = launchOptions;
        cluster = LocalCluster.createCluster(directory, addressPrefix, settings, siteCount, launchOptions);
        nodes = new CopyOnWriteArrayList<>(cluster.listNodes());
        stoppedNodes.addAll(nodes);
        controller = new NodeController(cluster, discardedOutput);
        Runtime.getRuntime().addShutdownHook(new Thread(this::handleShutdown, "chaos-cleanup"));
    }

    public static String formatNodes(List<LocalNode> nodes) {
        return nodes.stream().map(node -> "node" + node.number()).sorted().collect(Collectors.joining(", "));
    }

    /** Kills the nodes, and writes the files of a new cluster with the same address prefix and launch options. */
    public ChaosCluster replaceCluster(Path newDirectory, ClusterSettings settings) throws IOException {
        close();
        return new ChaosCluster(newDirectory, addressPrefix, settings, launchOptions);
    }

    public Path getDirectory() {
        return directory;
    }

    public List<LocalNode> getNodes() {
        return List.copyOf(nodes);
    }

    /** See {@link LocalCluster#reserveCpuShares}. */
    public void reserveCpuShares(int nodeCount) {
        cluster.reserveCpuShares(nodeCount);
    }

    /** Allocates the next node, and does not start it. */
    public LocalNode addNode() throws IOException {
        LocalNode node = cluster.addNode();
        stoppedNodes.add(node);
        nodes.add(node);
        return node;
    }

    /** Moves the share of a running node to the others, and returns when the node has exited. */
    public void removeNode(LocalNode node) throws IOException, InterruptedException {
        ProcessHandle process = getProcess(node);
        markStopped(node);
        createClient().connectToLiveNode().removeNode(node.address());
        waitUntil(
                "node" + node.number() + " exits",
                () -> process.isAlive() ? Optional.of("it is running") : Optional.empty());
    }

    /** Sends the signal with the name {@code signal}, such as {@code STOP}. */
    public void sendSignal(String signal, LocalNode node) throws IOException, InterruptedException {
        SystemCommands.sendSignal(signal, getProcess(node));
    }

    /** Returns the nodes that should be running. */
    public List<LocalNode> listStartedNodes() {
        return nodes.stream().filter(node -> !stoppedNodes.contains(node)).toList();
    }

    List<LocalNode> listNodesAt(Collection<String> addresses) {
        return nodes.stream().filter(node -> addresses.contains(node.address())).toList();
    }

    /** Returns the nodes in the rack of {@code node}, including it. */
    public List<LocalNode> listRackNodes(LocalNode node) {
        return nodes.stream()
                .filter(other -> other.number() % 3 == node.number() % 3)
                .toList();
    }

    SmallDisk getSmallDisk(LocalNode node) {
        return smallDisks.computeIfAbsent(node, SmallDisk::new);
    }

    ProcessHandle getProcess(LocalNode node) throws IOException {
        return node.findProcess().orElseThrow(() -> createExitFailure(node));
    }

    /** Sends SIGKILL to all of {@code victims} at once. */
    public void killNodes(List<LocalNode> victims) throws IOException, InterruptedException {
        checkNoNodeExited();
        stoppedNodes.addAll(victims);
        controller.killNodes(victims);
    }

    /** Sends SIGTERM. */
    public void stopNode(LocalNode node) throws IOException, InterruptedException {
        stopNodes(List.of(node));
    }

    /** Sends SIGTERM to all of {@code victims} at once. */
    public void stopNodes(List<LocalNode> victims) throws IOException, InterruptedException {
        checkNoNodeExited();
        stoppedNodes.addAll(victims);
        controller.stopNodes(victims);
    }

    /** Accepts that {@code node} has exited by itself. */
    void markStopped(LocalNode node) {
        stoppedNodes.add(node);
    }

    /** Starts the processes, and does not wait until they serve. */
    public void launchNodes(List<LocalNode> startedNodes) throws IOException {
        synchronized (this) {
            if (isClosed) {
                throw new ChaosException("interrupted");
            }
            cluster.startProcesses(startedNodes);
        }
        startedNodes.forEach(stoppedNodes::remove);
    }

    /** Starts the processes, and returns when they serve. */
    public void startNodes(List<LocalNode> startedNodes) throws IOException, InterruptedException {
        launchNodes(startedNodes);
        waitUntil(
                formatNodes(startedNodes) + " serve",
                () -> startedNodes.stream()
                        .filter(node -> !node.createAdminClient().describeNode().serving())
                        .findFirst()
                        .map(node -> "node" + node.number() + " is starting"));
        checkNoNodeExited();
    }

    /** Runs {@code request} against {@code node}, and repeats it while the node is restarting. */
    void callNode(LocalNode node, Consumer<AdminClient> request) throws InterruptedException {
        waitUntil("node" + node.number() + " answers", () -> {
            request.accept(node.createAdminClient());
            return Optional.empty();
        });
    }

    /** Returns a client that starts at a running node and fails over to the others. */
    public ClusterClient createClient() {
        String address = listStartedNodes().getFirst().address();
        return new ClusterClient(address, NodeConfiguration.DEFAULT_ADMIN_PORT, null, discardedOutput);
    }

    /** Returns the status at a moment when {@code findPendingReason} is empty. */
    public ClusterStatus waitForStatus(String condition, Function<ClusterStatus, Optional<String>> findPendingReason)
            throws InterruptedException {
        var latestStatus = new AtomicReference<ClusterStatus>();
        waitUntil(condition, () -> {
            ClusterStatus status = createClient().getStatus();
            latestStatus.set(status);
            return status.ranges().isEmpty() ? Optional.of("the node has not joined") : findPendingReason.apply(status);
        });
        return Objects.requireNonNull(latestStatus.get());
    }

    /** Returns the layout that the ranges have or are changing to. */
    ReplicaLayout getLayout() throws InterruptedException {
        return waitForStatus("a node answers", _ -> Optional.empty())
                .replication()
                .getLayout();
    }

    /** Returns when the cluster is healthy, its members are exactly the started nodes, and no move or job runs. */
    public void waitUntilSettled() throws InterruptedException {
        waitForStatus(
                "the cluster is healthy and idle",
                status -> ClusterClient.findHealthProblem(status).or(() -> findPendingWork(status)));
    }

    /** Waits like {@link Poller#waitUntil}, through transient admin errors. Throws if a node exits by itself. */
    void waitUntil(String condition, Supplier<Optional<String>> findPendingReason) throws InterruptedException {
        long startNanos = System.nanoTime();
        new Poller(discardedOutput).waitUntil(condition, STEP_TIMEOUT, () -> {
            // A process that has just started may not show its command line yet.
            if (System.nanoTime() - startNanos > Duration.ofSeconds(5).toNanos()) {
                checkNoNodeExited();
            }
            try {
                return findPendingReason.get();
            } catch (AdminException failure) {
                if (!failure.isTransient()) {
                    throw failure;
                }
                return Optional.of(String.valueOf(failure.getMessage()));
            }
        });
    }

    @Override
    public synchronized void close() throws IOException {
        isClosed = true;
        try {
            controller.killNodes(nodes);
            for (SmallDisk disk : smallDisks.values()) {
                disk.unmountDisk();
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while killing the nodes", exception);
        }
    }

    private static LaunchOptions createLaunchOptions(ChaosOptions options) {
        Map<String, String> settings = new TreeMap<>(DEFAULT_SETTINGS);
        settings.putAll(options.nodeSettings());
        settings.put("fault_injection", "true");
        boolean hasFewCpus = Runtime.getRuntime().availableProcessors() < MIN_CPUS_FOR_OPTIMIZING_COMPILER;
        return new LaunchOptions(
                settings, hasFewCpus ? List.of("-XX:TieredStopAtLevel=1") : List.of(), CpuList.UNPINNED);
    }

    private Optional<String> findPendingWork(ClusterStatus status) {
        if (status.nodes().size() != listStartedNodes().size()
                || !status.nodes().stream()
                        .allMatch(node -> node.live() && node.state().equals("ACTIVE"))) {
            return Optional.of("the members are " + status.nodes());
        }
        return status.ranges().stream()
                .filter(range -> !range.moveTarget().isEmpty())
                .findFirst()
                .map(range -> "range " + range.range() + " is moving to " + range.moveTarget())
                .or(() -> status.jobs().stream()
                        .filter(job -> !job.hasEnded() && !job.isContinuous())
                        .findFirst()
                        .map(JobReports::describeProgress));
    }

    private void checkNoNodeExited() {
        try {
            for (LocalNode node : listStartedNodes()) {
                getProcess(node);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private ChaosException createExitFailure(LocalNode node) {
        return new ChaosException(
                isClosed ? "interrupted" : "node" + node.number() + " exited by itself; see " + node.getLogFile());
    }

    private synchronized void handleShutdown() {
        try {
            if (!isClosed) {
                close();
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
