package io.rangeview.table.snapshot;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.RowStorage;
import org.jspecify.annotations.Nullable;

/**
 * The sum of the hashes of consecutive records.
 *
 * @param remainingKeys null if no record follows
 */
public record HashedChunk(
        long digest, long byteCount, @Nullable KeyRange remainingKeys) {
    /** Hashes about {@code maxBytes} of the first records of {@code keys}. It reads no large cell, and blocks on the disk. */
    public static HashedChunk hashRows(StoreReader store, KeyRange keys, int maxBytes) {
        long digest = 0;
        long byteCount = 0;
        try (StoreIterator rows = RowStorage.scanRows(store, keys)) {
            while (rows.next()) {
                byte[] key = rows.getKey();
                if (byteCount >= maxBytes) {
                    return new HashedChunk(digest, byteCount, keys.withStart(key));
                }
                byte[] record = rows.getValue();
                digest += Hashes.hashRow(key, record);
                byteCount += key.length + record.length;
            }
        }
        return new HashedChunk(digest, byteCount, null);
    }
}
