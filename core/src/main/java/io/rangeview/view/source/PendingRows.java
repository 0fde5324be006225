package io.rangeview.view.source;

import io.rangeview.table.changelog.ColumnMask;
import io.rangeview.table.changelog.EntryChanges;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.changelog.SegmentChange;
import io.rangeview.view.stream.FeedPosition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The base rows whose changes one catching-up feed has not been sent, merged over all scanned change log entries, in the
 * order of their first unsent change.
 *
 * <p>Invariant: under each view key, the subscriber holds the state of one index from the feed's cursor to its
 * high-water mark. So it may hold a row under each key that the row left up to the initial high-water mark, and under
 * the key that the row had there, or when it was last sent. It never holds a key that the row entered later.
 *
 * <p>At {@code maxRowCount} no further row is added, but the scan goes on for those that are pending. The cursor then stops
 * before the first omitted change, and a new instance continues from there.
 */
final class PendingRows {
    private static final long NO_INDEX = Long.MAX_VALUE;

    private final int viewId;
    private final BitSet viewRanges;
    private final long initialHighWaterMark;
    private final int maxRowCount;
    private final SequencedMap<ByteBuffer, Row> rowsByKey = new LinkedHashMap<>();
    private long scannedIndex;
    private long firstOmittedIndex = NO_INDEX;

    /** The merged changes of one base row. */
    static final class Row {
        final byte[] baseKey;
        final long firstIndex;

        /** The view keys that the row has left, and under which the subscriber may hold it. */
        final List<byte[]> removedKeys = new ArrayList<>(0);

        /** The large cells that the subscriber may lack under the row's current view key. */
        ColumnMask largeColumns = ColumnMask.NONE;

        /** Whether the row is in the subscribed view ranges at the scanned index. */
        boolean isPresent;

        /** Whether the row has entered or left a key after the initial high-water mark. */
        private boolean hasChangedKey;

        private Row(byte[] baseKey, long firstIndex) {
            this.baseKey = baseKey;
            this.firstIndex = firstIndex;
        }
    }

    PendingRows(int viewId, BitSet viewRanges, FeedPosition position, int maxRowCount) {
        this.viewId = viewId;
        this.viewRanges = viewRanges;
        this.initialHighWaterMark = position.highWaterMark();
        this.maxRowCount = maxRowCount;
        this.scannedIndex = position.cursor();
    }

    long getScannedIndex() {
        return scannedIndex;
    }

    /** Returns the feed's cursor once all removed rows are sent. */
    long getCursor() {
        return isEmpty()
                ? Math.min(scannedIndex, firstOmittedIndex - 1)
                : rowsByKey.firstEntry().getValue().firstIndex - 1;
    }

    boolean isEmpty() {
        return rowsByKey.isEmpty();
    }

    /** Removes the row with the oldest unsent change. The caller must send its state at the scanned index. */
    Row removeFirstRow() {
        return rowsByKey.pollFirstEntry().getValue();
    }

    /** Merges the entry at {@code index}, which must follow the scanned index. */
    void addEntry(long index, EntryChanges changes) {
        scannedIndex = index;
        if (firstOmittedIndex == NO_INDEX && rowsByKey.size() >= maxRowCount) {
            firstOmittedIndex = index;
        }
        for (RowChange rowChange : changes.rowChanges()) {
            for (SegmentChange change : rowChange.segmentChanges()) {
                if (change.viewId() == viewId && viewRanges.get(change.viewRange())) {
                    addChange(index, rowChange, change);
                }
            }
        }
    }

    private void addChange(long index, RowChange rowChange, SegmentChange change) {
        ByteBuffer key = ByteBuffer.wrap(rowChange.rowKey());
        Row row = firstOmittedIndex == NO_INDEX
                ? rowsByKey.computeIfAbsent(key, _ -> new Row(rowChange.rowKey(), index))
                : rowsByKey.get(key);
        if (row == null) {
            return;
        }
        if (change.removedKey() != null && !row.hasChangedKey) {
            row.removedKeys.add(change.removedKey());
        }
        boolean isUpdate = change.kind() == SegmentChange.Kind.UPDATE;
        row.hasChangedKey |= !isUpdate && index > initialHighWaterMark;
        row.largeColumns = isUpdate ? row.largeColumns.addColumns(rowChange.largeColumns()) : ColumnMask.ALL;
        row.isPresent = change.kind() != SegmentChange.Kind.DELETE;
    }
}
