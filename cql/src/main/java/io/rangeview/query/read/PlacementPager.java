package io.rangeview.query.read;

import static java.util.Objects.requireNonNull;

import io.rangeview.query.api.QueryResult;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Failures;
import io.rangeview.request.KeyPlacement;
import io.rangeview.request.RequestException;
import io.rangeview.schema.Column;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** Chooses the {@link KeyPlacement} of one page of a view with nullable clustering columns. */
record PlacementPager(
        CompiledSelect select, Execution execution, Function<KeyPlacement, CompletableFuture<QueryResult>> reader) {

    /** A result that cannot have a second page reads each partition at one time anyway. */
    static boolean isRequired(CompiledSelect select, Execution execution) {
        return select.hasMutableClustering
                && select.grouping.kind() != Grouping.Kind.ALL_ROWS
                && (execution.options().pageSize() > 0 || execution.options().pagingState() != null)
                && select.table.clusteringKey().stream().anyMatch(Column::isNullableKey);
    }

    CompletableFuture<QueryResult> readPage() {
        byte[] state = execution.options().pagingState();
        if (state == null) {
            // A replica's time can be later than this node's. Then the page starts again if that matters to one of its
            // rows.
            return reader.apply(new KeyPlacement(getNowSeconds(), 0))
                    .exceptionallyCompose(failure ->
                            isExpired(failure) ? readAt(getNowSeconds()) : CompletableFuture.failedFuture(failure));
        }
        return readAt(PagingState.decodeState(state, select.table).placementSeconds())
                .exceptionallyCompose(failure ->
                        isExpired(failure) && !select.restrictions.keys().hasPartitionKey()
                                ? readAt(getNowSeconds()).thenApply(PlacementPager::addWarning)
                                : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<QueryResult> readAt(long seconds) {
        long maxStalenessMillis = requireNonNull(select.table.view()).maxStalenessMillis();
        return reader.apply(new KeyPlacement(seconds, TimeUnit.MILLISECONDS.toSeconds(maxStalenessMillis)));
    }

    /** Returns a positive time, also while the clock is not synchronized. */
    private long getNowSeconds() {
        long nowMicros = execution.database().findClusterTimeMicros().orElse(0);
        return Math.max(1, TimeUnit.MICROSECONDS.toSeconds(nowMicros));
    }

    private static boolean isExpired(Throwable failure) {
        return Failures.hasKind(failure, RequestException.Kind.EXPIRED_PAGE);
    }

    /** A scan is never told to start again. */
    private static QueryResult addWarning(QueryResult result) {
        QueryResult.Rows rows = (QueryResult.Rows) result;
        List<String> warnings = Stream.concat(rows.warnings().stream(), Stream.of(CutPager.LOST_CUT_WARNING))
                .distinct()
                .toList();
        return new QueryResult.Rows(rows.columns(), rows.rowCount(), rows.chunks(), rows.pagingState(), warnings);
    }
}
