package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.storage.Scan;
import java.util.Arrays;

/**
 * The resident records and deletions of a scan, in batches that partition its keys. The cursor is always in a <em>gap</em> of the current
 * batch: after its current record, if any, and before the next one or the batch's end. A gap is <em>known</em> if no key in it has a value.
 * Otherwise the tier decides. One thread uses it at a time.
 */
abstract class BatchCursor {
    protected final Scan scan;

    /** The keys of the current batch. The first batch is empty, and precedes the scan. */
    protected byte[] batchStart;

    protected byte[] batchEnd;
    protected int recordCount;

    private final ByteSlice comparedKey = new ByteSlice(RecordFormat.NO_BYTES);
    private int passedCount;

    BatchCursor(Scan scan) {
        this.scan = scan;
        this.batchStart = scan.isReversed() ? scan.end() : scan.start();
        this.batchEnd = batchStart;
    }

    /** Sets the batch's keys, which continue the previous batch's, and its record count. Indexes ascend by key in both directions. */
    protected abstract void loadBatch();

    protected abstract ByteSlice getKey(int index, ByteSlice key);

    protected abstract boolean isDeletion(int index);

    protected abstract ByteSlice getValue(int index, ByteSlice value);

    /** Returns whether the gap below the record at {@code index}, which may be the record count, is known. */
    protected abstract boolean isGapKnown(int index);

    /** Moves to the start of the next batch, and returns whether there is one. */
    final boolean nextBatch() {
        if (scan.isReversed()
                ? Arrays.compareUnsigned(batchStart, scan.start()) <= 0
                : Arrays.compareUnsigned(batchEnd, scan.end()) >= 0) {
            return false;
        }
        loadBatch();
        passedCount = 0;
        return true;
    }

    /** Moves past the next record of the batch, and returns whether there is one. */
    final boolean nextInBatch() {
        if (passedCount == recordCount) {
            return false;
        }
        passedCount++;
        return true;
    }

    /** Moves past the next record of the scan, and returns whether there is one. */
    final boolean nextRecord() {
        while (!nextInBatch()) {
            if (!nextBatch()) {
                return false;
            }
        }
        return true;
    }

    /** The slices of the current record are valid until the next batch. */
    final ByteSlice getKey(ByteSlice key) {
        return getKey(getCurrentIndex(), key);
    }

    final boolean isDeletion() {
        return isDeletion(getCurrentIndex());
    }

    /** If the slice covers its whole array, nobody changes that array. */
    final ByteSlice getValue(ByteSlice value) {
        return getValue(getCurrentIndex(), value);
    }

    final boolean isGapKnown() {
        return isGapKnown(scan.isReversed() ? recordCount - passedCount : passedCount);
    }

    /** Returns whether the scan reaches {@code key} before the current gap. */
    final boolean isBeforeGap(byte[] key) {
        if (passedCount > 0) {
            return compareInScanOrder(key, getCurrentIndex()) <= 0;
        }
        return scan.isReversed()
                ? Arrays.compareUnsigned(key, batchEnd) >= 0
                : Arrays.compareUnsigned(key, batchStart) < 0;
    }

    /** Returns whether the scan reaches {@code key} after the current gap. */
    final boolean isAfterGap(byte[] key) {
        if (passedCount < recordCount) {
            return compareInScanOrder(key, scan.isReversed() ? recordCount - passedCount - 1 : passedCount) >= 0;
        }
        return scan.isReversed()
                ? Arrays.compareUnsigned(key, batchStart) < 0
                : Arrays.compareUnsigned(key, batchEnd) >= 0;
    }

    /** Returns the part of the scan from the current gap on. */
    final Scan getRemainingScan() {
        if (passedCount > 0) {
            return scan.continueAfter(getKey(comparedKey).toByteArray());
        }
        return scan.isReversed() ? scan.withBounds(scan.start(), batchEnd) : scan.withBounds(batchStart, scan.end());
    }

    private int getCurrentIndex() {
        return scan.isReversed() ? recordCount - passedCount : passedCount - 1;
    }

    private int compareInScanOrder(byte[] key, int index) {
        int order = Leaf.compareBound(key, getKey(index, comparedKey));
        return scan.isReversed() ? -Integer.signum(order) : order;
    }
}
