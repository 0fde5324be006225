package io.rangeview.view.source;

import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.Hashes;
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
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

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

    /** One row can have thousands of short index entries. */
    private static final int MUTATION_OVERHEAD_BYTES = 100;

    private static final int SCANNED_ENTRIES_PER_CHUNK_ROW = 32;

    /** Enough for 64 pending rows with short keys. */
    private static final long PENDING_BYTES_PER_CHUNK_ROW = 16 << 10;

    private final RangeKeyspace keyspace;
    private final int viewId;
    private final BitSet viewRanges;
    private final int maxChunkRows;
    private final long maxPendingBytes;
    private final ChangeLogCache cache;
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
        /** The read was aborted for lack of a permit, so its reader must be discarded. */
        NO_PERMIT,
        CHANGE_LOG_TRIMMED,
        VIEW_DROPPED
    }

    CatchUpReader(
            RangeKeyspace keyspace,
            int viewId,
            BitSet viewRanges,
            FeedPosition position,
            int maxChunkRows,
            long maxPendingBytes,
            ChangeLogCache cache) {
        this.cache = cache;
        this.keyspace = keyspace;
        this.viewId = viewId;
        this.viewRanges = (BitSet) viewRanges.clone();
        this.maxChunkRows = maxChunkRows;
        this.maxPendingBytes = Math.min(maxPendingBytes, maxChunkRows * PENDING_BYTES_PER_CHUNK_ROW);
        this.position = position;
        this.pendingRows = createPendingRows();
    }

    /** Returns whether the next chunk is the right one for a feed of {@code feedViewRanges} at {@code feedPosition}. */
    boolean continuesFrom(BitSet feedViewRanges, FeedPosition feedPosition) {
        return viewRanges.equals(feedViewRanges)
                && position.cursor() == feedPosition.cursor()
                && position.highWaterMark() == feedPosition.highWaterMark();
    }

    Result readChunk(StoreReader snapshot, ViewFunction view, List<Integer> baseLargeColumnIds) {
        return readChunk(snapshot, view, baseLargeColumnIds, _ -> {});
    }

    /**
     * Reads the next chunk. It moves the cursor if any entry follows it, unless a limit in bytes ends it first.
     *
     * @param view from a schema that is at least as new as {@code snapshot}
     * @param baseLargeColumnIds the base table's columns that have held a large cell up to the feed's high-water mark
     * @param loadListener gets the length of each large value. If it throws, this reader must be discarded
     */
    Result readChunk(
            StoreReader snapshot, ViewFunction view, List<Integer> baseLargeColumnIds, LongConsumer loadListener) {
        ChangeLog changeLog = new ChangeLog(snapshot, keyspace);
        FeedPosition logEnd = findLogEnd(changeLog);
        if (logEnd == null) {
            return NoChunk.CHANGE_LOG_TRIMMED;
        }
        long endIndex = pendingRows.getScannedIndex() + (long) maxChunkRows * SCANNED_ENTRIES_PER_CHUNK_ROW;
        boolean isReachable = pendingRows.hasTooManyRemovedKeys()
                || cache.visitEntries(changeLog, pendingRows.getScannedIndex(), logEnd.cursor(), (index, changes) -> {
                    pendingRows.addEntry(index, changes, view);
                    return index < endIndex && !pendingRows.hasTooManyRemovedKeys();
                });
        if (!isReachable) {
            return NoChunk.CHANGE_LOG_TRIMMED;
        }
        List<Integer> largeColumnIds =
                baseLargeColumnIds.stream().filter(view::copiesLargeCell).toList();
        if (pendingRows.getScannedIndex() < logEnd.cursor()) {
            return pendingRows.hasTooManyRemovedKeys() ? deleteRemovedKeys(view, largeColumnIds) : NoChunk.SCANNING;
        }
        List<RowMutation> mutations = readRows(snapshot, view, largeColumnIds, loadListener);
        position =
                new FeedPosition(SegmentState.COMPLETE, pendingRows.getCursor(), logEnd.cursor(), logEnd.chain(), null);
        if (pendingRows.isEmpty()) {
            pendingRows = createPendingRows();
        }
        return new Chunk(position, mutations);
    }

    /** Does not retain the last record, which may be large. */
    private static @Nullable FeedPosition findLogEnd(ChangeLog changeLog) {
        ChangeLogRecord record = changeLog.findLastRecord();
        return record == null ? null : FeedPosition.createExact(record.getLastIndex(), record.getLastChain());
    }

    private PendingRows createPendingRows() {
        return new PendingRows(viewId, viewRanges, position, maxPendingBytes);
    }

    /** Returns a chunk that keeps the cursor. Its rows stay pending, so one that has returned to a deleted key follows whole. */
    private Chunk deleteRemovedKeys(ViewFunction view, List<Integer> largeColumnIds) {
        if (pendingRows.getScannedIndex() > position.highWaterMark()) {
            position = new FeedPosition(
                    SegmentState.COMPLETE,
                    position.cursor(),
                    pendingRows.getScannedIndex(),
                    pendingRows.getScannedChain(),
                    null);
        }
        return new Chunk(
                position,
                pendingRows.takeRemovedKeys(view, MAX_CHUNK_BYTES).stream()
                        .map(key -> RowMutation.createDelete(key, largeColumnIds))
                        .toList());
    }

    /**
     * Prefers to end between two entries, since the cursor cannot name a part of one. But an entry's rows can have grown
     * to any total size since, so the byte limit ends a chunk anywhere, and the cursor then stays before that entry.
     */
    private List<RowMutation> readRows(
            StoreReader snapshot, ViewFunction view, List<Integer> largeColumnIds, LongConsumer loadListener) {
        List<RowMutation> mutations = new ArrayList<>();
        long byteCount = 0;
        int rowCount = 0;
        while (!pendingRows.isEmpty()) {
            PendingRows.Row row = pendingRows.removeFirstRow();
            for (RowMutation mutation : readRow(snapshot, view, row, largeColumnIds, loadListener)) {
                mutations.add(mutation);
                byteCount += MUTATION_OVERHEAD_BYTES + mutation.getByteCount();
            }
            boolean isEntryComplete = pendingRows.getCursor() >= row.firstIndex;
            if (byteCount >= MAX_CHUNK_BYTES || (++rowCount >= maxChunkRows && isEntryComplete)) {
                break;
            }
        }
        return mutations;
    }

    /** @throws DriftException if the stored record is not the one that the change log names */
    private static byte @Nullable [] readRecord(StoreReader snapshot, PendingRows.Row row) {
        byte[] record = snapshot.get(Family.ROWS, row.baseKey);
        if (row.rowHash != RowChange.UNKNOWN_HASH && row.rowHash != Hashes.hashRow(row.baseKey, record)) {
            throw new DriftException("a stored row of table " + RowKeys.getTableId(row.baseKey)
                    + " does not match its hash in the change log");
        }
        return record;
    }

    private List<RowMutation> readRow(
            StoreReader snapshot,
            ViewFunction view,
            PendingRows.Row row,
            List<Integer> largeColumnIds,
            LongConsumer loadListener) {
        ValueLoader storedValues = ValueLoader.forStoredRow(snapshot, row.baseKey);
        ValueLoader loader = cell -> {
            byte[] value = storedValues.loadValue(cell);
            if (cell.isLarge()) {
                loadListener.accept(value.length);
            }
            return value;
        };
        List<ViewRow> viewRows = row.isPresent
                ? view.deriveRows(row.baseKey, BaseRow.decodeLiveCells(readRecord(snapshot, row)), loader)
                : List.of();
        Set<byte[]> currentKeys = new TreeSet<>(Arrays::compareUnsigned);
        viewRows.forEach(viewRow -> currentKeys.add(viewRow.key()));
        List<RowMutation> mutations = new ArrayList<>(2);
        for (byte[] removedKey : row.listRemovedKeys(view)) {
            if (!currentKeys.contains(removedKey)) {
                mutations.add(RowMutation.createDelete(removedKey, largeColumnIds));
            }
        }
        for (ViewRow viewRow : viewRows) {
            if (viewRanges.get(viewRow.getViewRange(keyspace.layout())) && row.mayLackRow(viewRow)) {
                mutations.add(row.largeColumns.createMutation(
                        viewRow.key(), viewRow.record(), viewRow.cells(), largeColumnIds, loader));
            }
        }
        return mutations;
    }
}
