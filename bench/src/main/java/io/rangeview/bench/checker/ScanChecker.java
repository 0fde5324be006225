package io.rangeview.bench.checker;

import io.rangeview.bench.history.ClientShare;
import io.rangeview.bench.history.ObservedRow;
import io.rangeview.bench.history.RowHistory;
import io.rangeview.bench.history.ShipmentColumn;
import io.rangeview.bench.history.ShipmentIds;
import io.rangeview.bench.history.ShipmentModel;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.history.WriteRecord;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Compares a whole table with the record while no write is in flight. {@link #checkRow} is thread-safe. */
public final class ScanChecker {
    private final WriteRecord record;
    private final @Nullable ShipmentView view;
    private final RowChecker rowChecker;
    private final int rowLimit;
    private final AtomicLongArray seenRowBits;
    private final LongAdder rowCount = new LongAdder();
    private final Map<Integer, ObservedRow> rowsWithFailedWrites = new ConcurrentHashMap<>();

    /** Creates a checker for a view, or for the base table if {@code view} is null. */
    public ScanChecker(WriteRecord record, ViolationCollector violations, @Nullable ShipmentView view) {
        this.record = record;
        this.view = view;
        this.rowChecker = new RowChecker(violations, view, "final scan");
        this.rowLimit = record.getRowLimit();
        this.seenRowBits = new AtomicLongArray(rowLimit / Long.SIZE + 1);
    }

    public long getRowCount() {
        return rowCount.sum();
    }

    public void checkRow(ObservedRow observed) {
        int row = ShipmentIds.getRow(observed.shipmentId());
        if (!record.getShare().ownsNumber(row)) {
            checkForeignManifest(row, observed);
            return;
        }
        rowCount.increment();
        RowHistory history = record.getCurrentHistory(row);
        rowChecker.checkPresentRow(history, observed);
        if (history.lastVersion() < 0) {
            return;
        }
        long bit = 1L << (row % Long.SIZE);
        if ((seenRowBits.getAndUpdate(row / Long.SIZE, bits -> bits | bit) & bit) != 0) {
            rowChecker.reportViolation(ViolationKind.DUPLICATE_ROW, observed.shipmentId(), "it was returned twice");
        }
        if (history.hasFailedWrite()) {
            rowsWithFailedWrites.put(row, observed.withoutManifest());
        }
    }

    /** Checks the rows that the completed scan did not return. */
    public void checkAbsentRows() {
        ClientShare share = record.getShare();
        for (int index = 0; index < share.countOwnedNumbers(rowLimit); index++) {
            int row = share.getNumber(index);
            if ((seenRowBits.get(row / Long.SIZE) & (1L << (row % Long.SIZE))) == 0) {
                RowHistory history = record.getCurrentHistory(row);
                int key = view == null ? 0 : history.findAcknowledgedKey(view, history.lastVersion());
                rowChecker.checkAbsentRow(history, key);
            }
        }
    }

    /**
     * Checks that this view resolved each write of unknown outcome as the base table did. The record accepts either
     * resolution, so only this comparison finds a disagreement.
     *
     * @param baseRowReader reads a base row again, to excuse a write that was applied after the base scan
     */
    public void compareWithBase(ScanChecker base, IntFunction<@Nullable ObservedRow> baseRowReader) {
        if (view == null) {
            throw new IllegalStateException("compareWithBase needs the scan of a view");
        }
        for (int row : record.getRowsWithUnknownWrites()) {
            ObservedRow baseRow = base.rowsWithFailedWrites.get(row);
            ObservedRow expected = baseRow != null && baseRow.getKey(view) != ShipmentModel.NO_KEY ? baseRow : null;
            ObservedRow actual = rowsWithFailedWrites.get(row);
            if (!haveEqualSmallColumns(expected, actual) && haveEqualSmallColumns(baseRow, baseRowReader.apply(row))) {
                String description = "the base table implies " + describeRow(expected, view) + ", the view has "
                        + describeRow(actual, view) + (expected != null && actual != null ? " and differs" : "");
                rowChecker.reportViolation(
                        ViolationKind.VIEW_DIFFERS_FROM_BASE, ShipmentIds.getShipmentId(row), description);
            }
        }
    }

    /** Only the insert writes a manifest, so any client can check it, and one client reads it for all. */
    private void checkForeignManifest(int row, ObservedRow observed) {
        ShipmentColumn manifest = ShipmentColumn.MANIFEST;
        if ((observed.getColumnMask() & manifest.getMask()) != 0
                && !record.getModel().matchesValue(manifest, row, 0, observed.getValue(manifest))) {
            rowChecker.reportViolation(
                    ViolationKind.UNWRITTEN_VALUE, observed.shipmentId(), "its manifest is not that of its insert");
        }
    }

    private static boolean haveEqualSmallColumns(@Nullable ObservedRow left, @Nullable ObservedRow right) {
        if (left == null || right == null) {
            return left == null && right == null;
        }
        int columnCount = ShipmentColumn.SMALL.size();
        return Arrays.equals(left.values(), 0, columnCount, right.values(), 0, columnCount);
    }

    private static String describeRow(@Nullable ObservedRow row, ShipmentView view) {
        return row == null ? "no row" : "a row under key " + row.getKey(view);
    }
}
