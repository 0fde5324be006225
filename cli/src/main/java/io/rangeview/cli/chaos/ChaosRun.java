package io.rangeview.cli.chaos;

import io.rangeview.bench.history.KeyDistribution;
import io.rangeview.bench.history.LargeCellMode;
import io.rangeview.bench.history.ShipmentModel;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WorkloadException;
import io.rangeview.bench.history.WorkloadOptions;
import io.rangeview.bench.history.WriteRecord;
import io.rangeview.bench.report.Statistics;
import io.rangeview.bench.report.StatisticsWindow;
import io.rangeview.bench.workload.ConnectionOptions;
import io.rangeview.bench.workload.NiloWorkload;
import io.rangeview.bench.workload.TrafficOptions;
import io.rangeview.bench.workload.Workload;
import io.rangeview.cli.console.FailureMessages;
import io.rangeview.cli.console.Poller;
import io.rangeview.cli.local.AddressPrefix;
import io.rangeview.cli.local.Directories;
import io.rangeview.cli.local.LocalCluster;
import io.rangeview.cli.local.LocalNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One run, from the cluster's creation to the verdict. Its directory is that of a local cluster, plus {@code
 * history.gz}. A run that passes deletes the nodes' data and keeps the rest.
 */
public final class ChaosRun {
    /** The share of the pages that select the manifest if the views reference it. */
    private static final int REFERENCE_PAGE_PERCENT = 10;

    private final ChaosOptions options;
    private final Path directory;
    private final Path historyFile;
    private final PrintWriter output;

    private final ViewAbsences viewAbsences = new ViewAbsences();

    public ChaosRun(ChaosOptions options, Path directory, PrintWriter output) {
        this.options = options;
        this.directory = directory;
        this.historyFile = directory.resolve("history.gz");
        this.output = output;
    }

    /** Returns only if every check passed. */
    public void runSchedule(AddressPrefix addressPrefix) throws IOException, InterruptedException {
        output.println(options.formatCommand());
        output.println("Nodes are on " + addressPrefix + ".*, and files in " + directory);
        Optional<String> failure;
        try (var cluster = new ChaosCluster(directory, addressPrefix, options)) {
            cluster.startNodes(cluster.getNodes());
            cluster.waitUntilSettled();
            failure = runWorkload(cluster);
        }
        PromiseReport report = PromiseReport.checkHistory(historyFile);
        report.printReport(output);
        failure = failure.or(report::findFailure);
        if (failure.isPresent()) {
            throw new ChaosException(failure.get() + "; the history, logs and data are in " + directory
                    + "; repeat with: " + options.formatCommand());
        }
        for (LocalNode node : LocalCluster.openCluster(directory).listNodes()) {
            Directories.deleteRecursively(node.getDataDirectory());
        }
        output.println("PASSED. The history is in " + historyFile);
    }

    /** Returns the failure that ended the schedule early, if any. */
    private Optional<String> runWorkload(ChaosCluster cluster) throws IOException, InterruptedException {
        var connection = ConnectionOptions.of(
                cluster.getNodes().stream().map(LocalNode::getCqlAddress).toList());
        var workloadOptions = new WorkloadOptions(
                RoundContext.KEYSPACE,
                options.profile(),
                options.rowCount(),
                options.seed(),
                true,
                options.largeCells(),
                KeyDistribution.RECENT);
        var record = new WriteRecord(new ShipmentModel(workloadOptions));
        try (Workload workload = NiloWorkload.connect(connection, workloadOptions, record, 0);
                StreamCheck streamCheck = options.checksChangeStream()
                        ? new StreamCheck(cluster.getNodes().stream()
                                .map(LocalNode::getCqlAddress)
                                .toList())
                        : null) {
            workload.recordHistory(historyFile);
            // Completes the file after Ctrl-C, so that the rounds so far can be rechecked.
            Runtime.getRuntime().addShutdownHook(new Thread(workload::close, "chaos-history"));
            var timeline = new Timeline(workload::recordNote, output);
            timeline.recordEvent(options.formatCommand());
            try (var archiveCheck = new ArchiveCheck(
                    cluster, directory.resolve("archive"), record, timeline, viewAbsences, options.seed())) {
                loadRows(workload, streamCheck);
                if (options.isArchived()) {
                    archiveCheck.startArchive(connection, workloadOptions);
                }
                runRounds(cluster, workload, timeline);
                if (streamCheck != null) {
                    streamCheck.checkTable(timeline);
                }
                if (options.isArchived() && workload.getViolations().totalCount() == 0) {
                    archiveCheck.checkRestores(connection, workloadOptions);
                }
                timeline.recordFinish();
                return workload.getViolations().totalCount() == 0
                        ? Optional.empty()
                        : Optional.of(
                                "the checker found " + workload.getViolations().countsByKind());
            } catch (Poller.WaitTimeoutException | WorkloadException timeout) {
                String description = FailureMessages.describeFailure(timeout);
                return Optional.ofNullable(
                        timeline.recordFailure(Promise.RECOVERY, description).getMessage());
            } catch (IOException | RuntimeException failure) {
                String description = FailureMessages.describeFailure(failure);
                timeline.recordEvent("the run ends: " + description);
                return Optional.of(description);
            }
        }
    }

    private static void loadRows(Workload workload, @Nullable StreamCheck streamCheck) {
        workload.createTable();
        if (streamCheck != null) {
            streamCheck.startStream();
        }
        for (ShipmentView view : ShipmentView.values()) {
            workload.createView(view);
            workload.waitUntilViewReadable(view, ChaosCluster.STEP_TIMEOUT);
            workload.markViewBuilt(view);
        }
        workload.loadRows(_ -> {});
    }

    private void runRounds(ChaosCluster cluster, Workload workload, Timeline timeline)
            throws IOException, InterruptedException {
        cluster.waitUntilSettled();
        workload.spreadViewReadsOverAllNodes();
        int manifestPagePercent = options.largeCells() == LargeCellMode.REFERENCE ? REFERENCE_PAGE_PERCENT : 0;
        workload.startTraffic(
                TrafficOptions.ofRate(options.writesPerSecond()).withManifestPagePercent(manifestPagePercent));
        StatisticsWindow window = workload.openStatisticsWindow();
        for (Round round : Round.createSchedule(options)) {
            new RoundRunner(RoundContext.createContext(round, cluster, workload, timeline, viewAbsences)).runRound();
            Statistics statistics = window.takeStatistics();
            timeline.recordEvent("%d writes acknowledged, %d reads checked, %d retried, errors %s"
                    .formatted(
                            statistics.acknowledgedWriteCount(),
                            statistics.checkedReadCount(),
                            statistics.retriedRequestCount(),
                            statistics.errorCounts()));
            if (workload.getViolations().totalCount() > 0) {
                break;
            }
        }
        timeline.recordEvent("final scan: " + workload.runFinalCheck().rowCountsByTable());
        new Repairs(cluster, timeline).checkNoDrift();
    }
}
