package io.rangeview.repair;

import io.rangeview.codec.DecodingException;
import io.rangeview.metrics.PartitionSizeCollector;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.RowScanner;
import io.rangeview.table.row.ViewRow;
import io.rangeview.view.subscriber.IncomingFeed;
import io.rangeview.view.subscriber.ViewRangeId;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** Hashes the rows that one store snapshot holds in one view range, per base range. One worker uses it at a time. */
final class ViewRangeScan implements AutoCloseable {
    private final StoreSnapshot snapshot;
    private final RangeLayout layout;
    private final List<IncomingFeed> feeds;
    private final long[] digests;
    private final long[] rowCounts;
    private final BitSet damagedSegments = new BitSet();
    private final PartitionSizeCollector partitionSizes = new PartitionSizeCollector();
    private final RowScanner rows;
    private long scannedBytes;

    /** Opens a snapshot and reads its segments' positions. It blocks on the disk. */
    ViewRangeScan(Store store, RangeLayout layout, ViewRangeId id) {
        this.snapshot = store.openSnapshot();
        this.layout = layout;
        this.feeds = IncomingFeed.loadFeeds(snapshot, layout, id.viewId(), id.viewId());
        this.digests = new long[layout.rangeCount()];
        this.rowCounts = new long[layout.rangeCount()];
        this.rows = new RowScanner(snapshot, id.getKeys(layout), true);
        List<KeyRange> keys = List.of(id.getKeys(layout));
        snapshot.narrowTo(Map.of(Family.ROWS, keys, Family.LARGE_CELLS, keys));
    }

    /** Returns the view's feeds as they are in the snapshot. */
    List<IncomingFeed> getFeeds() {
        return feeds;
    }

    /** Hashes the next rows, and returns whether more remain. */
    boolean scanChunk(int chunkBytes) {
        long endBytes = scannedBytes + chunkBytes;
        while (rows.next()) {
            long startBytes = scannedBytes;
            addRecord(rows.getKey(), rows.getRecord());
            partitionSizes.addRow(rows.getKey(), scannedBytes - startBytes);
            if (scannedBytes >= endBytes) {
                return true;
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

    PartitionSizeCollector getPartitionSizes() {
        return partitionSizes;
    }

    long getScannedBytes() {
        return scannedBytes;
    }

    @Override
    public void close() {
        rows.close();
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
                scannedBytes += cell.isLarge() ? rows.loadValue(cell).length : 0;
            }
        } catch (DriftException _) {
            damagedSegments.set(baseRange);
        }
    }
}
