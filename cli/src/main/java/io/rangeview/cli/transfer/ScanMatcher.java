package io.rangeview.cli.transfer;

import io.rangeview.cli.transfer.RowCursor.ScannedRow;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the rows of two scans of one token interval. Not thread-safe.
 *
 * <p>Invariant: every row of either scan is paired with an equal row, or its key goes to {@code mismatchHandler}. Rows of
 * equal token are paired by key, which needs no comparator for the clustering order.
 */
final class ScanMatcher {
    private static final int MAX_UNPAIRED_ROWS = 1000;

    private final RowDifferences differences;
    private final MismatchHandler mismatchHandler;
    private final Scan source;
    private final Scan target;

    interface MismatchHandler {
        void handleMismatch(List<ByteBuffer> key) throws InterruptedException;
    }

    private static final class Scan {
        final Supplier<@Nullable ScannedRow> cursor;
        final SequencedMap<List<ByteBuffer>, CellRow> unpairedRows = new LinkedHashMap<>();

        @Nullable
        ScannedRow head;

        Scan(Supplier<@Nullable ScannedRow> cursor) {
            this.cursor = cursor;
            this.head = cursor.get();
        }

        long getToken() {
            return head == null ? Long.MAX_VALUE : head.token();
        }

        boolean isAtToken(long token) {
            return head != null && head.token() == token;
        }

        boolean isBehind(Scan other) {
            return head != null && other.unpairedRows.containsKey(head.row().key());
        }
    }

    /** Each cursor supplies null after its last row. */
    ScanMatcher(
            Supplier<@Nullable ScannedRow> sourceCursor,
            Supplier<@Nullable ScannedRow> targetCursor,
            RowDifferences differences,
            MismatchHandler mismatchHandler) {
        this.differences = differences;
        this.mismatchHandler = mismatchHandler;
        this.source = new Scan(sourceCursor);
        this.target = new Scan(targetCursor);
    }

    void matchRows() throws InterruptedException {
        while (source.head != null || target.head != null) {
            long token = Math.min(source.getToken(), target.getToken());
            while (source.isAtToken(token) || target.isAtToken(token)) {
                if (source.isBehind(target)) {
                    pairHead(source, target, token);
                } else if (target.isBehind(source)) {
                    pairHead(target, source, token);
                } else {
                    pairHead(source, target, token);
                    pairHead(target, source, token);
                }
            }
            reportUnpairedRows(source, 0);
            reportUnpairedRows(target, 0);
        }
    }

    private void pairHead(Scan scan, Scan other, long token) throws InterruptedException {
        if (scan.head == null || !scan.isAtToken(token)) {
            return;
        }
        CellRow row = scan.head.row();
        scan.head = scan.cursor.get();
        CellRow otherRow = other.unpairedRows.remove(row.key());
        if (otherRow == null) {
            scan.unpairedRows.put(row.key(), row);
            reportUnpairedRows(scan, MAX_UNPAIRED_ROWS);
        } else if (!row.equals(otherRow)
                && !differences.findDifferentColumns(row, otherRow).isEmpty()) {
            mismatchHandler.handleMismatch(row.key());
        }
    }

    private void reportUnpairedRows(Scan scan, int retainedCount) throws InterruptedException {
        while (scan.unpairedRows.size() > retainedCount) {
            mismatchHandler.handleMismatch(scan.unpairedRows.pollFirstEntry().getKey());
        }
    }
}
