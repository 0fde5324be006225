package io.rangeview.view.source;

import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.changelog.SegmentChange;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.table.row.ViewRow;
import io.rangeview.view.feed.FeedPosition;
import io.rangeview.view.feed.SegmentState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Reads one catch-up chunk from a store snapshot. The change log names the base rows that changed after the cursor and
 * the view keys that they left. The chunk holds each row's view row as of the snapshot, and a delete of each left key.
 */
record CatchUpReader(RangeKeyspace keyspace, ViewFunction view, BitSet viewRanges, long cursor, int maxChangedRows) {
    static final int MAX_CHANGED_ROWS = 1024;
    private static final int MAX_ENTRIES = 50_000;

    /** The mutations that bring a feed to {@code position}. */
    record Chunk(FeedPosition position, List<RowMutation> mutations) {}

    /** What a subscriber may hold of one base row. */
    private record OldVersions(Set<byte[]> leftKeys, Set<Integer> largeColumnIds) {
        OldVersions() {
            this(new TreeSet<>(Arrays::compareUnsigned), new TreeSet<>());
        }
    }

    /** Returns the next chunk, unless the change log does not reach back to the cursor. */
    Optional<Chunk> readChunk(StoreReader snapshot) {
        ChangeLog changeLog = new ChangeLog(snapshot, keyspace);
        ChangeLogRecord lastRecord = changeLog.findLastRecord();
        Map<byte[], OldVersions> changedRows = new TreeMap<>(Arrays::compareUnsigned);
        long[] newCursor = {cursor};
        boolean isReachable = changeLog.visitEntries(cursor, (index, changes) -> {
            changes.rowChanges().forEach(change -> collectChange(change, changedRows));
            newCursor[0] = index;
            return changedRows.size() < maxChangedRows && index - cursor < MAX_ENTRIES;
        });
        if (!isReachable || lastRecord == null) {
            return Optional.empty();
        }
        List<RowMutation> mutations = new ArrayList<>();
        changedRows.forEach((rowKey, oldVersions) -> addTruth(snapshot, rowKey, oldVersions, mutations));
        FeedPosition position = new FeedPosition(
                SegmentState.COMPLETE, newCursor[0], lastRecord.getLastIndex(), lastRecord.getLastChain(), null);
        return Optional.of(new Chunk(position, mutations));
    }

    private void collectChange(RowChange change, Map<byte[], OldVersions> changedRows) {
        for (SegmentChange segmentChange : change.segmentChanges()) {
            if (segmentChange.viewId() == view.getView().id() && viewRanges.get(segmentChange.viewRange())) {
                OldVersions oldVersions = changedRows.computeIfAbsent(change.rowKey(), _ -> new OldVersions());
                change.oldLargeColumnIds().stream()
                        .filter(view::isSelectedColumn)
                        .forEach(oldVersions.largeColumnIds()::add);
                if (segmentChange.removedKey() != null) {
                    oldVersions.leftKeys().add(segmentChange.removedKey());
                }
            }
        }
    }

    private void addTruth(StoreReader snapshot, byte[] rowKey, OldVersions oldVersions, List<RowMutation> mutations) {
        ValueLoader loader = ValueLoader.forStoredRow(snapshot, rowKey);
        ViewRow row = view.deriveRow(rowKey, BaseRow.decodeLiveCells(snapshot.get(Family.ROWS, rowKey)), loader);
        List<Integer> largeColumnIds = List.copyOf(oldVersions.largeColumnIds());
        for (byte[] leftKey : oldVersions.leftKeys()) {
            if (row == null || !Arrays.equals(leftKey, row.key())) {
                mutations.add(RowMutation.createDelete(leftKey, largeColumnIds));
            }
        }
        if (row != null && viewRanges.get(row.getViewRange(keyspace.layout()))) {
            mutations.add(RowMutation.createPut(row, largeColumnIds, loader));
        }
    }
}
