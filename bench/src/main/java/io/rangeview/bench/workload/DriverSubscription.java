package io.rangeview.bench.workload;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import io.rangeview.bench.checker.PageChecker;
import io.rangeview.bench.checker.RowChecker;
import io.rangeview.bench.history.ObservedRow;
import io.rangeview.bench.history.PageQuery;
import io.rangeview.bench.history.ShipmentColumn;
import io.rangeview.bench.history.ShipmentIds;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.report.RequestErrors;
import io.rangeview.bench.report.StatisticsCollector.Counter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Follows one driver's partition. At some of its ends it checks one page of its copy as the answer of a read. Its last end is at {@code SERIAL}, and
 * checks the whole copy. Thread-safe.
 */
final class DriverSubscription {
    private static final ShipmentView VIEW = ShipmentView.BY_DRIVER;
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
    private static final int KEY_INDEX = 2;
    private static final int ID_INDEX = 3;

    private final CqlSession session;
    private final PreparedStatement statement;
    private final RunState state;
    private final int key;
    private final PageChecker checker;
    private final NavigableMap<Long, ObservedRow> rowsById = new TreeMap<>();
    private final List<Probe> probes = new ArrayList<>();
    private final CompletableFuture<Boolean> firstEnd = new CompletableFuture<>();
    private final CompletableFuture<Boolean> lastEnd = new CompletableFuture<>();
    private String cursor = "snapshot";
    private boolean isAtEnd;
    private long checkNanos = System.nanoTime() - ThreadLocalRandom.current().nextLong(CHECK_INTERVAL.toNanos());
    private long queryCount;
    private long resetCount;
    private volatile boolean isStopRequested;

    private record Probe(long shipmentId, boolean expectsRow, CompletableFuture<Boolean> future) {}

    /** @param statement as {@link ShipmentSchema#formatSubscription} */
    DriverSubscription(CqlSession session, PreparedStatement statement, RunState state, int key) {
        this.session = session;
        this.statement = statement;
        this.state = state;
        this.key = key;
        this.checker = new PageChecker(state.getRecord(), new RowChecker(state.getViolations(), VIEW, "subscription"));
    }

    /** Completes at the first end. */
    CompletableFuture<Boolean> startQueries() {
        sendQuery();
        return firstEnd;
    }

    /** Completes after the last check. */
    CompletableFuture<Boolean> stopQueries() {
        isStopRequested = true;
        return lastEnd;
    }

    /** Completes at the first end at which the copy has {@code row}, or without {@code expectsRow} lacks it. */
    synchronized CompletableFuture<Boolean> waitForRow(int row, boolean expectsRow) {
        probes.add(new Probe(ShipmentIds.getShipmentId(row), expectsRow, new CompletableFuture<>()));
        CompletableFuture<Boolean> future = probes.getLast().future();
        finishProbes();
        return future;
    }

    synchronized long getQueryCount() {
        return queryCount;
    }

    /** Returns the resets after the first. */
    synchronized long countRepeatedResets() {
        return Math.max(0, resetCount - 1);
    }

    private synchronized void sendQuery() {
        var kind = isStopRequested ? CheckedReader.ViewReadKind.SERIAL : CheckedReader.ViewReadKind.PAGE;
        long startNanos = System.nanoTime();
        var _ = session.executeAsync(statement
                        .bind(key, cursor)
                        .setTimeout(QUERY_TIMEOUT)
                        .setConsistencyLevel(
                                kind == CheckedReader.ViewReadKind.SERIAL
                                        ? ConsistencyLevel.SERIAL
                                        : ConsistencyLevel.LOCAL_QUORUM))
                .handle((result, error) -> error == null ? handleResult(result, kind, startNanos) : handleError(error))
                .exceptionally(failure -> {
                    state.recordClientFailure(RequestErrors.unwrapError(failure));
                    firstEnd.complete(false);
                    return lastEnd.complete(false);
                });
    }

    private boolean handleError(Throwable wrappedError) {
        Throwable error = RequestErrors.unwrapError(wrappedError);
        Counter counter = RequestErrors.isRefusal(error) ? Counter.REFUSED_READS : Counter.FAILED_READS;
        state.getStatistics().recordError(counter, "subscription", error);
        if (!session.isClosed()) {
            CompletableFuture.delayedExecutor(RETRY_DELAY.toNanos(), TimeUnit.NANOSECONDS)
                    .execute(this::sendQuery);
        }
        return false;
    }

    private synchronized boolean handleResult(AsyncResultSet result, CheckedReader.ViewReadKind kind, long startNanos) {
        queryCount++;
        result.currentPage().forEach(this::applyChange);
        if (isAtEnd) {
            finishProbes();
            firstEnd.complete(true);
            if (kind == CheckedReader.ViewReadKind.SERIAL) {
                checkCopy(startNanos);
                return lastEnd.complete(true);
            }
            if (startNanos - checkNanos >= CHECK_INTERVAL.toNanos()) {
                checkNanos = startNanos;
                checkPage(drawFirstId(), kind.computeCutoffNanos(startNanos));
            }
        }
        sendQuery();
        return true;
    }

    private void applyChange(Row row) {
        String operation = Objects.requireNonNull(row.getString(0));
        isAtEnd = operation.equals("end");
        cursor = Objects.requireNonNullElse(row.getString(1), cursor);
        switch (operation) {
            case "reset" -> {
                resetCount++;
                rowsById.clear();
            }
            case "upsert" -> rowsById.put(row.getLong(ID_INDEX), convertRow(row));
            case "delete" -> rowsById.remove(row.getLong(ID_INDEX));
            case "end" -> {}
            default -> throw new IllegalStateException("a subscription has returned the operation " + operation);
        }
    }

    private static ObservedRow convertRow(Row row) {
        @Nullable ByteBuffer[] values = new ByteBuffer[ShipmentColumn.SMALL.size()];
        int valueIndex = ID_INDEX + 1;
        for (ShipmentColumn column : ShipmentColumn.SMALL) {
            values[column.ordinal()] =
                    row.getBytesUnsafe(column == ShipmentColumn.DRIVER_ID ? KEY_INDEX : valueIndex++);
        }
        return new ObservedRow(row.getLong(ID_INDEX), values);
    }

    private void finishProbes() {
        if (isAtEnd) {
            probes.removeIf(probe -> probe.future().isDone()
                    || (rowsById.containsKey(probe.shipmentId()) == probe.expectsRow()
                            && probe.future().complete(true)));
        }
    }

    private long drawFirstId() {
        return rowsById.size() <= VIEW.getPageRowLimit()
                ? 0
                : ThreadLocalRandom.current().nextLong(rowsById.lastKey() + 1);
    }

    private void checkCopy(long cutoffNanos) {
        List<ObservedRow> page = checkPage(0, cutoffNanos);
        while (page.size() == VIEW.getPageRowLimit() && page.getLast().shipmentId() < ShipmentIds.MAX_SHIPMENT_ID) {
            page = checkPage(page.getLast().shipmentId() + 1, cutoffNanos);
        }
    }

    private List<ObservedRow> checkPage(long firstId, long cutoffNanos) {
        List<ObservedRow> page = new ArrayList<>();
        for (ObservedRow row : rowsById.tailMap(firstId).values()) {
            if (page.size() == VIEW.getPageRowLimit()) {
                break;
            }
            page.add(row);
        }
        checker.checkPage(PageQuery.ofPage(VIEW, key, (int) firstId), page, cutoffNanos);
        state.getStatistics().addCount(Counter.CHECKED_READS, 1);
        state.getStatistics().addCount(Counter.CHECKED_ROWS, page.size());
        return page;
    }
}
