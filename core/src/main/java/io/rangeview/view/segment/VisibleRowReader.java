package io.rangeview.view.segment;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.row.CellSection;
import org.jspecify.annotations.Nullable;

/** Reads one view's rows from a store snapshot as if they had no generations: no hidden row, and no tag. */
record VisibleRowReader(StoreReader snapshot, ViewGenerations generations, RangeLayout layout, HiddenRowPolicy policy)
        implements StoreReader {

    enum HiddenRowPolicy {
        SKIP,
        /** Iterators return the record of a deleted row. */
        MASK
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        byte[] value = snapshot.get(family, key);
        if (family != Family.ROWS || value == null) {
            return value;
        }
        return generations.isVisible(getViewRange(key), new ByteReader(value)) ? GenerationTag.removeTag(value) : null;
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        StoreIterator records = snapshot.openIterator(family, start, end, isReversed, isBulkScan);
        return family == Family.ROWS ? new VisibleRowIterator(records) : records;
    }

    private int getViewRange(byte[] key) {
        return layout.getRange(RowKeys.getToken(key));
    }

    private final class VisibleRowIterator implements StoreIterator {
        private final StoreIterator rows;
        private final byte[] deletedRecord = CellSection.EMPTY.toBytes();
        private byte[] key = new byte[0];
        private ByteReader record = new ByteReader(deletedRecord);

        VisibleRowIterator(StoreIterator rows) {
            this.rows = rows;
        }

        @Override
        public boolean next() {
            while (rows.next()) {
                key = rows.getKey();
                record = rows.borrowValue();
                if (generations.isVisible(getViewRange(key), record)) {
                    return true;
                }
                if (policy == HiddenRowPolicy.MASK) {
                    record = new ByteReader(deletedRecord);
                    return true;
                }
            }
            return false;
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
        public byte[] getKey() {
            return key;
        }

        @Override
        public byte[] getValue() {
            return borrowValue().readRaw(record.getRemaining());
        }

        @Override
        public ByteReader borrowValue() {
            return new ByteReader(record.getArray(), record.getPosition(), record.getRemaining());
        }

        @Override
        public void close() {
            rows.close();
        }
    }
}
