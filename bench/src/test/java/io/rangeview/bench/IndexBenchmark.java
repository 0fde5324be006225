package io.rangeview.bench;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import io.rangeview.bench.report.CpuMeter;
import io.rangeview.bench.workload.ParallelTasks;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** The program behind scripts/benchmark-indexes. Its load is an open loop, timed from the schedule, and it checks each lookup's answer. */
final class IndexBenchmark {
    private static final int ROWS_PER_DRIVER = 120;
    private static final int ROWS_PER_LOAD_THREAD = 1000;
    private static final int ADMIN_PORT = 7180;
    private static final String OTHER_COLUMNS = "x".repeat(250);

    private final CqlSession session;
    private final List<ProcessHandle> servers;
    private final int rowCount;
    private final int durationSeconds;
    private final Map<String, Statements> statementsByLayout = new HashMap<>();

    private record Statements(
            PreparedStatement move, PreparedStatement update, PreparedStatement lookup, PreparedStatement page) {}

    /** The latencies and failures of one kind of request. */
    private record Meter(Recorder latencyMicros, LongAdder failureCount) {
        Meter() {
            this(new Recorder(3), new LongAdder());
        }

        String formatResult() {
            Histogram histogram = latencyMicros.getIntervalHistogram();
            return "p50 %.1f ms, p99 %.1f ms, %d failed"
                    .formatted(
                            histogram.getValueAtPercentile(50) / 1e3,
                            histogram.getValueAtPercentile(99) / 1e3,
                            failureCount.sum());
        }
    }

    private IndexBenchmark(CqlSession session, String[] arguments) {
        this.session = session;
        this.servers = CpuMeter.findProcesses(
                Stream.of(arguments[1].split(",", -1)).map(Long::valueOf).toList());
        this.rowCount = Integer.parseInt(arguments[2]) / ROWS_PER_DRIVER * ROWS_PER_DRIVER;
        this.durationSeconds = Integer.parseInt(arguments[3]);
    }

    public static void main(String[] arguments) throws IOException {
        try (CqlSession session = CqlSession.builder()
                .addContactPoint(new InetSocketAddress(arguments[0], 9042))
                .withLocalDatacenter("datacenter1")
                .build()) {
            IndexBenchmark benchmark = new IndexBenchmark(session, arguments);
            benchmark.changeSchema("DROP KEYSPACE IF EXISTS index_benchmark");
            benchmark.changeSchema(
                    "CREATE KEYSPACE index_benchmark WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
            for (String step : List.of(arguments).subList(4, arguments.length)) {
                String[] fields = step.split(":", -1);
                benchmark.measureStep(
                        fields[0],
                        Integer.parseInt(fields[1]),
                        Integer.parseInt(fields[2]),
                        Integer.parseInt(fields[3]));
            }
        }
    }

    private void measureStep(String layout, int writeRate, int lookupRate, int pageRate) throws IOException {
        Statements statements = statementsByLayout.computeIfAbsent(layout, this::createTable);
        Meter writes = new Meter();
        Meter lookups = new Meter();
        Meter pages = new Meter();
        double oldMessageCount = countSentMessages();
        CpuMeter cpuMeter = new CpuMeter(servers);
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            executor.execute(() -> sendRequests(writeRate, writes, id -> sendWrite(statements, id)));
            executor.execute(() -> sendRequests(lookupRate, lookups, id -> checkIds(statements.lookup(), id, 1)));
            executor.execute(() -> sendRequests(
                    pageRate, pages, id -> checkIds(statements.page(), id / ROWS_PER_DRIVER, ROWS_PER_DRIVER)));
        }
        System.out.printf(
                "%s: %.2f cores, %.0f messages/s; %d writes/s: %s; %d lookups/s: %s; %d pages/s: %s%n",
                layout,
                cpuMeter.takeCpuTime().toMillis() / 1e3 / durationSeconds,
                (countSentMessages() - oldMessageCount) / durationSeconds,
                writeRate,
                writes.formatResult(),
                lookupRate,
                lookups.formatResult(),
                pageRate,
                pages.formatResult());
    }

    /** Writes change {@code depot} and {@code status}. The reads restrict the other two keys, so their answers are constant. */
    private Statements createTable(String layout) {
        String table = "index_benchmark.with_" + layout;
        changeSchema("CREATE TABLE " + table
                + " (id int PRIMARY KEY, tracking int, driver int, depot int, status int, other text)");
        for (String column : List.of("tracking", "driver", "depot")) {
            changeSchema(
                    switch (layout) {
                        case "view" ->
                            "CREATE MATERIALIZED VIEW %1$s_%2$s AS SELECT * FROM %1$s WHERE %2$s IS NOT NULL PRIMARY KEY (%2$s, id)"
                                    .formatted(table, column);
                        case "index" -> "CREATE INDEX ON %s (%s)".formatted(table, column);
                        case "stale_index" ->
                            "CREATE INDEX ON %s (%s) WITH OPTIONS = {'max_staleness': '8s'}".formatted(table, column);
                        default ->
                            throw new IllegalArgumentException(
                                    "layout must be view, index or stale_index, got " + layout);
                    });
        }
        while (session.execute(SimpleStatement.newInstance(
                                        "SELECT * FROM system_views.view_status WHERE state != 'READY'")
                                .setTimeout(Duration.ofMinutes(1)))
                        .one()
                != null) {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
        }
        PreparedStatement insert = session.prepare(
                "INSERT INTO " + table + " (id, tracking, driver, depot, status, other) VALUES (?, ?, ?, ?, 0, ?)");
        ParallelTasks.runTasks(
                Math.ceilDiv(rowCount, ROWS_PER_LOAD_THREAD),
                rowCount,
                id -> session.execute(insert.bind(id, id, id / ROWS_PER_DRIVER, id, OTHER_COLUMNS)
                        .setTimeout(Duration.ofMinutes(1))),
                _ -> {});
        Function<String, PreparedStatement> reads = column -> session.prepare("SELECT * FROM "
                + (layout.equals("view") ? table + "_" + column : table) + " WHERE " + column + " = ?");
        return new Statements(
                session.prepare("UPDATE " + table + " SET depot = ? WHERE id = ?"),
                session.prepare("UPDATE " + table + " SET status = ? WHERE id = ?"),
                reads.apply("tracking"),
                reads.apply("driver"));
    }

    private void sendRequests(int rate, Meter meter, IntConsumer request) {
        long startNanos = System.nanoTime();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (long count = 0; count < (long) rate * durationSeconds; count++) {
                long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(count) / rate;
                while (System.nanoTime() - dueNanos < 0) {
                    LockSupport.parkNanos(dueNanos - System.nanoTime());
                }
                executor.execute(() -> {
                    try {
                        request.accept(ThreadLocalRandom.current().nextInt(rowCount));
                        meter.latencyMicros().recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - dueNanos));
                    } catch (DriverException _) {
                        meter.failureCount().increment();
                    }
                });
            }
        }
    }

    private void sendWrite(Statements statements, int id) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        session.execute(
                (random.nextInt(3) == 0 ? statements.move() : statements.update()).bind(random.nextInt(rowCount), id));
    }

    private void checkIds(PreparedStatement query, int key, int rowsPerKey) {
        List<Integer> ids = session.execute(query.bind(key)).all().stream()
                .map(row -> row.getInt("id"))
                .sorted()
                .toList();
        if (!ids.equals(IntStream.range(key * rowsPerKey, (key + 1) * rowsPerKey)
                .boxed()
                .toList())) {
            System.err.println("wrong answer of " + query.getQuery() + " for " + key + ": " + ids);
            System.exit(1);
        }
    }

    private double countSentMessages() throws IOException {
        double messageCount = 0;
        for (Node node : session.getMetadata().getNodes().values()) {
            String host =
                    node.getBroadcastRpcAddress().orElseThrow().getAddress().getHostAddress();
            try (InputStream metrics = URI.create("http://" + host + ":" + ADMIN_PORT + "/metrics")
                    .toURL()
                    .openStream()) {
                messageCount += new String(metrics.readAllBytes(), StandardCharsets.UTF_8)
                        .lines()
                        .filter(line -> line.startsWith("rangeview_sent_messages_total"))
                        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                        .sum();
            }
        }
        return messageCount;
    }

    private void changeSchema(String statement) {
        session.execute(SimpleStatement.newInstance(statement).setTimeout(Duration.ofMinutes(1)));
    }
}
