package io.rangeview.table.apply;

import static java.util.Objects.requireNonNull;

import io.rangeview.schema.Column;
import io.rangeview.table.changelog.SegmentChange;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.row.ViewFunction;
import java.util.Map;
import java.util.TreeMap;

/**
 * Bounds what the change log holds of the view keys that one row leaves. Views that are created after a row can repeat each of its values
 * in their keys. So beyond a limit, the log holds each value once instead, and a catch-up derives its view's key from them.
 */
final class RemovedKeyLimiter {
    private static final int MAX_LOGGED_KEY_BYTES = 1 << 20;

    private final BaseRow oldRow;
    private final ValueLoader loader;
    private Map<Integer, byte[]> valuesByColumnId = Map.of();

    private int loggedKeyBytes;

    RemovedKeyLimiter(BaseRow oldRow, ValueLoader loader) {
        this.oldRow = oldRow;
        this.loader = loader;
    }

    /** Returns {@code deletion}, a change of {@code view}, without its key if that exceeds the limit. */
    SegmentChange limitKey(ViewFunction view, SegmentChange deletion) {
        int keyBytes = requireNonNull(deletion.removedKey()).length;
        if (keyBytes <= MAX_LOGGED_KEY_BYTES - loggedKeyBytes) {
            loggedKeyBytes += keyBytes;
            return deletion;
        }
        valuesByColumnId = new TreeMap<>(valuesByColumnId);
        for (Column column : view.getView().getPrimaryKey()) {
            Cell cell = Cell.find(oldRow.cells(), column.id());
            if (cell != null && !cell.isTombstone()) {
                valuesByColumnId.computeIfAbsent(column.id(), _ -> loader.loadValue(cell));
            }
        }
        return deletion.withDerivedKey();
    }

    Map<Integer, byte[]> getOldKeyValues() {
        return valuesByColumnId;
    }
}
