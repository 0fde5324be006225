import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BatchableStatement;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.internal.core.metadata.token.Murmur3Token;
import com.datastax.oss.driver.internal.core.metadata.token.Murmur3TokenFactory;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.slf4j.LoggerFactory;

/**
 * The client of restore_cluster.py. It checks no answers. With the property {@code cluster.directory}, it uses TLS and logs in.
 *
 * <pre>
 * HOST load ROW_COUNT PAYLOAD_BYTES VIEW_COUNT RANGE_COUNT HOT_PERCENT STEP_COUNT    prints and reads a line after each step
 * HOST update ROW_COUNT RATE    measures from the first line of standard input to its end
 * </pre>
 */
record UniformWorkload(CqlSession session, int rowCount) {
    /** A load of wide partitions is several times as fast. They have the clustering column {@code item}. */
    private static final int PARTITION_ROW_COUNT = Integer.getInteger("partition.rows", 1);

    private static final List<String> KEY_COLUMNS = PARTITION_ROW_COUNT == 1 ? List.of("id") : List.of("id", "item");
    private static final List<String> VIEW_COLUMNS = List.of("driver", "depot");
    private static final int ROWS_PER_VIEW_PARTITION = 200;
    private static final int MAX_BATCH_BYTES = 64 << 10;
    private static final int LOAD_THREAD_COUNT = 4;

    /** The window of one connection, {@code BulkWindow}, has room for only about two batches. */
    private static final int LOAD_CONNECTION_COUNT = 16;

    private static final int MAX_BATCH_PARTITION_ROW_COUNT = 128;
    private static final int MAX_CONCURRENT_BATCHES = 16;
    private static final int MAX_CONCURRENT_UPDATES = 1000;
    private static final int MAX_ATTEMPT_COUNT = 300;

    public static void main(String[] arguments) throws IOException {
        ((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME)).setLevel(Level.ERROR);
        DriverConfigLoader configuration = DriverConfigLoader.programmaticBuilder()
                .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofSeconds(10))
                .withBoolean(DefaultDriverOption.REQUEST_DEFAULT_IDEMPOTENCE, true)
                .withString(DefaultDriverOption.LOAD_BALANCING_POLICY_CLASS, "DcInferringLoadBalancingPolicy")
                .withInt(DefaultDriverOption.CONNECTION_POOL_LOCAL_SIZE, arguments[1].equals("load") ? LOAD_CONNECTION_COUNT : 1)
                .build();
        try (CqlSession session = createSessionBuilder()
                .addContactPoint(new InetSocketAddress(arguments[0], 9042))
                .withConfigLoader(configuration)
                .build()) {
            var workload = new UniformWorkload(session, Integer.parseInt(arguments[2]));
            if (arguments[1].equals("load")) {
                workload.createSchema(Integer.parseInt(arguments[4]));
                int stepRowCount = Math.ceilDiv(workload.rowCount, Integer.parseInt(arguments[7]));
                for (int startId = 0; startId < workload.rowCount; startId += stepRowCount) {
                    workload.loadRowsInParallel(
                            startId,
                            Math.min(workload.rowCount, startId + stepRowCount),
                            Integer.parseInt(arguments[3]),
                            Integer.parseInt(arguments[5]),
                            Integer.parseInt(arguments[6]));
                    IO.println();
                    IO.readln();
                }
            } else {
                workload.updateRows(Integer.parseInt(arguments[3]));
            }
        }
    }

    private static CqlSessionBuilder createSessionBuilder() throws IOException {
        String directory = System.getProperty("cluster.directory");
        if (directory == null) {
            return CqlSession.builder();
        }
        var context = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(Path.of(directory, "ca.crt").toFile())
                .build();
        return CqlSession.builder()
                .withSslContext(context.context())
                .withAuthCredentials("admin", Files.readString(Path.of(directory, "admin-password")).strip());
    }

    private void createSchema(int viewCount) {
        session.execute("CREATE KEYSPACE uniform WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
        String keyNames = joinKeyColumns("%s", ", ");
        session.execute("CREATE TABLE uniform.rows (%s, driver int, depot int, status int, payload blob, PRIMARY KEY (%s))"
                .formatted(joinKeyColumns("%s int", ", "), keyNames));
        String payloadColumn = Boolean.getBoolean("full.views") ? ", payload" : "";
        for (String column : VIEW_COLUMNS.subList(0, viewCount)) {
            session.execute(("CREATE MATERIALIZED VIEW uniform.by_%1$s AS SELECT %2$s, driver, depot, status%4$s FROM uniform.rows"
                            + " WHERE %1$s IS NOT NULL AND %3$s PRIMARY KEY (%1$s, %2$s)")
                    .formatted(column, keyNames, joinKeyColumns("%s IS NOT NULL", " AND "), payloadColumn));
        }
    }

    private static String joinKeyColumns(String format, String separator) {
        return String.join(separator, KEY_COLUMNS.stream().map(format::formatted).toList());
    }

    private static BoundStatement bindKey(BoundStatement statement, int rowIndex) {
        BoundStatement result = statement.setInt("id", rowIndex / PARTITION_ROW_COUNT);
        return PARTITION_ROW_COUNT == 1 ? result : result.setInt("item", rowIndex % PARTITION_ROW_COUNT);
    }

    /** One thread binds fewer small rows than a node stores. */
    private void loadRowsInParallel(int startId, int endId, int payloadBytes, int rangeCount, int hotPercent) {
        int threadRowCount = Math.ceilDiv(endId - startId, LOAD_THREAD_COUNT);
        CompletableFuture.allOf(IntStream.iterate(startId, id -> id < endId, id -> id + threadRowCount)
                        .mapToObj(id -> CompletableFuture.runAsync(
                                () -> loadRows(id, Math.min(endId, id + threadRowCount), payloadBytes, rangeCount, hotPercent),
                                Thread.ofPlatform()::start))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    /** Each batch has whole partitions of one range. */
    private void loadRows(int startId, int endId, int payloadBytes, int rangeCount, int hotPercent) {
        PreparedStatement insert = session.prepare("INSERT INTO uniform.rows (driver, depot, status, payload, %s) VALUES (?, ?, 0, ?, %s)"
                .formatted(joinKeyColumns("%s", ", "), joinKeyColumns(":%s", ", ")));
        int batchRowCount = Math.ceilDiv(MAX_BATCH_BYTES, 512 + payloadBytes);
        Map<Long, List<BatchableStatement<?>>> batchesByRange = new HashMap<>();
        Semaphore permits = new Semaphore(MAX_CONCURRENT_BATCHES);
        SplittableRandom random = new SplittableRandom();
        for (int id = startId; id < endId; id++) {
            byte[] payload = new byte[payloadBytes];
            random.nextBytes(payload);
            BoundStatement row = random.nextInt(100) < hotPercent
                    ? insert.bind(0, 0, ByteBuffer.wrap(payload))
                    : insert.bind(drawViewKey(random), drawViewKey(random), ByteBuffer.wrap(payload));
            row = bindKey(row, id);
            long token = ((Murmur3Token) new Murmur3TokenFactory().hash(row.getRoutingKey())).getValue();
            long range = Math.unsignedMultiplyHigh(token ^ Long.MIN_VALUE, rangeCount);
            batchesByRange.computeIfAbsent(range, _ -> new ArrayList<>()).add(row);
            if (batchesByRange.get(range).size() >= batchRowCount && (id + 1) % Math.min(PARTITION_ROW_COUNT, MAX_BATCH_PARTITION_ROW_COUNT) == 0) {
                startBatch(batchesByRange.remove(range), permits);
            }
        }
        batchesByRange.values().forEach(batch -> startBatch(batch, permits));
        permits.acquireUninterruptibly(MAX_CONCURRENT_BATCHES);
    }

    private void startBatch(List<BatchableStatement<?>> rows, Semaphore permits) {
        permits.acquireUninterruptibly();
        Thread.startVirtualThread(() -> {
            for (int attemptCount = 1; ; attemptCount++) {
                try {
                    session.execute(BatchStatement.newInstance(BatchType.UNLOGGED, rows));
                    permits.release();
                    return;
                } catch (DriverException failure) {
                    if (attemptCount == MAX_ATTEMPT_COUNT) {
                        System.err.println("A batch has failed " + attemptCount + " times: " + failure);
                        Runtime.getRuntime().halt(1);
                    }
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
                }
            }
        });
    }

    /** An open loop, timed from its schedule. A third of the updates change a view key. */
    private void updateRows(int rate) {
        List<PreparedStatement> updates = List.of("driver", "depot", "status", "status", "status", "status").stream()
                .map(column -> session.prepare("UPDATE uniform.rows SET " + column + " = ? WHERE " + joinKeyColumns("%s = ?", " AND ")))
                .toList();
        CompletableFuture<?> start = CompletableFuture.runAsync(IO::readln, Thread::startVirtualThread);
        CompletableFuture<?> end = start.thenRunAsync(IO::readln, Thread::startVirtualThread);
        var latencyNanos = new ConcurrentHistogram(3);
        LongAdder failureCount = new LongAdder();
        Semaphore permits = new Semaphore(MAX_CONCURRENT_UPDATES);
        SplittableRandom random = new SplittableRandom();
        long startNanos = System.nanoTime();
        for (long index = 0; !end.isDone(); index++) {
            long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(index) / rate;
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            permits.acquireUninterruptibly();
            boolean isMeasured = start.isDone();
            PreparedStatement update = updates.get(random.nextInt(updates.size()));
            session.executeAsync(bindKey(update.bind(drawViewKey(random)), random.nextInt(rowCount)))
                    .whenComplete((_, failure) -> {
                        if (isMeasured) {
                            latencyNanos.recordValue(Math.max(0, System.nanoTime() - dueNanos));
                            failureCount.add(failure == null ? 0 : 1);
                        }
                        permits.release();
                    });
        }
        permits.acquireUninterruptibly(MAX_CONCURRENT_UPDATES);
        System.out.printf(
                "%d of %d updates failed, p99 %.1f ms%n",
                failureCount.sum(), latencyNanos.getTotalCount(), latencyNanos.getValueAtPercentile(99) / 1e6);
    }

    private int drawViewKey(SplittableRandom random) {
        return random.nextInt(Math.ceilDiv(rowCount, ROWS_PER_VIEW_PARTITION));
    }
}
