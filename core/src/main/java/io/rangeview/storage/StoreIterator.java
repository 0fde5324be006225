package io.rangeview.storage;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;

/** A cursor over a key range that starts before the first record. One thread uses it at a time. */
public interface StoreIterator extends AutoCloseable {
    /**
     * Moves to the next record and returns whether there is one.
     *
     * @throws StorageException if the read fails, so that a failure never looks like the end of the range
     */
    boolean next();

    /** Returns the current key. The array stays valid after {@link #next}. */
    byte[] getKey();

    /** Makes {@code key} refer to the current key until {@link #next} or {@link #close}, and returns it. Its array must not be changed. */
    default ByteSlice borrowKey(ByteSlice key) {
        byte[] array = getKey();
        return key.setBytes(array, 0, array.length);
    }

    /** Returns the current value. The array stays valid after {@link #next}. */
    byte[] getValue();

    /**
     * Returns a reader of the current value, which avoids allocating a copy. Its array must not be changed, and is valid
     * only until {@link #next} or {@link #close}.
     */
    default ByteReader borrowValue() {
        return new ByteReader(getValue());
    }

    /** Returns the length of the current value. In {@link Family#CHANGE_LOG} it copies no large value to the heap. */
    default int getValueLength() {
        return borrowValue().getRemaining();
    }

    /**
     * As {@link #borrowValue}, but the reader may end after {@code minBytes}, so that a large value need not be copied. In {@link
     * Family#CHANGE_LOG} its array stays valid while the snapshot is open, because a page of a change stream keeps parts of several records.
     */
    default ByteReader borrowValuePrefix(int minBytes) {
        return borrowValue();
    }

    /** Hints that the caller will stop after about {@code recordCount} more records, so that the disk reads those at once, and no others. */
    default void setExpectedRecordCount(long recordCount) {}

    /** Returns how many of the records so far were not in memory. */
    default long getDiskRecordCount() {
        return 0;
    }

    @Override
    void close();
}
