package io.rangeview.cli.cluster;

import io.rangeview.cli.local.AddressPrefix;
import io.rangeview.cli.local.CpuList;
import io.rangeview.cli.local.HostList;
import io.rangeview.cli.local.LaunchOptions;
import io.rangeview.cli.local.LocalCluster;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.cli.local.MachineLayout;
import io.rangeview.cli.local.NodeController;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.server.config.NodeConfiguration;
import io.rangeview.server.directory.ClusterSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "start",
        description = {
            "Start a new local cluster in three racks, or the stopped nodes of an existing one; return when they serve.",
            "Node i has CQL on PREFIX.i:9042, its pid in D/node<i>/pid and all its state in D/node<i>/data. Options"
                    + " are saved in D. Those from --memory on may be changed, and apply to each node at its next start.",
            "With --hosts, start this machine's nodes of the cluster that 'cluster init' created. Node i then adds"
                    + " i - 1 to each default port, and the command returns when all hosts have started."
        })
final class ClusterStartCommand extends LocalClusterCommand {
    private static final List<String> LAYOUT_KEYS = List.of(
            "address", "seeds", "cql_port", "admin_port", "internode_port", "cluster_directory", "data_directory");

    @Option(names = "--nodes", paramLabel = "N", description = "The number of nodes of a new cluster.")
    @Nullable
    Integer nodeCount;

    @Option(
            names = "--sites",
            paramLabel = "N",
            description = "Put the nodes of a new cluster in turn into the sites site1 to siteN; 2 or 3.")
    @Nullable
    Integer siteCount;

    @Option(names = "--node", paramLabel = "I", description = "Start only this node, on whatever its directory holds.")
    @Nullable
    Integer nodeNumber;

    @Option(names = "--hosts", paramLabel = "FILE", description = "One line for each machine: HOST RACK NODES [SITE].")
    @Nullable
    Path hostsFile;

    @Option(
            names = "--this-host",
            paramLabel = "HOST",
            description = "This machine's entry in --hosts (default: the one that is a local address).")
    @Nullable
    String localHostName;

    @Option(names = "--address-prefix", paramLabel = "PREFIX", description = "Of the form 127.X.Y (default: 127.0.0).")
    @Nullable
    AddressPrefix addressPrefix;

    @Option(names = "--ranges", paramLabel = "R", description = "A power of two (default: about 16 for each node).")
    @Nullable
    Integer rangeCount;

    @Option(names = "--shards", paramLabel = "N", description = "The most event loop threads of a node (default: 1).")
    @Nullable
    Integer shardCount;

    @Option(names = "--memory", paramLabel = "SIZE", description = "Memory per node, heap included (default: 1g).")
    @Nullable
    String memory;

    @Option(
            names = "--node-down-timeout",
            paramLabel = "DURATION",
            description = "How long a node may be down before its share moves, such as 10s (default: 5m).")
    @Nullable
    String nodeDownTimeout;

    @Option(names = "--fault-injection", description = "Enable the admin API's fault injection, for tests.")
    boolean isFaultInjectionEnabled;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Any other configuration key. Repeatable.")
    Map<String, String> otherSettings = new TreeMap<>();

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An extra JVM option. Repeatable.")
    @Nullable
    List<String> jvmOptions;

    @Option(
            names = "--cpus",
            paramLabel = "LIST",
            description = "Pin the nodes evenly over these CPUs, such as 0-11 (Linux; default: all, unpinned).")
    @Nullable
    CpuList cpus;

    @Mixin
    ReplicaLayoutArguments layoutArguments;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (nodeNumber != null && nodeCount != null) {
            throw createUsageError("--node and --nodes exclude each other");
        }
        if (hostsFile != null) {
            prepareMachine(hostsFile);
        } else if (localHostName != null) {
            throw createUsageError("--this-host needs --hosts");
        }
        if (nodeNumber != null) {
            LocalCluster cluster = openExistingCluster();
            LocalNode node = getNode(cluster, nodeNumber);
            new NodeController(cluster, getErrorOutput()).startNode(node, START_TIMEOUT);
            printServingNode(node);
        } else if (LocalCluster.containsCluster(directory)) {
            new NodeController(openExistingCluster(), getErrorOutput())
                    .startCluster(START_TIMEOUT)
                    .forEach(this::printServingNode);
        } else {
            startNewCluster();
        }
        return ExitCode.OK;
    }

    private void prepareMachine(Path file) throws IOException {
        if (nodeCount != null || addressPrefix != null || siteCount != null) {
            throw createUsageError("--hosts excludes --nodes, --sites and --address-prefix");
        }
        HostList hostList = HostList.readFile(file);
        LocalCluster.prepareMachine(directory, MachineLayout.of(hostList, hostList.findLocalHost(localHostName)));
    }

    private void startNewCluster() throws IOException, InterruptedException {
        if (nodeCount == null) {
            throw createUsageError("--nodes is required, because " + directory + " holds no cluster");
        }
        int initialNodeCount = nodeCount;
        checkOptionRange("--nodes", initialNodeCount, 1, AddressPrefix.MAX_NODE_NUMBER);
        if (siteCount != null) {
            checkOptionRange("--sites", siteCount, 2, 3);
        }
        ClusterSettings settings = parseOptions(() -> new ClusterSettings(
                "local",
                Objects.requireNonNullElse(rangeCount, LocalCluster.computeDefaultRangeCount(initialNodeCount)),
                Objects.requireNonNullElse(shardCount, 1),
                initialNodeCount,
                layoutArguments.getLayout(initialNodeCount)));
        LaunchOptions launchOptions = applyArguments(LaunchOptions.DEFAULT);
        LocalCluster cluster = LocalCluster.createCluster(
                directory,
                Objects.requireNonNullElse(addressPrefix, AddressPrefix.DEFAULT),
                settings,
                Objects.requireNonNullElse(siteCount, 1),
                launchOptions);
        var controller = new NodeController(cluster, getErrorOutput());
        try {
            controller.startCluster(START_TIMEOUT).forEach(this::printServingNode);
        } catch (IOException | RuntimeException failure) {
            controller.killNodes(cluster.listNodes());
            throw failure;
        }
    }

    private LocalCluster openExistingCluster() throws IOException {
        LocalCluster cluster = LocalCluster.openCluster(directory);
        ClusterIdentity identity = cluster.readIdentity();
        if (addressPrefix != null) {
            checkUnchanged("--address-prefix", addressPrefix, cluster.readAddressPrefix());
        }
        checkUnchanged("--sites", siteCount, cluster.readSiteCount());
        checkUnchanged("--ranges", rangeCount, identity.rangeCount());
        checkUnchanged("--shards", shardCount, identity.shardCount());
        ReplicaLayout layout = identity.initialReplicaLayout();
        ReplicaLayout requestedLayout =
                parseOptions(() -> layout.withCounts(layoutArguments.replicaCount, layoutArguments.witnessCount));
        if (!requestedLayout.equals(layout)) {
            throw createUsageError("the cluster in " + directory + " was created with " + layout.describeCounts()
                    + ", got " + requestedLayout.describeCounts()
                    + "; start it without --replicas and --witnesses, and use 'rangeview replication'");
        }
        // The command that created the cluster also restarts it after nodes were added.
        if (nodeCount != null && nodeCount != identity.initialNodeCount()) {
            checkUnchanged("--nodes", nodeCount, cluster.listNodes().size());
        }
        cluster.writeLaunchOptions(applyArguments(cluster.readLaunchOptions()));
        return cluster;
    }

    private void checkUnchanged(String optionName, @Nullable Object value, Object existingValue) {
        if (value != null && !value.equals(existingValue)) {
            throw createUsageError(
                    optionName + " is " + existingValue + " for the cluster in " + directory + ", got " + value);
        }
    }

    private LaunchOptions applyArguments(LaunchOptions saved) {
        Map<String, String> settings = new TreeMap<>(saved.nodeSettings());
        if (!Collections.disjoint(otherSettings.keySet(), LAYOUT_KEYS)) {
            throw createUsageError("--set cannot change " + LAYOUT_KEYS + ", which a local cluster chooses itself");
        }
        settings.putAll(otherSettings);
        if (memory != null) {
            settings.put("memory", memory);
        }
        if (nodeDownTimeout != null) {
            settings.put("node_down_timeout", nodeDownTimeout);
        }
        if (isFaultInjectionEnabled) {
            settings.put("fault_injection", "true");
        }
        return parseOptions(() -> {
            NodeConfiguration.parseSettings(settings, directory);
            return new LaunchOptions(
                    settings,
                    Objects.requireNonNullElse(jvmOptions, saved.jvmOptions()),
                    Objects.requireNonNullElse(cpus, saved.cpus()));
        });
    }
}
