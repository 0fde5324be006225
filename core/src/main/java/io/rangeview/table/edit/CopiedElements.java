package io.rangeview.table.edit;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.Values;
import io.rangeview.table.edit.ElementEditor.Element;
import io.rangeview.table.row.Stamp;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the list elements that one log entry would store twice: a copy of a stored element, or the original of a stored copy.
 * Both have the same timestamp and value. A list can repeat those, so each stored element matches once in an entry.
 */
final class CopiedElements {
    /** A {@code USING TIMESTAMP} further from the leader's time may be a constant, which does not identify a write. */
    private static final long MAX_ORIGINAL_OFFSET_MICROS = TimeUnit.DAYS.toMicros(1);

    static final int NO_MATCH = -1;

    private final StoredElements stored;
    private final CqlType valueType;
    private final CopyTombstones tombstones;
    private @Nullable Candidates allElements;
    private @Nullable Candidates storedCopies;
    private @Nullable Map<Long, List<Integer>> copyIndexesByTimestamp;
    private final Map<Long, Candidates> copiesByTimestamp = new HashMap<>();

    CopiedElements(StoredElements stored, CqlType valueType, CopyTombstones tombstones) {
        this.tombstones = tombstones;
        this.stored = stored;
        this.valueType = valueType;
    }

    /** Returns the index of the last stored element that stands for {@code value} and has not matched before, or {@link #NO_MATCH}. */
    int matchElement(byte[] value, WriteOrder order) {
        long micros = order.timestamp().micros();
        if (order.isCopy()) {
            if (allElements == null) {
                allElements = new Candidates(_ -> true);
            }
            return allElements.takeElement(value, order);
        }
        if (order.timestamp().source() == WriteTimestamp.Source.EXPLICIT) {
            return micros >= order.leaderTimeMicros() - MAX_ORIGINAL_OFFSET_MICROS
                            && micros <= order.leaderTimeMicros() + MAX_ORIGINAL_OFFSET_MICROS
                    ? takeMarkedCopy(value, order)
                    : NO_MATCH;
        }
        if (order.timestamp().source() != WriteTimestamp.Source.DRIVER) {
            return NO_MATCH;
        }
        if (storedCopies == null) {
            // An entry has one driver timestamp.
            storedCopies =
                    new Candidates(stamp -> stamp.micros() == micros && StampOrigin.hasWriter(stamp.origin(), 0));
        }
        return storedCopies.takeElement(value, order);
    }

    /**
     * Moves the new elements of a copy from the start of {@code elements} to the positions of their {@link CopyAlignment}.
     *
     * @param copyIndexes the arguments of {@link ListEditor#trackCopiedElement}
     */
    void moveNewElements(IntArrayList copyIndexes, Map<byte[], Element> elements) {
        Candidates candidates = requireNonNull(allElements);
        int[] storedIdentities = candidates.listIdentities();
        CopyAlignment alignment = new CopyAlignment(storedIdentities);
        IntArrayList identities = new IntArrayList();
        IntArrayList newIndexes = new IntArrayList();
        Map<Integer, Queue<Element>> newElementsByIdentity = new HashMap<>();
        for (int index : copyIndexes.reversed()) {
            Element element = index < 0 ? elements.remove(Values.encodeInt(index)) : null;
            if (element != null) {
                int identity = candidates.findIdentity(element.stamp().micros(), requireNonNull(element.value()));
                newElementsByIdentity
                        .computeIfAbsent(identity, _ -> new ArrayDeque<>(1))
                        .add(element);
                newIndexes.addInt(index);
                identities.addInt(identity);
                alignment.countElement(identity, false);
            } else if (index >= 0) {
                identities.addInt(storedIdentities[index]);
                alignment.countElement(storedIdentities[index], true);
            }
        }
        Iterator<Integer> freeIndexes = newIndexes.iterator();
        for (int identity : identities) {
            if (!alignment.matchNextElement(identity)) {
                int index = freeIndexes.next();
                int anchorIndex = alignment.getAnchorIndex();
                elements.put(
                        anchorIndex < 0 ? Values.encodeInt(index) : ListEditor.createCopyKey(anchorIndex, index),
                        requireNonNull(newElementsByIdentity.get(identity)).remove());
            }
        }
    }

    /** Two appends with one {@code USING TIMESTAMP} are distinct, so only an element that a copy stored can match. */
    private int takeMarkedCopy(byte[] value, WriteOrder order) {
        long micros = order.timestamp().micros();
        if (copyIndexesByTimestamp == null) {
            copyIndexesByTimestamp = streamIndexes(stamp -> StampOrigin.isCopy(stamp.origin()))
                    .collect(Collectors.groupingBy(
                            index -> stored.getStamp(index).micros()));
        }
        List<Integer> indexes = copyIndexesByTimestamp.get(micros);
        return indexes == null
                ? NO_MATCH
                : copiesByTimestamp
                        .computeIfAbsent(micros, _ -> new Candidates(indexes.stream()))
                        .takeElement(value, order);
    }

    private Stream<Integer> streamIndexes(Predicate<Stamp> isIncluded) {
        return IntStream.range(0, stored.getCount())
                .filter(index -> isIncluded.test(stored.getStamp(index)))
                .boxed();
    }

    /** The indexes of stored elements, sorted by timestamp, value and descending index. */
    private final class Candidates {
        private final int[] indexes;
        private final BitSet takenPositions = new BitSet();

        Candidates(Predicate<Stamp> isIncluded) {
            this(streamIndexes(isIncluded));
        }

        Candidates(Stream<Integer> unsortedIndexes) {
            this.indexes = unsortedIndexes
                    .sorted(Comparator.reverseOrder())
                    .sorted((left, right) ->
                            compareElement(left, stored.getStamp(right).micros(), stored.getValue(right)))
                    .mapToInt(Integer::intValue)
                    .toArray();
        }

        int takeElement(byte[] value, WriteOrder order) {
            long micros = order.timestamp().micros();
            int position = takenPositions.nextClearBit(findLowerBound(micros, value));
            if (position >= indexes.length || compareElement(indexes[position], micros, value) != 0) {
                return NO_MATCH;
            }
            takenPositions.set(position);
            int index = indexes[position];
            if (stored.isRemoved(index)) {
                return NO_MATCH;
            }
            if (order.isCopy() && !StampOrigin.isCopy(stored.getStamp(index).origin())) {
                tombstones.recordMatchedOriginal(value, order);
            }
            return index;
        }

        /** An identity is the first position in {@link #indexes} with that write time and value. */
        int findIdentity(long micros, byte[] value) {
            int position = findLowerBound(micros, value);
            return position < indexes.length && compareElement(indexes[position], micros, value) == 0
                    ? position
                    : CopyAlignment.NO_IDENTITY;
        }

        int[] listIdentities() {
            return IntStream.range(0, stored.getCount())
                    .map(index -> findIdentity(stored.getStamp(index).micros(), stored.getValue(index)))
                    .toArray();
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
