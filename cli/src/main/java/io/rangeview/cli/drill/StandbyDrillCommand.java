package io.rangeview.cli.drill;

import io.rangeview.cli.chaos.ChaosCluster;
import io.rangeview.cli.local.AddressPrefix;
import io.rangeview.cli.local.CpuList;
import io.rangeview.cli.local.LaunchOptions;
import io.rangeview.cli.local.LocalCluster;
import io.rangeview.server.directory.ClusterSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "standby",
        description = {
            "Replace a cluster by its standby with twice the ranges: after a fence, and after a kill of all its nodes.",
            "Exits 1 if the standby lacks a write that it must have, or has a view unlike its table, or if a promotion is too slow."
        })
final class StandbyDrillCommand extends TrafficDrillCommand {
    @Option(names = "--nodes", paramLabel = "N", description = "Of each cluster (default: ${DEFAULT-VALUE}).")
    int nodeCount = 3;

    @Option(
            names = "--events",
            paramLabel = "EVENT",
            split = ",",
            defaultValue = "switchover,failover",
            description = "Any of switchover and failover, each on new clusters (default: both).")
    List<StandbyDrill.Event> events;

    @Option(names = "--standby-address-prefix", paramLabel = "127.X.Y", description = "Default: a free random one.")
    @Nullable
    AddressPrefix standbyAddressPrefix;

    @Option(names = "--standby-cpus", paramLabel = "LIST", description = "As --cpus, for the standby (default: all).")
    CpuList standbyCpus = CpuList.UNPINNED;

    @Option(
            names = "--outage-seconds",
            paramLabel = "N",
            description = "How long the standby applies nothing before it must catch up (default: ${DEFAULT-VALUE}).")
    int outageSeconds = 30;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkOptionRange("--outage-seconds", outageSeconds, 0, 86_400);
        checkOptionRange("--nodes", nodeCount, MIN_NODE_COUNT, AddressPrefix.MAX_NODE_NUMBER);
        int primaryRangeCount =
                Objects.requireNonNullElse(rangeCount, LocalCluster.computeDefaultRangeCount(nodeCount));
        ClusterSettings settings =
                parseOptions(() -> new ClusterSettings("standby", 2 * primaryRangeCount, shardCount, nodeCount));
        Path parentDirectory = directory != null ? directory : Files.createTempDirectory("rangeview-drill-");
        StandbyDrill.ClusterFactory standbyFactory = standbyDirectory -> new ChaosCluster(
                standbyDirectory,
                standbyAddressPrefix != null ? standbyAddressPrefix : AddressPrefix.findFreePrefix(nodeCount),
                settings,
                siteCount,
                new LaunchOptions(nodeSettings, jvmOptions, standbyCpus));
        for (StandbyDrill.Event event : events) {
            directory = parentDirectory.resolve(event.name().toLowerCase(Locale.ROOT));
            runUnderTraffic(
                    nodeCount, nodeCount, new StandbyDrill(event, standbyFactory, Duration.ofSeconds(outageSeconds)));
        }
        return ExitCode.OK;
    }
}
