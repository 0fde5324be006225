package io.rangeview.bench.differential;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Sends the same requests to two servers, and prints each difference in their answers or in their tables. The second server is the reference: its internal errors are only counted. */
public final class DifferentialTester {
    private static final String USAGE = """
            Usage: scripts/compare-cql HOST:PORT HOST:PORT FIRST_SEED SEED_COUNT [indexes]
                   scripts/compare-cql HOST:PORT HOST:PORT FILE""";
    private static final int WRITES_PER_SCENARIO = 150;
    private static final int EXPIRIES_PER_SCENARIO = 2;
    private static final int THREAD_COUNT = 8;
    private static final int INDEX_QUERIES_PER_WRITE = 3;
    private static final int INDEX_BUILD_SECONDS = 2;
    private static final String UNINDEXED_PREFIX = "unindexed_";

    private final Server firstServer;
    private final Server secondServer;
    private final PrintWriter output;
    private final AtomicLong requestCount = new AtomicLong();
    private final AtomicLong refusalCount = new AtomicLong();
    private final AtomicLong referenceFailureCount = new AtomicLong();
    private final AtomicLong referenceIndexErrorCount = new AtomicLong();
    private final AtomicLong differenceCount = new AtomicLong();

    public DifferentialTester(Server firstServer, Server secondServer, PrintWriter output) {
        this.firstServer = firstServer;
        this.secondServer = secondServer;
        this.output = output;
    }

    public static void main(String[] arguments) throws IOException {
        PrintWriter output = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
        boolean usesIndexes = arguments.length == 5 && arguments[4].equals("indexes");
        if (arguments.length != 3 && arguments.length != 4 && !usesIndexes) {
            output.println(USAGE);
            System.exit(2);
        }
        String keyspace = "differential_" + System.currentTimeMillis();
        boolean hasDifferences;
        try (Server firstServer = new Server(parseAddress(arguments[0]), keyspace);
                Server secondServer = new Server(parseAddress(arguments[1]), keyspace)) {
            DifferentialTester tester = new DifferentialTester(firstServer, secondServer, output);
            if (arguments.length == 3) {
                tester.compareScript(Files.readAllLines(Path.of(arguments[2])));
            } else if (usesIndexes) {
                try (Server unindexedServer = new Server(parseAddress(arguments[1]), UNINDEXED_PREFIX + keyspace)) {
                    compareScenarios(arguments, seed -> tester.compareIndexScenario(seed, keyspace, unindexedServer));
                    unindexedServer.executeStep(Step.ofStatement("DROP KEYSPACE " + UNINDEXED_PREFIX + keyspace));
                }
                output.printf(
                        "%s answers equal those of the reference only without its indexes%n",
                        tester.referenceIndexErrorCount);
            } else {
                compareScenarios(arguments, tester::compareScenario);
            }
            output.printf(
                    "%s requests, %s refused by both servers, %s failed on the reference, %s differences%n",
                    tester.requestCount, tester.refusalCount, tester.referenceFailureCount, tester.differenceCount);
            hasDifferences = tester.differenceCount.get() > 0;
            tester.compareStep(Step.ofStatement("DROP KEYSPACE " + keyspace), "");
        }
        System.exit(hasDifferences ? 1 : 0);
    }

    /** Each line is a statement, a comment or empty. A statement with marked values is prepared; see {@link Step}. */
    public void compareScript(List<String> lines) {
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index);
            if (!line.isBlank() && !line.startsWith("--")) {
                compareStep(
                        new Step(
                                Step.Kind.STATEMENT,
                                List.of(line),
                                !Step.listValues(line).isEmpty(),
                                0),
                        "line " + (index + 1));
            }
        }
    }

    private static void compareScenarios(String[] arguments, LongConsumer comparison) {
        long firstSeed = Long.parseLong(arguments[2]);
        int seedCount = Integer.parseInt(arguments[3]);
        try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            LongStream.range(firstSeed, firstSeed + seedCount)
                    .mapToObj(seed -> CompletableFuture.runAsync(() -> comparison.accept(seed), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    /** Ends when a write has different answers, or when the tables differ. In that case it prints all writes so far. */
    private void compareScenario(long seed) {
        Scenario scenario = Scenario.createPortable(seed, EXPIRIES_PER_SCENARIO);
        String location = "seed " + seed;
        List<Step> history = new ArrayList<>(scenario.generateTableDefinitions().stream()
                .map(Step::ofStatement)
                .toList());
        boolean areTablesEqual = history.stream().allMatch(step -> compareStep(step, location));
        boolean hasExpiredValues = false;
        for (int index = 0; areTablesEqual && index < WRITES_PER_SCENARIO; index++) {
            history.add(scenario.generateWrite());
            if (!compareStep(history.getLast(), location)) {
                break;
            }
            history.getLast().waitForExpiry();
            areTablesEqual = scenario.listContentQueries().stream()
                    .allMatch(query -> compareStep(Step.ofStatement(query), location));
            // Cassandra can lose a row whose INSERT has expired from a query that does not select its older cells.
            hasExpiredValues |= history.getLast().expiresAfterSeconds() > 0;
            if (areTablesEqual) {
                compareStep(scenario.generateRead(hasExpiredValues), location);
            }
        }
        if (!areTablesEqual) {
            output.println(
                    history.stream().map(step -> location + " history: " + step).collect(Collectors.joining("\n")));
        }
        scenario.listDropStatements().forEach(statement -> compareStep(Step.ofStatement(statement), location));
        new CounterScenario(seed).generateSteps().forEach(step -> compareStep(step, location));
    }

    /** Creates the indexes before the first write or among the writes. Ends when a write has different answers. */
    private void compareIndexScenario(long seed, String keyspace, Server unindexedServer) {
        Scenario scenario = Scenario.createPortable(seed, EXPIRIES_PER_SCENARIO);
        IndexGenerator indexes = scenario.createIndexGenerator();
        String location = "seed " + seed;
        Consumer<String> comparison = statement -> compareStep(Step.ofStatement(statement), location);
        Consumer<String> tableChange =
                comparison.andThen(statement -> unindexedServer.executeStep(Step.ofStatement(statement)));
        scenario.generateTableDefinitions().forEach(tableChange);
        int firstIndexedWrite = seed % 2 == 0 ? 0 : WRITES_PER_SCENARIO / 3;
        for (int index = 0; index < WRITES_PER_SCENARIO; index++) {
            if (index == firstIndexedWrite) {
                indexes.generateDefinitions().forEach(comparison);
                comparison.accept(indexes.formatMetadataQuery(keyspace));
                // Cassandra refuses queries until it has built the indexes.
                CompletableFuture.runAsync(
                                () -> {}, CompletableFuture.delayedExecutor(INDEX_BUILD_SECONDS, TimeUnit.SECONDS))
                        .join();
            }
            Step write = scenario.generateWrite();
            if (!compareStep(write, location)) {
                break;
            }
            unindexedServer.executeStep(write);
            write.waitForExpiry();
            for (int count = 0; index >= firstIndexedWrite && count < INDEX_QUERIES_PER_WRITE; count++) {
                compareIndexQuery(indexes.generateQuery(), location, unindexedServer);
            }
        }
        scenario.listDropStatements().forEach(tableChange);
    }

    /** Cassandra's indexes can lose rows. So the answer that it gives by filtering the same rows without indexes is right too. */
    private void compareIndexQuery(Step query, String location, Server unindexedServer) {
        Outcome first = firstServer.executeStep(query);
        Outcome second = secondServer.executeStep(query);
        if (!first.isError() && !second.isError() && !first.lines().equals(second.lines())) {
            String scan = query.statements().getFirst().replace(" ALLOW FILTERING", "") + " ALLOW FILTERING";
            List<String> scannedLines =
                    unindexedServer
                            .executeStep(new Step(query.kind(), List.of(scan), query.isPrepared(), 0))
                            .lines()
                            .stream()
                            .map(line -> line.replace(UNINDEXED_PREFIX, ""))
                            .toList();
            if (scannedLines.equals(first.lines())) {
                referenceIndexErrorCount.incrementAndGet();
                return;
            }
        }
        compareOutcomes(query, location, first, second);
    }

    /** Returns whether both servers gave the same answer. */
    private boolean compareStep(Step step, String location) {
        return compareOutcomes(step, location, firstServer.executeStep(step), secondServer.executeStep(step));
    }

    private boolean compareOutcomes(Step step, String location, Outcome first, Outcome second) {
        requestCount.incrementAndGet();
        if (first.lines().equals(second.lines())) {
            refusalCount.addAndGet(first.isRefusal() ? 1 : 0);
            return true;
        }
        if (second.isServerFailure() && !first.isServerFailure()) {
            referenceFailureCount.incrementAndGet();
            return false;
        }
        differenceCount.incrementAndGet();
        output.println(location + " differs: " + step + formatOwnLines("< ", first, second)
                + formatOwnLines("> ", second, first));
        return false;
    }

    /** Omits the lines that {@code other} has at the same index. */
    private static String formatOwnLines(String prefix, Outcome outcome, Outcome other) {
        if (outcome.isError()) {
            return "\n" + prefix + outcome;
        }
        List<String> lines = outcome.lines();
        return IntStream.range(0, lines.size())
                .filter(index -> index >= other.lines().size()
                        || !lines.get(index).equals(other.lines().get(index)))
                .mapToObj(index -> "\n" + prefix + lines.get(index))
                .collect(Collectors.joining());
    }

    private static InetSocketAddress parseAddress(String text) {
        int colonIndex = text.lastIndexOf(':');
        return new InetSocketAddress(text.substring(0, colonIndex), Integer.parseInt(text.substring(colonIndex + 1)));
    }
}
