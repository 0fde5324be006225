package io.rangeview.storage;

import org.jspecify.annotations.Nullable;

/** A {@link StoreSnapshot} whose scans can stop where they would need the disk. */
public interface ResidentSnapshot extends StoreSnapshot {
    /** An iterator that never blocks. {@link #next} also returns false at the first key interval that is not resident, and in a long run of deletions. */
    interface ResidentIterator extends StoreIterator {
        /** After {@link #next} has returned false, returns the part of the scan that it has not read, or null if it has read all. */
        @Nullable
        Scan findRemainingScan();
    }

    /** Iterates over {@code scan} in {@link Family#ROWS}. */
    ResidentIterator openResidentIterator(Scan scan);
}
