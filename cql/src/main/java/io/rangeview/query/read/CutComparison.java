package io.rangeview.query.read;

import io.rangeview.coordinator.ViewCut;
import io.rangeview.request.RequestException;
import io.rangeview.schema.KeyRange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.agrona.collections.LongHashSet;

/**
 * Proves that a paged read can change from one cut to a newer one: no row is before the page boundary in one of them, and after it in the other. It
 * uses the first of these proofs that holds, and otherwise fails with {@code EXPIRED_PAGE}.
 *
 * <ol>
 *   <li>The replicas have the history of the selected partitions, and it passes a {@link KeyChangeCheck}.
 *   <li>The earlier keys have the cursor's digest in the new cut.
 *   <li>The previous cut is still retained. The rows that have entered the earlier keys were not among its later ones.
 * </ol>
 *
 * The rows that have left the earlier keys, in this or a former change of the cut, must not be among the later ones of the new cut. If the cursor
 * does not list them all, the last two proofs require that no row has entered the later keys.
 */
final class CutComparison {
    /** Bounds the memory of the third proof, and of the search for rows that have entered the later keys. */
    static final int MAX_EARLIER_ROW_COUNT = 250_000;

    /** Bounds the duration of each search among the later keys. */
    private static final int MAX_LATER_ROW_COUNT = 1_000_000;

    private static final int BYTES_PER_HASH = 3 * Long.BYTES;

    private final CutCursor cursor;
    private final ViewCut previousCut;
    private final ViewCut newCut;
    private final PartitionDigester digester;
    private final boolean hasDigest;
    private final List<KeyRange> earlierRanges;
    private final List<KeyRange> laterRanges;
    private final ScanMemory memory;
    private final KeyChangeCheck keyChangeCheck;

    /** The earlier rows of the new cut, and then only those that the previous cut lacks there. */
    private final LongHashSet arrivedRowHashes = new LongHashSet();

    private final LongHashSet departedRowHashes = new LongHashSet();
    private long rowDigest;

    /** The components of the {@link CutCursor} in the new cut. */
    record Result(long rowDigest, RemovedRows removedRows) {}

    CutComparison(CutScanner cuts, ScanPosition boundary, CutCursor cursor, ViewCut previousCut, ViewCut newCut) {
        List<KeyRange> ranges = cuts.ranges();
        this.cursor = cursor;
        this.previousCut = previousCut;
        this.newCut = newCut;
        this.digester = cuts.createDigester();
        this.hasDigest = !cuts.select().limitsPartitions();
        this.earlierRanges = boundary.listEarlierKeys(ranges);
        this.laterRanges = boundary.listLaterKeys(ranges);
        this.memory = new ScanMemory(cuts.attempt().execution().resultMemory());
        this.keyChangeCheck = new KeyChangeCheck(ranges, boundary, cursor, newCut);
        departedRowHashes.addAll(cursor.removedRows().rowIds());
    }

    CompletableFuture<Result> compareCuts() {
        return keyChangeCheck
                .checkChanges()
                .thenCompose(removedRows -> removedRows
                        .map(rows -> CompletableFuture.completedFuture(new Result(cursor.rowDigest(), rows)))
                        .orElseGet(this::compareRows));
    }

    private CompletableFuture<Result> compareRows() {
        return compareEarlierRows()
                .thenCompose(_ -> cursor.removedRows().isComplete()
                        ? checkLaterRows(newCut, departedRowHashes)
                        : checkNoLaterArrivals())
                .thenApply(_ -> new Result(
                        rowDigest,
                        cursor.removedRows()
                                .addRows(departedRowHashes, cursor.cut().getProvenMicros())))
                .whenComplete((_, _) -> memory.releaseBytes());
    }

    private CompletableFuture<Void> compareEarlierRows() {
        long maxRowCount = hasDigest ? Long.MAX_VALUE : MAX_EARLIER_ROW_COUNT;
        return digester.visitRowHashes(newCut, earlierRanges, maxRowCount, hash -> rowDigest += hash)
                .thenCompose(rowCount -> {
                    if (hasDigest && rowDigest == cursor.rowDigest()) {
                        return CompletableFuture.completedFuture(null);
                    }
                    requireProof(rowCount <= MAX_EARLIER_ROW_COUNT);
                    memory.addFilterBytes(rowCount * BYTES_PER_HASH);
                    return visitEarlierRows(newCut, arrivedRowHashes::add).thenCompose(_ -> compareWithPreviousCut());
                });
    }

    private CompletableFuture<Void> compareWithPreviousCut() {
        return visitEarlierRows(previousCut, this::addPreviousRow)
                .thenCompose(_ -> checkLaterRows(previousCut, arrivedRowHashes))
                .exceptionallyCompose(CutComparison::mapPreviousCutFailure);
    }

    /** Requires that each later row of the new cut is one of the previous cut, whose later rows include no removed one. */
    private CompletableFuture<Void> checkNoLaterArrivals() {
        LongHashSet rowHashes = new LongHashSet();
        return digester.visitRowHashes(newCut, laterRanges, MAX_EARLIER_ROW_COUNT, _ -> {})
                .thenCompose(rowCount -> {
                    requireProof(rowCount <= MAX_EARLIER_ROW_COUNT);
                    memory.addFilterBytes(rowCount * BYTES_PER_HASH);
                    return digester.visitRowHashes(newCut, laterRanges, Long.MAX_VALUE, rowHashes::add);
                })
                .thenCompose(
                        _ -> digester.visitRowHashes(previousCut, laterRanges, MAX_LATER_ROW_COUNT, rowHashes::remove)
                                .exceptionallyCompose(CutComparison::mapPreviousCutFailure))
                .thenAccept(_ -> requireProof(rowHashes.isEmpty()));
    }

    private static <T> CompletableFuture<T> mapPreviousCutFailure(Throwable failure) {
        return CompletableFuture.failedFuture(
                CutPager.isCutUnusable(failure) ? RequestException.createExpiredPage() : failure);
    }

    private CompletableFuture<Long> visitEarlierRows(ViewCut cut, LongConsumer visitor) {
        return digester.visitRowHashes(cut, earlierRanges, Long.MAX_VALUE, visitor);
    }

    private void addPreviousRow(long hash) {
        if (!arrivedRowHashes.remove(hash)) {
            departedRowHashes.add(hash);
            requireProof(departedRowHashes.size() <= MAX_EARLIER_ROW_COUNT);
        }
    }

    /** Requires that {@code cut} has none of {@code rowHashes} after the boundary. */
    private CompletableFuture<Void> checkLaterRows(ViewCut cut, LongHashSet rowHashes) {
        return digester.visitRowHashes(
                        cut,
                        rowHashes.isEmpty() ? List.of() : laterRanges,
                        MAX_LATER_ROW_COUNT,
                        hash -> requireProof(!rowHashes.contains(hash)))
                .thenAccept(rowCount -> requireProof(rowCount <= MAX_LATER_ROW_COUNT));
    }

    private static void requireProof(boolean isProven) {
        if (!isProven) {
            throw RequestException.createExpiredPage();
        }
    }
}
