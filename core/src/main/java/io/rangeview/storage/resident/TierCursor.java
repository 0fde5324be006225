package io.rangeview.storage.resident;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tier's records of a scan, without those that a range deletion hides. It can record them for the cache. One thread uses it at a time. */
final class TierCursor implements AutoCloseable {
    /** All rows that the tier has in {@code keys}, and possibly the one at its end, in the order of their scan. */
    record Recording(KeyRange keys, WriteSet rows) {}

    private final TierSnapshot tier;
    private final Family family;
    private final Scan scan;
    private final Iterator<Scan> unreadParts;
    private final long maxRecordedBytes;
    private final @Nullable WriteSet recordedRows;
    private @Nullable StoreIterator iterator;

    /** The key of {@code iterator}, or null once that record is consumed. */
    private byte @Nullable [] key;

    private byte @Nullable [] lastRecordedKey;
    private long expectedRecordCount;
    private boolean isRecordingComplete;
    private boolean isRecordingFull;

    /** With a {@code maxRecordedBytes} of 0 it records nothing. */
    TierCursor(TierSnapshot tier, Family family, Scan scan, List<KeyRange> deletedRanges, long maxRecordedBytes) {
        this.tier = tier;
        this.family = family;
        this.scan = scan;
        this.unreadParts = scan.subtractRanges(deletedRanges).iterator();
        this.maxRecordedBytes = maxRecordedBytes;
        this.recordedRows = maxRecordedBytes > 0 && deletedRanges.isEmpty() ? new WriteSet() : null;
    }

    /** See {@link StoreIterator#setExpectedRecordCount}. A count below 1 is no hint. */
    void setExpectedRecordCount(long recordCount) {
        expectedRecordCount = recordCount;
    }

    /** Returns the key of the first record that is not consumed, or null at the end. */
    byte @Nullable [] peekKey() {
        while (key == null && (iterator != null || unreadParts.hasNext())) {
            if (iterator == null) {
                Scan part = unreadParts.next();
                iterator = tier.openIterator(family, part.start(), part.end(), part.isReversed(), part.isBulkScan());
                iterator.setExpectedRecordCount(expectedRecordCount);
            }
            if (iterator.next()) {
                key = iterator.getKey();
                recordRow(key, iterator);
            } else {
                isRecordingComplete = !isRecordingFull;
                close();
            }
        }
        return key;
    }

    /** The record stays readable through {@link #getIterator} until the next {@link #peekKey}. */
    void consumeRecord() {
        key = null;
    }

    StoreIterator getIterator() {
        return requireNonNull(iterator);
    }

    /** Returns whether a record was too large for the rest of {@code maxRecordedBytes}. */
    boolean isRecordingFull() {
        return isRecordingFull;
    }

    @Nullable
    Recording findRecording() {
        var keys = new KeyRange(scan.start(), scan.end());
        if (recordedRows != null && isRecordingComplete) {
            return new Recording(keys, recordedRows);
        }
        if (recordedRows == null || lastRecordedKey == null) {
            return null;
        }
        return new Recording(
                scan.isReversed() ? keys.withStart(lastRecordedKey) : keys.withEnd(lastRecordedKey), recordedRows);
    }

    @Override
    public void close() {
        if (iterator != null) {
            iterator.close();
            iterator = null;
        }
    }

    private void recordRow(byte[] rowKey, StoreIterator row) {
        if (recordedRows == null || isRecordingFull) {
            return;
        }
        ByteReader value = row.borrowValue();
        isRecordingFull = recordedRows.getByteCount() + rowKey.length + value.getRemaining() > maxRecordedBytes;
        if (!isRecordingFull) {
            var valueSlice = new ByteSlice(value.getArray());
            recordedRows.put(
                    family,
                    new ByteSlice(rowKey),
                    valueSlice.setBytes(value.getArray(), value.getPosition(), value.getRemaining()));
            lastRecordedKey = rowKey;
        }
    }
}
