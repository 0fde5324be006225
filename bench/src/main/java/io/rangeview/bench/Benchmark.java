package io.rangeview.bench;

import io.rangeview.bench.BenchmarkReport.Measurement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** One measured run: create the schema, load, warm up, measure each rate, and check the tables. */
public final class Benchmark {
    /** The servers are already warm when the rate changes, so only their queues need to settle. */
    private static final Duration MAX_WARM_UP_AFTER_RATE_CHANGE = Duration.ofSeconds(10);

    /** Probes skip some writes, so the probe rate has a margin. */
    private static final double LAG_PROBE_MARGIN = 1.1;

    private final BenchmarkOptions options;
    private final Workload workload;
    private final List<ProcessHandle> servers;
    private final Consumer<String> progressListener;
    private final StatisticsWindow progressWindow;

    private Benchmark(
            BenchmarkOptions options,
            Workload workload,
            List<ProcessHandle> servers,
            Consumer<String> progressListener) {
        this.options = options;
        this.workload = workload;
        this.servers = servers;
        this.progressListener = progressListener;
        this.progressWindow = workload.openStatisticsWindow();
    }

    /** Runs the benchmark on the calling thread, and passes progress lines to {@code progressListener}. */
    public static BenchmarkReport runBenchmark(BenchmarkOptions options, Consumer<String> progressListener) {
        List<ProcessHandle> servers = CpuMeter.findProcesses(options.serverPids());
        progressListener.accept(ReportFormatter.formatWorkload(options.workload()));
        try (Workload workload = NiloWorkload.connect(options.connection(), options.workload())) {
            return new Benchmark(options, workload, servers, progressListener).runSteps();
        }
    }

    private BenchmarkReport runSteps() {
        createSchema();
        double loadSeconds = loadRows();
        List<Measurement> measurements = new ArrayList<>();
        for (Rate rate : options.rates()) {
            Duration warmUp = options.warmUp();
            if (!measurements.isEmpty() && warmUp.compareTo(MAX_WARM_UP_AFTER_RATE_CHANGE) > 0) {
                warmUp = MAX_WARM_UP_AFTER_RATE_CHANGE;
            }
            measurements.add(measureTraffic(
                    createTrafficOptions(rate, measurements), warmUp, options.getDuration(measurements.size())));
        }
        progressListener.accept("comparing the base table and the views with the record");
        FinalCheckResult finalCheck = workload.runFinalCheck();
        Violations violations = workload.getViolations();
        if (violations.totalCount() > 0) {
            measurements.replaceAll(measurement -> {
                List<String> limits = new ArrayList<>(measurement.exceededLimits());
                limits.add(violations.totalCount() + " violations in the run");
                return measurement.withExceededLimits(limits);
            });
        }
        int sessionCount = options.connection().sessionCount();
        return new BenchmarkReport(options.workload(), sessionCount, loadSeconds, measurements, finalCheck, violations);
    }

    private void createSchema() {
        workload.createTable();
        for (ShipmentView view : ShipmentView.values()) {
            workload.createView(view);
        }
        for (ShipmentView view : ShipmentView.values()) {
            workload.waitUntilViewReadable(view, Retries.DEFAULT_TIMEOUT);
            workload.markViewBuilt(view);
        }
    }

    /** Returns the elapsed seconds. */
    private double loadRows() {
        long startNanos = System.nanoTime();
        int rowCount = options.workload().rowCount();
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
            case Rate.Fixed fixed -> fixed.writesPerSecond();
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
                options.isSerialReadEnabled());
    }

    private Measurement measureTraffic(TrafficOptions traffic, Duration warmUp, Duration duration) {
        workload.startTraffic(traffic);
        reportProgressFor("warm-up", warmUp);
        StatisticsWindow throughputWindow = workload.openStatisticsWindow();
        StatisticsWindow latencyWindow = workload.openStatisticsWindow();
        CpuMeter serverMeter = new CpuMeter(servers);
        CpuMeter clientMeter = new CpuMeter(List.of(ProcessHandle.current()));
        reportProgressFor("measure", duration);
        Statistics throughput = throughputWindow.takeStatistics();
        CpuUsage serverCpu = serverMeter.takeUsage(throughput);
        CpuUsage clientCpu = clientMeter.takeUsage(throughput);
        // Requests still in flight add to the latencies and errors, so that a stall at the end is not missed.
        workload.stopTraffic();
        Statistics statistics = latencyWindow.takeStatistics().withThroughputOf(throughput);
        return new Measurement(
                traffic.isClosedLoop() ? null : traffic.writesPerSecond(),
                traffic.maxInFlight(),
                statistics,
                serverCpu,
                clientCpu,
                ServiceLimits.findExceededLimits(statistics));
    }

    private void reportProgressFor(String phaseName, Duration duration) {
        long startNanos = System.nanoTime();
        progressWindow.takeStatistics();
        CpuMeter serverMeter = new CpuMeter(servers);
        long elapsedSeconds = 0;
        while (elapsedSeconds < duration.toSeconds()) {
            elapsedSeconds = Math.min(
                    duration.toSeconds(),
                    elapsedSeconds + options.progressInterval().toSeconds());
            Retries.sleepFor(Duration.ofSeconds(elapsedSeconds).minusNanos(System.nanoTime() - startNanos));
            Statistics statistics = progressWindow.takeStatistics();
            CpuUsage serverCpu = serverMeter.takeUsage(statistics);
            progressListener.accept(String.format(
                    Locale.ROOT,
                    "%s %4d s  %s, %d violations%s",
                    phaseName,
                    elapsedSeconds,
                    ReportFormatter.formatInterval(statistics),
                    workload.getViolations().totalCount(),
                    serverCpu == null ? "" : ", " + Math.round(serverCpu.microsPerWrite()) + " us CPU/write"));
        }
    }
}
