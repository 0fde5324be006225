package io.rangeview.cli.chaos;

import io.rangeview.bench.history.LargeCellMode;
import io.rangeview.bench.history.Profile;
import io.rangeview.bench.history.WorkloadOptions;
import io.rangeview.cli.cluster.ReplicaLayoutArguments;
import io.rangeview.cli.command.BaseCommand;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.local.AddressPrefix;
import io.rangeview.cli.local.LocalCluster;
import io.rangeview.cluster.ReplicaLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "chaos",
        description = {
            "Run a seeded fault schedule on a new local cluster under checked traffic.",
            "It records every request and answer, checks that history against each promise, and exits 1 on a"
                    + " violation or if the cluster does not recover by itself."
        })
public final class ChaosCommand extends BaseCommand {
    private static final int MIN_NODE_COUNT = 3;

    @Option(names = "--seed", paramLabel = "N", description = "Selects the data and the schedule (default: random).")
    @Nullable
    Long seed;

    @Option(
            names = "--faults",
            paramLabel = "FAULT",
            split = ",",
            description = "Any of kill, pause, isolate, one-way-partition, split, rack, metadata-majority,"
                    + " range-majority, dead-and-restart, whole-cluster, lost-node, empty-disk, old-disk, two-disks,"
                    + " full-disk, corrupt-log, corrupt-sst, corrupt-blob, delete-sst, skipped-write, drift (default: all"
                    + " that the cluster tolerates); or unrepaired-drift, which must fail.")
    List<String> faultNames = new ArrayList<>();

    @Option(
            names = "--during",
            paramLabel = "ACTIVITY",
            split = ",",
            description =
                    "Any of traffic, build, rebuild, repair, restore, and with six or more nodes layout-change (default: all).")
    List<String> activityNames = new ArrayList<>();

    @Option(names = "--rounds", paramLabel = "N", description = "One fault each (default: the number of faults).")
    @Nullable
    Integer roundCount;

    @Option(names = "--nodes", paramLabel = "N", description = "Node processes (default: ${DEFAULT-VALUE}).")
    int nodeCount = 6;

    @Option(names = "--ranges", paramLabel = "R", description = "A power of two (default: about 16 a node).")
    @Nullable
    Integer rangeCount;

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "The most event loop threads of a node (default: ${DEFAULT-VALUE}).")
    int shardCount = 1;

    @Option(names = "--profile", paramLabel = "PROFILE", description = "full or projected (default: projected).")
    Profile profile = Profile.PROJECTED;

    @Option(names = "--large-cells", paramLabel = "MODE", description = "copy or reference (default: copy).")
    LargeCellMode largeCells = LargeCellMode.COPY;

    @Option(
            names = "--archive",
            description = "Run a continuous backup, and check restores of random times at the end.")
    boolean isArchived;

    @Option(names = "--rows", paramLabel = "N", description = "Shipments to load (default: ${DEFAULT-VALUE}).")
    int rowCount = 20_000;

    @Option(names = "--rate", paramLabel = "N", description = "Writes a second (default: ${DEFAULT-VALUE}).")
    int writesPerSecond = 500;

    @Option(names = "--change-stream", description = "Set cdc = true, and rebuild the table from its change stream.")
    boolean checksChangeStream;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A node configuration key. Repeatable.")
    Map<String, String> nodeSettings = new TreeMap<>();

    @Option(
            names = "--directory",
            paramLabel = "D",
            description = "For the history, logs and data (default: a new temporary directory).")
    @Nullable
    Path directory;

    @Option(names = "--address-prefix", paramLabel = "127.X.Y", description = "Default: a free random one.")
    @Nullable
    AddressPrefix addressPrefix;

    @Option(names = "--recheck", paramLabel = "FILE", description = "Only check the history.gz of an earlier run.")
    @Nullable
    Path historyFile;

    @Mixin
    ReplicaLayoutArguments layoutArguments;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (historyFile != null) {
            PromiseReport report = PromiseReport.checkHistory(historyFile);
            report.printReport(getOutput());
            report.findFailure().ifPresent(failure -> {
                throw new CommandException(failure);
            });
            return ExitCode.OK;
        }
        ChaosOptions options = createOptions();
        Path runDirectory = directory != null ? directory : Files.createTempDirectory("rangeview-chaos-");
        new ChaosRun(options, runDirectory, getOutput())
                .runSchedule(addressPrefix != null ? addressPrefix : AddressPrefix.findFreePrefix(nodeCount));
        return ExitCode.OK;
    }

    private ChaosOptions createOptions() {
        checkOptionRange("--nodes", nodeCount, MIN_NODE_COUNT, AddressPrefix.MAX_NODE_NUMBER);
        checkOptionRange("--rows", rowCount, WorkloadOptions.MIN_ROW_COUNT, WorkloadOptions.MAX_ROW_COUNT);
        checkOptionRange("--rate", writesPerSecond, 10, Integer.MAX_VALUE);
        ReplicaLayout layout = parseOptions(() -> layoutArguments.getLayout(nodeCount));
        List<Fault> faults = faultNames.isEmpty()
                ? ChaosOptions.listDefaultFaults(nodeCount, layout)
                : parseConstants("--faults", faultNames, Fault.values());
        if (faults.contains(Fault.LOST_NODE) && nodeCount <= layout.getVoterCount()) {
            throw createUsageError(
                    "the fault lost-node needs --nodes " + (layout.getVoterCount() + 1) + " or more, got " + nodeCount);
        }
        if (faults.contains(Fault.TWO_DISKS) && layout.getToleratedFailureCount() < 2) {
            throw createUsageError("the fault two-disks needs --replicas 5 or --witnesses 2");
        }
        List<Activity> activities = activityNames.isEmpty()
                ? ChaosOptions.listDefaultActivities(nodeCount)
                : parseConstants("--during", activityNames, Activity.values());
        if (!ChaosOptions.listDefaultActivities(nodeCount).containsAll(activities)) {
            throw createUsageError("the activity layout-change needs --nodes "
                    + ChaosOptions.MIN_NODE_COUNT_FOR_LAYOUT_CHANGE + " or more, got " + nodeCount);
        }
        var options = new ChaosOptions(
                Objects.requireNonNullElseGet(seed, WorkloadOptions::generateSeed),
                faults,
                activities,
                Objects.requireNonNullElse(roundCount, faults.size()),
                nodeCount,
                layout,
                Objects.requireNonNullElse(rangeCount, LocalCluster.computeDefaultRangeCount(nodeCount)),
                shardCount,
                profile,
                largeCells,
                rowCount,
                writesPerSecond,
                checksChangeStream,
                isArchived,
                new TreeMap<>(nodeSettings));
        checkOptionRange("--rounds", options.roundCount(), 1, 100_000);
        parseOptions(options::createClusterSettings);
        return options;
    }

    private <T extends Enum<T>> List<T> parseConstants(String optionName, List<String> names, T[] constants) {
        List<String> knownNames =
                Stream.of(constants).map(ChaosOptions::formatConstant).toList();
        List<T> result = new ArrayList<>();
        for (String name : names) {
            if (!knownNames.contains(name)) {
                throw createUsageError(optionName + " takes " + String.join(", ", knownNames) + ", got '" + name + "'");
            }
            result.add(constants[knownNames.indexOf(name)]);
        }
        return result;
    }
}
