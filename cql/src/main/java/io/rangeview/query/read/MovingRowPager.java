package io.rangeview.query.read;

import static java.util.Objects.requireNonNull;

import io.rangeview.coordinator.Database;
import io.rangeview.query.plan.Failures;
import io.rangeview.query.read.PageRestartException.UnretainedEnd;
import io.rangeview.query.read.PageRestartException.UnusablePreviousSnapshot;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RequestException;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ViewBuckets;
import io.rangeview.table.read.ReferencingResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes one attempt to read a page of a view whose rows can move within their partition, so that all pages return each row that stays in it once.
 *
 * <p>A page that ends within a partition leaves its snapshots open, and names them in a {@link PartitionCursor}. The replicas
 * decide where the next page {@linkplain SnapshotRetention#PAGE_START starts}. If they cannot, it starts in a new snapshot that has the
 * cursor's digest, or else the client must start again. See journal/design/paged-view-reads.md.
 */
final class MovingRowPager {

    private final CompiledSelect select;
    private final Database database;
    private final PartitionDigester digester;
    private final List<KeyRange> ranges;
    private final ScanPosition start;
    private final @Nullable PartitionCursor startCursor;
    private final boolean mayFollowFullPage;
    private final Function<PageSnapshots, CompletableFuture<ScannedPage>> scanner;
    private final PageAttempt attempt;

    /** @param mayFollowFullPage whether the statement's {@code LIMIT} allows more rows than the page size */
    MovingRowPager(
            CompiledSelect select,
            PageAttempt attempt,
            List<KeyRange> ranges,
            @Nullable PagingState state,
            boolean mayFollowFullPage,
            Function<PageSnapshots, CompletableFuture<ScannedPage>> scanner) {
        this.select = select;
        this.database = attempt.execution().database();
        this.digester = new PartitionDigester(attempt, select.table, requireNonNull(select.baseTable));
        this.ranges = ranges;
        this.start = state == null
                ? new ScanPosition(0, ranges.getFirst())
                : state.getPosition(ranges, select.order.isReversed());
        this.startCursor = state != null && state.cursor() instanceof PartitionCursor cursor ? cursor : null;
        this.mayFollowFullPage = mayFollowFullPage;
        this.scanner = scanner;
        this.attempt = attempt;
    }

    CompletableFuture<ScannedPage> readPage() {
        PartitionCursor cursor = startCursor;
        if (cursor == null) {
            return scanPage(List.of(), SnapshotRetention.ALWAYS);
        }
        CompletableFuture<ScannedPage> scan =
                attempt.verifiesEarlierRows() ? scanAfterEqualRows(cursor) : scanAfterPreviousPage(cursor);
        return scan.thenApply(page -> {
            releaseUnlessNamed(cursor.snapshotIds(), page);
            return page;
        });
    }

    private CompletableFuture<ScannedPage> scanAfterPreviousPage(PartitionCursor cursor) {
        return scanPage(cursor.snapshotIds(), SnapshotRetention.PAGE_START)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        isSnapshotUnusable(failure)
                                ? new PageRestartException(new UnusablePreviousSnapshot(), Failures.getCause(failure))
                                : failure));
    }

    /** A page that is not serial is repeated as a serial one after {@code UNPROVEN_EXPIRY}. */
    private boolean isSnapshotUnusable(Throwable failure) {
        return Failures.hasKind(failure, RequestException.Kind.EXPIRED_PAGE)
                || (attempt.execution().options().isSerial()
                        && Failures.hasKind(failure, RequestException.Kind.UNPROVEN_EXPIRY))
                || ReferencingResult.isKeyChangeFailure(Failures.getCause(failure));
    }

    private CompletableFuture<ScannedPage> scanAfterEqualRows(PartitionCursor cursor) {
        List<KeyRange> scannedRanges = listScannedRanges(new ScanPosition(0, ranges.getFirst()), start);
        return digester.addRanges(new PartitionCursor(List.of(), 0), scannedRanges, SnapshotRetention.ALWAYS)
                .thenCompose(current -> {
                    CompletableFuture<ScannedPage> result = current.rowDigest() == cursor.rowDigest()
                            ? scanPage(current.snapshotIds(), SnapshotRetention.ALWAYS)
                            : CompletableFuture.failedFuture(RequestException.createExpiredPage());
                    return result.whenComplete((page, _) -> releaseUnlessNamed(current.snapshotIds(), page));
                });
    }

    private CompletableFuture<ScannedPage> scanPage(List<SnapshotId> startIds, SnapshotRetention startRetention) {
        PageSnapshots snapshots = new PageSnapshots(database, startIds, startRetention, this::chooseRetention);
        return scanner.apply(snapshots)
                .thenCompose(page -> {
                    ScanPosition end = page.end();
                    List<KeyRange> scannedRanges =
                            end == null || isBetweenPartitions(end) ? List.of() : listScannedRanges(start, end);
                    if (end == null || scannedRanges.isEmpty()) {
                        return CompletableFuture.completedFuture(page);
                    }
                    if (!snapshots.getEndIds().isEmpty()) {
                        return addCursor(page, scannedRanges, snapshots.getEndIds());
                    }
                    page.rows().releaseMemory();
                    throw new PageRestartException(
                            new UnretainedEnd(scannedRanges.getLast()),
                            new IllegalStateException(
                                    "a page ended without a snapshot although all its reads retained one"));
                })
                .whenComplete((page, _) -> releaseUnlessNamed(
                        snapshots.getEndIds().stream()
                                .filter(id -> !startIds.contains(id))
                                .toList(),
                        page));
    }

    /**
     * A filter can end the page within a result that has no remaining keys. But reading ahead in all buckets would retain thousands of
     * snapshots, so such a page is repeated if it proves to need them.
     */
    private SnapshotRetention chooseRetention(ReadRequest request) {
        if (request.retention() == SnapshotRetention.IF_BELOW_ROW_LIMIT) {
            return mayFollowFullPage ? SnapshotRetention.IF_KEYS_REMAIN : request.retention();
        }
        boolean isAffordable = ViewBuckets.findBuckets(select.table) == null
                || getToken(ranges.getFirst()) == getToken(ranges.getLast());
        return (isAffordable && !select.isDistinct) || attempt.requiresSnapshot(request.keys())
                ? SnapshotRetention.ALWAYS
                : request.retention();
    }

    private CompletableFuture<ScannedPage> addCursor(
            ScannedPage page, List<KeyRange> scannedRanges, List<SnapshotId> endIds) {
        long earlierDigest =
                startCursor != null && getToken(start.remainingKeys()) == getToken(scannedRanges.getFirst())
                        ? startCursor.rowDigest()
                        : 0;

        return digester.addRanges(new PartitionCursor(endIds, earlierDigest), scannedRanges, SnapshotRetention.PAGE_END)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        page.rows().releaseMemory();
                    }
                })
                .exceptionallyCompose(
                        failure -> CompletableFuture.failedFuture(PageRestartException.wrapSnapshotLoss(failure)))
                .thenApply(page::withCursor);
    }

    /** A key within a partition has clustering bytes after the partition prefix and its tag. */
    private boolean isBetweenPartitions(ScanPosition position) {
        byte[] key = position.remainingKeys().start();
        return !select.order.isReversed()
                && (key.length <= RowKeys.TOKEN_PREFIX_BYTES
                        || key.length <= RowKeys.getPartitionPrefixLength(key) + 1);
    }

    /** Returns the selected keys between two positions that are in the partition of {@code to}. */
    private List<KeyRange> listScannedRanges(ScanPosition from, ScanPosition to) {
        KeyRange unreadKeys = to.remainingKeys();
        KeyRange tokenKeys = RowKeys.getTokenKeyRange(select.table.id(), getToken(unreadKeys), getToken(unreadKeys));
        return from.listKeysUpTo(to, ranges, select.order.isReversed()).stream()
                .map(keys -> keys.intersect(tokenKeys))
                .filter(keys -> !keys.isEmpty())
                .toList();
    }

    private void releaseUnlessNamed(List<SnapshotId> ids, @Nullable ScannedPage page) {
        PartitionCursor cursor = page != null && page.cursor() instanceof PartitionCursor named ? named : null;
        database.releaseSnapshots(ids.stream()
                .filter(id -> cursor == null || !cursor.snapshotIds().contains(id))
                .toList());
    }

    private static long getToken(KeyRange keys) {
        return RowKeys.getToken(keys.start());
    }
}
