package io.rangeview.cli.drill;

import io.rangeview.cli.chaos.ChaosCluster;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.local.AddressPrefix;
import io.rangeview.cli.local.CpuList;
import io.rangeview.cli.local.Directories;
import io.rangeview.cli.local.LaunchOptions;
import io.rangeview.cli.local.LocalCluster;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.server.directory.ClusterSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Creates a local cluster, runs a drill on it, and kills it. A drill that passes deletes the data and keeps the logs. */
abstract class LocalDrillCommand extends BaseCommand {
    static final int MIN_NODE_COUNT = 3;

    @Option(
            names = "--directory",
            paramLabel = "D",
            description = "For the logs and data (default: a new temporary directory).")
    @Nullable
    Path directory;

    @Option(names = "--address-prefix", paramLabel = "127.X.Y", description = "Default: a free random one.")
    @Nullable
    AddressPrefix addressPrefix;

    @Option(names = "--ranges", paramLabel = "R", description = "A power of two (default: about 16 a node).")
    @Nullable
    Integer rangeCount;

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "The most event loop threads of a node (default: ${DEFAULT-VALUE}).")
    int shardCount = 1;

    @Option(names = "--sites", paramLabel = "N", description = "Sites, which the nodes are in by turns (default: 1).")
    int siteCount = 1;

    @Option(
            names = "--cpus",
            paramLabel = "LIST",
            description = "CPUs to divide among the nodes, such as 0-11 (default: all).")
    CpuList cpus = CpuList.UNPINNED;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A node configuration key. Repeatable.")
    Map<String, String> nodeSettings = new TreeMap<>();

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "For each node's JVM. Repeatable.")
    List<String> jvmOptions = new ArrayList<>();

    /** The steps of one drill on a healthy cluster. */
    @FunctionalInterface
    interface Drill {
        void runSteps(ChaosCluster cluster, DrillReport report) throws IOException, InterruptedException;
    }

    final int runDrill(int initialNodeCount, int maxNodeCount, Drill drill) throws IOException, InterruptedException {
        checkOptionRange("--nodes", maxNodeCount, MIN_NODE_COUNT, AddressPrefix.MAX_NODE_NUMBER);
        checkOptionRange("--sites", siteCount, 1, initialNodeCount);
        int ranges = Objects.requireNonNullElse(rangeCount, LocalCluster.computeDefaultRangeCount(maxNodeCount));
        ClusterSettings settings =
                parseOptions(() -> new ClusterSettings("drill", ranges, shardCount, initialNodeCount));
        Path runDirectory = directory != null ? directory : Files.createTempDirectory("rangeview-drill-");
        AddressPrefix prefix = addressPrefix != null ? addressPrefix : AddressPrefix.findFreePrefix(maxNodeCount);
        var report = new DrillReport(getOutput(), getErrorOutput());
        getErrorOutput().println("Nodes are on " + prefix + ".*, and files in " + runDirectory);
        try (var cluster = new ChaosCluster(
                runDirectory, prefix, settings, siteCount, new LaunchOptions(nodeSettings, jvmOptions, cpus))) {
            cluster.reserveCpuShares(maxNodeCount);
            cluster.startNodes(cluster.getNodes());
            cluster.waitUntilSettled();
            drill.runSteps(cluster, report);
        }
        if (!report.getFailures().isEmpty()) {
            throw new CommandException(report.getFailures().getFirst() + "; the logs and data are in " + runDirectory);
        }
        for (LocalNode node : LocalCluster.openCluster(runDirectory).listNodes()) {
            Directories.deleteRecursively(node.getDataDirectory());
        }
        getOutput().println("PASSED");
        return ExitCode.OK;
    }
}
