package io.rangeview.query.read;

import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Failures;
import io.rangeview.query.restriction.KeyRestrictions;
import io.rangeview.query.term.Scope;
import io.rangeview.request.KeyPlacement;
import io.rangeview.request.RequestException;
import io.rangeview.schema.KeyRange;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a base table or view as a list of key ranges, one page at a time. */
record StoredTableReader(CompiledSelect select) {
    CompletableFuture<QueryResult> readPage(Execution execution) {
        return PlacementPager.isRequired(select, execution)
                ? new PlacementPager(
                                select,
                                execution,
                                placement -> runAttempts(PageAttempt.createFirstAttempt(execution, placement)))
                        .readPage()
                : runAttempts(PageAttempt.createFirstAttempt(execution, null));
    }

    /** The restart loop of a page. */
    private CompletableFuture<QueryResult> runAttempts(PageAttempt attempt) {
        return startAttempt(attempt).exceptionallyCompose(failure -> {
            PageAttempt nextAttempt = attempt.findNextAttempt(failure);
            if (nextAttempt != null) {
                return runAttempts(nextAttempt);
            }
            return CompletableFuture.failedFuture(
                    Failures.getCause(failure) instanceof PageRestartException restart
                            ? Objects.requireNonNull(restart.getCause())
                            : failure);
        });
    }

    private CompletableFuture<QueryResult> startAttempt(PageAttempt attempt) {
        Execution execution = attempt.execution();
        byte[] encodedState = execution.options().pagingState();
        PagingState state = encodedState == null ? null : PagingState.decodeState(encodedState, select.table);
        if (state != null) {
            state.validateCursor(
                    select.table, execution.database().getMetadata().getLayout());
        }
        KeyRestrictions keys = select.restrictions.keys();
        // A paging state is a position among the selected keys, so all pages must select the same ones.
        AtomicLong keyTimeMicros = new AtomicLong(state == null ? 0 : state.keyTimeMicros());
        Scope scope =
                execution.scope().withGenerator(execution.scope().generator().withFixedTime(keyTimeMicros));
        if (!keys.hasPartitionKey()) {
            return scanRanges(attempt, state, keyTimeMicros, evaluateScanRanges(execution, scope));
        }
        List<List<KeyRange>> partitions = keys.evaluateRowRanges(scope, keys.evaluatePartitionKeys(scope));
        if (keys.hasTokenBounds()) {
            KeyRange tokenKeys = keys.evaluateTokenRange(scope);
            partitions = partitions.stream()
                    .filter(ranges -> !ranges.isEmpty()
                            && tokenKeys.contains(ranges.getFirst().start()))
                    .toList();
        }
        if (select.order.isReversed()) {
            partitions = partitions.stream().map(List::reversed).toList();
        }
        if (partitions.size() == 1) {
            return scanRanges(attempt, state, keyTimeMicros, partitions.getFirst());
        }
        List<KeyRange> ranges = partitions.stream().flatMap(List::stream).toList();
        return select.sortIndexes.length > 0
                ? sortPartitions(attempt, partitions, ranges)
                : scanRanges(attempt, state, keyTimeMicros, ranges);
    }

    private CompletableFuture<QueryResult> sortPartitions(
            PageAttempt attempt, List<List<KeyRange>> partitions, List<KeyRange> ranges) {
        Function<PageSnapshots, CompletableFuture<QueryResult>> sorter =
                snapshots -> new SortingReader(select, attempt, snapshots).readPartitions(partitions);
        CutScanner cutScanner = new CutScanner(select, attempt, ranges);
        return cutScanner.isRequired()
                ? cutScanner.scanCut(sorter)
                : sorter.apply(new PageSnapshots(attempt.execution().database()));
    }

    /** Splits the selected tokens at the boundaries of token ranges, so that the parts can be read concurrently. */
    private List<KeyRange> evaluateScanRanges(Execution execution, Scope scope) {
        return new TokenRangeKeys(
                select.restrictions.keys().evaluateTokenRange(scope),
                execution.database().getMetadata().getLayout());
    }

    private CompletableFuture<QueryResult> scanRanges(
            PageAttempt attempt, @Nullable PagingState clientState, AtomicLong keyTimeMicros, List<KeyRange> ranges) {
        Execution execution = attempt.execution();
        // An aggregate of all rows has one result row, so it is never paged.
        boolean isAggregate = select.grouping.kind() == Grouping.Kind.ALL_ROWS;
        QueryOptions options = isAggregate ? QueryOptions.DEFAULT : execution.options();
        PagingState state = isAggregate || ranges.isEmpty() ? null : clientState;
        long rowLimit = select.limit.evaluateLimit(execution.scope());
        long remainingRowCount = state == null ? rowLimit : state.getRemainingRowCount(rowLimit);
        boolean isPaged = options.pageSize() > 0;
        long pageRowLimit = isPaged ? Math.min(remainingRowCount, options.pageSize()) : remainingRowCount;
        boolean isReversed = select.order.isReversed();

        ScanPosition start = state == null ? null : state.getPosition(ranges, isReversed);
        PartitionProgress progress = state == null ? PartitionProgress.NONE : state.partition();

        CutScanner cutScanner = new CutScanner(select, attempt, ranges);
        boolean rereadsKeys = !cutScanner.isTokenScan() && (select.hasMutableClustering || cutScanner.isRequired());
        IndexedPageReader.PageScanner scanner = (snapshots, batch) -> {
            PageBuilder rows = new PageBuilder(select, execution, pageRowLimit, isPaged);
            rows.setDueNanos(attempt.computeDueNanos(rereadsKeys));
            RowScan scan = new RowScan(new RangeScanner.Source(select, attempt, snapshots), progress, rows);
            return scan.scanRanges(ranges, start, batch)
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            rows.releaseMemory();
                        }
                    })
                    .thenApply(end -> new ScannedPage(
                            rows,
                            rows.getRowCount() == remainingRowCount ? null : end.orElse(null),
                            scan.getPartitionProgress(),
                            null));
        };
        CompletableFuture<ScannedPage> scannedPage;
        Function<PageSnapshots, CompletableFuture<ScannedPage>> rangeScanner =
                snapshots -> scanner.scanPage(snapshots, null);
        boolean usesCut = state == null && cutScanner.isRequired();
        // The pages of an IN hash all their keys, which DISTINCT would skip.
        boolean pagesInCut = cutScanner.isTokenScan() || (!select.isDistinct && !isReversed);
        boolean sharesCut = SharedCutPager.isPartOfScan(cutScanner);
        if (select.table.isAggregateView()) {
            // A group never moves, so a page needs no cursor. But base rows move between the groups of one page.
            scannedPage = cutScanner.isRequired()
                    ? cutScanner.scanCut(rangeScanner)
                    : rangeScanner.apply(new PageSnapshots(execution.database()));
        } else if (sharesCut && state == null) {
            scannedPage = new SharedCutPager(cutScanner, rangeScanner)
                    .readFirstPage(() -> new CutPager(cutScanner, new ScanPosition(0, ranges.getFirst()), rangeScanner)
                            .readFirstPage());
        } else if (sharesCut && start != null && state != null && state.cursor() instanceof CutCursor cursor) {
            scannedPage = new SharedCutPager(cutScanner, rangeScanner).readLaterPage(cursor);
        } else if (usesCut && pagesInCut && isPaged) {
            scannedPage =
                    new CutPager(cutScanner, new ScanPosition(0, ranges.getFirst()), rangeScanner).readFirstPage();
        } else if (start != null
                && state != null
                && state.cursor() instanceof CutCursor cursor
                && pagesInCut
                && cutScanner.isRequired()) {
            scannedPage = new CutPager(cutScanner, start, rangeScanner).readLaterPage(cursor);
        } else if ((isPaged || state != null) && select.hasMutableClustering && !ranges.isEmpty()) {
            MovingRowPager pager =
                    new MovingRowPager(select, attempt, ranges, state, pageRowLimit < remainingRowCount, rangeScanner);
            scannedPage = usesCut ? readFirstPage(() -> cutScanner.scanCut(rangeScanner), pager) : pager.readPage();
            if (cutScanner.isTokenScan() && cutScanner.isRequired()) {
                // This scan has outlasted its cut, and is never told to start again.
                scannedPage = scannedPage.exceptionallyCompose(failure ->
                        attempt.verifiesEarlierRows() && Failures.hasKind(failure, RequestException.Kind.EXPIRED_PAGE)
                                ? CutPager.scanCurrentRows(execution, rangeScanner)
                                : CompletableFuture.failedFuture(failure));
            }
        } else if (usesCut) {
            scannedPage = cutScanner.scanCut(rangeScanner);
        } else if (select.restrictions.usesIndex() && !ranges.isEmpty()) {
            KeyRange keys = (start == null ? ranges.getFirst() : start.remainingKeys())
                    .withEnd(ranges.getLast().end());
            scannedPage = IndexedPageReader.readPage(select, execution, keys, pageRowLimit, scanner);
        } else {
            scannedPage = scanner.scanPage(new PageSnapshots(execution.database()), null);
        }

        return scannedPage.thenApply(
                page -> buildResult(page, rowLimit - remainingRowCount, attempt.placement(), keyTimeMicros.get()));
    }

    /**
     * The later pages of {@code pager} do not continue in a cut, so it reads the first of several pages again. A result of one page always comes from a cut, also if
     * it is {@code pager} that finds no further rows.
     */
    private static CompletableFuture<ScannedPage> readFirstPage(
            Supplier<CompletableFuture<ScannedPage>> cutReader, MovingRowPager pager) {
        return cutReader.get().thenCompose(cutPage -> {
            if (cutPage.end() == null) {
                return CompletableFuture.completedFuture(cutPage);
            }
            cutPage.rows().releaseMemory();
            return pager.readPage().thenCompose(page -> {
                if (page.end() != null) {
                    return CompletableFuture.completedFuture(page);
                }
                page.rows().releaseMemory();
                return readFirstPage(cutReader, pager);
            });
        });
    }

    private QueryResult buildResult(
            ScannedPage page, long earlierRowCount, @Nullable KeyPlacement placement, long keyTimeMicros) {
        PageBuilder rows = page.rows();
        ScanPosition end = page.end();
        try {
            return rows.buildResult(
                    end == null
                            ? null
                            : PagingState.createAt(
                                    end,
                                    select.order.isReversed(),
                                    earlierRowCount + rows.getRowCount(),
                                    page.partition(),
                                    placement,
                                    keyTimeMicros,
                                    page.cursor()));
        } finally {
            rows.releaseMemory();
        }
    }
}
