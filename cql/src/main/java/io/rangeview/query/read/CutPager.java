package io.rangeview.query.read;

import io.rangeview.coordinator.ViewCut;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Failures;
import io.rangeview.query.read.PageRestartException.UnusablePreviousSnapshot;
import io.rangeview.request.RequestException;
import io.rangeview.request.RetainedCut;
import io.rangeview.schema.KeyRange;
import io.rangeview.table.read.ReferencingResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Makes one attempt to read a page of a token scan or of an {@code IN} on a view's partition key, so that all pages return each row that stays in the selected keys
 * once.
 *
 * <p>A page takes a new cut if a {@link KeyChangeCheck} allows that, and otherwise continues in the cut of the previous one. Once that is older than
 * {@code max_staleness} or lost, a new cut must pass a {@link CutComparison}.
 *
 * <p>Nearly every move crosses a boundary of a token scan, so a refusal would let no long scan of a busy view end. A scan therefore uses only the proofs that need no
 * rows and no memory reservation, and without one it continues outside any cut, with a warning. See journal/bugs/paging/row-moving-between-partitions.md.
 */
record CutPager(CutScanner cuts, ScanPosition start, Function<PageSnapshots, CompletableFuture<ScannedPage>> scanner) {

    /** A younger cut is about as fresh as a new one. */
    private static final long MIN_REFRESH_AGE_MICROS = 1_000_000;

    static final String LOST_CUT_WARNING =
            "The snapshots of this scan are lost or older than the view's max_staleness, so a row that moves"
                    + " between partitions can be missing or repeated; raise max_staleness, or scan the base table";

    CompletableFuture<ScannedPage> readFirstPage() {
        return scanNewCut(cut -> scanPage(cut, 0, RemovedRows.NONE, cut::retainSnapshots));
    }

    CompletableFuture<ScannedPage> readLaterPage(CutCursor cursor) {
        ViewCut previousCut = cuts.findCut(cursor.cut());
        if (cuts.attempt().verifiesEarlierRows()) {
            return replaceUnusableCut(previousCut, cursor)
                    .exceptionallyCompose(failure -> cuts.isTokenScan() && isCutUnusable(failure)
                            ? scanCurrentRows(cuts.attempt().execution(), scanner)
                                    .thenApply(page -> {
                                        previousCut.close();
                                        return page;
                                    })
                            : CompletableFuture.failedFuture(failure));
        }
        if (!isRefreshDue(cursor.cut())) {
            return continueCut(previousCut, cursor);
        }
        return replaceCut(previousCut, cut -> checkKeyChanges(cursor, cut))
                .exceptionallyCompose(failure -> isCutUnusable(failure)
                        ? continueCut(previousCut, cursor)
                        : CompletableFuture.failedFuture(failure));
    }

    /** The history of another replica counts within the clock margin only in a serial cut, so that is tried before a refusal. */
    private CompletableFuture<ScannedPage> replaceUnusableCut(ViewCut previousCut, CutCursor cursor) {
        return replaceCut(
                        previousCut,
                        cut -> cuts.isTokenScan()
                                ? checkKeyChanges(cursor, cut)
                                : new CutComparison(cuts, start, cursor, previousCut, cut).compareCuts())
                .exceptionallyCompose(failure -> {
                    if (!Failures.hasKind(failure, RequestException.Kind.EXPIRED_PAGE)
                            || cuts.attempt().execution().options().isSerial()) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    CutScanner serialCuts =
                            new CutScanner(cuts.select(), cuts.attempt().createSerialAttempt(), cuts.ranges());
                    return new CutPager(serialCuts, start, scanner)
                            .replaceCut(previousCut, cut -> checkKeyChanges(cursor, cut))
                            .exceptionallyCompose(serialFailure -> CompletableFuture.failedFuture(
                                    isCutUnusable(serialFailure) ? failure : serialFailure));
                });
    }

    /** The page has no cursor, so the later ones use no cut either. */
    static CompletableFuture<ScannedPage> scanCurrentRows(
            Execution execution, Function<PageSnapshots, CompletableFuture<ScannedPage>> scanner) {
        return scanner.apply(new PageSnapshots(execution.database())).thenApply(CutPager::addLostCutWarning);
    }

    static ScannedPage addLostCutWarning(ScannedPage page) {
        page.rows().addWarnings(List.of(LOST_CUT_WARNING));
        return page;
    }

    private boolean isRefreshDue(RetainedCut cut) {
        Execution execution = cuts.attempt().execution();
        return execution.options().isSerial()
                || execution.database().findClusterTimeMicros().orElse(0) - MIN_REFRESH_AGE_MICROS
                        >= cut.getOpenMicros();
    }

    private CompletableFuture<CutComparison.Result> checkKeyChanges(CutCursor cursor, ViewCut newCut) {
        KeyChangeCheck check = new KeyChangeCheck(cuts.ranges(), start, cursor, newCut);
        return (cuts.isTokenScan() ? check.checkShortLists() : check.checkChanges())
                .thenApply(removedRows -> new CutComparison.Result(
                        cursor.rowDigest(), removedRows.orElseThrow(RequestException::createExpiredPage)));
    }

    /** The cut outlasts a failed page, which the client may repeat. */
    private CompletableFuture<ScannedPage> continueCut(ViewCut cut, CutCursor cursor) {
        return cut.resumeSnapshots()
                .thenCompose(_ -> scanPage(cut, cursor.rowDigest(), cursor.removedRows(), cursor::cut))
                .whenComplete((page, failure) -> {
                    if (failure == null && page.end() == null) {
                        cut.close();
                    }
                })
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        isCutUnusable(failure)
                                ? new PageRestartException(new UnusablePreviousSnapshot(), Failures.getCause(failure))
                                : failure));
    }

    private CompletableFuture<ScannedPage> replaceCut(
            ViewCut previousCut, Function<ViewCut, CompletableFuture<CutComparison.Result>> comparator) {
        return scanNewCut(cut -> comparator
                        .apply(cut)
                        .thenCompose(result ->
                                scanPage(cut, result.rowDigest(), result.removedRows(), cut::retainSnapshots)))
                .thenApply(page -> {
                    previousCut.close();
                    return page;
                });
    }

    private CompletableFuture<ScannedPage> scanNewCut(Function<ViewCut, CompletableFuture<ScannedPage>> reader) {
        return cuts.runInNewCut(reader, page -> page.end() != null);
    }

    /** Returns whether {@code failure} is specific to the cut of an earlier page, so that a new one can succeed. */
    static boolean isCutUnusable(Throwable failure) {
        return Failures.getCause(failure) instanceof PageRestartException
                || Failures.hasKind(failure, RequestException.Kind.EXPIRED_PAGE)
                || Failures.hasKind(failure, RequestException.Kind.UNAVAILABLE)
                || Failures.hasKind(failure, RequestException.Kind.TIMEOUT)
                || Failures.hasKind(failure, RequestException.Kind.UNPROVEN_EXPIRY)
                || ReferencingResult.isKeyChangeFailure(Failures.getCause(failure));
    }

    private CompletableFuture<ScannedPage> scanPage(
            ViewCut cut, long earlierDigest, RemovedRows removedRows, Supplier<RetainedCut> retainer) {
        return scanner.apply(cuts.createSnapshots(cut)).thenCompose(page -> {
            ScanPosition end = page.end();
            if (end == null) {
                return CompletableFuture.completedFuture(page);
            }
            // PER PARTITION LIMIT skips any number of rows, so its pages have no digest. A token scan compares no rows.
            List<KeyRange> scannedRanges = cuts.isTokenScan() || cuts.select().limitsPartitions()
                    ? List.of()
                    : start.listKeysUpTo(end, cuts.ranges(), false);
            AtomicLong digest = new AtomicLong(earlierDigest);
            return cuts.createDigester()
                    .visitRowHashes(cut, scannedRanges, Long.MAX_VALUE, digest::addAndGet)
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            page.rows().releaseMemory();
                        }
                    })
                    .thenApply(_ -> page.withCursor(new CutCursor(retainer.get(), digest.get(), removedRows)));
        });
    }
}
