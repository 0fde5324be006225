package io.rangeview.backup.task;

import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ColumnMask;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.snapshot.RangeScan;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The rows of a snapshot that its change log names after an index, with only the large cells that have changed. It holds a
 * bounded number of keys, and reads the change log again for the higher ones.
 */
final class ChangedRows implements RowSource {

    private static final int MAX_KEY_COUNT = 100_000;

    private final RangeScan scan;
    private final long sinceIndex;
    private final NavigableMap<byte[], ColumnMask> changedRows = new TreeMap<>(Arrays::compareUnsigned);
    private byte[] lastKey = new byte[0];
    private boolean hasHigherKeys = true;

    ChangedRows(RangeScan scan, long sinceIndex) {
        this.scan = scan;
        this.sinceIndex = sinceIndex;
    }

    /** Visits the row changes after {@code sinceIndex}, and returns false if the change log lacks some. */
    static boolean visitChanges(ChangeLog changeLog, long sinceIndex, Consumer<RowChange> visitor) {
        return changeLog.visitEntries(sinceIndex, (_, changes) -> {
            changes.rowChanges().forEach(visitor);
            return true;
        });
    }

    @Override
    public boolean readRows(List<RowMutation> rows) {
        if (changedRows.isEmpty()) {
            hasHigherKeys = false;
            if (!visitChanges(scan.getChangeLog(), sinceIndex, this::addChange)) {
                throw new DriftException("the change log has a gap after index " + sinceIndex);
            }
        }
        long byteCount = 0;
        while (byteCount < INCREMENT_FILE_BYTES && !changedRows.isEmpty()) {
            Map.Entry<byte[], ColumnMask> change = changedRows.pollFirstEntry();
            lastKey = change.getKey();
            byte[] record = scan.getSnapshot().get(Family.ROWS, lastKey);
            ValueLoader loader = ValueLoader.forStoredRow(scan.getSnapshot(), lastKey);
            rows.add(change.getValue()
                    .createMutation(
                            lastKey, record, BaseRow.decodeLiveCells(record).cells(), List.of(), loader));
            byteCount += rows.getLast().getByteCount();
        }
        return hasHigherKeys || !changedRows.isEmpty();
    }

    private void addChange(RowChange change) {
        byte[] key = change.rowKey();
        boolean isStored = scan.getState().getSchema().getSchema().findTable(RowKeys.getTableId(key)) != null;
        if (isStored && Arrays.compareUnsigned(key, lastKey) > 0) {
            changedRows.merge(key, change.largeColumns(), ColumnMask::addColumns);
            if (changedRows.size() > MAX_KEY_COUNT) {
                changedRows.pollLastEntry();
                hasHigherKeys = true;
            }
        }
    }
}
