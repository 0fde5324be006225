package io.rangeview.storage.buffer;

import static java.util.Objects.requireNonNull;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies {@code rangeDeletions}, and then the records of {@code file}, to one family of {@code olderLayers}. It closes both sources. */
record SpilledSnapshot(
        StoreSnapshot olderLayers, Family spilledFamily, SpillFile file, List<WriteBuffer.RangeDeletion> rangeDeletions)
        implements StoreSnapshot {
    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        if (family == spilledFamily) {
            int index = file.findLowerBound(key);
            if (index < file.getRecordCount() && Arrays.equals(file.readKey(index), key)) {
                return file.readValue(index);
            }
            if (rangeDeletions.stream().anyMatch(deletion -> deletion.covers(key))) {
                return null;
            }
        }
        return olderLayers.get(family, key);
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        return family == spilledFamily
                ? new MergingIterator(new Scan(start, end, isReversed, isBulkScan))
                : olderLayers.openIterator(family, start, end, isReversed, isBulkScan);
    }

    @Override
    public void close() {
        file.close();
        olderLayers.close();
    }

    private final class MergingIterator implements StoreIterator {
        private final Iterator<Scan> unreadOlderParts;
        private final int direction;
        private int recordIndex;
        private int remainingRecordCount;
        private @Nullable StoreIterator olderIterator;

        /** The key of {@code olderIterator}, or null once that record is consumed. */
        private byte @Nullable [] olderKey;

        private byte @Nullable [] currentKey;

        /** Null if the current record is that of {@code olderIterator}. */
        private byte @Nullable [] spilledValue;

        MergingIterator(Scan scan) {
            List<KeyRange> deletedRanges = rangeDeletions.stream()
                    .map(deletion -> new KeyRange(deletion.start(), deletion.end()))
                    .toList();
            this.unreadOlderParts = scan.subtractRanges(deletedRanges).iterator();
            int startIndex = file.findLowerBound(scan.start());
            int endIndex = file.findLowerBound(scan.end());
            this.direction = scan.isReversed() ? -1 : 1;
            this.recordIndex = scan.isReversed() ? endIndex - 1 : startIndex;
            this.remainingRecordCount = endIndex - startIndex;
        }

        @Override
        public boolean next() {
            while (remainingRecordCount > 0) {
                byte[] spilledKey = file.readKey(recordIndex);
                byte[] otherKey = peekOlderKey();
                int order = otherKey == null ? -1 : direction * Arrays.compareUnsigned(spilledKey, otherKey);
                if (order > 0) {
                    break;
                }
                if (order == 0) {
                    olderKey = null;
                }
                spilledValue = file.readValue(recordIndex);
                recordIndex += direction;
                remainingRecordCount--;
                if (spilledValue != null) {
                    currentKey = spilledKey;
                    return true;
                }
            }
            spilledValue = null;
            currentKey = peekOlderKey();
            olderKey = null;
            return currentKey != null;
        }

        @Override
        public byte[] getKey() {
            return requireNonNull(currentKey);
        }

        @Override
        public byte[] getValue() {
            return spilledValue != null
                    ? spilledValue
                    : requireNonNull(olderIterator).getValue();
        }

        @Override
        public void close() {
            closeOlderIterator();
        }

        private byte @Nullable [] peekOlderKey() {
            while (olderKey == null && (olderIterator != null || unreadOlderParts.hasNext())) {
                if (olderIterator == null) {
                    Scan part = unreadOlderParts.next();
                    olderIterator = olderLayers.openIterator(
                            spilledFamily, part.start(), part.end(), part.isReversed(), part.isBulkScan());
                }
                if (olderIterator.next()) {
                    olderKey = olderIterator.getKey();
                } else {
                    closeOlderIterator();
                }
            }
            return olderKey;
        }

        private void closeOlderIterator() {
            if (olderIterator != null) {
                olderIterator.close();
                olderIterator = null;
            }
        }
    }
}
