package io.rangeview.storage.blob;

import io.rangeview.storage.StoreIterator;
import org.jspecify.annotations.Nullable;

/** A key of a large cell and what it holds. {@code reference} is null if {@code storedValue} is the cell's value. */
record StoredCell(byte[] key, byte[] storedValue, @Nullable BlobReference reference) {
    StoredCell(byte[] key, byte[] storedValue) {
        this(key, storedValue, BlobReference.decode(storedValue));
    }

    static StoredCell copyFrom(StoreIterator iterator) {
        return new StoredCell(iterator.getKey(), iterator.getValue());
    }

    /** The caller has pinned an epoch since before it read this cell, or is the collector. */
    byte[] readValue(BlobFiles files) {
        return reference == null ? storedValue : files.readValue(key, reference);
    }
}
