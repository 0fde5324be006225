package io.rangeview.table.edit;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Values;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.Stamp;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The elements of a stored list, set or map, left in their encoding. An update of a large collection finds its elements by binary
 * search, and copies the others as runs of bytes. Keys and values are those of {@link ElementEditor}.
 */
final class StoredElements {
    private final CollectionType type;
    private final byte[] collection;
    private final List<@Nullable Stamp> stamps;

    /** Where each element starts, and then where the last ends. */
    private final int[] offsets;
    /** Removed elements keep their indexes, and are not copied. */
    private final BitSet removedIndexes = new BitSet();

    /** @throws DriftException unless {@code collection} has one element for each of {@code stamps} */
    StoredElements(CollectionType type, byte[] collection, List<@Nullable Stamp> stamps) {
        this.type = type;
        this.collection = collection;
        this.stamps = stamps;
        this.offsets = new int[stamps.size() + 1];
        ByteReader reader = new ByteReader(collection);
        int elementCount = reader.readInt();
        if (elementCount != stamps.size()) {
            throw new DriftException(
                    "a stored collection has " + elementCount + " elements and " + stamps.size() + " stamps");
        }
        for (int index = 0; index < elementCount; index++) {
            offsets[index] = reader.getPosition();
            reader.skip(reader.readInt());
            if (type.kind() == CollectionType.Kind.MAP) {
                reader.skip(reader.readInt());
            }
        }
        offsets[elementCount] = reader.getPosition();
    }

    int getCount() {
        return stamps.size();
    }

    byte[] getKey(int index) {
        return type.kind() == CollectionType.Kind.LIST ? Values.encodeInt(index) : readValue(offsets[index]);
    }

    byte[] getValue(int index) {
        return switch (type.kind()) {
            case LIST -> readValue(offsets[index]);
            case SET -> ElementEditor.SET_MEMBER_VALUE;
            case MAP -> readValue(offsets[index] + Integer.BYTES + getKey(index).length);
        };
    }

    Stamp getStamp(int index) {
        return requireNonNull(stamps.get(index));
    }

    boolean isRemoved(int index) {
        return removedIndexes.get(index);
    }

    /** Returns whether the element at {@code index} was present. */
    boolean removeElement(int index) {
        boolean wasPresent = !removedIndexes.get(index);
        removedIndexes.set(index);
        return wasPresent;
    }

    void removeMatchingElements(Predicate<Stamp> isRemoved) {
        for (int index = removedIndexes.nextClearBit(0);
                index < getCount();
                index = removedIndexes.nextClearBit(index + 1)) {
            if (isRemoved.test(getStamp(index))) {
                removedIndexes.set(index);
            }
        }
    }

    /** Returns the elements that are not removed, with consecutive indexes. */
    StoredElements compactElements() {
        if (removedIndexes.isEmpty()) {
            return this;
        }
        ByteWriter output = new ByteWriter().writeInt(getCount() - removedIndexes.cardinality());
        List<@Nullable Stamp> outputStamps = new ArrayList<>();
        copyElements(0, getCount(), output, outputStamps);
        return new StoredElements(type, output.finishArray(), outputStamps);
    }

    /** Returns the values, each decoded when it is accessed. */
    List<byte[]> listValues() {
        return new ElementList(getCount(), this::getValue);
    }

    /** As {@link #listValues()}, for the elements at {@code indexes}. */
    List<byte[]> listValues(int[] indexes) {
        return new ElementList(indexes.length, position -> getValue(indexes[position]));
    }

    /** Returns the value that was stored, with the removed elements. */
    byte[] getCollection() {
        return collection;
    }

    /** Returns what {@link Collections#binarySearch} does. */
    int searchKey(byte[] key, Comparator<byte[]> keyOrder) {
        int lowIndex = 0;
        int highIndex = getCount() - 1;
        while (lowIndex <= highIndex) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            int order = keyOrder.compare(getKey(middleIndex), key);
            if (order == 0) {
                return middleIndex;
            }
            lowIndex = order < 0 ? middleIndex + 1 : lowIndex;
            highIndex = order < 0 ? highIndex : middleIndex - 1;
        }
        return ~lowIndex;
    }

    /** Appends the elements from {@code startIndex} to before {@code endIndex}, and their stamps. */
    void copyElements(int startIndex, int endIndex, ByteWriter output, List<@Nullable Stamp> outputStamps) {
        int runStart = startIndex;
        for (int index = startIndex; index <= endIndex; index++) {
            if (index == endIndex || removedIndexes.get(index)) {
                if (runStart < index) {
                    output.writeRaw(collection, offsets[runStart], offsets[index] - offsets[runStart]);
                    outputStamps.addAll(stamps.subList(runStart, index));
                }
                runStart = index + 1;
            }
        }
    }

    private byte[] readValue(int offset) {
        ByteReader reader = new ByteReader(collection, offset, collection.length - offset);
        return reader.readRaw(reader.readInt());
    }

    private static final class ElementList extends AbstractList<byte[]> implements RandomAccess {
        private final int size;
        private final IntFunction<byte[]> decoder;

        ElementList(int size, IntFunction<byte[]> decoder) {
            this.size = size;
            this.decoder = decoder;
        }

        @Override
        public byte[] get(int index) {
            return decoder.apply(Objects.checkIndex(index, size()));
        }

        @Override
        public int size() {
            return size;
        }
    }
}
