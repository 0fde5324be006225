package io.rangeview.storage;

import io.rangeview.schema.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The arguments of {@link StoreReader#openIterator}. */
public record Scan(byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
    public boolean isEmpty() {
        return Arrays.compareUnsigned(start, end) >= 0;
    }

    public Scan withBounds(byte[] newStart, byte[] newEnd) {
        return new Scan(newStart, newEnd, isReversed, isBulkScan);
    }

    /** Returns the part of this scan that follows {@code key}. */
    public Scan continueAfter(byte[] key) {
        return isReversed ? withBounds(start, key) : withBounds(KeyRange.getSuccessor(key), end);
    }

    /** Returns the part of this scan that precedes {@code key}. */
    public Scan stopBefore(byte[] key) {
        return isReversed ? withBounds(KeyRange.getSuccessor(key), end) : withBounds(start, key);
    }

    /** Returns the non-empty parts of this scan outside {@code ranges}, in the order of the scan. */
    public List<Scan> subtractRanges(List<KeyRange> ranges) {
        List<KeyRange> overlappingRanges = new ArrayList<>(0);
        for (KeyRange range : ranges) {
            if (Arrays.compareUnsigned(range.start(), end) < 0 && Arrays.compareUnsigned(range.end(), start) > 0) {
                overlappingRanges.add(range);
            }
        }
        overlappingRanges.sort(Comparator.comparing(KeyRange::start, Arrays::compareUnsigned));
        List<Scan> parts = new ArrayList<>(1);
        byte[] partStart = start;
        for (KeyRange range : overlappingRanges) {
            parts.add(withBounds(partStart, range.start()));
            partStart = Arrays.compareUnsigned(partStart, range.end()) < 0 ? range.end() : partStart;
        }
        parts.add(withBounds(partStart, end));
        parts.removeIf(Scan::isEmpty);
        return isReversed ? parts.reversed() : parts;
    }
}
