package io.rangeview.cli.drill;

import com.datastax.oss.driver.api.core.DriverException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;

/** The background load of a {@link HotPartitionDrill}: moves in an open loop, lag probes, and a reader per kind of page. */
final class DepotTraffic implements AutoCloseable {
    private static final int ORDINARY_DEPOT_COUNT = 200;
    private static final double HOT_MOVE_SHARE = 0.05;
    private static final int MAX_MOVES_IN_FLIGHT = 8_192;
    private static final long READ_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(DepotRecord.MAX_STALENESS_MILLIS);
    private static final int LAG_PER_POLL_DELAY = 8;

    private final DepotClient client;
    private final DepotRecord record;
    private final DepotStatistics statistics;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Semaphore movesInFlight = new Semaphore(MAX_MOVES_IN_FLIGHT);
    private final AtomicLong nextProbeNanos = new AtomicLong(System.nanoTime());
    private volatile boolean isStopped;

    DepotTraffic(DepotClient client, DepotRecord record, DepotStatistics statistics) {
        this.client = client;
        this.record = record;
        this.statistics = statistics;
    }

    /** Returns the destination of a move: the hot depot in 5% of the calls. */
    static int drawDepot() {
        return ThreadLocalRandom.current().nextDouble() < HOT_MOVE_SHARE ? DepotRecord.HOT_DEPOT : drawOrdinaryDepot();
    }

    void start(int movesPerSecond) {
        threads.execute(() -> sendMoves(movesPerSecond));
        startReaders(DepotStatistics.ORDINARY_PAGE, DepotTraffic::drawOrdinaryDepot, true);
        startReaders("page: hot depot", () -> DepotRecord.HOT_DEPOT, true);
        startReaders("page: hub, from its end", () -> DepotRecord.HUB, false);
    }

    /**
     * Moves a shipment unless it is moving already, and releases a permit of {@code permits} once that is acknowledged.
     * Some moves are followed until the view shows them.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
    void moveShipment(String name, int id, int depot, long scheduledNanos, Semaphore permits) {
        int oldDepot = record.getDepot(id);
        if (oldDepot == depot || !record.tryBeginMove(id, depot)) {
            permits.release();
            return;
        }
        client.moveShipment(id, depot).whenComplete((_, failure) -> {
            long nowNanos = System.nanoTime();
            statistics.recordLatency(name, nowNanos - scheduledNanos);
            long probeNanos = nextProbeNanos.get();
            if (failure != null) {
                statistics.recordViolation("a move failed: " + failure);
            } else if (nowNanos - probeNanos >= 0
                    && nextProbeNanos.compareAndSet(probeNanos, nowNanos + PROBE_INTERVAL_NANOS)) {
                threads.execute(() -> runRequest(() -> probeLag(id, oldDepot, depot, nowNanos)));
            } else {
                record.finishMove(id);
            }
            permits.release();
        });
    }

    /** Returns when every request has ended. */
    @Override
    public void close() {
        isStopped = true;
        movesInFlight.acquireUninterruptibly(MAX_MOVES_IN_FLIGHT);
        movesInFlight.release(MAX_MOVES_IN_FLIGHT);
        threads.close();
    }

    private static int drawOrdinaryDepot() {
        return DepotRecord.FIRST_ORDINARY_DEPOT + ThreadLocalRandom.current().nextInt(ORDINARY_DEPOT_COUNT);
    }

    private void sendMoves(int movesPerSecond) {
        long startNanos = System.nanoTime();
        for (long moveCount = 0; ; moveCount++) {
            long scheduledNanos = startNanos + (long) (moveCount * 1e9 / movesPerSecond);
            LockSupport.parkNanos(scheduledNanos - System.nanoTime());
            movesInFlight.acquireUninterruptibly();
            if (isStopped) {
                movesInFlight.release();
                return;
            }
            int id = ThreadLocalRandom.current().nextInt(record.getLastId(DepotRecord.HOT_DEPOT) + 1);
            moveShipment("move", id, drawDepot(), Math.min(scheduledNanos, System.nanoTime()), movesInFlight);
        }
    }

    /** A random start lies in the first half of the ids, so that the page is full. */
    private void startReaders(String name, IntSupplier depots, boolean isStartRandom) {
        for (boolean isDescending : new boolean[] {false, true}) {
            String fullName = name + (isDescending ? DepotStatistics.DESCENDING : DepotStatistics.ASCENDING);
            threads.execute(() -> {
                while (!isStopped) {
                    int depot = depots.getAsInt();
                    int idCount = record.getLastId(depot) - record.getFirstId(depot) + 1;
                    int offset = isStartRandom ? ThreadLocalRandom.current().nextInt(idCount / 2) : 0;
                    int fromId = isDescending ? record.getLastId(depot) - offset : record.getFirstId(depot) + offset;
                    runRequest(() -> client.readPage(fullName, depot, fromId, isDescending));
                    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(2 * READ_INTERVAL_NANOS));
                }
            });
        }
    }

    /** The shipment counts as moving until the probe ends, so that no other move can hide its result. */
    private void probeLag(int id, int oldDepot, int newDepot, long acknowledgementNanos) {
        while (!client.containsShipment(newDepot, id) || client.containsShipment(oldDepot, id)) {
            long lagNanos = System.nanoTime() - acknowledgementNanos;
            if (lagNanos > PROBE_TIMEOUT.toNanos()) {
                statistics.recordViolation("the move of shipment " + id + " was not visible after 10 s");
                break;
            }
            LockSupport.parkNanos(lagNanos / LAG_PER_POLL_DELAY);
        }
        statistics.recordLatency("view lag", System.nanoTime() - acknowledgementNanos);
        record.finishMove(id);
    }

    private void runRequest(Runnable request) {
        try {
            request.run();
        } catch (DriverException failure) {
            statistics.recordViolation("a read failed: " + failure);
        }
    }
}
