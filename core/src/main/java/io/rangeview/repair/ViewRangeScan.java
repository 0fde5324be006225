package io.rangeview.repair;

import io.rangeview.codec.DecodingException;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.row.ViewRow;
import io.rangeview.view.subscriber.IncomingFeed;
import io.rangeview.view.subscriber.ViewRangeId;
import java.util.BitSet;
import java.util.List;

/** Hashes the rows that one store snapshot holds in one view range, per base range. One worker uses it at a time. */
final class ViewRangeScan implements AutoCloseable {
    private final StoreSnapshot snapshot;
    private final RangeLayout layout;
    private final List<IncomingFeed> feeds;
    private final long[] digests;
    private final long[] rowCounts;
    private final BitSet damagedSegments = new BitSet();
    private KeyRange remainingKeys;
    private long scannedBytes;

    /** Opens a snapshot and reads its segments' positions. It blocks on the disk. */
    ViewRangeScan(Store store, RangeLayout layout, ViewRangeId id) {
        this.snapshot = store.openSnapshot();
        this.layout = layout;
        this.feeds = IncomingFeed.loadFeeds(snapshot, layout, id.viewId(), id.viewId());
        this.digests = new long[layout.rangeCount()];
        this.rowCounts = new long[layout.rangeCount()];
        this.remainingKeys = id.getKeys(layout);
    }

    /** Returns the view's feeds as they are in the snapshot. */
    List<IncomingFeed> getFeeds() {
        return feeds;
    }

    /** Hashes the next rows, and returns whether more remain. */
    boolean scanChunk(int chunkBytes) {
        long endBytes = scannedBytes + chunkBytes;
        try (StoreIterator rows = RowStorage.scanRows(snapshot, remainingKeys)) {
            while (rows.next()) {
                if (scannedBytes >= endBytes) {
                    remainingKeys = remainingKeys.withStart(rows.getKey());
                    return true;
                }
                addRecord(rows.getKey(), rows.getValue());
            }
        }
        return false;
    }

    boolean matchesDigest(int baseRange, long expectedDigest) {
        return digests[baseRange] == expectedDigest && !damagedSegments.get(baseRange);
    }

    long getRowCount(int baseRange) {
        return rowCounts[baseRange];
    }

    long getScannedBytes() {
        return scannedBytes;
    }

    @Override
    public void close() {
        snapshot.close();
    }

    private void addRecord(byte[] key, byte[] record) {
        try {
            addRow(ViewRow.decode(key, record));
        } catch (DecodingException _) {
            // A malformed record does not say which segment it belongs to.
            damagedSegments.set(0, layout.rangeCount());
            scannedBytes += key.length + record.length;
        }
    }

    private void addRow(ViewRow row) {
        int baseRange = layout.getRange(ViewRow.getBaseToken(row.record()));
        digests[baseRange] += row.computeHash();
        rowCounts[baseRange]++;
        scannedBytes += row.key().length + row.record().length;
        try {
            for (Cell cell : row.cells()) {
                scannedBytes += cell.isLarge() ? LargeCells.loadValue(snapshot, row.key(), cell).length : 0;
            }
        } catch (DriftException _) {
            damagedSegments.set(baseRange);
        }
    }
}
