package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;

/**
 * The first eight bytes of the end keys of a list of {@link SortedRanges}, in one array. A search then takes few cache misses, because those
 * bytes tell most base rows apart. Immutable.
 */
final class KeyHeads<T> {
    private final List<T> elements;
    private final Function<T, KeyRange> keysOf;
    private final long[] endHeads;

    KeyHeads(List<T> elements, Function<T, KeyRange> keysOf) {
        this.elements = elements;
        this.keysOf = keysOf;
        this.endHeads = elements.stream()
                .mapToLong(element -> computeHead(keysOf.apply(element).end()))
                .toArray();
    }

    /** As {@link SortedRanges#findIndex}. */
    int findIndex(byte[] key) {
        long head = computeHead(key);
        int startIndex = countLowerHeads(head);
        if (startIndex == endHeads.length || endHeads[startIndex] != head) {
            return startIndex;
        }
        int endIndex = head == -1 ? endHeads.length : countLowerHeads(head + 1);
        return startIndex + SortedRanges.findIndex(elements.subList(startIndex, endIndex), keysOf, key);
    }

    private static long computeHead(byte[] key) {
        if (key.length >= Long.BYTES) {
            return ByteBuffer.wrap(key).getLong();
        }
        long head = 0;
        for (int index = 0; index < Long.BYTES; index++) {
            head = head << Byte.SIZE | (index < key.length ? key[index] & 0xFF : 0);
        }
        return head;
    }

    /** No branch depends on a comparison, because half of those would be mispredicted. */
    private int countLowerHeads(long head) {
        int low = 0;
        for (int count = endHeads.length; count > 0; count >>>= 1) {
            int half = count >>> 1;
            low += (count - half) & (Long.compareUnsigned(endHeads[low + half], head) >> (Integer.SIZE - 1));
        }
        return low;
    }
}
