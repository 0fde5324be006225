package io.rangeview.bench;

import io.rangeview.bench.checker.FinalCheckResult;
import io.rangeview.bench.history.ClientShare;
import io.rangeview.bench.history.ShipmentModel;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WriteRecord;
import io.rangeview.bench.report.BenchmarkReport;
import io.rangeview.bench.report.BenchmarkReport.Measurement;
import io.rangeview.bench.report.BenchmarkReport.Minute;
import io.rangeview.bench.report.CpuMeter;
import io.rangeview.bench.report.CpuUsage;
import io.rangeview.bench.report.DiskMeter;
import io.rangeview.bench.report.DiskUsage;
import io.rangeview.bench.report.Rate;
import io.rangeview.bench.report.ReportFormatter;
import io.rangeview.bench.report.ReportMerger;
import io.rangeview.bench.report.Statistics;
import io.rangeview.bench.report.StatisticsWindow;
import io.rangeview.bench.report.ThreadCpuMeter;
import io.rangeview.bench.report.TimelineFile;
import io.rangeview.bench.workload.DriverSubscriptions;
import io.rangeview.bench.workload.NiloWorkload;
import io.rangeview.bench.workload.RecordFile;
import io.rangeview.bench.workload.Retries;
import io.rangeview.bench.workload.TrafficOptions;
import io.rangeview.bench.workload.ViewReplicaStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One measured run: create the schema, load, warm up, measure each rate, and check the tables. */
public final class Benchmark {
    /** The servers are already warm when the rate changes, so only their queues need to settle. */
    private static final Duration MAX_WARM_UP_AFTER_RATE_CHANGE = Duration.ofSeconds(10);

    /** Probes skip some writes, so the probe rate has a margin. */
    private static final double LAG_PROBE_MARGIN = 1.1;

    private final BenchmarkOptions options;
    private final ClientShare share;
    private final NiloWorkload workload;
    private final ClientBarrier barrier;
    private final List<ProcessHandle> servers;
    private final Consumer<String> progressListener;
    private final StatisticsWindow progressWindow;
    private final StatisticsWindow minuteWindow;
    private final @Nullable TimelineFile timeline;
    private final @Nullable DiskMeter diskMeter;

    private Benchmark(
            BenchmarkOptions options,
            NiloWorkload workload,
            int runNumber,
            List<ProcessHandle> servers,
            Consumer<String> progressListener) {
        this.options = options;
        this.share = options.run().share();
        this.workload = workload;
        this.barrier = new ClientBarrier(workload.getSession(), options.workload(), runNumber, share, progressListener);
        this.servers = servers;
        this.progressListener = progressListener;
        this.progressWindow = workload.openStatisticsWindow();
        this.minuteWindow = workload.openStatisticsWindow();
        Path timelinePath = options.run().timelineFile();
        this.timeline = timelinePath == null ? null : new TimelineFile(timelinePath);
        Path deviceDirectory = options.deviceDirectory();
        this.diskMeter = deviceDirectory == null ? null : new DiskMeter(deviceDirectory);
    }

    /**
     * Runs this client's part on the calling thread, and passes its progress lines to {@code progressListener}. Returns
     * the report of all clients.
     */
    public static BenchmarkReport runBenchmark(BenchmarkOptions options, Consumer<String> progressListener) {
        List<ProcessHandle> servers = CpuMeter.findProcesses(options.serverPids());
        progressListener.accept(ReportFormatter.formatWorkload(options.workload()));
        var record = new WriteRecord(
                new ShipmentModel(options.workload()), options.run().share());
        RecordFile recordFile = createRecordFile(options);
        int runNumber = recordFile != null && options.run().isResumed() ? recordFile.readRecord(record) + 1 : 0;
        try (NiloWorkload workload =
                NiloWorkload.connect(options.connection(), options.workload(), record, runNumber)) {
            var benchmark = new Benchmark(options, workload, runNumber, servers, progressListener);
            benchmark.prepareSchema();
            if (recordFile != null) {
                recordFile.deleteFile();
            }
            double loadSeconds = options.run().isResumed() ? 0 : benchmark.loadRows();
            List<Measurement> measurements = benchmark.measureRates();
            if (recordFile != null) {
                recordFile.writeRecord(record, runNumber);
            }
            return benchmark.finishRun(loadSeconds, measurements);
        }
    }

    private static @Nullable RecordFile createRecordFile(BenchmarkOptions options) {
        Path path = options.run().recordFile();
        ClientShare share = options.run().share();
        String description = ReportFormatter.formatWorkload(options.workload()) + ", client " + share.clientIndex()
                + " of " + share.clientCount() + ", " + options.connection().sessionCount() + " sessions";
        return path == null ? null : new RecordFile(path, description);
    }

    private void prepareSchema() {
        if (options.run().isResumed()) {
            workload.useExistingTables();
        } else if (share.clientIndex() > 0) {
            barrier.waitForSchema();
            workload.useExistingTables();
        } else {
            createSchema();
        }
        Arrays.stream(ShipmentView.values()).forEach(workload::markViewBuilt);
        if (options.hasTotalsView()) {
            workload.createTotalsView();
        }
        barrier.exchangeMessages("ready", "");
    }

    private void createSchema() {
        workload.createTable();
        for (ShipmentView view : ShipmentView.values()) {
            workload.createView(view);
        }
        for (ShipmentView view : ShipmentView.values()) {
            workload.waitUntilViewReadable(view, Retries.DEFAULT_TIMEOUT);
        }
        if (share.clientCount() > 1) {
            workload.changeSchema(barrier.formatCreateTable());
            barrier.announceSchema();
        }
    }

    private List<Measurement> measureRates() {
        if (!options.run().areReadsEnabled()) {
            workload.suspendReads();
        }
        List<Measurement> measurements = new ArrayList<>();
        for (Rate rate : options.rates()) {
            Duration warmUp = options.warmUp();
            if (!measurements.isEmpty() && warmUp.compareTo(MAX_WARM_UP_AFTER_RATE_CHANGE) > 0) {
                warmUp = MAX_WARM_UP_AFTER_RATE_CHANGE;
            }
            int subscriptionCount = options.getSubscriptionCount(measurements.size());
            DriverSubscriptions subscriptions =
                    subscriptionCount == 0 ? null : workload.startSubscriptions(subscriptionCount);
            barrier.exchangeMessages("measurement " + measurements.size(), "");
            measurements.add(measureTraffic(
                    createTrafficOptions(rate, measurements), warmUp, options.getDuration(measurements.size())));
            if (subscriptions != null) {
                progressListener.accept(subscriptions.finishSubscriptions());
            }
        }
        return measurements;
    }

    private BenchmarkReport finishRun(double loadSeconds, List<Measurement> measurements) {
        FinalCheckResult finalCheck = null;
        if (options.run().isFinalCheckEnabled()) {
            barrier.exchangeMessages("final check", "");
            progressListener.accept("comparing the base table and the views with the record");
            finalCheck = workload.runFinalCheck();
        }
        int sessionCount = options.connection().sessionCount();
        var report = new BenchmarkReport(
                options.workload(), 1, sessionCount, loadSeconds, measurements, finalCheck, workload.getViolations());
        return ReportMerger.mergeReports(barrier.exchangeMessages("report", ReportFormatter.formatJson(report)).stream()
                .map(ReportFormatter::parseJson)
                .toList());
    }

    /** Returns the elapsed seconds. */
    private double loadRows() {
        long startNanos = System.nanoTime();
        int rowCount = share.countOwnedNumbers(options.workload().rowCount());
        workload.loadRows(loadedCount -> {
            double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
            if ((long) elapsedSeconds % options.progressInterval().toSeconds() == 0 || loadedCount == rowCount) {
                progressListener.accept(String.format(
                        Locale.ROOT,
                        "load    %4.0f s  %,d of %,d rows, %,.0f rows/s",
                        elapsedSeconds,
                        loadedCount,
                        rowCount,
                        loadedCount / elapsedSeconds));
            }
        });
        return (System.nanoTime() - startNanos) / 1e9;
    }

    private TrafficOptions createTrafficOptions(Rate rate, List<Measurement> earlierMeasurements) {
        int writesPerSecond = switch (rate) {
            case Rate.Maximum _ -> TrafficOptions.CLOSED_LOOP;
            case Rate.Fixed fixed -> Math.max(1, share.countOwnedNumbers(fixed.writesPerSecond()));
            case Rate.Relative relative -> {
                double firstRate = earlierMeasurements.getFirst().statistics().getWritesPerSecond();
                yield (int) Math.max(1, firstRate * relative.percent() / 100);
            }
        };
        int defaultInFlight = writesPerSecond == TrafficOptions.CLOSED_LOOP
                ? TrafficOptions.DEFAULT_CLOSED_LOOP_IN_FLIGHT
                : TrafficOptions.DEFAULT_OPEN_LOOP_IN_FLIGHT;
        int probesPerSecond = (int) Math.ceil(options.lagSampleCount()
                * LAG_PROBE_MARGIN
                / options.getDuration(earlierMeasurements.size()).toSeconds());
        return new TrafficOptions(
                writesPerSecond,
                options.getMaxInFlight(earlierMeasurements.size(), defaultInFlight),
                probesPerSecond,
                options.isSerialReadEnabled(),
                options.getManifestPagePercent(earlierMeasurements.size()));
    }

    private Measurement measureTraffic(TrafficOptions traffic, Duration warmUp, Duration duration) {
        workload.startTraffic(traffic);
        observePhase("warm-up", warmUp);
        StatisticsWindow throughputWindow = workload.openStatisticsWindow();
        StatisticsWindow latencyWindow = workload.openStatisticsWindow();
        CpuMeter serverMeter = new CpuMeter(servers);
        ThreadCpuMeter threadMeter = new ThreadCpuMeter(servers);
        CpuMeter clientMeter = new CpuMeter(List.of(ProcessHandle.current()));
        takeDiskUsage();
        List<Minute> minutes = observePhase("measure", duration);
        Statistics throughput = throughputWindow.takeStatistics();
        CpuUsage serverCpu = serverMeter.takeUsage(throughput, threadMeter.measureTimes());
        CpuUsage clientCpu = clientMeter.takeUsage(throughput);
        DiskUsage diskUsage = takeDiskUsage();
        // Asked under load, because a replica that cannot keep up catches up once the load ends.
        Integer staleReplicaCount = share.clientIndex() == 0
                ? ViewReplicaStatus.countStaleReplicas(
                        workload.getSession(), options.workload().keyspace())
                : null;
        // Requests still in flight add to the latencies and errors, so that a stall at the end is not missed.
        workload.stopTraffic();
        Statistics statistics = latencyWindow.takeStatistics().withThroughputOf(throughput);
        return new Measurement(
                traffic.isClosedLoop() ? null : traffic.writesPerSecond(),
                traffic.maxInFlight(),
                traffic.manifestPagePercent(),
                statistics,
                minutes,
                serverCpu,
                clientCpu,
                diskUsage,
                staleReplicaCount,
                List.of());
    }

    private @Nullable DiskUsage takeDiskUsage() {
        return diskMeter == null ? null : diskMeter.takeUsage();
    }

    /** Reports progress for {@code duration} or until the stop file exists, and returns the statistics of each whole minute of it. */
    private List<Minute> observePhase(String phaseName, Duration duration) {
        long startNanos = System.nanoTime();
        progressWindow.takeStatistics();
        minuteWindow.takeStatistics();
        CpuMeter serverMeter = new CpuMeter(servers);
        List<Minute> minutes = new ArrayList<>();
        boolean isFinished = !duration.isPositive();
        for (long elapsedSeconds = 1; !isFinished; elapsedSeconds++) {
            Duration elapsed = Duration.ofSeconds(elapsedSeconds);
            Retries.sleepFor(elapsed.minusNanos(System.nanoTime() - startNanos));
            if (elapsed.toSecondsPart() == 0) {
                minutes.add(new Minute(minuteWindow.takeStatistics()));
            }
            isFinished = elapsed.equals(duration) || options.run().isStopRequested();
            if (elapsedSeconds % options.progressInterval().toSeconds() == 0 || isFinished) {
                reportProgress(phaseName, elapsedSeconds, serverMeter);
            }
        }
        return minutes;
    }

    private void reportProgress(String phaseName, long elapsedSeconds, CpuMeter serverMeter) {
        Statistics statistics = progressWindow.takeStatistics();
        CpuUsage serverCpu = serverMeter.takeUsage(statistics);
        if (timeline != null) {
            timeline.appendInterval(phaseName, statistics);
        }
        progressListener.accept(String.format(
                Locale.ROOT,
                "%s %4d s  %s, %d violations%s",
                phaseName,
                elapsedSeconds,
                ReportFormatter.formatInterval(statistics),
                workload.getViolations().totalCount(),
                serverCpu == null ? "" : ", " + Math.round(serverCpu.microsPerWrite()) + " us CPU/write"));
        workload.takeErrorMessages().forEach(line -> progressListener.accept("    " + line));
    }
}
