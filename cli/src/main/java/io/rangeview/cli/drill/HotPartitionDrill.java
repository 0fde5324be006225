package io.rangeview.cli.drill;

import io.rangeview.cli.chaos.ChaosCluster;
import io.rangeview.cli.local.LocalNode;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Reads a view with one huge partition, the hub, and one that takes 5% of all moves. It then closes the hub, moving all
 * its shipments as fast as the cluster accepts them. Every page is checked, and no read may fail.
 */
public final class HotPartitionDrill {
    private static final int LOAD_CONCURRENCY = 1_024;
    private static final int ROWS_PER_PROGRESS_LINE = 1_000_000;

    private final ChaosCluster cluster;
    private final Options options;
    private final DrillReport report;
    private final DepotRecord record;
    private final DepotStatistics statistics = new DepotStatistics();

    /**
     * The size of a drill.
     *
     * @param ordinaryRowCount the shipments outside the hub, which move at {@code movesPerSecond} throughout
     * @param closureConcurrency the closure's writes in flight
     * @param phaseDuration of the measurements before and after the closure
     */
    public record Options(
            int hubRowCount,
            int ordinaryRowCount,
            int bucketCount,
            int movesPerSecond,
            int closureConcurrency,
            Duration phaseDuration) {}

    public HotPartitionDrill(ChaosCluster cluster, Options options, DrillReport report) {
        this.cluster = cluster;
        this.options = options;
        this.report = report;
        this.record = new DepotRecord(options.ordinaryRowCount(), options.hubRowCount());
    }

    public void runPhases() throws InterruptedException {
        List<InetSocketAddress> contactPoints =
                cluster.getNodes().stream().map(LocalNode::getCqlAddress).toList();
        try (var client = new DepotClient(contactPoints, options.bucketCount(), record, statistics)) {
            cluster.waitUntilSettled();
            loadRows(client);
            try (var traffic = new DepotTraffic(client, record, statistics)) {
                traffic.start(options.movesPerSecond());
                // The rows become subject to the check, and the read path gets compiled.
                Thread.sleep(DepotRecord.MAX_STALENESS_MILLIS);
                statistics.finishPhase("Warm-up", report);
                Thread.sleep(options.phaseDuration());
                statistics.finishPhase("Before the closure", report);
                readWholeDepot(client, DepotRecord.HUB);
                closeHub(traffic);
                Thread.sleep(options.phaseDuration());
            }
            statistics.finishPhase("After the closure", report);
            Thread.sleep(DepotRecord.MAX_STALENESS_MILLIS);
            readWholeDepot(client, DepotRecord.NEW_HUB);
            long startNanos = System.nanoTime();
            client.checkTokenScan();
            report.printResult("\nToken scan: " + formatRate(record.getRowCount(), startNanos));
        }
        report.printResult("Wrong answers and failed reads: " + statistics.getProblems());
        report.checkCondition(statistics.getProblems().isEmpty(), String.join("; ", statistics.getProblems()));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
    private void loadRows(DepotClient client) throws InterruptedException {
        long startNanos = System.nanoTime();
        Semaphore writesInFlight = new Semaphore(LOAD_CONCURRENCY);
        for (int id = 0; id < record.getRowCount(); id++) {
            int loadedId = id;
            int depot = id < options.ordinaryRowCount() ? DepotTraffic.drawDepot() : DepotRecord.HUB;
            writesInFlight.acquire();
            record.tryBeginMove(id, depot);
            client.insertShipment(id, depot).whenComplete((_, failure) -> {
                statistics.recordViolation(failure == null ? null : "an insert failed: " + failure);
                record.finishMove(loadedId);
                writesInFlight.release();
            });
            printProgress("Loaded", id + 1);
        }
        writesInFlight.acquire(LOAD_CONCURRENCY);
        statistics.finishPhase("Load: " + formatRate(record.getRowCount(), startNanos), report);
    }

    /** Ascending order is the worst for a reader who starts at the hub's first row, behind which all deletions lie. */
    private void closeHub(DepotTraffic traffic) throws InterruptedException {
        long startNanos = System.nanoTime();
        Semaphore movesInFlight = new Semaphore(options.closureConcurrency());
        for (int index = 0; index < options.hubRowCount(); index++) {
            movesInFlight.acquire();
            traffic.moveShipment(
                    "move of the closure",
                    options.ordinaryRowCount() + index,
                    DepotRecord.NEW_HUB,
                    System.nanoTime(),
                    movesInFlight);
            printProgress("Moved", index + 1);
        }
        movesInFlight.acquire(options.closureConcurrency());
        statistics.finishPhase("Closure: " + formatRate(options.hubRowCount(), startNanos), report);
    }

    private void readWholeDepot(DepotClient client, int depot) {
        String name = depot == DepotRecord.HUB ? "hub" : "new hub";
        long startNanos = System.nanoTime();
        long rowCount = client.readDepot("5,000 rows of the " + name + DepotStatistics.ASCENDING, depot, false)
                + client.readDepot("5,000 rows of the " + name + DepotStatistics.DESCENDING, depot, true);
        statistics.finishPhase(
                "Paging through the " + name + " in both directions: " + formatRate(rowCount, startNanos), report);
    }

    private void printProgress(String verb, int rowCount) {
        if (rowCount % ROWS_PER_PROGRESS_LINE == 0) {
            report.printProgress(verb + " " + rowCount + " rows");
        }
    }

    private static String formatRate(long rowCount, long startNanos) {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        return rowCount + " rows in " + Math.round(seconds) + " s, " + Math.round(rowCount / seconds) + " rows/s";
    }
}
