package io.rangeview.bench.workload;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import io.rangeview.bench.checker.PageChecker;
import io.rangeview.bench.checker.RowChecker;
import io.rangeview.bench.history.CompletionLog;
import io.rangeview.bench.history.ObservedRow;
import io.rangeview.bench.history.PageQuery;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.report.RequestErrors;
import io.rangeview.bench.report.StatisticsCollector;
import io.rangeview.bench.report.StatisticsCollector.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends reads, checks every answer against the record, and counts the errors. Its futures never fail. */
public final class CheckedReader {
    /** How far a view may be behind an acknowledged write. */
    public static final Duration MAX_VIEW_STALENESS = Duration.ofSeconds(10);

    /** An answer that takes longer is counted as failed, because its part of the completion log may be gone. */
    static final Duration MAX_CHECKED_READ_DURATION = CompletionLog.RETENTION.minusSeconds(15);

    enum ViewReadKind {
        PAGE("page read"),
        LAG_PROBE("lag probe"),
        SERIAL("SERIAL read");

        private final String description;

        ViewReadKind(String description) {
            this.description = description;
        }

        /** Returns the time up to which a read that starts at {@code startNanos} must reflect acknowledged writes. */
        long computeCutoffNanos(long startNanos) {
            return this == SERIAL ? startNanos : startNanos - MAX_VIEW_STALENESS.toNanos();
        }
    }

    enum ReadResult {
        EMPTY,
        NOT_EMPTY,
        FAILED,
        /** Not sent, because reads are suspended. */
        SKIPPED
    }

    private final ShipmentClient client;
    private final RunState state;
    private final StatisticsCollector statistics;
    private final RowChecker baseChecker;
    private final Map<ViewReadKind, List<PageChecker>> pageCheckers = new EnumMap<>(ViewReadKind.class);

    CheckedReader(ShipmentClient client, RunState state) {
        this.client = client;
        this.state = state;
        this.statistics = state.getStatistics();
        this.baseChecker = new RowChecker(state.getViolations(), null, "base read");
        for (ViewReadKind kind : ViewReadKind.values()) {
            List<PageChecker> checkersByView = new ArrayList<>();
            for (ShipmentView view : ShipmentView.values()) {
                RowChecker rowChecker = new RowChecker(state.getViolations(), view, kind.description);
                checkersByView.add(new PageChecker(state.getRecord(), rowChecker));
            }
            pageCheckers.put(kind, checkersByView);
        }
    }

    CompletableFuture<ReadResult> readView(ViewReadKind kind, PageQuery query) {
        boolean isSerial = kind == ViewReadKind.SERIAL;
        boolean isBuilding = !state.isViewBuilt(query.view());
        long startNanos = System.nanoTime();
        PageChecker checker =
                Objects.requireNonNull(pageCheckers.get(kind)).get(query.view().ordinal());
        return executeRead(
                client.bindViewRead(query, isSerial ? ConsistencyLevel.SERIAL : ConsistencyLevel.LOCAL_QUORUM),
                kind.description,
                query.view(),
                isBuilding,
                rows -> {
                    state.getHistoryWriter().recordPage(startNanos, kind, isBuilding, query, rows);
                    checker.checkPage(query, rows, kind.computeCutoffNanos(startNanos));
                });
    }

    CompletableFuture<ReadResult> readBaseRow(int row) {
        long cutoffNanos = System.nanoTime();
        return executeRead(client.bindBaseRowRead(row), "base read", null, false, rows -> {
            state.getHistoryWriter().recordBaseRead(cutoffNanos, row, rows);
            baseChecker.checkBaseRead(state.getRecord().getHistory(row, cutoffNanos), rows);
        });
    }

    private CompletableFuture<ReadResult> executeRead(
            BoundStatement statement,
            String requestKind,
            @Nullable ShipmentView view,
            boolean isBuilding,
            Consumer<List<ObservedRow>> checker) {
        if (!state.getReadGate().tryBeginRead()) {
            return CompletableFuture.completedFuture(ReadResult.SKIPPED);
        }
        long startNanos = System.nanoTime();
        return client.getSession()
                .executeAsync(statement)
                .thenCompose(page -> collectRows(page, new ArrayList<>(page.remaining())))
                .handle((rows, error) -> {
                    if (error != null) {
                        return countError(requestKind, view, isBuilding, RequestErrors.unwrapError(error));
                    }
                    if (System.nanoTime() - startNanos > MAX_CHECKED_READ_DURATION.toNanos()) {
                        return countError(requestKind, view, isBuilding, new TimeoutException());
                    }
                    checker.accept(rows);
                    statistics.addCount(Counter.CHECKED_READS, 1);
                    statistics.addCount(Counter.CHECKED_ROWS, rows.size());
                    return rows.isEmpty() ? ReadResult.EMPTY : ReadResult.NOT_EMPTY;
                })
                .exceptionally(failure -> {
                    state.recordClientFailure(RequestErrors.unwrapError(failure));
                    return ReadResult.FAILED;
                })
                .whenComplete((_, _) -> state.getReadGate().endRead())
                .toCompletableFuture();
    }

    private CompletionStage<List<ObservedRow>> collectRows(AsyncResultSet page, List<ObservedRow> rows) {
        if (!page.getExecutionInfo().getErrors().isEmpty()) {
            statistics.addCount(Counter.RETRIED_REQUESTS, 1);
        }
        for (Row row : page.currentPage()) {
            rows.add(ObservedRow.fromDriverRow(row));
        }
        if (page.hasMorePages()) {
            return page.fetchNextPage().thenCompose(nextPage -> collectRows(nextPage, rows));
        }
        return CompletableFuture.completedFuture(rows);
    }

    private ReadResult countError(
            String requestKind, @Nullable ShipmentView view, boolean isBuilding, Throwable error) {
        state.getHistoryWriter().recordReadError(view, isBuilding, error);
        if (isBuilding) {
            statistics.addCount(Counter.BUILDING_VIEW_REFUSALS, 1);
        } else {
            Counter counter = RequestErrors.isRefusal(error) ? Counter.REFUSED_READS : Counter.FAILED_READS;
            statistics.recordError(counter, requestKind, error);
        }
        return ReadResult.FAILED;
    }
}
