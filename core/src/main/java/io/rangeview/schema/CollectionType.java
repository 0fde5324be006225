package io.rangeview.schema;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A list, set or map. A value is an int entry count, then each element as an int length and its bytes.
 *
 * @param elementTypes the element type of a list or set, or the key and value types of a map; always frozen
 */
public record CollectionType(Kind kind, List<CqlType> elementTypes, boolean isFrozen) implements CqlType {
    /** The kind of collection. */
    public enum Kind {
        LIST,
        SET,
        MAP;

        public String getCqlName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public CollectionType {
        elementTypes = elementTypes.stream().map(CqlType::toFrozen).toList();
        if (elementTypes.size() != (kind == Kind.MAP ? 2 : 1)) {
            throw new IllegalArgumentException("a " + kind + " cannot have the element types " + elementTypes);
        }
    }

    public static CollectionType ofList(CqlType elementType) {
        return new CollectionType(Kind.LIST, List.of(elementType), false);
    }

    public static CollectionType ofSet(CqlType elementType) {
        return new CollectionType(Kind.SET, List.of(elementType), false);
    }

    public static CollectionType ofMap(CqlType keyType, CqlType valueType) {
        return new CollectionType(Kind.MAP, List.of(keyType, valueType), false);
    }

    @Override
    public boolean isMultiCell() {
        return !isFrozen;
    }

    @Override
    public List<CqlType> getSubtypes() {
        return elementTypes;
    }

    @Override
    public CollectionType withUserType(UserType newType) {
        return new CollectionType(
                kind,
                elementTypes.stream().map(type -> type.withUserType(newType)).toList(),
                isFrozen);
    }

    @Override
    public CollectionType toFrozen() {
        return new CollectionType(kind, elementTypes, true);
    }

    @Override
    public String getCqlName() {
        String parameters = elementTypes.stream().map(CqlType::getCqlName).collect(Collectors.joining(", "));
        String name = kind.getCqlName() + "<" + parameters + ">";
        return isFrozen ? "frozen<" + name + ">" : name;
    }

    @Override
    public void validate(byte[] value) {
        List<byte[]> elements = decodeElements(value);
        for (int index = 0; index < elements.size(); index++) {
            getElementType(index).validate(elements.get(index));
        }
    }

    @Override
    public byte[] normalize(byte[] value) {
        List<byte[]> elements = decodeElements(value);
        for (int index = 0; index < elements.size(); index++) {
            elements.set(index, getElementType(index).normalize(elements.get(index)));
        }
        return sortAndEncode(elements);
    }

    @Override
    public int compare(byte[] left, byte[] right) {
        List<byte @Nullable []> leftElements = decodeNullableElements(left);
        List<byte @Nullable []> rightElements = decodeNullableElements(right);
        for (int index = 0; index < Math.min(leftElements.size(), rightElements.size()); index++) {
            int order = getElementType(index).compareNullable(leftElements.get(index), rightElements.get(index));
            if (order != 0) {
                return order;
            }
        }
        return Integer.compare(leftElements.size(), rightElements.size());
    }

    /** Writes 0x01 before each element and 0x00 after the last. */
    @Override
    public void writeComparable(byte[] value, KeyEncoding encoding, ByteWriter writer) {
        List<byte[]> elements = decodeElements(value);
        for (int index = 0; index < elements.size(); index++) {
            getElementType(index).writeComparable(elements.get(index), encoding, writer.writeByte(1));
        }
        writer.writeByte(0);
    }

    @Override
    public boolean hasEquivalentValues() {
        return elementTypes.stream().anyMatch(CqlType::hasEquivalentValues);
    }

    /** Returns the elements, or a map's alternating keys and values. Throws {@link InvalidValueException}. */
    public List<byte[]> decodeElements(byte[] value) {
        ByteReader reader = new ByteReader(value);
        List<byte[]> elements = new ArrayList<>();
        try {
            long elementCount = (long) reader.readInt() * elementTypes.size();
            while (reader.hasRemaining()) {
                elements.add(reader.readRaw(reader.readInt()));
            }
            if (elements.size() != elementCount) {
                throw new InvalidValueException("expected " + elementCount + " elements, got " + elements.size());
            }
            return elements;
        } catch (DecodingException exception) {
            throw new InvalidValueException("a " + getCqlName() + " value is truncated or has a null element");
        }
    }

    /** Decodes a valid value. Only the list of the TTLs or timestamps of a column's elements holds nulls. */
    public List<byte @Nullable []> decodeNullableElements(byte[] value) {
        ByteReader reader = new ByteReader(value);
        List<byte @Nullable []> elements = new ArrayList<>();
        for (int remainingCount = reader.readInt() * elementTypes.size(); remainingCount > 0; remainingCount--) {
            int length = reader.readInt();
            elements.add(length < 0 ? null : reader.readRaw(length));
        }
        return elements;
    }

    /** Encodes elements, or a map's alternating keys and values, in the given order. */
    public byte[] encodeElements(List<byte[]> elements) {
        return kind == Kind.MAP ? Values.encodeMap(elements) : Values.encodeElements(elements);
    }

    /** Encodes normalized elements. Those of a set or map are sorted, and the last value of a repeated key is kept. */
    public byte[] sortAndEncode(List<byte[]> elements) {
        if (kind == Kind.LIST) {
            return Values.encodeElements(elements);
        }
        Map<byte[], byte[]> valuesByKey = new TreeMap<>(getKeyType()::compare);
        for (int index = 0; index < elements.size(); index += elementTypes.size()) {
            valuesByKey.put(elements.get(index), elements.get(index + elementTypes.size() - 1));
        }
        List<byte[]> sortedElements = new ArrayList<>(elements.size());
        valuesByKey.forEach((key, value) -> {
            sortedElements.add(key);
            if (kind == Kind.MAP) {
                sortedElements.add(value);
            }
        });
        return encodeElements(sortedElements);
    }

    /** Returns the type of a map's keys, or of the elements of a list or set. */
    public CqlType getKeyType() {
        return elementTypes.getFirst();
    }

    /** Returns the type of a map's values, or of the elements of a list or set. */
    public CqlType getValueType() {
        return elementTypes.getLast();
    }

    /** Returns the value of {@code key} in a map, or the element of a list or set that equals {@code key}, or null. */
    public byte @Nullable [] findValue(byte[] collection, byte[] key) {
        List<byte[]> elements = decodeElements(collection);
        for (int index = 0; index < elements.size(); index += elementTypes.size()) {
            if (getKeyType().compare(elements.get(index), key) == 0) {
                return elements.get(index + elementTypes.size() - 1);
            }
        }
        return null;
    }

    /** Returns whether {@code value} is a value of a map, or an element of a list or set. */
    public boolean containsValue(byte[] collection, byte[] value) {
        List<byte[]> elements = decodeElements(collection);
        for (int index = elementTypes.size() - 1; index < elements.size(); index += elementTypes.size()) {
            if (getValueType().compare(elements.get(index), value) == 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns the type of the entry at {@code elementIndex} in the result of {@link #decodeElements}. */
    public CqlType getElementType(int elementIndex) {
        return elementTypes.get(elementIndex % elementTypes.size());
    }
}
