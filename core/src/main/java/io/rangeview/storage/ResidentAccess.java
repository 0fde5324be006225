package io.rangeview.storage;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** One thread's access to the records that a {@link Store} has in memory. No method blocks, so a shard's loop may call them. */
public interface ResidentAccess {
    /** The result of {@link #findRecord}. */
    enum Lookup {
        FOUND,
        ABSENT,
        /** Only the disk can tell. */
        NOT_RESIDENT
    }

    /** Receives the end of a load, on any thread. */
    @FunctionalInterface
    interface LoadCallback {
        /** Even without a {@code failure}, the records may have been evicted again or discarded as outdated. */
        void handleLoadEnd(@Nullable StorageException failure);
    }

    /** Appends the value of {@code key} to {@code value} if the result is {@link Lookup#FOUND}. */
    Lookup findRecord(Family family, ByteSlice key, ByteWriter value);

    /** Makes the next {@link #findRecord} of these keys of {@link Family#ROWS} faster, by overlapping their misses of the processor's cache. */
    default void prefetchRows(KeyBatch keys) {}

    /** Returns whether {@link #write} may be called for one batch. Apply asks before it changes any state. */
    boolean hasRoomForBatch();

    /** Applies {@code writes} atomically. It copies small values and adopts large ones. */
    void write(WriteSet writes);

    /** Returns null if the snapshot would have to wait for a running {@link #write}. */
    @Nullable
    ResidentSnapshot tryOpenSnapshot();

    /** Starts to make the records of {@code keys}, or their absence, resident. The caller may reuse {@code keys} on return. */
    void loadKeys(KeyBatch keys, LoadCallback callback);

    /** Starts to make the first {@code maxRecordCount} records of {@code scan} in {@link Family#ROWS} resident, with the gaps between them. */
    void loadInterval(Scan scan, int maxRecordCount, LoadCallback callback);
}
