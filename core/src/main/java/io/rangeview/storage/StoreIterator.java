package io.rangeview.storage;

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

    /** Returns the current value. The array stays valid after {@link #next}. */
    byte[] getValue();

    @Override
    void close();
}
