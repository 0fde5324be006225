package io.rangeview.storage;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import java.util.List;

/** The changes of a store between two checkpoints, as of one snapshot. A tier applies the range deletions first, and then the records. */
public interface CheckpointSource {
    /** A cursor that starts before the first record. Its slices are valid until the next call of {@link #next}. */
    interface RecordCursor extends AutoCloseable {
        boolean next();

        ByteSlice getKey();

        boolean isDeletion();

        /** The record must not be a deletion. */
        ByteSlice getValue();

        @Override
        void close();
    }

    /** Returns the number that {@link Store#getNextFlushNumber} had while these changes were written. */
    long getFlushNumber();

    /** Returns the snapshot's epoch. No record has a later one. */
    long getEpoch();

    /** Estimates the total length of the keys and values. */
    long estimateByteCount();

    /**
     * Declares that every later snapshot of the tier includes these changes, and that the tier reads no more of them. A tier calls it before
     * a slow sync, so that the memory layer need not keep the versions that are overwritten meanwhile.
     */
    default void markReadable() {}

    /** Returns the deleted key ranges, ascending and disjoint. */
    List<KeyRange> listRangeDeletions(Family family);

    /**
     * Iterates in ascending order over the changed records in {@code keys} that no range deletion has replaced. All keys are below {@link
     * RangeBounds#getEndOfKeys}. A tier may open many cursors, and over the same keys again, so opening one must cost only a seek.
     */
    RecordCursor openChangedRecords(Family family, KeyRange keys);
}
