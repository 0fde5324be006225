package io.rangeview.table.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.storage.Family;
import io.rangeview.storage.ResidentSnapshot;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import org.jspecify.annotations.Nullable;

/** Scans the resident rows of a snapshot. Whatever could wait for the disk throws {@link DeferredReadException}, and so never looks like an absence. */
record NonBlockingReader(ResidentSnapshot snapshot) implements StoreReader {
    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        throw new DeferredReadException();
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        if (family != Family.ROWS) {
            throw new DeferredReadException();
        }
        return new CheckedIterator(snapshot.openResidentIterator(new Scan(start, end, isReversed, isBulkScan)));
    }

    private record CheckedIterator(ResidentSnapshot.ResidentIterator rows) implements StoreIterator {
        @Override
        public boolean next() {
            if (rows.next()) {
                return true;
            }
            if (rows.findRemainingScan() != null) {
                throw new DeferredReadException();
            }
            return false;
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
        public void close() {
            rows.close();
        }
    }
}
