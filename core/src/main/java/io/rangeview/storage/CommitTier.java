package io.rangeview.storage;

/** A tier that can store the descriptors of another one. It keeps all keys in one store, so each of its commits is atomic as a whole. */
public interface CommitTier extends DiskTier {
    /**
     * Commits {@code writes} between two checkpoints, atomically and durably. They have only {@link Family#ROWS}. The epoch stays, and no flush
     * number is used.
     */
    void commitWrites(WriteSet writes);
}
