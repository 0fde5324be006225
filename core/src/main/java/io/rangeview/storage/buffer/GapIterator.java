package io.rangeview.storage.buffer;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;

/** Reads keys that an {@link IntervalCache} lacks from RocksDB, and keeps a copy of the first records for that cache. */
final class GapIterator implements StoreIterator {
    private final CachingSnapshot snapshot;
    private final KeyRange keys;
    private final boolean isReversed;
    private final int maxRecordedBytes;
    private final StoreIterator iterator;
    private final PackedRecords records;
    private boolean hasRecordedAll = true;
    private boolean isExhausted;

    GapIterator(CachingSnapshot snapshot, KeyRange keys, boolean isReversed, int maxRecordedBytes) {
        this.snapshot = snapshot;
        this.keys = keys;
        this.isReversed = isReversed;
        this.maxRecordedBytes = maxRecordedBytes;
        this.iterator = snapshot.database().openIterator(Family.ROWS, keys.start(), keys.end(), isReversed, false);
        this.records = snapshot.cache().takeBuffer();
    }

    @Override
    public boolean next() {
        if (!iterator.next()) {
            isExhausted = true;
            return false;
        }
        hasRecordedAll = records.getByteCount() < maxRecordedBytes;
        if (hasRecordedAll) {
            records.appendRecord(iterator.getKey(), iterator.borrowValue());
        }
        return true;
    }

    @Override
    public byte[] getKey() {
        return hasRecordedAll ? records.copyKey(getLastIndex()) : iterator.getKey();
    }

    @Override
    public byte[] getValue() {
        return hasRecordedAll ? records.copyValue(getLastIndex()) : iterator.getValue();
    }

    @Override
    public ByteReader borrowValue() {
        return hasRecordedAll ? records.borrowValue(getLastIndex()) : iterator.borrowValue();
    }

    @Override
    public void close() {
        iterator.close();
    }

    int getRecordedBytes() {
        return records.getByteCount();
    }

    void offerRecords(boolean isLongScan) {
        boolean hasAllKeys = isExhausted && hasRecordedAll;
        if (hasAllKeys || records.getRecordCount() > 0) {
            KeyRange recordedKeys = hasAllKeys ? keys : getKeysThroughLastRecord();
            PackedRecords ascendingRecords = isReversed ? records.copyReversed() : records;
            snapshot.cache().offerRecords(recordedKeys, ascendingRecords, snapshot.epoch(), isLongScan);
        }
    }

    /** Must be the last call. */
    void discardRecords() {
        snapshot.cache().returnBuffer(records);
    }

    private KeyRange getKeysThroughLastRecord() {
        byte[] lastKey = records.copyKey(getLastIndex());
        return isReversed ? keys.withStart(lastKey) : keys.withEnd(KeyRange.getSuccessor(lastKey));
    }

    private int getLastIndex() {
        return records.getRecordCount() - 1;
    }
}
