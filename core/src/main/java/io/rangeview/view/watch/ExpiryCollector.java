package io.rangeview.view.watch;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.row.PartialRows;
import io.rangeview.table.row.RowExpiry;
import org.jspecify.annotations.Nullable;

/** Tells {@code watch} the next expiry after {@code readSeconds} of each row that a read of {@code snapshot} passes, including hidden rows. */
record ExpiryCollector(StoreReader snapshot, PartitionWatch watch, boolean hasPartialRows, long readSeconds)
        implements StoreReader {

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        return snapshot.get(family, key);
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        StoreIterator records = snapshot.openIterator(family, start, end, isReversed, isBulkScan);
        return family == Family.ROWS ? new CollectingIterator(records) : records;
    }

    /** Returns the first second after {@code afterSeconds} at which the current record of {@code rows} changes a result, or a lower one if it has none. */
    static long findNextChangeSeconds(StoreIterator rows, boolean hasPartialRows, long afterSeconds, ByteSlice key) {
        return hasPartialRows
                ? PartialRows.getSeconds(rows.borrowKey(key))
                : RowExpiry.findNextChangeSeconds(rows.borrowValue(), afterSeconds);
    }

    private final class CollectingIterator implements StoreIterator {
        private final StoreIterator rows;
        private final ByteSlice currentKey = new ByteSlice();

        CollectingIterator(StoreIterator rows) {
            this.rows = rows;
        }

        @Override
        public boolean next() {
            if (!rows.next()) {
                return false;
            }
            long seconds = findNextChangeSeconds(rows, hasPartialRows, readSeconds, currentKey);
            if (seconds > readSeconds) {
                watch.addExpiry(new PartitionWatch.Expiry(watch.toSuffix(rows.getKey()), seconds));
            }
            return true;
        }

        @Override
        public byte[] getKey() {
            return rows.getKey();
        }

        @Override
        public ByteSlice borrowKey(ByteSlice key) {
            return rows.borrowKey(key);
        }

        @Override
        public byte[] getValue() {
            return rows.getValue();
        }

        @Override
        public ByteReader borrowValue() {
            return rows.borrowValue();
        }

        @Override
        public void setExpectedRecordCount(long recordCount) {
            rows.setExpectedRecordCount(recordCount);
        }

        @Override
        public long getDiskRecordCount() {
            return rows.getDiskRecordCount();
        }

        @Override
        public void close() {
            rows.close();
        }
    }
}
