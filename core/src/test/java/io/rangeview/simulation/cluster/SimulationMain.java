package io.rangeview.simulation.cluster;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import io.rangeview.simulation.Simulator;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The program behind scripts/simulate: it replays one seed with its log, or runs many seeds on many threads. */
final class SimulationMain {
    private static final String USAGE = """
            usage: scripts/simulate --scenario NAME --seed N [--workload NAME] [--standby true] [--log-level debug]
                   scripts/simulate [--scenario NAME] [--workload shipments|ledger|transactions|counters|indexes|stream|archive|pipelines|expiries|cuts|totals] [--standby true|false] [--first-seed N] [--count N] [--threads N]""";
    private static final Set<String> OPTION_NAMES = Set.of(
            "--scenario", "--workload", "--standby", "--seed", "--log-level", "--first-seed", "--count", "--threads");

    private static final int STANDBY_SEED_INTERVAL = 8;

    private final LongAdder runCount = new LongAdder();
    private final LongAdder failedRunCount = new LongAdder();
    private final LongAdder writeCount = new LongAdder();
    private final LongAdder readCount = new LongAdder();
    private final LongAdder failedRequestCount = new LongAdder();
    private final Map<String, Long> eventCounts = new ConcurrentSkipListMap<>();
    private final Map<OperatorStalls.Kind, Long> stallCounts = new ConcurrentSkipListMap<>();

    record Selection(Scenario scenario, Workload workload) {}

    private SimulationMain() {}

    public static void main(String[] arguments) {
        Map<String, String> options = new HashMap<>();
        for (int index = 0; index < arguments.length; index += 2) {
            if (index + 1 == arguments.length || !OPTION_NAMES.contains(arguments[index])) {
                System.err.println(USAGE + "\nscenarios: "
                        + List.of(Scenario.values()).toString().toLowerCase(Locale.ROOT));
                System.exit(2);
            }
            options.put(arguments[index], arguments[index + 1]);
        }
        List<Scenario> scenarios = options.containsKey("--scenario")
                ? List.of(Scenario.valueOf(options.get("--scenario").toUpperCase(Locale.ROOT)))
                : List.of(Scenario.values());
        List<Workload> workloads = options.containsKey("--workload")
                ? List.of(Workload.valueOf(options.get("--workload").toUpperCase(Locale.ROOT)))
                : List.of(Workload.values());
        Logger rootLogger = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
        rootLogger.detachAndStopAllAppenders();
        if (options.containsKey("--seed")) {
            ClusterSimulation simulation = new ClusterSimulation(
                    scenarios.getFirst(), workloads.getFirst(), Long.parseLong(options.get("--seed")));
            if (Boolean.parseBoolean(options.get("--standby"))) {
                simulation.addStandby();
            }
            printLog(
                    rootLogger,
                    options.getOrDefault("--log-level", "info"),
                    simulation.getCluster().getSimulator());
            ClusterSimulation.Result result = simulation.run();
            System.out.println(result + " "
                    + formatStalls(simulation.getCluster().getOperatorStalls().getStallCounts()));
        } else {
            rootLogger.setLevel(Level.OFF);
            System.exit(new SimulationMain().runSeeds(scenarios, workloads, options) ? 0 : 1);
        }
    }

    /**
     * Draws the scenario and workload of {@code seed}. {@link ClusterSimulation} derives its modes from the seed's remainders, so a remainder by
     * the size of either list would tie each element to one mode whenever the divisors share a factor.
     */
    static Selection selectRun(List<Scenario> scenarios, List<Workload> workloads, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        return new Selection(
                scenarios.get(random.nextInt(scenarios.size())), workloads.get(random.nextInt(workloads.size())));
    }

    /** Runs each seed with one pair of {@code scenarios} and {@code workloads}, and returns whether all passed. */
    private boolean runSeeds(List<Scenario> scenarios, List<Workload> workloads, Map<String, String> options) {
        AtomicLong nextSeed = new AtomicLong(Long.parseLong(options.getOrDefault("--first-seed", "0")));
        long endSeed = nextSeed.get() + Long.parseLong(options.getOrDefault("--count", "100"));
        int threadCount = Integer.parseInt(options.getOrDefault(
                "--threads", String.valueOf(Runtime.getRuntime().availableProcessors())));
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            for (int thread = 0; thread < threadCount; thread++) {
                executor.execute(() -> {
                    for (long seed = nextSeed.getAndIncrement(); seed < endSeed; seed = nextSeed.getAndIncrement()) {
                        Selection selection = selectRun(scenarios, workloads, seed);
                        runSeed(
                                selection.scenario(),
                                selection.workload(),
                                seed,
                                hasStandby(selection, seed, options.get("--standby")));
                    }
                });
            }
        }
        System.out.printf(
                "SUMMARY runs=%d failures=%d acknowledged_writes=%d checked_reads=%d refusals_and_timeouts=%d %s %s%n",
                runCount.sum(),
                failedRunCount.sum(),
                writeCount.sum(),
                readCount.sum(),
                failedRequestCount.sum(),
                formatStalls(stallCounts),
                eventCounts.entrySet().stream().map(Map.Entry::toString).collect(Collectors.joining(" ")));
        return failedRunCount.sum() == 0;
    }

    /** Without {@code option}, it draws a standby for one seed in {@link #STANDBY_SEED_INTERVAL}. Some workloads use the backup location themselves. */
    private static boolean hasStandby(Selection selection, long seed, @Nullable String option) {
        return selection.workload() != Workload.ARCHIVE
                && !selection.scenario().isLarge()
                && (option == null
                        ? new SplittableRandom(~seed).nextInt(STANDBY_SEED_INTERVAL) == 0
                        : Boolean.parseBoolean(option));
    }

    private void runSeed(Scenario scenario, Workload workload, long seed, boolean hasStandby) {
        runCount.increment();
        ClusterSimulation simulation = new ClusterSimulation(scenario, workload, seed);
        if (hasStandby) {
            simulation.addStandby();
        }
        try {
            ClusterSimulation.Result result = simulation.run();
            writeCount.add(result.writeCount());
            readCount.add(result.readCount());
            failedRequestCount.add(result.failedRequestCount());
        } catch (AssertionError | LinkageError | VirtualMachineError failure) {
            failedRunCount.increment();
            System.out.println("FAILED " + scenario + " " + seed + ", " + failure.getMessage());
        }
        simulation.getCluster().getEventCounts().forEach((name, count) -> eventCounts.merge(name, count, Long::sum));
        Map<OperatorStalls.Kind, Long> runStallCounts =
                simulation.getCluster().getOperatorStalls().getStallCounts();
        if (!runStallCounts.isEmpty()) {
            System.out.println(
                    "STALLED " + scenario + " " + seed + " " + workload + " " + formatStalls(runStallCounts));
        }
        runStallCounts.forEach((kind, count) -> stallCounts.merge(kind, count, Long::sum));
    }

    private static String formatStalls(Map<OperatorStalls.Kind, Long> counts) {
        return "operator_stalls="
                + counts.values().stream().mapToLong(Long::longValue).sum()
                + Arrays.stream(OperatorStalls.Kind.values())
                        .map(kind -> " " + kind.name().toLowerCase(Locale.ROOT) + "=" + counts.getOrDefault(kind, 0L))
                        .collect(Collectors.joining());
    }

    /** Prints the nodes' log with simulated times and addresses. */
    private static void printLog(Logger rootLogger, String level, Simulator simulator) {
        AppenderBase<ILoggingEvent> appender = new AppenderBase<>() {
            @Override
            protected void append(ILoggingEvent event) {
                InetSocketAddress address = simulator.getCurrentAddress();
                System.out.printf(
                        Locale.ROOT,
                        "%10.6f %-10s %s: %s%n",
                        simulator.getNowNanos() / 1e9,
                        address == null ? "-" : address.getAddress().getHostAddress(),
                        event.getLoggerName().substring(event.getLoggerName().lastIndexOf('.') + 1),
                        event.getFormattedMessage());
            }
        };
        appender.start();
        rootLogger.addAppender(appender);
        rootLogger.setLevel(Level.toLevel(level));
    }
}
