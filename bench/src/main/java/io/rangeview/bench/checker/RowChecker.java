package io.rangeview.bench.checker;

import io.rangeview.bench.history.ObservedRow;
import io.rangeview.bench.history.RowHistory;
import io.rangeview.bench.history.ShipmentColumn;
import io.rangeview.bench.history.ShipmentIds;
import io.rangeview.bench.history.ShipmentModel;
import io.rangeview.bench.history.ShipmentView;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks one row that a read returned or omitted. A column may show the last required version that sets it, or any
 * later version that was not refused. Thread-safe.
 */
public final class RowChecker {
    private static final int MAX_PRINTED_BYTES = 16;

    private final ViolationCollector violations;
    private final @Nullable ShipmentView view;
    private final String readName;

    /**
     * Creates a checker for one kind of read.
     *
     * @param view null for the base table
     * @param readKind begins each violation's description
     */
    public RowChecker(ViolationCollector violations, @Nullable ShipmentView view, String readKind) {
        this.violations = violations;
        this.view = view;
        this.readName = readKind + " of " + ShipmentView.getTableNameOrBase(view);
    }

    /** Reports at most one violation for a row that was returned. */
    void checkPresentRow(RowHistory history, ObservedRow observed) {
        if (history.lastVersion() < 0) {
            reportViolation(ViolationKind.EXTRA_ROW, observed.shipmentId(), "it was never inserted");
        } else if (history.isRefused(0)) {
            reportViolation(ViolationKind.APPLIED_REFUSAL, observed.shipmentId(), "its insert was refused");
        } else if (history.isDeleteSent() && history.isRequired(history.lastVersion())) {
            ViolationKind kind = view == null ? ViolationKind.LOST_WRITE : ViolationKind.STALE_ROW;
            reportViolation(kind, observed.shipmentId(), "its delete was acknowledged");
        } else if (view != null && observed.getKey(view) == ShipmentModel.NO_KEY) {
            reportViolation(ViolationKind.EXTRA_ROW, observed.shipmentId(), "its view key is null or malformed");
        } else {
            // The key comes first, because a row under an old key usually has old values too.
            int keyMask = view == null ? 0 : ShipmentColumn.getKeyColumn(view).getMask();
            if (checkColumns(history, observed, keyMask)) {
                checkColumns(history, observed, observed.getColumnMask() & ~keyMask);
            }
        }
    }

    /** Checks a row that the read covered and did not return. {@code key} is ignored for the base table. */
    void checkAbsentRow(RowHistory history, int key) {
        if (view == null ? !history.mustExist() : !history.mustHaveKey(view, key)) {
            return;
        }
        long shipmentId = ShipmentIds.getShipmentId(history.row());
        if (history.isDeleteSent()) {
            reportViolation(ViolationKind.APPLIED_REFUSAL, shipmentId, "it is absent, but its delete was refused");
        } else if (view == null) {
            reportViolation(ViolationKind.LOST_WRITE, shipmentId, "it is absent, but its insert was acknowledged");
        } else {
            String description = "it is absent under key " + key + "; " + describeVersions(history);
            reportViolation(ViolationKind.MISSING_ROW, shipmentId, description);
        }
    }

    /** Checks the answer to a read of one base row. */
    public void checkBaseRead(RowHistory history, List<ObservedRow> rows) {
        int shipmentId = ShipmentIds.getShipmentId(history.row());
        if (rows.isEmpty()) {
            checkAbsentRow(history, ShipmentModel.NO_KEY);
        } else if (rows.size() > 1 || rows.getFirst().shipmentId() != shipmentId) {
            reportViolation(ViolationKind.MALFORMED_PAGE, shipmentId, "the answer has other rows");
        } else {
            checkPresentRow(history, rows.getFirst());
        }
    }

    void reportViolation(ViolationKind kind, long shipmentId, String description) {
        violations.reportViolation(kind, readName + ", shipment_id " + shipmentId + ": " + description);
    }

    private boolean checkColumns(RowHistory history, ObservedRow observed, int columnMask) {
        int unmatchedMask = columnMask;
        for (int version = history.lastVersion(); version >= 0 && unmatchedMask != 0; version--) {
            int candidateMask = history.getOperation(version).getColumnMask() & unmatchedMask;
            if (candidateMask == 0 || history.isRefused(version)) {
                continue;
            }
            for (; candidateMask != 0; candidateMask &= candidateMask - 1) {
                ShipmentColumn column = ShipmentColumn.ALL.get(Integer.numberOfTrailingZeros(candidateMask));
                if (history.model().matchesValue(column, history.row(), version, observed.getValue(column))) {
                    unmatchedMask &= ~column.getMask();
                } else if (version == 0 || history.isRequired(version)) {
                    reportWrongValue(history, observed, column, version);
                    return false;
                }
            }
        }
        return true;
    }

    private void reportWrongValue(RowHistory history, ObservedRow observed, ShipmentColumn column, int minVersion) {
        ByteBuffer value = observed.getValue(column);
        int version = findVersionOfValue(history, column, value);
        boolean isViewKey = view != null && column == ShipmentColumn.getKeyColumn(view);
        ViolationKind kind;
        if (version < 0) {
            kind = isViewKey ? ViolationKind.EXTRA_ROW : ViolationKind.UNWRITTEN_VALUE;
        } else if (history.isRefused(version)) {
            kind = ViolationKind.APPLIED_REFUSAL;
        } else if (view == null) {
            kind = ViolationKind.LOST_WRITE;
        } else {
            kind = isViewKey ? ViolationKind.STALE_ROW : ViolationKind.OLD_VALUE;
        }
        String description = "%s is %s (%s), expected %s (version %d) or later; %s"
                .formatted(
                        column.getCqlName(),
                        formatValue(value),
                        version < 0 ? "never written" : "version " + version,
                        formatValue(history.model().createValue(column, history.row(), minVersion)),
                        minVersion,
                        describeVersions(history));
        reportViolation(kind, observed.shipmentId(), description);
    }

    /** Returns the last version that wrote {@code value} to {@code column}, or -1. */
    public static int findVersionOfValue(RowHistory history, ShipmentColumn column, @Nullable ByteBuffer value) {
        for (int version = history.lastVersion(); version >= 0; version--) {
            if (history.getOperation(version).setsColumn(column)
                    && history.model().matchesValue(column, history.row(), version, value)) {
                return version;
            }
        }
        return -1;
    }

    private static String describeVersions(RowHistory history) {
        return "last version sent " + history.lastVersion() + ", last version due "
                + history.settledVersion().getAsInt();
    }

    private static String formatValue(@Nullable ByteBuffer value) {
        if (value == null) {
            return "null";
        }
        if (value.remaining() == Integer.BYTES) {
            return Integer.toString(value.getInt(value.position()));
        }
        byte[] prefix = new byte[Math.min(value.remaining(), MAX_PRINTED_BYTES)];
        value.get(value.position(), prefix);
        return "0x" + HexFormat.of().formatHex(prefix) + (prefix.length < value.remaining() ? "..." : "");
    }
}
