package io.rangeview.query.read;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.coordinator.Database;
import io.rangeview.coordinator.read.IndexCandidates;
import io.rangeview.coordinator.read.IndexLookup;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Failures;
import io.rangeview.query.restriction.IndexedFilter;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.schema.KeyRange;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a statement that has no partition key and an indexed filter. An index that cannot answer yet gives no partial
 * result, so the page may have to scan the table instead. Such a scan is abandoned as soon as the index answers.
 *
 * <pre>
 *                           the index is building             it is built
 * with ALLOW FILTERING      scan                              scan if the lookup is late or fails; few scans of a large table at once
 * without                   scan a small table, then wait     wait
 * </pre>
 */
final class IndexedPageReader {
    /** Leaves a scan most of a driver's timeout. */
    private static final long SCAN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final int MAX_SMALL_TABLE_ROWS = 50_000;
    private static final int MAX_SMALL_TABLE_BYTES = 16 << 20;
    private static final int MIN_BATCH_ENTRIES = 256;

    private final CompiledSelect select;
    private final Database database;
    private final FallbackScans scans;
    private final IndexLookup lookup;
    private final boolean isBuilding;
    private final KeyRange keys;
    private final int entryLimit;
    private final int partitionEntryLimit;
    private final PageScanner scanner;
    private final AtomicLong scannedRowCount = new AtomicLong();
    private final AtomicLong scannedBytes = new AtomicLong();
    private volatile CompletableFuture<IndexCandidates> candidates;

    /** Reads the page: from {@code batch} on, or without one from all rows. */
    interface PageScanner {
        CompletableFuture<ScannedPage> scanPage(PageSnapshots snapshots, IndexScanner.@Nullable Batch batch);
    }

    /** Ends a scan in favour of the index. */
    private static final class AbandonedScanException extends RuntimeException {
        private static final long serialVersionUID = 1;

        AbandonedScanException() {
            super(null, null, false, false);
        }
    }

    private IndexedPageReader(
            CompiledSelect select,
            Execution execution,
            List<IndexLookup.Restriction> restrictions,
            boolean isBuilding,
            KeyRange keys,
            long pageRowLimit,
            PageScanner scanner) {
        this.select = select;
        this.scans = Objects.requireNonNull(select.fallbackScans);
        this.database = execution.database();
        this.lookup = new IndexLookup(
                select.table, execution.schemaVersion(), restrictions, request -> readIndex(execution, request));
        this.isBuilding = isBuilding;
        this.keys = keys;
        // Of several indexes, all but the most selective are read in vain.
        this.entryLimit = restrictions.size() > 1
                ? MIN_BATCH_ENTRIES
                : 2 * Math.clamp(pageRowLimit, MIN_BATCH_ENTRIES / 2, IndexScanner.MAX_BATCH_ENTRIES / 2);
        // If each candidate is a result row, entryLimit entries fill the page, which ends before any scan.
        boolean fillsPage = restrictions.size() == 1
                && !select.allowsFiltering
                && select.grouping.kind() == Grouping.Kind.NONE
                && pageRowLimit <= entryLimit / 2;
        this.partitionEntryLimit = fillsPage ? entryLimit : IndexScanner.MAX_BATCH_ENTRIES;
        this.scanner = scanner;
        this.candidates = lookup.findCandidates(keys, entryLimit, partitionEntryLimit);
    }

    /** @param keys the statement's unread keys */
    static CompletableFuture<ScannedPage> readPage(
            CompiledSelect select, Execution execution, KeyRange keys, long pageRowLimit, PageScanner scanner) {
        ClusterMetadata metadata = execution.database().getMetadata();
        for (boolean isBuilding : new boolean[] {false, true}) {
            List<IndexLookup.Restriction> restrictions = IndexedFilter.bindFilters(
                    select.restrictions.indexedFilters().stream()
                            .filter(filter ->
                                    metadata.hasUnfinishedBuild(filter.index().id()) == isBuilding)
                            .toList(),
                    select.table,
                    execution.scope());
            if (!restrictions.isEmpty()) {
                return new IndexedPageReader(select, execution, restrictions, isBuilding, keys, pageRowLimit, scanner)
                        .startRead();
            }
        }
        return scanner.scanPage(new PageSnapshots(execution.database()), null);
    }

    private static CompletableFuture<ReadResult> readIndex(Execution execution, ReadRequest request) {
        return execution
                .database()
                .read((execution.options().isSerial() ? request.withSerial() : request)
                        .withSuspectedPause(execution.client().origin().suspectedPauseMicros()));
    }

    private CompletableFuture<ScannedPage> startRead() {
        if (!select.allowsFiltering) {
            return isBuilding ? scanSmallTable() : readCandidates();
        }
        if (isBuilding) {
            return scanTable(false);
        }
        CompletableFuture<Boolean> outcome = candidates.handle((_, failure) -> failure == null);
        database.scheduleTask(SCAN_DELAY_NANOS, () -> outcome.complete(false));
        return outcome.thenCompose(isAnswered -> isAnswered ? readCandidates() : replaceLateLookup());
    }

    private CompletableFuture<ScannedPage> replaceLateLookup() {
        return scans.tryStartFullScan()
                ? Failures.captureFailure(() -> scanTable(false)).whenComplete((_, _) -> scans.finishFullScan())
                : scanSmallTable();
    }

    private CompletableFuture<ScannedPage> scanSmallTable() {
        return scans.isTableLarge() ? readCandidates() : scanTable(true);
    }

    private CompletableFuture<ScannedPage> readCandidates() {
        return candidates.thenCompose(
                result -> scanner.scanPage(new PageSnapshots(database), new IndexScanner.Batch(lookup, keys, result)));
    }

    private CompletableFuture<ScannedPage> scanTable(boolean isLimited) {
        return scanner.scanPage(new PageSnapshots(database, request -> readScannedRows(request, isLimited)), null)
                .exceptionallyCompose(failure -> Failures.getCause(failure) instanceof AbandonedScanException
                                || Failures.hasKind(failure, RequestException.Kind.OVERLOADED)
                        ? readCandidates()
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<ReadResult> readScannedRows(ReadRequest request, boolean isLimited) {
        CompletableFuture<IndexCandidates> lastLookup = candidates;
        if (lastLookup.isCompletedExceptionally() && !Failures.isStaleSchema(lastLookup.exceptionNow())) {
            candidates = lookup.findCandidates(keys, entryLimit, partitionEntryLimit);
        }
        boolean isAboveLimit = isLimited
                && (scannedRowCount.get() > MAX_SMALL_TABLE_ROWS || scannedBytes.get() > MAX_SMALL_TABLE_BYTES);
        if (isAboveLimit) {
            scans.markTableLarge();
        }
        if (isAboveLimit || candidates.state() == Future.State.SUCCESS) {
            return CompletableFuture.failedFuture(new AbandonedScanException());
        }
        return database.read(request).thenApply(result -> {
            scannedRowCount.addAndGet(result.rowCount());
            scannedBytes.addAndGet(result.rows().length);
            return result;
        });
    }
}
