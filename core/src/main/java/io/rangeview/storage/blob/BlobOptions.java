package io.rangeview.storage.blob;

import io.rangeview.storage.rocks.RocksOptions;

/**
 * The sizes of a {@link BlobStore}. It allocates its heap only when it gets a large cell.
 *
 * @param targetFileBytes the largest file that collection writes, apart from its last value
 * @param duplicateIndexBytes the heap for finding equal values, which then share a record; 0 shares none
 * @param referenceCacheBytes the heap for references that are read by key
 */
public record BlobOptions(long targetFileBytes, long duplicateIndexBytes, long referenceCacheBytes) {
    /** A change of a view key reads the large cell from the base store, and writes it to the view store again. */
    public static BlobOptions forStore(RocksOptions.Role role, long bufferBytes) {
        return role == RocksOptions.Role.BASE
                ? new BlobOptions(bufferBytes, 0, bufferBytes / 4)
                : new BlobOptions(bufferBytes, bufferBytes / 4, 0);
    }
}
