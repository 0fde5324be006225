package io.rangeview.table.apply;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Values;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.Stamp;
import java.util.AbstractList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.IntFunction;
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

    /** Returns the values, each decoded when it is accessed. */
    List<byte[]> listValues() {
        return new ElementList(this::getValue);
    }

    /** Returns what {@link Collections#binarySearch} does. */
    int searchKey(byte[] key, Comparator<byte[]> keyOrder) {
        return Collections.binarySearch(new ElementList(this::getKey), key, keyOrder);
    }

    /** Appends the elements from {@code startIndex} to before {@code endIndex}, and their stamps. */
    void copyElements(int startIndex, int endIndex, ByteWriter output, List<@Nullable Stamp> outputStamps) {
        output.writeRaw(collection, offsets[startIndex], offsets[endIndex] - offsets[startIndex]);
        outputStamps.addAll(stamps.subList(startIndex, endIndex));
    }

    private byte[] readValue(int offset) {
        ByteReader reader = new ByteReader(collection, offset, collection.length - offset);
        return reader.readRaw(reader.readInt());
    }

    private final class ElementList extends AbstractList<byte[]> implements RandomAccess {
        private final IntFunction<byte[]> decoder;

        ElementList(IntFunction<byte[]> decoder) {
            this.decoder = decoder;
        }

        @Override
        public byte[] get(int index) {
            return decoder.apply(Objects.checkIndex(index, size()));
        }

        @Override
        public int size() {
            return getCount();
        }
    }
}
