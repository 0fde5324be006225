package io.rangeview.query.read;

import io.rangeview.coordinator.ViewCut;
import io.rangeview.coordinator.scan.ScanTable;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Failures;
import io.rangeview.request.RequestException;
import io.rangeview.request.RetainedCut;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.row.Hashes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes one attempt to read a page of a statement on a part of the token ring. All such statements of one scan read one cut of the whole view, which the
 * {@link ScanTable} names. If that is unusable, the page takes a new one, and has a warning unless the view has lost no key in between.
 */
final class SharedCutPager {
    private final CutScanner cuts;
    private final Execution execution;
    private final KeyRange keys;
    private final Function<PageSnapshots, CompletableFuture<ScannedPage>> scanner;

    private record CutPage(ScannedPage page, RetainedCut cut) {
        ScannedPage addCursor() {
            return page.end() == null ? page : page.withCursor(new CutCursor(cut, 0, RemovedRows.NONE));
        }
    }

    SharedCutPager(CutScanner ownCuts, Function<PageSnapshots, CompletableFuture<ScannedPage>> scanner) {
        this.execution = ownCuts.attempt().execution();
        this.cuts = new CutScanner(
                ownCuts.select(),
                ownCuts.attempt(),
                new TokenRangeKeys(
                        RowKeys.getTokenKeyRange(ownCuts.select().table.id(), Long.MIN_VALUE, Long.MAX_VALUE),
                        execution.database().getMetadata().getLayout()));
        this.keys = joinRanges(ownCuts.ranges());
        this.scanner = scanner;
    }

    /** Returns whether the statement can be one of several that together read all rows. No key has the minimum token. */
    static boolean isPartOfScan(CutScanner cuts) {
        if (!cuts.isTokenScan()
                || !cuts.isRequired()
                || cuts.select().limit.term() != null
                || !cuts.attempt().execution().database().supportsSharedCuts()) {
            return false;
        }
        KeyRange allKeys = RowKeys.getTokenKeyRange(cuts.select().table.id(), Long.MIN_VALUE + 1, Long.MAX_VALUE);
        return !joinRanges(cuts.ranges()).intersect(allKeys).equals(allKeys);
    }

    /** @param ownCutReader reads the page in a cut of the statement's own keys, which needs fewer nodes */
    CompletableFuture<ScannedPage> readFirstPage(Supplier<CompletableFuture<ScannedPage>> ownCutReader) {
        Supplier<CompletableFuture<ScannedPage>> fallback =
                () -> ownCutReader.get().thenApply(CutPager::addLostCutWarning);
        return sendRequest(null, null, false)
                .thenCompose(response -> response.isEmpty()
                        ? fallback.get()
                        : fallBackIfUnavailable(readAndReportPage(response.get().cut()), fallback));
    }

    CompletableFuture<ScannedPage> readLaterPage(CutCursor cursor) {
        return fallBackIfUnavailable(
                continueCut(cursor.cut()).thenApply(CutPage::addCursor),
                () -> CutPager.scanCurrentRows(execution, scanner));
    }

    /** A serial statement must see the writes since the previous one, so it cannot continue in its cut. */
    private CompletableFuture<ScannedPage> readAndReportPage(@Nullable RetainedCut foundCut) {
        return (foundCut == null || execution.options().isSerial() ? replaceCut(foundCut) : continueCut(foundCut))
                .thenCompose(result -> sendRequest(
                                foundCut, result.cut(), result.page().end() != null)
                        .thenCompose(response -> {
                            if (response.isEmpty()) {
                                return CompletableFuture.completedFuture(
                                        CutPager.addLostCutWarning(result.addCursor()));
                            }
                            RetainedCut concurrentCut = response.get().cut();
                            if (concurrentCut == null) {
                                return CompletableFuture.completedFuture(result.addCursor());
                            }
                            result.page().rows().releaseMemory();
                            return readAndReportPage(concurrentCut);
                        }));
    }

    private CompletableFuture<CutPage> continueCut(RetainedCut retainedCut) {
        ViewCut cut = cuts.findCut(retainedCut);
        return cut.resumeSnapshots()
                .thenCompose(_ -> scanner.apply(cuts.createSnapshots(cut)))
                .thenApply(page -> new CutPage(page, retainedCut))
                .exceptionallyCompose(failure -> CutPager.isCutUnusable(failure)
                        ? replaceCut(retainedCut)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<CutPage> replaceCut(@Nullable RetainedCut previousCut) {
        return cuts.runInNewCut(
                cut -> (previousCut == null ? CompletableFuture.completedFuture(true) : cut.hasAllKeysOf(previousCut))
                        .thenCompose(hasAllKeys -> scanner.apply(cuts.createSnapshots(cut))
                                .thenApply(page -> new CutPage(
                                        hasAllKeys ? page : CutPager.addLostCutWarning(page), cut.retainSnapshots()))),
                _ -> true);
    }

    /** Scans of one client that read other columns are told apart, so they can overlap. */
    private CompletableFuture<Optional<ScanTable.Response>> sendRequest(
            @Nullable RetainedCut foundCut, @Nullable RetainedCut usedCut, boolean hasMorePages) {
        List<Integer> columnIds =
                cuts.select().layout.getColumns().stream().map(Column::id).toList();
        long scanId = Hashes.combine(
                Hashes.combine(
                        execution.client().writerId(), cuts.select().table.id()),
                columnIds.hashCode());
        return execution
                .database()
                .sendScanRequest(new ScanTable.Request(scanId, keys, foundCut, usedCut, hasMorePages))
                .thenApply(response -> {
                    response.map(ScanTable.Response::unusedCut)
                            .ifPresent(cut -> cuts.findCut(cut).close());
                    return response;
                });
    }

    private static CompletableFuture<ScannedPage> fallBackIfUnavailable(
            CompletableFuture<ScannedPage> page, Supplier<CompletableFuture<ScannedPage>> fallback) {
        return page.exceptionallyCompose(failure -> Failures.hasKind(failure, RequestException.Kind.UNAVAILABLE)
                ? fallback.get()
                : CompletableFuture.failedFuture(failure));
    }

    private static KeyRange joinRanges(List<KeyRange> ranges) {
        return ranges.getFirst().withEnd(ranges.getLast().end());
    }
}
