import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import io.rangeview.bench.report.CpuMeter;
import io.rangeview.bench.shape.CompilerMeter;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Times TTLs, batches, conditions, collections, many tables and many connections in closed loops, in the keyspace {@code
 * write_patterns}. It checks no answers. The arguments are a node's address, the servers' process ids, the seconds of each
 * measurement and optionally the names of the patterns; the lists have commas. See docs/benchmark.md.
 */
public class WritePatterns {
    private static final int PARTITION_COUNT = 20_000;
    private static final int DEPOT_COUNT = 250;
    private static final Duration INITIAL_WARM_UP_TIME = Duration.ofSeconds(20);
    private static final String NOTES = "x".repeat(200);
    private static final String UPDATE = "UPDATE %s SET depot = ?, notes = ? WHERE id = ? AND line = ?";
    private static final List<Pattern> PATTERNS = List.of(
            Pattern.ofUpdate("plain", UPDATE),
            Pattern.ofUpdate("ttl-day", UPDATE.replace("SET", "USING TTL 86400 SET")),
            Pattern.ofUpdate("ttl-2s", UPDATE.replace("SET", "USING TTL 2 SET")),
            Pattern.ofUpdate("conditional", UPDATE + " IF depot != -1"),
            Pattern.ofUpdate("map-entry", UPDATE.replace("depot = ?, notes = ?", "depot = ?, tags[1] = ?")),
            new Pattern("connections", UPDATE, 1, 300, 512, WritePatterns::bindRandomPartition),
            Pattern.ofBatch("unlogged-10", BatchType.UNLOGGED, 10, 64),
            Pattern.ofBatch("logged-2", BatchType.LOGGED, 2, 256),
            Pattern.ofBatch("logged-10", BatchType.LOGGED, 10, 64),
            new Pattern("partition-10", UPDATE, 1, 1, 64, WritePatterns::bindRowsOfPartition),
            Pattern.ofBatch("logged-1000", BatchType.LOGGED, 1000, 4),
            new Pattern("tables-40", UPDATE, 40, 1, 512, WritePatterns::bindRandomPartition));

    private record Pattern(
            String name,
            String update,
            int tableCount,
            int connectionsPerNode,
            int inFlightCount,
            Function<PreparedStatement, Statement<?>> requestFactory) {
        static Pattern ofUpdate(String name, String update) {
            return new Pattern(name, update, 1, 1, 512, WritePatterns::bindRandomPartition);
        }

        static Pattern ofBatch(String name, BatchType type, int partitionCount, int inFlightCount) {
            return new Pattern(name, UPDATE, 1, 1, inFlightCount, update -> BatchStatement.newInstance(type)
                    .addAll(Stream.generate(() -> bindRandomPartition(update))
                            .limit(partitionCount)
                            .toList()));
        }
    }

    public static void main(String[] arguments) throws InterruptedException {
        List<ProcessHandle> servers = CpuMeter.findProcesses(
                Stream.of(arguments[1].split(",")).map(Long::valueOf).toList());
        Duration runTime = Duration.ofSeconds(Long.parseLong(arguments[2]));
        Duration warmUpTime = INITIAL_WARM_UP_TIME;
        System.out.printf(
                "%-14s%8s%9s%8s%8s%8s%8s%n", "pattern", "ops/s", "CPU us", "p50 ms", "p99 ms", "JIT us", "failed");
        for (Pattern pattern : PATTERNS) {
            if (arguments.length > 3 && !List.of(arguments[3].split(",")).contains(pattern.name())) {
                continue;
            }
            try (CqlSession session = openSession(arguments[0], pattern.connectionsPerNode())) {
                List<PreparedStatement> updates = createTables(session, pattern);
                measureWrites(session, pattern, updates, warmUpTime, servers);
                System.out.println(measureWrites(session, pattern, updates, runTime, servers));
                warmUpTime = runTime;
            }
        }
    }

    private static CqlSession openSession(String host, int connectionsPerNode) {
        var configuration = DriverConfigLoader.programmaticBuilder()
                .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofSeconds(20))
                .withInt(DefaultDriverOption.CONNECTION_POOL_LOCAL_SIZE, connectionsPerNode)
                .withDuration(DefaultDriverOption.METADATA_SCHEMA_WINDOW, Duration.ofMillis(1))
                .withDuration(DefaultDriverOption.CONTROL_CONNECTION_AGREEMENT_INTERVAL, Duration.ofMillis(10))
                .withInt(DefaultDriverOption.NETTY_IO_SHUTDOWN_QUIET_PERIOD, 0)
                .withInt(DefaultDriverOption.NETTY_ADMIN_SHUTDOWN_QUIET_PERIOD, 0)
                .without(DefaultDriverOption.REQUEST_ID_GENERATOR_CLASS);
        return CqlSession.builder()
                .addContactPoint(new InetSocketAddress(host, 9042))
                .withLocalDatacenter("datacenter1")
                .withConfigLoader(configuration.build())
                .build();
    }

    /** Each table has one view, whose key every write changes. Returns the tables' prepared updates. */
    private static List<PreparedStatement> createTables(CqlSession session, Pattern pattern) {
        session.execute("DROP KEYSPACE IF EXISTS write_patterns");
        session.execute("CREATE KEYSPACE write_patterns"
                + " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
        return IntStream.range(0, pattern.tableCount())
                .mapToObj(tableIndex -> {
                    String table = "write_patterns.lines" + tableIndex;
                    session.execute("CREATE TABLE " + table
                            + " (id int, line int, depot int, notes text, tags map<int, text>, PRIMARY KEY (id, line))");
                    session.execute("CREATE MATERIALIZED VIEW " + table + "_by_depot AS SELECT * FROM " + table
                            + " WHERE depot IS NOT NULL AND id IS NOT NULL AND line IS NOT NULL"
                            + " PRIMARY KEY (depot, id, line)");
                    return session.prepare(pattern.update().formatted(table));
                })
                .toList();
    }

    private static BoundStatement bindRow(PreparedStatement update, int id, int line) {
        return update.bind(ThreadLocalRandom.current().nextInt(DEPOT_COUNT), NOTES, id, line);
    }

    private static BoundStatement bindRandomPartition(PreparedStatement update) {
        return bindRow(update, ThreadLocalRandom.current().nextInt(PARTITION_COUNT), 0);
    }

    private static Statement<?> bindRowsOfPartition(PreparedStatement update) {
        int id = ThreadLocalRandom.current().nextInt(PARTITION_COUNT / 10);
        return BatchStatement.newInstance(BatchType.LOGGED)
                .addAll(IntStream.range(0, 10)
                        .mapToObj(line -> bindRow(update, id, line))
                        .toList());
    }

    private static String measureWrites(
            CqlSession session,
            Pattern pattern,
            List<PreparedStatement> updates,
            Duration runTime,
            List<ProcessHandle> servers)
            throws InterruptedException {
        var permits = new Semaphore(pattern.inFlightCount());
        var latencyMicros = new Recorder(3);
        var failureCount = new LongAdder();
        var compilerMeter = new CompilerMeter(servers);
        var cpuMeter = new CpuMeter(servers);
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < runTime.toNanos()) {
            Statement<?> request = pattern.requestFactory()
                    .apply(updates.get(ThreadLocalRandom.current().nextInt(updates.size())));
            permits.acquire();
            long sendNanos = System.nanoTime();
            session.executeAsync(request).whenComplete((_, failure) -> {
                if (failure == null) {
                    latencyMicros.recordValue((System.nanoTime() - sendNanos) / 1000);
                } else {
                    failureCount.increment();
                }
                permits.release();
            });
        }
        permits.acquire(pattern.inFlightCount());
        Histogram histogram = latencyMicros.getIntervalHistogram();
        return "%-14s%8.1f%9.0f%8.1f%8.1f%8.0f%8d"
                .formatted(
                        pattern.name(),
                        histogram.getTotalCount() * 1e9 / (System.nanoTime() - startNanos),
                        cpuMeter.takeCpuTime().toNanos() / 1e3 / histogram.getTotalCount(),
                        histogram.getValueAtPercentile(50) / 1e3,
                        histogram.getValueAtPercentile(99) / 1e3,
                        compilerMeter.measureCpuTime().toNanos() / 1e3 / histogram.getTotalCount(),
                        failureCount.sum());
    }
}
