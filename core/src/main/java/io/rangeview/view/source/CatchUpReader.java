package io.rangeview.view.source;

import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.changelog.SegmentChange;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.table.row.ViewRow;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.SegmentState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads one catch-up chunk from a store snapshot. The change log names the base rows that changed after the cursor and
 * the view keys that they left. The chunk holds each row's view row as of the snapshot, and a delete of each left key.
 */
final class CatchUpReader {
    static final int MAX_CHANGED_ROWS = 1024;
    private static final int MAX_ENTRIES = 50_000;
    private static final long MAX_CHUNK_BYTES = 4 << 20;

    private final RangeKeyspace keyspace;
    private final ViewFunction view;
    private final BitSet viewRanges;
    /** The large cells that a subscriber may hold of any row. */
    private final List<Integer> largeColumnIds;

    private final long cursor;
    private final int maxChangedRows;
    private final Map<byte[], ChangedRow> changedRows = new TreeMap<>(Arrays::compareUnsigned);
    private long newCursor;
    private long byteCount;

    /** The mutations that bring a feed to {@code position}. */
    record Chunk(FeedPosition position, List<RowMutation> mutations) {}

    /**
     * One base row that changed after the cursor.
     *
     * @param viewRow its view row in the snapshot, or null if it has none in the subscribed view ranges
     * @param leftKeys the view keys under which a subscriber may hold it
     */
    private record ChangedRow(@Nullable ViewRow viewRow, ValueLoader loader, Set<byte[]> leftKeys) {}

    /** Creates the reader of one chunk. */
    CatchUpReader(
            RangeKeyspace keyspace,
            ViewFunction view,
            BitSet viewRanges,
            List<Integer> baseLargeColumnIds,
            long cursor,
            int maxChangedRows) {
        this.keyspace = keyspace;
        this.view = view;
        this.viewRanges = viewRanges;
        this.largeColumnIds =
                baseLargeColumnIds.stream().filter(view::isSelectedColumn).toList();
        this.cursor = cursor;
        this.maxChangedRows = maxChangedRows;
        this.newCursor = cursor;
    }

    /** Returns the chunk, unless the change log does not reach back to the cursor. A chunk ends between two entries. */
    Optional<Chunk> readChunk(StoreReader snapshot) {
        ChangeLog changeLog = new ChangeLog(snapshot, keyspace);
        ChangeLogRecord lastRecord = changeLog.findLastRecord();
        boolean isReachable = changeLog.visitEntries(cursor, (index, changes) -> {
            changes.rowChanges().forEach(change -> collectChange(snapshot, change));
            newCursor = index;
            return changedRows.size() < maxChangedRows && byteCount < MAX_CHUNK_BYTES && index - cursor < MAX_ENTRIES;
        });
        if (!isReachable || lastRecord == null) {
            return Optional.empty();
        }
        List<RowMutation> mutations = new ArrayList<>();
        changedRows.values().forEach(row -> addMutations(row, mutations));
        FeedPosition position = new FeedPosition(
                SegmentState.COMPLETE, newCursor, lastRecord.getLastIndex(), lastRecord.getLastChain(), null);
        return Optional.of(new Chunk(position, mutations));
    }

    private void collectChange(StoreReader snapshot, RowChange change) {
        for (SegmentChange segmentChange : change.segmentChanges()) {
            if (segmentChange.viewId() == view.getView().id() && viewRanges.get(segmentChange.viewRange())) {
                ChangedRow row = changedRows.computeIfAbsent(change.rowKey(), rowKey -> readRow(snapshot, rowKey));

                byte[] removedKey = segmentChange.removedKey();
                if (removedKey != null && row.leftKeys().add(removedKey)) {
                    byteCount += removedKey.length;
                }
            }
        }
    }

    private ChangedRow readRow(StoreReader snapshot, byte[] rowKey) {
        ValueLoader loader = ValueLoader.forStoredRow(snapshot, rowKey);
        ViewRow row = view.deriveRow(rowKey, BaseRow.decodeLiveCells(snapshot.get(Family.ROWS, rowKey)), loader);
        ViewRow subscribedRow = row != null && viewRanges.get(row.getViewRange(keyspace.layout())) ? row : null;
        if (subscribedRow != null) {
            byteCount += subscribedRow.key().length;
            for (Cell cell : subscribedRow.cells()) {
                byteCount += cell.getValueLength();
            }
        }
        return new ChangedRow(subscribedRow, loader, new TreeSet<>(Arrays::compareUnsigned));
    }

    private void addMutations(ChangedRow changedRow, List<RowMutation> mutations) {
        ViewRow row = changedRow.viewRow();

        for (byte[] leftKey : changedRow.leftKeys()) {
            if (row == null || !Arrays.equals(leftKey, row.key())) {
                mutations.add(RowMutation.createDelete(leftKey, largeColumnIds));
            }
        }
        if (row != null) {
            mutations.add(RowMutation.createPut(row, largeColumnIds, changedRow.loader()));
        }
    }
}
