package io.rangeview.cli.drill;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.rangeview.cli.client.CqlSessions;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Moves shipments between depots, and reads the depot view. It checks every answer against the record. Thread-safe. */
final class DepotClient implements AutoCloseable {
    static final int PAGE_ROW_COUNT = 500;

    private static final int SCAN_PAGE_ROW_COUNT = 5_000;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final long RETRY_DELAY_MILLIS = 50;
    private static final int MAX_WRITE_ATTEMPTS = 200;
    private static final String PAGE_QUERY = "SELECT id, weight FROM hot.by_depot WHERE depot = ? AND id ";

    private final CqlSession writeSession;
    /** Its own connections, so that a page does not wait in the client behind a thousand writes. */
    private final CqlSession readSession;

    private final DepotRecord record;
    private final DepotStatistics statistics;
    private final PreparedStatement insert;
    private final PreparedStatement move;
    private final PreparedStatement ascendingPage;
    private final PreparedStatement descendingPage;
    private final PreparedStatement rowRead;

    /** Creates the table and its view. */
    DepotClient(
            List<InetSocketAddress> contactPoints, int bucketCount, DepotRecord record, DepotStatistics statistics) {
        this.record = record;
        this.statistics = statistics;
        this.writeSession = CqlSessions.openSession(contactPoints, null, REQUEST_TIMEOUT, null);
        this.readSession = CqlSessions.openSession(contactPoints, null, REQUEST_TIMEOUT, null);
        writeSession.execute(
                "CREATE KEYSPACE hot WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
        writeSession.execute("CREATE TABLE hot.shipments (id int PRIMARY KEY, depot int, weight int)");
        writeSession.execute("CREATE MATERIALIZED VIEW hot.by_depot AS SELECT * FROM hot.shipments"
                + " WHERE depot IS NOT NULL AND id IS NOT NULL PRIMARY KEY (depot, id) WITH buckets = " + bucketCount);
        this.insert = writeSession.prepare("INSERT INTO hot.shipments (depot, id, weight) VALUES (?, ?, ?)");
        this.move = writeSession.prepare("UPDATE hot.shipments SET depot = ? WHERE id = ?");
        this.ascendingPage = readSession.prepare(PAGE_QUERY + ">= ?");
        this.descendingPage = readSession.prepare(PAGE_QUERY + "<= ? ORDER BY id DESC");
        this.rowRead = readSession.prepare(PAGE_QUERY + "= ?");
    }

    CompletableFuture<Void> insertShipment(int id, int depot) {
        return sendWrite(insert.bind(depot, id, computeWeight(id)), 1);
    }

    CompletableFuture<Void> moveShipment(int id, int depot) {
        return sendWrite(move.bind(depot, id), 1);
    }

    boolean containsShipment(int depot, int id) {
        return readSession.execute(rowRead.bind(depot, id)).one() != null;
    }

    /** Reads one page from {@code fromId}, and records its latency under {@code name}. */
    void readPage(String name, int depot, int fromId, boolean isDescending) {
        readPages(name, depot, fromId, isDescending, PAGE_ROW_COUNT, 1);
    }

    /** Follows the paging state through the whole of {@code depot}, and returns the number of rows. */
    long readDepot(String name, int depot, boolean isDescending) {
        int fromId = isDescending ? record.getLastId(depot) : record.getFirstId(depot);
        return readPages(name, depot, fromId, isDescending, SCAN_PAGE_ROW_COUNT, Integer.MAX_VALUE);
    }

    /** Requires that a token scan of the view returns each shipment once, in its depot. Nothing may have moved for 10 s. */
    void checkTokenScan() {
        BitSet scannedIds = new BitSet();
        for (Row row : readSession.execute(SimpleStatement.newInstance("SELECT id, depot FROM hot.by_depot")
                .setPageSize(SCAN_PAGE_ROW_COUNT))) {
            int id = row.getInt(0);
            if (id >= record.getRowCount() || scannedIds.get(id) || row.getInt(1) != record.getDepot(id)) {
                statistics.recordViolation(
                        "the scan returned shipment " + id + " twice, or in the wrong depot " + row.getInt(1));
            }
            scannedIds.set(id);
        }
        if (scannedIds.nextClearBit(0) < record.getRowCount()) {
            statistics.recordViolation("the scan omitted shipment " + scannedIds.nextClearBit(0));
        }
    }

    @Override
    public void close() {
        writeSession.close();
        readSession.close();
    }

    private long readPages(
            String name, int depot, int firstId, boolean isDescending, int pageRowCount, int maxPageCount) {
        BoundStatement statement = (isDescending ? descendingPage : ascendingPage)
                .bind(depot, firstId)
                .setPageSize(pageRowCount);
        int step = isDescending ? -1 : 1;
        int endId = isDescending ? record.getFirstId(depot) : record.getLastId(depot);
        int fromId = firstId;
        long rowCount = 0;
        for (int pageCount = 0; pageCount < maxPageCount; pageCount++) {
            int startMillis = record.getNowMillis();
            long startNanos = System.nanoTime();
            ResultSet page = readSession.execute(statement);
            statistics.recordLatency(name, System.nanoTime() - startNanos);
            ByteBuffer pagingState = page.getExecutionInfo().getPagingState();
            int[] ids = decodeIds(page);
            rowCount += ids.length;
            int toId = pagingState == null
                    ? endId
                    : ids.length == 0 ? fromId - step : Math.clamp(ids[ids.length - 1], 0, record.getRowCount() - 1);
            statistics.recordViolation(record.checkPage(depot, ids, fromId, toId, step, startMillis));
            if (pagingState == null) {
                break;
            }
            fromId = toId + step;
            statement = statement.setPagingState(pagingState);
        }
        return rowCount;
    }

    private int[] decodeIds(ResultSet page) {
        int[] ids = new int[page.getAvailableWithoutFetching()];
        for (int index = 0; index < ids.length; index++) {
            Row row = requireNonNull(page.one());
            ids[index] = row.getInt(0);
            if (row.getInt(1) != computeWeight(ids[index])) {
                statistics.recordViolation("shipment " + ids[index] + " has the wrong weight " + row.getInt(1));
            }
        }
        return ids;
    }

    /** Repeats the write until it is acknowledged, so that the record never holds an unknown outcome. */
    private CompletableFuture<Void> sendWrite(BoundStatement statement, int attempt) {
        return writeSession
                .executeAsync(statement)
                .toCompletableFuture()
                .<Void>thenApply(_ -> null)
                .exceptionallyCompose(failure -> {
                    statistics.recordRetriedWrite();
                    return attempt == MAX_WRITE_ATTEMPTS
                            ? CompletableFuture.failedFuture(failure)
                            : CompletableFuture.completedFuture(statement)
                                    .thenComposeAsync(
                                            _ -> sendWrite(statement, attempt + 1),
                                            CompletableFuture.delayedExecutor(
                                                    RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS));
                });
    }

    private static int computeWeight(int id) {
        return id % 1_000;
    }
}
