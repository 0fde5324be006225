package io.rangeview.storage.buffer;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import org.jspecify.annotations.Nullable;

/** A snapshot of RocksDB, opened in {@code epoch} of {@code cache} or later, whose reads of rows use that cache. */
record CachingSnapshot(IntervalCache cache, long epoch, StoreSnapshot database) implements StoreSnapshot {
    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        KeyRange keys = KeyRange.ofKey(key);
        if (family != Family.ROWS || cache.getIntervals().findLowestInterval(keys) == null) {
            return database.get(family, key);
        }
        try (StoreIterator records = new CachingIterator(this, keys, false)) {
            return records.next() ? records.getValue() : null;
        }
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        return family == Family.ROWS && !isBulkScan
                ? new CachingIterator(this, new KeyRange(start, end), isReversed)
                : database.openIterator(family, start, end, isReversed, isBulkScan);
    }

    @Override
    public void close() {
        database.close();
    }
}
