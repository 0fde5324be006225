package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.RangeBounds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;

/** Sets of keys. */
final class KeyRanges {
    static final KeyRange ALL_KEYS = new KeyRange(RecordFormat.NO_BYTES, RangeBounds.getEndOfKeys());

    private KeyRanges() {}

    /** Returns how many of {@code keyCount} ascending keys are below {@code bound}. */
    static int findLowerBound(int keyCount, IntFunction<ByteSlice> keyReader, byte[] bound) {
        int lowIndex = 0;
        int highIndex = keyCount;
        while (lowIndex < highIndex) {
            int index = (lowIndex + highIndex) >>> 1;
            if (Leaf.compareBound(bound, keyReader.apply(index)) > 0) {
                lowIndex = index + 1;
            } else {
                highIndex = index;
            }
        }
        return lowIndex;
    }

    /** Returns the keys of {@code ranges} as ascending and disjoint ranges. */
    static List<KeyRange> mergeRanges(List<KeyRange> ranges) {
        List<KeyRange> sortedRanges = new ArrayList<>(ranges);
        sortedRanges.removeIf(KeyRange::isEmpty);
        sortedRanges.sort(Comparator.comparing(KeyRange::start, Arrays::compareUnsigned));
        List<KeyRange> result = new ArrayList<>();
        for (KeyRange keys : sortedRanges) {
            if (result.isEmpty() || Arrays.compareUnsigned(result.getLast().end(), keys.start()) < 0) {
                result.add(keys);
            } else if (Arrays.compareUnsigned(result.getLast().end(), keys.end()) < 0) {
                result.add(result.removeLast().withEnd(keys.end()));
            }
        }
        return result;
    }
}
