package io.rangeview.storage;

import org.jspecify.annotations.Nullable;

/**
 * The result of a point read, as a scan of one key. A point read ends at the newest layer that has the key, and uses Bloom filters,
 * whereas a scan reads a block of every sorted run.
 */
public final class SingleKeyIterator implements StoreIterator {
    private final byte[] key;
    private byte @Nullable [] unreadValue;
    private byte @Nullable [] currentValue;

    /** {@code value} is null if {@code key} has no record. */
    public SingleKeyIterator(byte[] key, byte @Nullable [] value) {
        this.key = key;
        this.unreadValue = value;
    }

    @Override
    public boolean next() {
        currentValue = unreadValue;
        unreadValue = null;
        return currentValue != null;
    }

    @Override
    public byte[] getKey() {
        return key;
    }

    @Override
    public byte[] getValue() {
        if (currentValue == null) {
            throw new IllegalStateException("the iterator is not at a record");
        }
        return currentValue;
    }

    @Override
    public void close() {}
}
