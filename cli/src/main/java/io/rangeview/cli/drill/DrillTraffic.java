package io.rangeview.cli.drill;

import io.rangeview.bench.checker.RestoreChecker;
import io.rangeview.bench.history.ShipmentModel;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WorkloadOptions;
import io.rangeview.bench.history.WriteRecord;
import io.rangeview.bench.report.Rate;
import io.rangeview.bench.report.ServiceLimits;
import io.rangeview.bench.report.Statistics;
import io.rangeview.bench.report.StatisticsWindow;
import io.rangeview.bench.workload.ConnectionOptions;
import io.rangeview.bench.workload.NiloWorkload;
import io.rangeview.bench.workload.RestoredTables;
import io.rangeview.bench.workload.TrafficOptions;
import io.rangeview.cli.chaos.ChaosCluster;
import io.rangeview.cli.command.CommandException;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The checked {@code nilo} workload at a constant rate, and a {@link NodeProbe} beside it. */
public final class DrillTraffic implements AutoCloseable {
    private static final Duration PEAK_MEASUREMENT_DURATION = Duration.ofSeconds(10);
    private static final int LAG_PROBES_PER_SECOND = 100;
    private static final List<Integer> SEARCHED_PEAK_PERCENTS = List.of(75, 60, 48, 38, 30, 24, 18, 12);
    private static final Duration SETTLING_DURATION = Duration.ofSeconds(1);
    private static final Duration SEARCH_STEP_DURATION = Duration.ofSeconds(5);
    /** Requests to a silent node stay in flight, and must not hold up the schedule of the others. */
    private static final int IN_FLIGHT_SECONDS = 4;

    private final ChaosCluster cluster;
    private final DrillReport report;
    private final WorkloadOptions options;
    private final WriteRecord record;
    private final NiloWorkload workload;
    private final NodeProbe probe;
    private final StatisticsWindow window;

    /** What a relative rate refers to. */
    enum RateBasis {
        PEAK,
        RATE_WITHIN_LIMITS
    }

    /** What the clients saw in one interval. */
    record Interval(Statistics workload, ProbeSamples probes) {
        /** Returns the workload's errors, except those of writes whose connection closed before their answer. */
        SortedMap<String, Long> findWorkloadErrorsBeyondConnections() {
            SortedMap<String, Long> counts = new TreeMap<>(workload.errorCounts());
            counts.keySet().removeIf(name -> name.contains("ClosedConnection"));
            return counts;
        }
    }

    public DrillTraffic(ChaosCluster cluster, WorkloadOptions options, DrillReport report) {
        this.cluster = cluster;
        this.report = report;
        this.probe = new NodeProbe(cluster.getNodes().subList(0, 1));
        this.options = options;
        this.record = new WriteRecord(new ShipmentModel(options));
        this.workload = NiloWorkload.connect(createConnectionOptions(cluster), options, record, 0);
        this.window = workload.openStatisticsWindow();
    }

    /** Loads the rows, warms the nodes up, and leaves the traffic running. A percentage is that of {@code basis}. */
    void startTraffic(Rate rate, RateBasis basis, Duration warmUpDuration) throws InterruptedException {
        workload.createTable();
        for (ShipmentView view : ShipmentView.values()) {
            workload.createView(view);
            workload.waitUntilViewReadable(view, ChaosCluster.STEP_TIMEOUT);
            workload.markViewBuilt(view);
        }
        workload.loadRows(_ -> {});
        cluster.waitUntilSettled();
        // A closed loop cannot overload the cold nodes and the cold client.
        double peakRate = measurePeak(warmUpDuration);
        int writesPerSecond = switch (rate) {
            case Rate.Fixed(int fixedRate) -> fixedRate;
            case Rate.Relative(int percent) ->
                (int) Math.ceil((basis == RateBasis.PEAK ? peakRate : findRateWithinLimits(peakRate)) * percent / 100);
            case Rate.Maximum _ -> (int) Math.ceil(peakRate);
        };
        report.printResult("Load: " + writesPerSecond + " writes/s");
        startOpenLoop(writesPerSecond);
        probe.start();
        Thread.sleep(PEAK_MEASUREMENT_DURATION);
        takeInterval();
    }

    /** Returns what has ended since the previous call. */
    Interval takeInterval() {
        return new Interval(window.takeStatistics(), probe.takeSamples());
    }

    StatisticsWindow openStatisticsWindow() {
        return workload.openStatisticsWindow();
    }

    /** Returns the most frequent error messages since the previous call. */
    List<String> takeErrorMessages() {
        return workload.takeErrorMessages();
    }

    /** Stops the traffic, and compares the table and its views with the record. */
    public void checkAnswers() {
        report.printResult("Final scan: " + workload.runFinalCheck().rowCountsByTable());
        report.printResult("Wrong answers: " + workload.getViolations().totalCount());
        report.checkCondition(
                workload.getViolations().totalCount() == 0,
                "the checker found " + workload.getViolations().examples());
    }

    void stopTraffic() {
        workload.stopTraffic();
    }

    void changeSchema(String cql) {
        workload.changeSchema(cql);
    }

    RestoreChecker createRestoreChecker() {
        return new RestoreChecker(record);
    }

    /** Compares the table and its views in {@code target}, into which a backup was restored, with the record. */
    void checkRestoredTables(ChaosCluster target, RestoreChecker checker) {
        report.printResult("Restored rows: "
                + RestoredTables.checkTables(
                        createConnectionOptions(target), options, checker, List.of(ShipmentView.values())));
        report.printResult("Wrong restored rows: " + checker.getViolations().totalCount());
        report.checkCondition(
                checker.getViolations().totalCount() == 0,
                "the checker found " + checker.getViolations().examples());
    }

    @Override
    public void close() {
        probe.close();
        workload.close();
    }

    /** The driver uses the site of its contact point. */
    private static ConnectionOptions createConnectionOptions(ChaosCluster cluster) {
        return ConnectionOptions.of(List.of(cluster.getNodes().getFirst().getCqlAddress()));
    }

    private void startOpenLoop(int writesPerSecond) {
        int maxInFlight = Math.max(TrafficOptions.DEFAULT_OPEN_LOOP_IN_FLIGHT, IN_FLIGHT_SECONDS * writesPerSecond);
        workload.startTraffic(new TrafficOptions(writesPerSecond, maxInFlight, LAG_PROBES_PER_SECOND, true));
    }

    private int findRateWithinLimits(double peakRate) throws InterruptedException {
        for (int percent : SEARCHED_PEAK_PERCENTS) {
            int writesPerSecond = (int) Math.ceil(peakRate * percent / 100);
            startOpenLoop(writesPerSecond);
            Thread.sleep(SETTLING_DURATION);
            window.takeStatistics();
            Thread.sleep(SEARCH_STEP_DURATION);
            List<String> exceededLimits = ServiceLimits.findExceededLimits(window.takeStatistics());
            workload.stopTraffic();
            if (exceededLimits.isEmpty()) {
                report.printResult("Within the service limits: " + writesPerSecond + " writes/s");
                return writesPerSecond;
            }
            report.printProgress("At " + writesPerSecond + " writes/s: " + String.join(", ", exceededLimits));
        }
        throw new CommandException("the cluster exceeds the service limits at " + SEARCHED_PEAK_PERCENTS.getLast()
                + "% of its peak; give --rate as a number");
    }

    private double measurePeak(Duration warmUpDuration) throws InterruptedException {
        workload.startTraffic(new TrafficOptions(
                TrafficOptions.CLOSED_LOOP, TrafficOptions.DEFAULT_CLOSED_LOOP_IN_FLIGHT, LAG_PROBES_PER_SECOND, true));
        Thread.sleep(warmUpDuration);
        window.takeStatistics();
        Thread.sleep(PEAK_MEASUREMENT_DURATION);
        double writesPerSecond = window.takeStatistics().getWritesPerSecond();
        workload.stopTraffic();
        report.printResult("Peak: " + Math.round(writesPerSecond) + " writes/s");
        return writesPerSecond;
    }
}
