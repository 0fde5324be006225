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
 * Makes one attempt to read a page of a statement on a part of the token ring. All such statements read one cut of the whole view, which the
 * {@link ScanTable} offers. If that is unusable, the page takes a new one, and has a warning unless the view has lost no key in between.
 */
final class SharedCutPager {
    private final CutScanner cuts;
    private final Execution execution;
    private final KeyRange keys;
    private final Function<PageSnapshots, CompletableFuture<ScannedPage>> scanner;

    /** @param hasAllKeys whether the view has lost no key between the previous cut and {@code cut} */
    private record CutPage(ScannedPage page, RetainedCut cut, boolean hasAllKeys) {
        ScannedPage finishPage(boolean requiresWarning) {
            if (requiresWarning) {
                CutPager.addLostCutWarning(page);
            }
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
        if (!cuts.isTokenScan() || !cuts.isRequired()) {
            return false;
        }
        KeyRange keys = joinRanges(cuts.ranges());
        KeyRange allKeys = RowKeys.getTokenKeyRange(cuts.select().table.id(), Long.MIN_VALUE + 1, Long.MAX_VALUE);
        boolean isSingleToken = RowKeys.getToken(keys.end()) - RowKeys.getToken(keys.start()) == 1;
        return !isSingleToken && !keys.intersect(allKeys).equals(allKeys);
    }

    /** @param ownCutReader reads the page in a cut of the statement's own keys, which needs fewer nodes */
    CompletableFuture<ScannedPage> readFirstPage(Supplier<CompletableFuture<ScannedPage>> ownCutReader) {
        Supplier<CompletableFuture<ScannedPage>> fallback =
                () -> ownCutReader.get().thenApply(CutPager::addLostCutWarning);
        return sendRequest(null)
                .thenCompose(response -> response.map(ScanTable.Response::offer)
                        .map(offer -> fallBackIfUnavailable(readAndReportPage(offer), fallback))
                        .orElseGet(fallback));
    }

    CompletableFuture<ScannedPage> readLaterPage(CutCursor cursor) {
        return fallBackIfUnavailable(
                continueCut(cursor.cut()).thenApply(result -> result.finishPage(!result.hasAllKeys())),
                () -> CutPager.scanCurrentRows(execution, scanner));
    }

    private CompletableFuture<ScannedPage> readAndReportPage(ScanTable.Offer offer) {
        cuts.attempt().checkDeadline();
        return readPage(offer)
                .thenCompose(result -> sendRequest(createReport(offer, result)).thenCompose(response -> {
                    ScanTable.Offer nextOffer =
                            response.map(ScanTable.Response::offer).orElse(null);
                    if (nextOffer == null) {
                        return CompletableFuture.completedFuture(
                                result.finishPage(response.map(ScanTable.Response::requiresWarning)
                                        .orElse(true)));
                    }
                    result.page().rows().releaseMemory();
                    return readAndReportPage(nextOffer);
                }));
    }

    /** A serial statement must see the writes since the previous one, so it cannot continue in its cut. */
    private CompletableFuture<CutPage> readPage(ScanTable.Offer offer) {
        RetainedCut cut = offer.cut();
        if (cut == null || offer.isBalanced() || execution.options().isSerial()) {
            return replaceCut(cut);
        }
        return offer.isRefreshDue() ? refreshCut(cut) : continueCut(cut);
    }

    private ScanTable.Report createReport(ScanTable.Offer offer, CutPage result) {
        boolean hasMorePages = result.page().end() != null;
        boolean hasLimit = cuts.select().limit.term() != null;
        long rowLimit = cuts.select().limit.evaluateLimit(execution.scope());
        ScanTable.Statement statement = new ScanTable.Statement(
                execution.client().writerId(),
                RowKeys.getToken(keys.start()),
                RowKeys.getToken(keys.end()),
                hasLimit,
                hasLimit && (hasMorePages || result.page().rows().getRowCount() >= rowLimit));
        // Each concurrent serial statement begins a generation, so they would repeat each other's pages.
        boolean isRepeatable = !execution.options().isSerial() || offer.cut() == null || offer.isBalanced();
        return new ScanTable.Report(statement, offer, result.cut(), result.hasAllKeys(), hasMorePages, isRepeatable);
    }

    private CompletableFuture<CutPage> continueCut(RetainedCut retainedCut) {
        ViewCut cut = cuts.findCut(retainedCut);
        return cut.resumeSnapshots()
                .thenCompose(_ -> scanner.apply(cuts.createSnapshots(cut)))
                .thenApply(page -> new CutPage(page, retainedCut, true))
                .exceptionallyCompose(failure -> CutPager.isCutUnusable(failure)
                        ? replaceCut(retainedCut)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Reads a new cut if it has all keys of {@code previousCut}, and otherwise continues in that. */
    private CompletableFuture<CutPage> refreshCut(RetainedCut previousCut) {
        return cuts.runInNewCut(
                        cut -> cut.hasAllKeysOf(previousCut)
                                .thenCompose(hasAllKeys -> hasAllKeys
                                        ? scanNewCut(cut, true)
                                        : CompletableFuture.<CutPage>failedFuture(
                                                RequestException.createExpiredPage())),
                        _ -> true)
                .exceptionallyCompose(failure -> CutPager.isCutUnusable(failure)
                        ? continueCut(previousCut)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<CutPage> replaceCut(@Nullable RetainedCut previousCut) {
        return cuts.runInNewCut(
                cut -> (previousCut == null ? CompletableFuture.completedFuture(false) : cut.hasAllKeysOf(previousCut))
                        .thenCompose(hasAllKeys -> scanNewCut(cut, hasAllKeys)),
                _ -> true);
    }

    private CompletableFuture<CutPage> scanNewCut(ViewCut cut, boolean hasAllKeys) {
        return scanner.apply(cuts.createSnapshots(cut))
                .thenApply(page -> new CutPage(page, cut.retainSnapshots(), hasAllKeys));
    }

    /** Statements that read other columns belong to other scans, so they need not share a cut. */
    private CompletableFuture<Optional<ScanTable.Response>> sendRequest(ScanTable.@Nullable Report report) {
        int viewId = cuts.select().table.id();
        List<Integer> columnIds =
                cuts.select().layout.getColumns().stream().map(Column::id).toList();
        long scanId = Hashes.combine(viewId, columnIds.hashCode());
        return execution
                .database()
                .sendScanRequest(new ScanTable.Request(scanId, viewId, report))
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
