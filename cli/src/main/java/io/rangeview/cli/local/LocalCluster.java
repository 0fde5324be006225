package io.rangeview.cli.local;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.codec.Json;
import io.rangeview.server.config.ConfigurationFile;
import io.rangeview.server.config.NodeConfiguration;
import io.rangeview.server.directory.ClusterDirectory;
import io.rangeview.server.directory.ClusterSettings;
import io.rangeview.storage.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory of a local cluster, or of this machine's nodes of a larger one:
 *
 * <pre>
 * local-cluster.json  format version, address prefix or {@link MachineLayout}, node count and {@link LaunchOptions}
 * cluster/            the cluster's identity
 * node1/, node2/, ... see {@link LocalNode}
 * </pre>
 *
 * <p>Every method reads the current files, so several processes may use one cluster.
 */
public final class LocalCluster {
    private static final int FORMAT_VERSION = 1;
    private static final String DESCRIPTOR_FILE = "local-cluster.json";
    private static final String CLUSTER_DIRECTORY = "cluster";
    private static final int RACK_COUNT = 3;
    private static final int RANGES_PER_NODE = 16;

    /** With a {@code machine}, {@code addressPrefix} is empty. A {@code siteCount} below 2 names no site. */
    private record Descriptor(
            int formatVersion,
            String addressPrefix,
            @Nullable MachineLayout machine,
            int nodeCount,
            int siteCount,
            LaunchOptions launchOptions) {}

    private final Path directory;

    /** A process that has just started may not show its command line yet, so its pid file is not enough. */
    private final List<ProcessHandle> startedProcesses = new ArrayList<>();

    private int reservedCpuShareCount;

    private LocalCluster(Path directory) throws IOException {
        this.directory = directory.toRealPath();
    }

    /** Divides the CPUs among at least {@code nodeCount} nodes, so that a node that is added later gets CPUs of its own. */
    public synchronized void reserveCpuShares(int nodeCount) {
        reservedCpuShareCount = nodeCount;
    }

    public static boolean containsCluster(Path directory) {
        return Files.exists(directory.resolve(DESCRIPTOR_FILE));
    }

    public static LocalCluster openCluster(Path directory) throws IOException {
        if (!containsCluster(directory)) {
            throw new LocalClusterException(directory + " holds no local cluster: " + DESCRIPTOR_FILE + " is missing");
        }
        return new LocalCluster(directory);
    }

    /** Writes the files of a new cluster, and starts no node. */
    public static LocalCluster createCluster(
            Path directory, AddressPrefix addressPrefix, ClusterSettings settings, LaunchOptions launchOptions)
            throws IOException {
        return createCluster(directory, addressPrefix, settings, 1, launchOptions);
    }

    /** Assigns the nodes to {@code siteCount} sites in turn. */
    public static LocalCluster createCluster(
            Path directory,
            AddressPrefix addressPrefix,
            ClusterSettings settings,
            int siteCount,
            LaunchOptions launchOptions)
            throws IOException {
        addressPrefix.checkPortsFree(settings.initialNodeCount());
        checkNoClusterFiles(Files.createDirectories(directory));
        var cluster = new LocalCluster(directory);
        var descriptor = new Descriptor(
                FORMAT_VERSION, addressPrefix.text(), null, settings.initialNodeCount(), siteCount, launchOptions);
        cluster.getClusterDirectory()
                .initializeCluster(settings, cluster.createNode(descriptor, 1).getDataDirectory());
        cluster.writeDescriptor(descriptor);
        return cluster;
    }

    /** Creates a cluster of several machines whose first node is in {@code directory}, and returns what to copy. */
    public static Path initializeFirstMachine(Path directory, ClusterSettings settings) throws IOException {
        checkNoClusterFiles(Files.createDirectories(directory));
        var cluster = new LocalCluster(directory);
        var firstNode = new LocalNode(1, "", NodeConfiguration.DEFAULT_CQL_PORT, cluster.getNodeDirectory(1));
        cluster.getClusterDirectory().initializeCluster(settings, firstNode.getDataDirectory());
        return directory.resolve(CLUSTER_DIRECTORY);
    }

    /** Records which nodes this machine runs, and starts none. It never creates a cluster. */
    public static void prepareMachine(Path directory, MachineLayout machine) throws IOException {
        if (!new ClusterDirectory(directory.resolve(CLUSTER_DIRECTORY)).isInitialized()) {
            throw new LocalClusterException(directory.resolve(CLUSTER_DIRECTORY)
                    + " is missing; run 'cluster init' on the first host, and copy that directory from there");
        }
        var cluster = new LocalCluster(directory);
        try (FileChannel _ = cluster.lockDirectory()) {
            LaunchOptions launchOptions = LaunchOptions.DEFAULT;
            if (containsCluster(directory)) {
                Descriptor current = cluster.readDescriptor();
                checkSameMachine(current, machine);
                launchOptions = current.launchOptions();
            }
            cluster.writeDescriptor(
                    new Descriptor(FORMAT_VERSION, "", machine, machine.host().nodeCount(), 1, launchOptions));
        }
    }

    /** Returns the power of two that is closest to 16 ranges a node. */
    public static int computeDefaultRangeCount(int nodeCount) {
        int targetCount = RANGES_PER_NODE * nodeCount;
        int lowerCount = Integer.highestOneBit(targetCount);
        return targetCount - lowerCount <= lowerCount / 2 ? lowerCount : 2 * lowerCount;
    }

    public ClusterIdentity readIdentity() {
        return getClusterDirectory().readIdentity();
    }

    public AddressPrefix readAddressPrefix() throws IOException {
        Descriptor descriptor = readDescriptor();
        if (descriptor.machine() != null) {
            throw new LocalClusterException(directory + " belongs to a cluster of several machines, without a prefix");
        }
        return new AddressPrefix(descriptor.addressPrefix());
    }

    public int readSiteCount() throws IOException {
        return Math.max(1, readDescriptor().siteCount());
    }

    public LaunchOptions readLaunchOptions() throws IOException {
        return readDescriptor().launchOptions();
    }

    public List<LocalNode> listNodes() throws IOException {
        Descriptor descriptor = readDescriptor();
        return IntStream.rangeClosed(1, descriptor.nodeCount())
                .mapToObj(number -> createNode(descriptor, number))
                .toList();
    }

    /** Applies to later starts of every node. */
    public void writeLaunchOptions(LaunchOptions launchOptions) throws IOException {
        try (FileChannel _ = lockDirectory()) {
            Descriptor current = readDescriptor();
            writeDescriptor(new Descriptor(
                    FORMAT_VERSION,
                    current.addressPrefix(),
                    current.machine(),
                    current.nodeCount(),
                    current.siteCount(),
                    launchOptions));
        }
    }

    /** Allocates the next node number, and does not start the node. */
    public LocalNode addNode() throws IOException {
        try (FileChannel _ = lockDirectory()) {
            Descriptor current = readDescriptor();
            if (current.machine() != null) {
                throw new LocalClusterException(
                        "raise this host's node count in the host list, and run 'cluster start --hosts'");
            }
            if (current.nodeCount() == AddressPrefix.MAX_NODE_NUMBER) {
                throw new LocalClusterException("a local cluster has at most " + current.nodeCount() + " nodes");
            }
            var updated = new Descriptor(
                    FORMAT_VERSION,
                    current.addressPrefix(),
                    null,
                    current.nodeCount() + 1,
                    current.siteCount(),
                    current.launchOptions());
            writeDescriptor(updated);
            return createNode(updated, updated.nodeCount());
        }
    }

    /** Kills every node and deletes the directory. Another thread that is starting a node fails, or its node is killed. */
    public synchronized void deleteCluster() throws IOException, InterruptedException {
        List<ProcessHandle> processes = new ArrayList<>(startedProcesses);
        if (containsCluster(directory)) {
            for (LocalNode node : listNodes()) {
                node.findProcess().ifPresent(processes::add);
            }
        }
        Processes.killProcesses(processes);
        Directories.deleteRecursively(directory);
    }

    /** Starts the nodes that are not running, and returns their processes without waiting for them to serve. */
    public synchronized Map<LocalNode, Process> startProcesses(List<LocalNode> nodes) throws IOException {
        try (FileChannel _ = lockDirectory()) {
            Descriptor descriptor = readDescriptor();
            LaunchOptions options = descriptor.launchOptions();
            MachineLayout machine = descriptor.machine();
            List<String> jvmOptions =
                    machine == null ? options.jvmOptions() : machine.createJvmOptions(options.jvmOptions());
            int cpuShareCount = Math.max(reservedCpuShareCount, descriptor.nodeCount());
            Map<LocalNode, Process> processes = new LinkedHashMap<>();
            for (LocalNode node : nodes) {
                if (node.findProcess().isEmpty()) {
                    writeNodeConfiguration(descriptor, node);
                    List<Integer> cpuIndexes = options.cpus().getShare(node.number(), cpuShareCount);
                    Process process = node.startProcess(
                            CompilerOptions.prependOptions(options.cpus(), cpuShareCount, jvmOptions), cpuIndexes);
                    startedProcesses.add(process.toHandle());
                    processes.put(node, process);
                }
            }
            return processes;
        }
    }

    /** Keeps the keys that the user added to the file, unless the launch options set them. */
    private void writeNodeConfiguration(Descriptor descriptor, LocalNode node) {
        Path file = node.getConfigurationFile();
        Map<String, Object> settings =
                Files.exists(file) ? ConfigurationFile.readSettings(file) : new LinkedHashMap<>();
        settings.putAll(descriptor.launchOptions().nodeSettings());
        settings.put("cluster_directory", "../" + CLUSTER_DIRECTORY);
        settings.put("data_directory", node.getDataDirectory().getFileName().toString());
        settings.put("address", node.address());
        if (descriptor.machine() != null) {
            settings.putAll(descriptor.machine().createSettings(node.number()));
        } else {
            if (descriptor.siteCount() > 1) {
                settings.putIfAbsent("site", "site" + ((node.number() - 1) % descriptor.siteCount() + 1));
            }
            settings.putIfAbsent("rack", "rack" + ((node.number() - 1) % RACK_COUNT + 1));
            settings.put(
                    "seeds",
                    IntStream.rangeClosed(1, descriptor.nodeCount())
                            .filter(number -> number != node.number())
                            .mapToObj(new AddressPrefix(descriptor.addressPrefix())::getAddress)
                            .toList());
        }
        ConfigurationFile.writeSettings(file, settings);
    }

    private LocalNode createNode(Descriptor descriptor, int number) {
        MachineLayout machine = descriptor.machine();
        if (machine != null) {
            return new LocalNode(number, machine.host().name(), machine.getCqlPort(number), getNodeDirectory(number));
        }
        String address = new AddressPrefix(descriptor.addressPrefix()).getAddress(number);
        return new LocalNode(number, address, NodeConfiguration.DEFAULT_CQL_PORT, getNodeDirectory(number));
    }

    private Path getNodeDirectory(int number) {
        return directory.resolve("node" + number);
    }

    private ClusterDirectory getClusterDirectory() {
        return new ClusterDirectory(directory.resolve(CLUSTER_DIRECTORY));
    }

    private Descriptor readDescriptor() throws IOException {
        Path file = directory.resolve(DESCRIPTOR_FILE);
        Descriptor descriptor = Json.decode(Files.readAllBytes(file), Descriptor.class);
        if (descriptor.formatVersion() != FORMAT_VERSION) {
            throw new LocalClusterException(
                    file + " has format version " + descriptor.formatVersion() + ", expected " + FORMAT_VERSION);
        }
        return descriptor;
    }

    private void writeDescriptor(Descriptor descriptor) throws IOException {
        DurableFiles.writeFile(directory.resolve(DESCRIPTOR_FILE), Json.encode(descriptor));
    }

    /** Excludes other processes until the returned channel is closed. */
    private FileChannel lockDirectory() throws IOException {
        var channel = FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            channel.lock();
            return channel;
        } catch (IOException exception) {
            channel.close();
            throw exception;
        }
    }

    private static void checkSameMachine(Descriptor current, MachineLayout machine) {
        HostList.Host host = machine.host();
        if (current.machine() == null
                || !current.machine().host().name().equals(host.name())
                || !current.machine().host().rack().equals(host.rack())
                || current.nodeCount() > host.nodeCount()) {
            throw new LocalClusterException("the directory holds " + current.nodeCount() + " nodes of "
                    + (current.machine() == null
                            ? "a loopback cluster"
                            : current.machine().host())
                    + ", and only their number may grow; got " + host);
        }
    }

    private static void checkNoClusterFiles(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            entries.filter(entry -> entry.getFileName().toString().matches("node\\d+|" + CLUSTER_DIRECTORY))
                    .findFirst()
                    .ifPresent(entry -> {
                        throw new LocalClusterException("cannot create a cluster, because " + entry + " exists");
                    });
        }
    }
}
