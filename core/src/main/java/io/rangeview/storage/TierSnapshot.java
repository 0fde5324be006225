package io.rangeview.storage;

import io.rangeview.schema.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The records of a {@link DiskTier} at one commit. It counts its references, and {@link #close} releases one. */
public interface TierSnapshot extends StoreSnapshot {
    /** Receives the result of {@link #queueRowReads}, on any thread. Exactly one method is called, once. */
    interface ReadCallback {
        /** {@code values} has the order of the keys, and null for an absent key. */
        void handleValues(List<byte @Nullable []> values);

        /** A failed read is never reported as an absence. */
        void handleFailure(StorageException failure);
    }

    /** Returns a number that each commit raises. */
    long getVersion();

    /** Returns the epoch up to which this snapshot includes all records in {@code keys}. Never blocks. */
    long getEvictableEpoch(KeyRange keys);

    /** Adds a reference, and returns this snapshot. The caller must hold one already. Never blocks. */
    TierSnapshot addReference();

    /** Starts to read {@code keys}, which the caller may reuse on return. The caller keeps a reference until the callback. Never blocks. */
    void queueRowReads(KeyBatch keys, ReadCallback callback);
}
