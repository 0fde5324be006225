package io.rangeview.storage;

import io.rangeview.schema.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The records of a {@link DiskTier} at one commit. It counts its references, and each {@link #close} releases one. It is shared, so {@link
 * #narrowTo} has no effect. Its large cells are values, never references. An iterator stays valid after the last reference is released.
 */
public interface TierSnapshot extends StoreSnapshot {
    /** Receives the result of {@link #queueRowReads}, on any thread, also the caller's. Exactly one method is called, once. */
    interface ReadCallback {
        /** {@code values} has the order of the keys, and null for an absent key. */
        void handleValues(List<byte @Nullable []> values);

        /** A failed read is never reported as an absence. */
        void handleFailure(StorageException failure);
    }

    /** Returns a number that each commit raises. Snapshots with equal versions have equal records. */
    long getVersion();

    /** Returns the epoch of the last checkpoint that this snapshot includes, or 0 if none was written since the tier was opened. */
    long getEpoch();

    /** Adds a reference, and returns this snapshot. The caller must hold one already. Never blocks. */
    TierSnapshot addReference();

    /** Returns a further reference to the same records, which may pin and read only the keys of {@code range}. Never blocks. */
    default TierSnapshot openRangeSnapshot(RangeBounds range) {
        return addReference();
    }

    /** As {@link #openRangeSnapshot}, for the keys in {@code rangesByFamily}. */
    default TierSnapshot openNarrowedSnapshot(Map<Family, List<KeyRange>> rangesByFamily) {
        return addReference();
    }

    /** Returns the value of each of {@code keys} in {@link Family#ROWS}, or null for an absent one. It blocks on the disk. */
    default List<byte @Nullable []> readRows(List<byte[]> keys) {
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        keys.forEach(key -> values.add(get(Family.ROWS, key)));
        return values;
    }

    /** Starts to read {@code keys}, which the caller may reuse on return. The caller keeps a reference until the callback. Never blocks. */
    void queueRowReads(KeyBatch keys, ReadCallback callback);

    /** Returns whether the memory layer's {@code storedValue} of a large cell is a reference, which only the disk can resolve. Never blocks. */
    default boolean isReference(byte[] storedValue) {
        return false;
    }

    /**
     * Returns the value of a large cell that the memory layer holds as {@code storedValue}, which may be a reference. That record's epoch
     * must be above {@link #getEpoch}, because the tier relocates the references that it has. It may block on the disk.
     */
    default byte[] resolveLargeCell(byte[] key, byte[] storedValue) {
        return storedValue;
    }
}
