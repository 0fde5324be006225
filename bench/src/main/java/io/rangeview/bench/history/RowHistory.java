package io.rangeview.bench.history;

import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one row, as they constrain one read. Each version is <em>required</em> (acknowledged by the read's
 * cutoff), <em>refused</em>, or else optional (in flight, acknowledged later, or of unknown outcome).
 *
 * @param lastVersion the last version sent, or -1
 * @param settledVersion supplies the last version completed by the cutoff, or -1. It walks the completion log, which
 *     a row that shows its latest values does not need
 * @param failedWrites null if no write of this row has failed
 */
public record RowHistory(
        ShipmentModel model,
        int row,
        int lastVersion,
        IntSupplier settledVersion,
        @Nullable Map<WriteRecord.WriteId, WriteOutcome> failedWrites) {

    public boolean hasFailedWrite() {
        return failedWrites != null;
    }

    public Operation getOperation(int version) {
        return model.getOperation(row, version);
    }

    public boolean isRequired(int version) {
        return version <= settledVersion.getAsInt() && findFailure(version) == null;
    }

    public boolean isRefused(int version) {
        return findFailure(version) == WriteOutcome.REFUSED;
    }

    public boolean isDeleteSent() {
        return lastVersion > 0 && getOperation(lastVersion) == Operation.DELETE;
    }

    /** Returns the key set by the last required version up to {@code maxVersion}, or {@link ShipmentModel#NO_KEY}. */
    public int findAcknowledgedKey(ShipmentView view, int maxVersion) {
        ShipmentColumn keyColumn = ShipmentColumn.getKeyColumn(view);
        for (int version = maxVersion; version >= 0; version--) {
            if (getOperation(version).setsColumn(keyColumn) && isRequired(version)) {
                return model.getKey(view, row, version);
            }
        }
        return ShipmentModel.NO_KEY;
    }

    /** Returns whether the base table must have the row. */
    public boolean mustExist() {
        return isRequired(0) && (!isDeleteSent() || isRefused(lastVersion));
    }

    /** Returns whether every state that the read may see has the row under {@code key}. */
    public boolean mustHaveKey(ShipmentView view, int key) {
        if (key == ShipmentModel.NO_KEY || !mustExist()) {
            return false;
        }
        ShipmentColumn keyColumn = ShipmentColumn.getKeyColumn(view);
        for (int version = lastVersion; version >= 0; version--) {
            if (getOperation(version).setsColumn(keyColumn) && !isRefused(version)) {
                if (model.getKey(view, row, version) != key) {
                    return false;
                }
                if (isRequired(version)) {
                    break;
                }
            }
        }
        return true;
    }

    private @Nullable WriteOutcome findFailure(int version) {
        return failedWrites == null ? null : failedWrites.get(new WriteRecord.WriteId(row, version));
    }
}
