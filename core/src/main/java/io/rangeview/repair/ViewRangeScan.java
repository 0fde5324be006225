package io.rangeview.repair;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.metrics.PartitionSizeCollector;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.LargeCellKeys;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.row.ViewRow;
import io.rangeview.view.segment.GenerationTag;
import io.rangeview.view.segment.ViewGenerations;
import io.rangeview.view.subscriber.ViewRangeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the visible rows that a store snapshot holds in one view range, per base range. One worker uses it at a time.
 *
 * <p>A record contains the hashes of its large cells, so the digests do not need the cells. A scan that checks the cells of
 * most segments reads both families in one pass, because they have the same order. Otherwise it reads cells by their keys.
 */
public final class ViewRangeScan implements AutoCloseable {
    /** An iterator keeps the files and memtables that it started with, so a long scan replaces it. */
    private static final long MAX_BYTES_PER_ITERATOR = 32 << 20;

    private final StoreReader snapshot;
    private final RangeLayout layout;
    private final int viewRange;
    private final ViewGenerations generations;
    private final BitSet checkedSegments;
    private final long[] digests;
    private final long[] rowCounts;
    private final BitSet damagedSegments = new BitSet();
    private final PartitionSizeCollector partitionSizes = new PartitionSizeCollector();
    private final KeyRange keys;
    private List<HiddenRowCollector.Candidate> garbage = new ArrayList<>();
    private final HashedKeyMatcher hashedKeys =
            new HashedKeyMatcher(key -> garbage.add(new HiddenRowCollector.Candidate(Family.LARGE_CELLS, key)));
    private @Nullable StoreIterator rows;
    private @Nullable StoreIterator cells;
    private byte @Nullable [] lastRowKey;

    /** The key at which {@code cells} stands or will be opened; null after the last cell. */
    private byte @Nullable [] cellKey;

    private long scannedBytes;
    private long iteratorEndBytes;

    /** Creates a scan that checks the large cells of the rows from the base ranges in {@code checkedSegments}. */
    ViewRangeScan(
            StoreReader snapshot,
            RangeLayout layout,
            ViewRangeId id,
            ViewGenerations generations,
            BitSet checkedSegments) {
        this.snapshot = snapshot;
        this.layout = layout;
        this.viewRange = id.range();
        this.generations = generations;
        this.checkedSegments = checkedSegments;
        this.digests = new long[layout.rangeCount()];
        this.rowCounts = new long[layout.rangeCount()];
        this.keys = id.getKeys(layout);
        this.cellKey = 2 * checkedSegments.cardinality() > layout.rangeCount() ? keys.start() : null;
    }

    /** Hashes about {@code chunkBytes} more, and returns whether rows may remain. */
    public boolean scanChunk(int chunkBytes) {
        garbage = new ArrayList<>();
        if (rows == null || scannedBytes >= iteratorEndBytes) {
            openIterators();
        }
        StoreIterator iterator = requireNonNull(rows);
        long endBytes = scannedBytes + chunkBytes;
        while (iterator.next()) {
            lastRowKey = iterator.getKey();
            scanRow(lastRowKey, iterator.getValue());
            if (scannedBytes >= endBytes) {
                return true;
            }
        }
        skipUnreferencedCells(keys.end());
        hashedKeys.reportUnmatchedKeys();
        close();
        return false;
    }

    public long getDigest(int baseRange) {
        return digests[baseRange];
    }

    /** Returns whether the segment has a malformed record, or a large cell that does not match its hash. */
    boolean isDamaged(int baseRange) {
        return damagedSegments.get(baseRange);
    }

    long getRowCount(int baseRange) {
        return rowCounts[baseRange];
    }

    /** Returns the last chunk's hidden rows, and its large cells that no visible row refers to. */
    List<HiddenRowCollector.Candidate> getGarbage() {
        return garbage;
    }

    /** Returns null unless the scan has read all large cells. */
    @Nullable
    PartitionSizeCollector findPartitionSizes() {
        return checkedSegments.cardinality() == layout.rangeCount() ? partitionSizes : null;
    }

    long getScannedBytes() {
        return scannedBytes;
    }

    /** Releases the iterators. */
    @Override
    public void close() {
        if (rows != null) {
            rows.close();
        }
        if (cells != null) {
            cells.close();
        }
        rows = null;
        cells = null;
    }

    private void openIterators() {
        close();
        iteratorEndBytes = scannedBytes + MAX_BYTES_PER_ITERATOR;
        rows = RowStorage.scanRows(
                snapshot, lastRowKey == null ? keys : keys.withStart(KeyRange.getSuccessor(lastRowKey)));
        if (cellKey != null) {
            cells = snapshot.openIterator(Family.LARGE_CELLS, cellKey, keys.end(), false, true);
            advanceCell();
        }
    }

    private void scanRow(byte[] key, byte[] storedRecord) {
        skipUnreferencedCells(key);
        long startBytes = scannedBytes;
        scannedBytes += key.length + storedRecord.length;
        if (!generations.isVisible(viewRange, new ByteReader(storedRecord))) {
            garbage.add(new HiddenRowCollector.Candidate(Family.ROWS, key));
            addUnscannedCells(key, storedRecord);
            return;
        }
        // If the token is damaged, the row is extra in one segment and missing from another, so both differ.
        byte[] record = GenerationTag.removeTag(storedRecord);
        int baseRange = layout.getRange(ViewRow.getBaseToken(record));
        digests[baseRange] += Hashes.hashRow(key, record);
        rowCounts[baseRange]++;
        if ((cellKey != null || checkedSegments.get(baseRange)) && !areLargeCellsIntact(key, record)) {
            damagedSegments.set(baseRange);
        }
        partitionSizes.addRow(key, scannedBytes - startBytes);
    }

    /** Without the pass over the cells, those of a hidden row are found through its record. */
    private void addUnscannedCells(byte[] key, byte[] storedRecord) {
        try {
            if (cells == null) {
                LargeCellKeys cellKeys = new LargeCellKeys(key);
                for (Cell cell : ViewRow.listLargeCells(GenerationTag.removeTag(storedRecord))) {
                    byte[] hiddenCellKey = cellKeys.encodeKey(cell.columnId());
                    garbage.add(new HiddenRowCollector.Candidate(Family.LARGE_CELLS, hiddenCellKey));
                }
            }
        } catch (DecodingException _) {
            // A later pass over the cells finds them.
        }
    }

    private boolean areLargeCellsIntact(byte[] key, byte[] record) {
        try {
            LargeCellKeys cellKeys = new LargeCellKeys(key);
            for (Cell cell : ViewRow.listLargeCells(record)) {
                boolean isHashed = LargeCellKeys.needsHashedKey(key, cell.columnId());
                if (isHashed) {
                    hashedKeys.addReferencedKey(cellKeys.encodeKey(cell.columnId()));
                }
                byte[] value = isHashed
                        ? LargeCells.findStoredValue(snapshot, cellKeys, cell.columnId())
                        : readCell(cellKeys.encodeKey(cell.columnId()));
                if (value == null || !LargeCells.isValueOf(cell, value)) {
                    return false;
                }
                scannedBytes += value.length;
            }
            return true;
        } catch (DecodingException _) {
            return false;
        }
    }

    private byte @Nullable [] readCell(byte[] key) {
        skipUnreferencedCells(key);
        if (!Arrays.equals(cellKey, key)) {
            // If one row key is a prefix of another, their cells are not in the order of the rows.
            return snapshot.get(Family.LARGE_CELLS, key);
        }
        byte[] value = requireNonNull(cells).getValue();
        advanceCell();
        return value;
    }

    private void skipUnreferencedCells(byte[] endKey) {
        while (cellKey != null && Arrays.compareUnsigned(cellKey, endKey) < 0) {
            if (LargeCellKeys.isHashedKey(cellKey)) {
                hashedKeys.addStoredKey(cellKey);
            } else {
                garbage.add(new HiddenRowCollector.Candidate(Family.LARGE_CELLS, cellKey));
            }
            scannedBytes += cellKey.length;
            advanceCell();
        }
    }

    private void advanceCell() {
        StoreIterator iterator = requireNonNull(cells);
        cellKey = iterator.next() ? iterator.getKey() : null;
    }
}
