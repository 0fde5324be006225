package io.rangeview.bench.checker;

import io.rangeview.bench.history.ObservedRow;
import io.rangeview.bench.history.PageQuery;
import io.rangeview.bench.history.ShipmentIds;
import io.rangeview.bench.history.SortedIntSet;
import io.rangeview.bench.history.WriteRecord;
import java.util.List;

/** Checks one answer from a view: its order, each row in it, and each row that it covers but omits. Thread-safe. */
public final class PageChecker {
    /** Bounds the work on an answer that wrongly ends early in a large partition. */
    private static final int MAX_ABSENT_ROWS_CHECKED = 2_048;

    private final WriteRecord record;
    private final RowChecker rowChecker;

    public PageChecker(WriteRecord record, RowChecker rowChecker) {
        this.record = record;
        this.rowChecker = rowChecker;
    }

    /** Checks that {@code rows} reflect every write acknowledged by {@code cutoffNanos}. */
    public void checkPage(PageQuery query, List<ObservedRow> rows, long cutoffNanos) {
        for (ObservedRow row : rows) {
            int rowNumber = ShipmentIds.getRow(row.shipmentId());
            if (record.getShare().ownsNumber(rowNumber)) {
                rowChecker.checkPresentRow(record.getHistory(rowNumber, cutoffNanos), row);
            }
        }
        if (checkStructure(query, rows)) {
            checkAbsentRows(query, rows, cutoffNanos);
        }
    }

    private boolean checkStructure(PageQuery query, List<ObservedRow> rows) {
        long previousId = Long.MIN_VALUE;
        for (int index = 0; index < rows.size(); index++) {
            long shipmentId = rows.get(index).shipmentId();
            if (shipmentId == previousId) {
                rowChecker.reportViolation(ViolationKind.DUPLICATE_ROW, shipmentId, "repeated in " + query);
                return false;
            }
            if (shipmentId < previousId) {
                String description = "it follows shipment_id " + previousId + " in " + query;
                rowChecker.reportViolation(ViolationKind.MALFORMED_PAGE, shipmentId, description);
                return false;
            }
            if (index >= query.rowLimit()
                    || shipmentId < query.firstShipmentId()
                    || shipmentId > query.lastShipmentId()
                    || rows.get(index).getKey(query.view()) != query.key()) {
                rowChecker.reportViolation(ViolationKind.MALFORMED_PAGE, shipmentId, "excluded by " + query);
                return false;
            }
            previousId = shipmentId;
        }
        return true;
    }

    /**
     * A row that must have had the key throughout the read still has it as its last acknowledged key, so the record's
     * partition index lists every candidate.
     */
    private void checkAbsentRows(PageQuery query, List<ObservedRow> rows, long cutoffNanos) {
        boolean isFull = rows.size() == query.rowLimit();
        int lastCoveredId = isFull ? (int) rows.getLast().shipmentId() : query.lastShipmentId();
        int maxCount = query.isSingleRow() ? 1 : rows.size() + MAX_ABSENT_ROWS_CHECKED;
        SortedIntSet partition = record.getPartition(query.view(), query.key());
        int rowIndex = 0;
        for (int shipmentId : partition.copyRange(query.firstShipmentId(), lastCoveredId, maxCount)) {
            while (rowIndex < rows.size() && rows.get(rowIndex).shipmentId() < shipmentId) {
                rowIndex++;
            }
            if (rowIndex == rows.size() || rows.get(rowIndex).shipmentId() != shipmentId) {
                rowChecker.checkAbsentRow(record.getHistory(ShipmentIds.getRow(shipmentId), cutoffNanos), query.key());
            }
        }
    }
}
