package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Searches lists whose elements have ascending and disjoint key ranges. */
final class SortedRanges {
    private SortedRanges() {}

    /** Returns the index of the first element that ends after {@code key}, or else the size. */
    static <T> int findIndex(List<T> elements, Function<T, KeyRange> keysOf, byte[] key) {
        int low = 0;
        int high = elements.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Arrays.compareUnsigned(keysOf.apply(elements.get(middle)).end(), key) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    static <T> @Nullable T findElement(List<T> elements, Function<T, KeyRange> keysOf, byte[] key) {
        int index = findIndex(elements, keysOf, key);
        return index < elements.size() && startsAtOrBefore(keysOf.apply(elements.get(index)), key)
                ? elements.get(index)
                : null;
    }

    static <T> List<T> listOverlapping(List<T> elements, Function<T, KeyRange> keysOf, KeyRange keys) {
        if (elements.isEmpty() || keys.isEmpty()) {
            return List.of();
        }
        int startIndex = findIndex(elements, keysOf, keys.start());
        int endIndex = findIndex(elements, keysOf, keys.end());
        boolean includesEnd = endIndex < elements.size()
                && Arrays.compareUnsigned(keysOf.apply(elements.get(endIndex)).start(), keys.end()) < 0;
        return elements.subList(startIndex, endIndex + (includesEnd ? 1 : 0));
    }

    /** Returns the union of any {@code ranges}, as such a list. */
    static List<KeyRange> joinRanges(List<KeyRange> ranges) {
        List<KeyRange> sortedRanges = new ArrayList<>(ranges);
        sortedRanges.sort(Comparator.comparing(KeyRange::start, Arrays::compareUnsigned));
        List<KeyRange> union = new ArrayList<>();
        for (KeyRange range : sortedRanges) {
            if (union.isEmpty() || !startsAtOrBefore(range, union.getLast().end())) {
                union.add(range);
            } else if (Arrays.compareUnsigned(union.getLast().end(), range.end()) < 0) {
                union.add(union.removeLast().withEnd(range.end()));
            }
        }
        return union;
    }

    private static boolean startsAtOrBefore(KeyRange range, byte[] key) {
        return Arrays.compareUnsigned(range.start(), key) <= 0;
    }
}
