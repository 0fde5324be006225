import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Times the totals of one depot that has all rows. Arguments: a node's address, the row count, the seconds of each phase, and the rows' TTL. */
public class HotDepot {
    static final int SESSION_COUNT = 6;
    static final int IN_FLIGHT_PER_SESSION = 256;
    static final int STATUS_COUNT = 8;
    static final int READS_PER_SECOND = 200;
    static final List<CqlSession> SESSIONS = new ArrayList<>();
    static final LongAdder ERROR_COUNT = new LongAdder();
    static long rowCount;
    static int phaseSeconds;

    public static void main(String[] arguments) throws Exception {
        rowCount = Long.parseLong(arguments[1]);
        phaseSeconds = Integer.parseInt(arguments[2]);
        for (int index = 0; index < SESSION_COUNT; index++) {
            SESSIONS.add(openSession(arguments[0]));
        }
        CqlSession session = SESSIONS.getFirst();
        session.execute("CREATE KEYSPACE hot WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
        session.execute("CREATE TABLE hot.shipments (id bigint PRIMARY KEY, depot int, status int, weight int)"
                + " WITH default_time_to_live = " + arguments[3]);
        SESSIONS.forEach(CqlSession::refreshSchema);
        PreparedStatement insert = prepare("INSERT INTO hot.shipments (id, depot, status, weight) VALUES (?, 0, ?, 3)");
        PreparedStatement update = prepare("UPDATE hot.shipments SET status = ? WHERE id = ?");
        LongFunction<BoundStatement> move = _ -> update.bind(
                ThreadLocalRandom.current().nextInt(STATUS_COUNT),
                ThreadLocalRandom.current().nextLong(rowCount));

        System.out.printf("load %.0f/s; ", sendWrites(id -> insert.bind(id, (int) (id % STATUS_COUNT)), rowCount, 3600, 0));
        sendWrites(move, Long.MAX_VALUE, phaseSeconds, 0);
        double plainRate = sendWrites(move, Long.MAX_VALUE, phaseSeconds, 0);
        long startNanos = System.nanoTime();
        session.execute("CREATE MATERIALIZED VIEW hot.totals AS SELECT count(*) AS parcels, sum(weight) AS grams FROM hot.shipments"
                + " WHERE depot IS NOT NULL AND status IS NOT NULL GROUP BY depot, status PRIMARY KEY (depot, status)");
        PreparedStatement select = prepare("SELECT parcels, grams FROM hot.totals WHERE depot = 0");
        waitUntilReadable(select);
        System.out.printf("build %.1f s; ", (System.nanoTime() - startNanos) / 1e9);
        sendWrites(move, Long.MAX_VALUE, phaseSeconds, 0);
        measureReads(select, move, plainRate / 4, ConsistencyLevel.ONE, null);
        double rate = sendWrites(move, Long.MAX_VALUE, phaseSeconds, 0);
        System.out.printf("peak %.0f/s without the view, %.0f/s with it%n", plainRate, rate);
        Thread.sleep(3000);
        measureReads(select, move, rate / 2, ConsistencyLevel.ONE, "ONE");
        measureReads(select, move, rate / 2, ConsistencyLevel.SERIAL, "SERIAL");
        // The first peak was measured earlier, and so on less compiled code.
        session.execute("DROP MATERIALIZED VIEW hot.totals");
        sendWrites(move, Long.MAX_VALUE, 2, 0);
        System.out.printf("peak %.0f/s after dropping it%n", sendWrites(move, Long.MAX_VALUE, phaseSeconds, 0));
        System.exit(0);
    }

    static CqlSession openSession(String address) {
        return CqlSession.builder()
                .addContactPoint(new InetSocketAddress(address, 9042))
                .withConfigLoader(DriverConfigLoader.programmaticBuilder()
                        .withString(DefaultDriverOption.LOAD_BALANCING_POLICY_CLASS, "DcInferringLoadBalancingPolicy")
                        .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofSeconds(20))
                        .withInt(DefaultDriverOption.NETTY_IO_SIZE, 2)
                        .build())
                .build();
    }

    static PreparedStatement prepare(String text) {
        return SESSIONS.stream().map(session -> session.prepare(text)).toList().getFirst();
    }

    static void waitUntilReadable(PreparedStatement select) throws InterruptedException {
        while (true) {
            try {
                SESSIONS.getFirst().execute(select.bind());
                return;
            } catch (DriverException _) {
                Thread.sleep(100);
            }
        }
    }

    /** Returns the acknowledged writes a second. A {@code rate} of 0 selects a closed loop. A failed write is sent again. */
    static double sendWrites(LongFunction<BoundStatement> writes, long count, int seconds, double rate) throws InterruptedException {
        AtomicLong nextIndex = new AtomicLong();
        LongAdder doneCount = new LongAdder();
        long startNanos = System.nanoTime();
        IntFunction<Thread> starter = sessionIndex -> Thread.ofPlatform().start(() -> {
            Semaphore permits = new Semaphore(IN_FLIGHT_PER_SESSION);
            for (long index; (index = nextIndex.getAndIncrement()) < count && System.nanoTime() - startNanos < seconds * 1e9; ) {
                if (rate > 0) {
                    LockSupport.parkNanos(startNanos + (long) (index / rate * 1e9) - System.nanoTime());
                }
                permits.acquireUninterruptibly();
                sendWrite(SESSIONS.get(sessionIndex), writes.apply(index), () -> {
                    doneCount.increment();
                    permits.release();
                });
            }
            permits.acquireUninterruptibly(IN_FLIGHT_PER_SESSION);
        });
        for (Thread thread : IntStream.range(0, SESSION_COUNT).mapToObj(starter).toList()) {
            thread.join();
        }
        return doneCount.sum() / ((System.nanoTime() - startNanos) / 1e9);
    }

    static void sendWrite(CqlSession session, BoundStatement write, Runnable callback) {
        session.executeAsync(write).whenComplete((_, error) -> {
            if (error == null) {
                callback.run();
            } else {
                ERROR_COUNT.increment();
                sendWrite(session, write, callback);
            }
        });
    }

    /** Reads in an open loop beside the writes, and checks that each answer has every row once. A null {@code name} prints nothing. */
    static void measureReads(
            PreparedStatement select, LongFunction<BoundStatement> writes, double writeRate, ConsistencyLevel level, String name)
            throws InterruptedException {
        var latencies = new ConcurrentLinkedQueue<Long>();
        LongAdder wrongCount = new LongAdder();
        ERROR_COUNT.reset();
        Thread reader = Thread.ofPlatform().start(() -> {
            long startNanos = System.nanoTime();
            for (int index = 0; index < READS_PER_SECOND * phaseSeconds; index++) {
                long dueNanos = startNanos + index * 1_000_000_000L / READS_PER_SECOND;
                LockSupport.parkNanos(dueNanos - System.nanoTime());
                SESSIONS.getFirst().executeAsync(select.bind().setConsistencyLevel(level)).whenComplete((page, error) -> {
                    latencies.add(System.nanoTime() - dueNanos);
                    long parcels = 0;
                    long grams = 0;
                    for (Row row : error == null ? page.currentPage() : List.<Row>of()) {
                        parcels += row.getLong(0);
                        grams += row.getLong(1);
                    }
                    wrongCount.add(error == null && (parcels != rowCount || grams != 3 * rowCount) ? 1 : 0);
                    ERROR_COUNT.add(error == null ? 0 : 1);
                });
            }
        });
        double rate = sendWrites(writes, Long.MAX_VALUE, phaseSeconds, writeRate);
        reader.join();
        Thread.sleep(500);
        List<Long> sorted = latencies.stream().sorted().toList();
        if (name != null) {
            System.out.printf(
                    "%s at %.0f writes/s: %d reads, p50 %.1f ms, p99 %.1f ms, %d wrong, %d errors%n",
                    name, rate, sorted.size(), sorted.get(sorted.size() / 2) / 1e6, sorted.get(sorted.size() * 99 / 100) / 1e6,
                    wrongCount.sum(), ERROR_COUNT.sum());
        }
    }
}
