package io.rangeview.table.migration.bounds;

import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Store;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.snapshot.RangeScan;
import io.rangeview.table.state.RowBounds;
import java.util.Optional;

/** Adds the records of one snapshot of a range to {@code bounds}. It reads no large cell, and blocks on the disk. */
public record RowBoundsScan(RangeScan scan, RowBounds bounds) implements AutoCloseable {
    /** Opens a scan, unless the store holds no complete state of the range. */
    public static Optional<RowBoundsScan> open(Store store, RangeKeyspace keyspace, RowBounds bounds) {
        return RangeScan.open(store, keyspace).map(scan -> new RowBoundsScan(scan.skipLargeCells(), bounds));
    }

    /**
     * Reads about {@code maxBytes}, and returns whether more remain. Otherwise the bounds are complete.
     *
     * @throws DriftException if the records do not match their digests, so that some may be missing
     */
    public boolean scanChunk(long maxBytes, long nowMicros) {
        boolean hasMore = scan.scanChunk(maxBytes, (key, record, _, _) -> {
            if (!InternalTables.isInternal(RowKeys.getTableId(key))) {
                bounds.addRecord(key, record, nowMicros);
            }
        });
        if (!hasMore) {
            bounds.markComplete();
        }
        return hasMore;
    }

    @Override
    public void close() {
        scan.close();
    }
}
