package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.storage.Scan;

/** The records and deletions of one family that a narrowed snapshot sees and its tier lacks, in key order. Thread-safe. */
interface Excerpt extends AutoCloseable {

    int getRecordCount();

    ByteSlice getKey(int index, ByteSlice key);

    boolean isDeletion(int index);

    ByteSlice getValue(int index, ByteSlice value);

    @Override
    default void close() {}

    /** Returns a cursor with one batch, whose gaps are all unknown. */
    default BatchCursor openCursor(Scan scan) {
        return new BatchCursor(scan) {
            private boolean isLoaded;
            private int firstIndex;

            @Override
            protected void loadBatch() {
                var key = new ByteSlice();
                firstIndex = KeyRanges.findLowerBound(
                        getRecordCount(), index -> Excerpt.this.getKey(index, key), scan.start());
                int endIndex = KeyRanges.findLowerBound(
                        getRecordCount(), index -> Excerpt.this.getKey(index, key), scan.end());
                recordCount = endIndex - firstIndex;
                batchStart = scan.start();
                batchEnd = scan.end();
                isLoaded = true;
            }

            @Override
            protected ByteSlice getKey(int index, ByteSlice key) {
                return Excerpt.this.getKey(firstIndex + index, key);
            }

            @Override
            protected boolean isDeletion(int index) {
                return Excerpt.this.isDeletion(firstIndex + index);
            }

            @Override
            protected ByteSlice getValue(int index, ByteSlice value) {
                return Excerpt.this.getValue(firstIndex + index, value);
            }

            @Override
            protected boolean isGapKnown(int index) {
                return !isLoaded;
            }
        };
    }
}
