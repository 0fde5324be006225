package io.rangeview.table.apply;

import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.CqlType;
import io.rangeview.table.row.Stamp;
import java.util.BitSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the list elements that one log entry would store twice: a copy of a stored element, or the original of a stored copy.
 * Both have the same timestamp and value. A list can repeat those, so each stored element matches once in an entry.
 */
final class CopiedElements {
    private final StoredElements stored;
    private final CqlType valueType;
    private @Nullable Candidates allElements;
    private @Nullable Candidates storedCopies;

    CopiedElements(StoredElements stored, CqlType valueType) {
        this.stored = stored;
        this.valueType = valueType;
    }

    /** Returns whether a stored element that has not matched before stands for {@code value}. */
    boolean matchElement(byte[] value, WriteOrder order) {
        long micros = order.timestamp().micros();
        if (order.isCopy()) {
            if (allElements == null) {
                allElements = new Candidates(_ -> true);
            }
            return allElements.takeElement(micros, value);
        }
        if (order.timestamp().source() != WriteTimestamp.Source.DRIVER) {
            return false;
        }
        if (storedCopies == null) {
            // An entry has one driver timestamp.
            storedCopies =
                    new Candidates(stamp -> stamp.micros() == micros && StampOrigin.hasWriter(stamp.origin(), 0));
        }
        return storedCopies.takeElement(micros, value);
    }

    /** The indexes of stored elements, sorted by timestamp and value. */
    private final class Candidates {
        private final int[] indexes;
        private final BitSet takenPositions = new BitSet();

        Candidates(Predicate<Stamp> isIncluded) {
            this.indexes = IntStream.range(0, stored.getCount())
                    .filter(index -> isIncluded.test(stored.getStamp(index)))
                    .boxed()
                    .sorted((left, right) ->
                            compareElement(left, stored.getStamp(right).micros(), stored.getValue(right)))
                    .mapToInt(Integer::intValue)
                    .toArray();
        }

        boolean takeElement(long micros, byte[] value) {
            int position = takenPositions.nextClearBit(findLowerBound(micros, value));
            if (position >= indexes.length || compareElement(indexes[position], micros, value) != 0) {
                return false;
            }
            takenPositions.set(position);
            return !stored.isRemoved(indexes[position]);
        }

        private int findLowerBound(long micros, byte[] value) {
            int start = 0;
            int end = indexes.length;
            while (start < end) {
                int middle = (start + end) >>> 1;
                if (compareElement(indexes[middle], micros, value) < 0) {
                    start = middle + 1;
                } else {
                    end = middle;
                }
            }
            return start;
        }
    }

    private int compareElement(int index, long micros, byte[] value) {
        int order = Long.compare(stored.getStamp(index).micros(), micros);
        return order != 0 ? order : valueType.compare(stored.getValue(index), value);
    }
}
