package io.rangeview.view.source;

import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.row.BaseRow;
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

/**
 * Reads the catch-up chunks of one feed, each from a new store snapshot. One worker uses it at a time.
 *
 * <p>Before it reads a row, it merges the whole change log from the cursor to the snapshot into {@link PendingRows}. So a
 * row is sent once however often it changed, and its large cells only if live frames would have sent them (invariant I17).
 * Each entry is decoded once. The reader is only a cache: a new one can continue from any position that it has returned.
 */
final class CatchUpReader {
    static final int MAX_CHUNK_ROWS = 1024;
    private static final long MAX_CHUNK_BYTES = 4 << 20;
    private static final int SCANNED_ENTRIES_PER_CHUNK_ROW = 32;

    /** At about 200 bytes a pending row, a reader holds up to 13 MB. */
    private static final int PENDING_ROWS_PER_CHUNK_ROW = 64;

    private final RangeKeyspace keyspace;
    private final ViewFunction view;
    private final BitSet viewRanges;
    private final int maxChunkRows;
    private PendingRows pendingRows;
    private FeedPosition position;

    /** The outcome of one read. */
    sealed interface Result {}

    /** The mutations that bring a feed to {@code position}. */
    record Chunk(FeedPosition position, List<RowMutation> mutations) implements Result {}

    /** Why a read returned no chunk. */
    enum NoChunk implements Result {
        /** The scan of the change log has not reached the snapshot's index. The next read continues it. */
        SCANNING,
        CHANGE_LOG_TRIMMED
    }

    CatchUpReader(
            RangeKeyspace keyspace, ViewFunction view, BitSet viewRanges, FeedPosition position, int maxChunkRows) {
        this.keyspace = keyspace;
        this.view = view;
        this.viewRanges = (BitSet) viewRanges.clone();
        this.maxChunkRows = maxChunkRows;
        this.position = position;
        this.pendingRows = createPendingRows();
    }

    /** Returns whether the next chunk is the right one for a feed of {@code feedViewRanges} at {@code feedPosition}. */
    boolean continuesFrom(BitSet feedViewRanges, FeedPosition feedPosition) {
        return viewRanges.equals(feedViewRanges)
                && position.cursor() == feedPosition.cursor()
                && position.highWaterMark() == feedPosition.highWaterMark();
    }

    /**
     * Reads the next chunk, which always moves the cursor if any entry follows it.
     *
     * @param baseLargeColumnIds the base table's columns that have held a large cell up to the feed's high-water mark
     */
    Result readChunk(StoreReader snapshot, List<Integer> baseLargeColumnIds) {
        ChangeLog changeLog = new ChangeLog(snapshot, keyspace);
        ChangeLogRecord lastRecord = changeLog.findLastRecord();
        long endIndex = pendingRows.getScannedIndex() + (long) maxChunkRows * SCANNED_ENTRIES_PER_CHUNK_ROW;
        boolean isReachable = changeLog.visitEntries(pendingRows.getScannedIndex(), (index, changes) -> {
            pendingRows.addEntry(index, changes);
            return index < endIndex;
        });
        if (!isReachable || lastRecord == null) {
            return NoChunk.CHANGE_LOG_TRIMMED;
        }
        if (pendingRows.getScannedIndex() < lastRecord.getLastIndex()) {
            return NoChunk.SCANNING;
        }
        List<Integer> largeColumnIds =
                baseLargeColumnIds.stream().filter(view::copiesLargeCell).toList();
        List<RowMutation> mutations = readRows(snapshot, largeColumnIds);
        position = new FeedPosition(
                SegmentState.COMPLETE,
                pendingRows.getCursor(),
                lastRecord.getLastIndex(),
                lastRecord.getLastChain(),
                null);
        if (pendingRows.isEmpty()) {
            pendingRows = createPendingRows();
        }
        return new Chunk(position, mutations);
    }

    private PendingRows createPendingRows() {
        return new PendingRows(view.getView().id(), viewRanges, position, maxChunkRows * PENDING_ROWS_PER_CHUNK_ROW);
    }

    /** Ends between two entries, since the cursor cannot name a part of one. */
    private List<RowMutation> readRows(StoreReader snapshot, List<Integer> largeColumnIds) {
        List<RowMutation> mutations = new ArrayList<>();
        long byteCount = 0;
        int rowCount = 0;
        while (!pendingRows.isEmpty()) {
            PendingRows.Row row = pendingRows.removeFirstRow();
            for (RowMutation mutation : readRow(snapshot, row, largeColumnIds)) {
                mutations.add(mutation);
                byteCount += mutation.getByteCount();
            }
            boolean isFull = ++rowCount >= maxChunkRows || byteCount >= MAX_CHUNK_BYTES;
            if (isFull && pendingRows.getCursor() >= row.firstIndex) {
                break;
            }
        }
        return mutations;
    }

    private List<RowMutation> readRow(StoreReader snapshot, PendingRows.Row row, List<Integer> largeColumnIds) {
        ValueLoader loader = ValueLoader.forStoredRow(snapshot, row.baseKey);
        ViewRow viewRow = row.isPresent
                ? view.deriveRow(row.baseKey, BaseRow.decodeLiveCells(snapshot.get(Family.ROWS, row.baseKey)), loader)
                : null;
        List<RowMutation> mutations = new ArrayList<>(row.removedKeys.size() + 1);
        for (byte[] removedKey : row.removedKeys) {
            if (viewRow == null || !Arrays.equals(removedKey, viewRow.key())) {
                mutations.add(RowMutation.createDelete(removedKey, largeColumnIds));
            }
        }
        if (viewRow != null && viewRanges.get(viewRow.getViewRange(keyspace.layout()))) {
            mutations.add(row.largeColumns.createMutation(
                    viewRow.key(), viewRow.record(), viewRow.cells(), largeColumnIds, loader));
        }
        return mutations;
    }
}
