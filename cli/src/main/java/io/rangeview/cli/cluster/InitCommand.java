package io.rangeview.cli.cluster;

import io.rangeview.admin.service.ClusterHints;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.server.config.ConfigurationFile;
import io.rangeview.server.config.NodeConfiguration;
import io.rangeview.server.directory.ClusterDirectory;
import io.rangeview.server.directory.ClusterSettings;
import io.rangeview.server.directory.DataDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = {
            "Create a cluster's identity and credentials.",
            "Run it once, on the first node, then copy the cluster directory to the others."
        },
        showDefaultValues = true)
public final class InitCommand extends BaseCommand {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            defaultValue = "rangeview.yaml",
            description = "The first node's configuration. If missing, one for a loopback node is written.")
    Path configurationFile;

    @Option(names = "--name", paramLabel = "NAME", defaultValue = "rangeview", description = "The cluster's name.")
    String clusterName;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            defaultValue = "1",
            description = "The cluster places its ranges, and serves, once this many nodes have joined.")
    int initialNodeCount;

    @Option(
            names = "--ranges",
            paramLabel = "R",
            defaultValue = "256",
            description = "The number of ranges, for good: a power of two, 8 to 16 for each node that you expect.")
    int rangeCount;

    @Option(
            names = "--shards",
            paramLabel = "N",
            defaultValue = "4",
            description = "The most event loop threads that a node can use; permanent.")
    int shardCount;

    @Mixin
    ReplicaLayoutArguments layoutArguments;

    @Override
    public Integer call() {
        ClusterSettings settings = parseOptions(() -> new ClusterSettings(
                clusterName, rangeCount, shardCount, initialNodeCount, layoutArguments.getLayout(initialNodeCount)));
        NodeConfiguration configuration = Files.exists(configurationFile)
                ? ConfigurationFile.readConfiguration(configurationFile)
                : ConfigurationFile.writeSettings(configurationFile, Map.of("address", "127.0.0.1"));
        ClusterIdentity identity = new ClusterDirectory(configuration.clusterDirectory())
                .initializeCluster(settings, configuration.dataDirectory());
        // Without an address, each copy of the directory would found a cluster with the same ids.
        try (DataDirectory directory = DataDirectory.lockDirectory(configuration.dataDirectory())) {
            directory.recordLocation(identity.clusterId(), configuration.getInternodeAddress());
        }
        getOutput()
                .printf(
                        "Created cluster %s (%s) with %d ranges. It serves once its node count reaches %d (--nodes).%n",
                        identity.clusterName(), identity.clusterId(), rangeCount, initialNodeCount);
        ClusterHints.findRangeCountHint(rangeCount, initialNodeCount, settings.replicaLayout())
                .ifPresent(hint -> getOutput().println("Hint: " + hint + "."));
        getOutput().println("Start this node with: rangeview node --config " + configurationFile);
        getOutput()
                .println("Copy " + configuration.clusterDirectory() + " to each other node, and list "
                        + configuration.address().getHostAddress() + " in its seeds. Keep the directory secret.");
        return ExitCode.OK;
    }
}
