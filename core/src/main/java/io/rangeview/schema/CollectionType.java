package io.rangeview.schema;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * A list, set or map. A value is an int entry count, then each element as an int length and its bytes.
 *
 * @param elementTypes the element type of a list or set, or the key and value types of a map
 */
public record CollectionType(Kind kind, List<CqlType> elementTypes, boolean isFrozen) implements CqlType {
    /** The kind of collection. */
    public enum Kind {
        LIST,
        SET,
        MAP
    }

    public CollectionType {
        elementTypes = List.copyOf(elementTypes);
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

    public CollectionType toFrozen() {
        return new CollectionType(kind, elementTypes, true);
    }

    @Override
    public String getCqlName() {
        String parameters = elementTypes.stream().map(CqlType::getCqlName).collect(Collectors.joining(", "));
        String name = kind.name().toLowerCase(Locale.ROOT) + "<" + parameters + ">";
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
    public int compare(byte[] left, byte[] right) {
        List<byte[]> leftElements = decodeElements(left);
        List<byte[]> rightElements = decodeElements(right);
        for (int index = 0; index < Math.min(leftElements.size(), rightElements.size()); index++) {
            int order = getElementType(index).compare(leftElements.get(index), rightElements.get(index));
            if (order != 0) {
                return order;
            }
        }
        return Integer.compare(leftElements.size(), rightElements.size());
    }

    /** Writes 0x01 before each element and 0x00 after the last. */
    @Override
    public void writeComparable(byte[] value, boolean isDescending, ByteWriter writer) {
        int offset = writer.getLength();
        List<byte[]> elements = decodeElements(value);
        for (int index = 0; index < elements.size(); index++) {
            getElementType(index).writeComparable(elements.get(index), false, writer.writeByte(1));
        }
        writer.writeByte(0);
        if (isDescending) {
            ComparableEncoding.invertFrom(offset, writer);
        }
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

    static CollectionType parseName(String cqlName) {
        int openIndex = cqlName.indexOf('<');
        if (openIndex < 0 || !cqlName.endsWith(">")) {
            throw new IllegalArgumentException("unknown CQL type " + cqlName);
        }
        String kindName = cqlName.substring(0, openIndex);
        String parameters = cqlName.substring(openIndex + 1, cqlName.length() - 1);
        if (kindName.equals("frozen")) {
            return parseName(parameters).toFrozen();
        }
        return new CollectionType(Kind.valueOf(kindName.toUpperCase(Locale.ROOT)), parseParameters(parameters), false);
    }

    private static List<CqlType> parseParameters(String parameters) {
        List<CqlType> types = new ArrayList<>();
        int depth = 0;
        int start = 0;
        for (int index = 0; index <= parameters.length(); index++) {
            char character = index < parameters.length() ? parameters.charAt(index) : ',';
            if (character == '<' || character == '>') {
                depth += character == '<' ? 1 : -1;
            } else if (character == ',' && depth == 0) {
                types.add(CqlType.parseName(parameters.substring(start, index).strip()));
                start = index + 1;
            }
        }
        return types;
    }

    private CqlType getElementType(int elementIndex) {
        return elementTypes.get(elementIndex % elementTypes.size());
    }
}
