package io.rangeview.cli.benchmark;

import io.rangeview.bench.Benchmark;
import io.rangeview.bench.BenchmarkOptions;
import io.rangeview.bench.history.ClientShare;
import io.rangeview.bench.history.KeyDistribution;
import io.rangeview.bench.history.LargeCellMode;
import io.rangeview.bench.history.Profile;
import io.rangeview.bench.history.WorkloadOptions;
import io.rangeview.bench.report.BenchmarkReport;
import io.rangeview.bench.report.Rate;
import io.rangeview.bench.report.ReportFormatter;
import io.rangeview.bench.workload.RunOptions;
import io.rangeview.cli.command.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "bench",
        sortOptions = false,
        showDefaultValues = true,
        description = {
            "Run the nilo workload with its checker against any CQL server.",
            "Drops and creates the keyspace " + WorkloadOptions.DEFAULT_KEYSPACE + ". Exits 1 on a wrong answer."
        })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BenchCommand implements Callable<Integer> {
    @Spec
    CommandSpec specification;

    @Mixin
    BenchTargetArguments target;

    @Option(
            names = "--profile",
            paramLabel = "full|projected|small",
            defaultValue = "projected",
            description = "Whether the manifest is in the table and the views, only in the table, or absent.")
    Profile profile;

    @Option(
            names = "--key-distribution",
            paramLabel = "recent|uniform",
            defaultValue = "recent",
            description =
                    "Whether the newest tenth of the rows takes 80%% of the updates, or all rows take equal shares.")
    KeyDistribution keyDistribution;

    @Option(
            names = "--large-cells",
            paramLabel = "copy|reference",
            defaultValue = "copy",
            description = "How the views hold the manifest. Cassandra can only copy it.")
    LargeCellMode largeCells;

    @Option(
            names = "--manifest-pages",
            split = ",",
            paramLabel = "P",
            defaultValue = "0",
            description = "Percentage of the pages that select the manifest, or a list with one for each rate.")
    List<Integer> manifestPagePercents;

    @Option(names = "--rows", paramLabel = "N", defaultValue = "100000", description = "Rows to load.")
    int rowCount;

    @Option(
            names = "--rate",
            split = ",",
            paramLabel = "N|max|P%",
            defaultValue = "max",
            description =
                    "Writes a second, or max for a closed loop. A list gives several measurements after one load; P%% is a share of the first one's result.")
    List<String> rates;

    @Option(
            names = "--seconds",
            split = ",",
            paramLabel = "N",
            defaultValue = "60",
            description = "Length of each measurement, or a list with one length for each rate.")
    List<Integer> measuredSeconds;

    @Option(names = "--warm-up-seconds", paramLabel = "N", defaultValue = "10", description = "Unmeasured traffic.")
    int warmUpSeconds;

    @Option(
            names = "--in-flight",
            split = ",",
            paramLabel = "N",
            description =
                    "Limit on concurrent requests, or a list with one for each rate (default: 1024 for max, else 8192).")
    List<Integer> inFlightLimits = new ArrayList<>();

    @Option(names = "--constant-rows", description = "Use 3%% inserts and 3%% deletes, not 5%% and 1%%.")
    boolean isRowCountConstant;

    @Option(names = "--serial-reads", description = "Also check view reads at SERIAL, which Cassandra lacks.")
    boolean isSerialReadEnabled;

    @Option(
            names = "--subscriptions",
            paramLabel = "N",
            split = ",",
            defaultValue = "0",
            description = "For each rate, follow so many drivers. The view lag then ends at their subscribers.")
    List<Integer> subscriptionCounts;

    @Option(names = "--totals", description = "Add a view with the count and weight of each depot, and check it.")
    boolean hasTotalsView;

    @Option(
            names = "--lag-samples",
            paramLabel = "N",
            defaultValue = "10000",
            description = "Lag probes in each measurement.")
    int lagSampleCount;

    @Option(names = "--seed", paramLabel = "N", description = "The seed of the data (default: random).")
    @Nullable
    Long seed;

    @Option(
            names = "--progress-seconds",
            paramLabel = "N",
            defaultValue = "5",
            description = "Interval of the progress lines on standard error.")
    int progressSeconds;

    @Option(names = "--json", description = "Print the result as JSON.")
    boolean isJsonRequested;

    @Option(names = "--json-file", paramLabel = "FILE", description = "Also write the result to FILE as JSON.")
    @Nullable
    Path jsonFile;

    @Option(
            names = "--timeline-file",
            paramLabel = "FILE",
            description = "Write this client's figures for each progress interval to FILE as CSV.")
    @Nullable
    Path timelineFile;

    @Option(
            names = "--disk-device",
            paramLabel = "NAME",
            description = "The local block device whose traffic is reported, such as nvme0n1 (Linux).")
    @Nullable
    String diskDevice;

    @Option(names = "--stop-file", paramLabel = "FILE", description = "End the measurement early once FILE exists.")
    @Nullable
    Path stopFile;

    @Option(
            names = "--client-count",
            paramLabel = "N",
            defaultValue = "1",
            description = "Share the rows and the rate among N clients with the same --seed, and merge their results.")
    int clientCount;

    @Option(
            names = "--client-index",
            paramLabel = "I",
            defaultValue = "0",
            description = "This client's index, from 0. Client 0 creates the tables.")
    int clientIndex;

    @Option(names = "--record-file", paramLabel = "FILE", description = "Save the checker's record for --resume.")
    @Nullable
    Path recordFile;

    @Option(names = "--resume", description = "Continue on the tables and the --record-file of the previous run.")
    boolean isResumed;

    @Option(names = "--no-reads", description = "Send only writes, for drills in which a replica is wrong on purpose.")
    boolean areReadsSkipped;

    @Option(names = "--no-final-check", description = "Leave the scan of all tables to a resumed run.")
    boolean isFinalCheckSkipped;

    @Override
    public Integer call() throws IOException {
        BenchmarkOptions options;
        try {
            options = createOptions();
        } catch (IllegalArgumentException exception) {
            throw new ParameterException(specification.commandLine(), exception.getMessage(), exception);
        }
        if (jsonFile != null) {
            Files.writeString(jsonFile, ""); // An unwritable file must fail before the run, not after it.
        }
        BenchmarkReport report =
                Benchmark.runBenchmark(options, specification.commandLine().getErr()::println);
        PrintWriter output = specification.commandLine().getOut();
        output.print(isJsonRequested ? ReportFormatter.formatJson(report) : ReportFormatter.formatText(report));
        output.flush();
        if (jsonFile != null) {
            Files.writeString(jsonFile, ReportFormatter.formatJson(report));
        }
        if (report.violations().totalCount() > 0) {
            throw new CommandException("violations: " + report.violations().countsByKind());
        }
        return ExitCode.OK;
    }

    private BenchmarkOptions createOptions() throws IOException {
        if (seed == null && (clientCount > 1 || isResumed)) {
            throw new IllegalArgumentException("--client-count and --resume need --seed");
        }
        long runSeed = seed == null ? WorkloadOptions.generateSeed() : seed;
        return new BenchmarkOptions(
                target.createConnectionOptions(),
                new WorkloadOptions(
                        WorkloadOptions.DEFAULT_KEYSPACE,
                        profile,
                        rowCount,
                        runSeed,
                        isRowCountConstant,
                        largeCells,
                        keyDistribution),
                new RunOptions(
                        new ClientShare(clientIndex, clientCount),
                        recordFile,
                        isResumed,
                        timelineFile,
                        stopFile,
                        !areReadsSkipped,
                        !isFinalCheckSkipped),
                rates.stream().map(Rate::parseRate).toList(),
                Duration.ofSeconds(warmUpSeconds),
                measuredSeconds.stream().map(Duration::ofSeconds).toList(),
                Duration.ofSeconds(progressSeconds),
                inFlightLimits,
                manifestPagePercents,
                subscriptionCounts,
                lagSampleCount,
                isSerialReadEnabled,
                hasTotalsView,
                target.getServerPids(),
                diskDevice == null ? null : Path.of("/sys/class/block", diskDevice));
    }
}
