package io.rangeview.schema;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The inverse of {@link ComparableEncoding}. Values that compare equal have one encoding, so the result is one <em>canonical</em> value among them: a decimal has no
 * trailing zeros in its fraction, and a tuple or user type no trailing null fields.
 */
public final class ComparableDecoding {
    private static final int ZERO_DECIMAL_TAG = 1;

    /** An integral decimal with more trailing zeros has a negative scale instead. */
    private static final int MAX_WRITTEN_ZERO_COUNT = 64;

    private ComparableDecoding() {}

    /**
     * Returns the values of {@code columns} in the part of a row key after {@link RowKeys#encodeRowKey} without clustering values.
     *
     * @throws DecodingException unless {@code suffix} has exactly those
     */
    public static List<byte @Nullable []> decodeClustering(List<Column> columns, byte[] suffix) {
        return decodeClustering(columns, 0, suffix);
    }

    /** As {@link #decodeClustering(List, byte[])}. Unless {@code baseKeySize} is 0, a partition prefix follows, whose exact values it appends. */
    public static List<byte @Nullable []> decodeClustering(List<Column> columns, int baseKeySize, byte[] suffix) {
        byte[] invertedSuffix = invertBytes(suffix);
        List<byte @Nullable []> values = new ArrayList<>(columns.size() + baseKeySize);
        int offset = 0;
        for (Column column : columns) {
            ByteReader reader =
                    new ByteReader(column.isDescending() ? invertedSuffix : suffix, offset, suffix.length - offset);
            boolean isNull = column.isNullableKey() && reader.readByte() == 0;
            values.add(isNull ? null : readValue(column.type(), column.keyEncoding(), reader));
            offset = reader.getPosition();
        }
        ByteReader reader = new ByteReader(suffix, offset, suffix.length - offset);
        if (baseKeySize > 0) {
            reader.skip(RowKeys.TOKEN_PREFIX_BYTES);
            values.addAll(Tokens.deserializePartitionKey(reader.readRaw(reader.readVarInt()), baseKeySize));
        }
        if (reader.hasRemaining()) {
            throw new DecodingException("a row key has " + reader.getRemaining() + " bytes after its clustering");
        }
        return values;
    }

    /** Returns what {@link #decodeClustering} gives for the key that has {@code value} in {@code column}. */
    public static byte @Nullable [] toCanonicalValue(Column column, byte @Nullable [] value) {
        if (value == null || !column.type().hasEquivalentValues()) {
            return value;
        }
        ByteWriter writer = new ByteWriter();
        column.writeComparable(value, writer);
        return decodeClustering(List.of(column), writer.finishArray()).getFirst();
    }

    private static byte[] readValue(CqlType type, KeyEncoding encoding, ByteReader reader) {
        return switch (type) {
            case ScalarType scalar -> readScalar(scalar, encoding, reader);
            case CollectionType collection -> {
                List<byte[]> elements = new ArrayList<>();
                while (reader.readByte() != 0) {
                    elements.add(readValue(collection.getElementType(elements.size()), encoding, reader));
                }
                yield collection.elementTypes().size() == 1
                        ? Values.encodeElements(elements)
                        : Values.encodeMap(elements);
            }
            case CompositeType composite -> {
                List<byte @Nullable []> fields = new ArrayList<>();
                for (int tag = reader.readByte(); tag != 0; tag = reader.readByte()) {
                    if (fields.size() == composite.fieldTypes().size()) {
                        throw new DecodingException("a key value has more than " + fields.size() + " fields");
                    }
                    fields.add(
                            tag == 1 ? null : readValue(composite.fieldTypes().get(fields.size()), encoding, reader));
                }
                yield Values.encodeFields(fields);
            }
        };
    }

    private static byte[] readScalar(ScalarType type, KeyEncoding encoding, ByteReader reader) {
        int lowestCodeLength = encoding == KeyEncoding.V1 ? 0 : ComparableEncoding.getLowestCodeLength(type);
        if (lowestCodeLength == 0 || !startsWithZeros(reader, lowestCodeLength)) {
            return readRegularValue(type, reader);
        }
        byte[] code = reader.readRaw(lowestCodeLength);
        return reader.readByte() == 0 ? new byte[0] : readRegularValue(type, new ByteReader(code));
    }

    private static boolean startsWithZeros(ByteReader reader, int byteCount) {
        if (reader.getRemaining() < byteCount) {
            return false;
        }
        for (int index = 0; index < byteCount; index++) {
            if (reader.getArray()[reader.getPosition() + index] != 0) {
                return false;
            }
        }
        return true;
    }

    private static byte[] readRegularValue(ScalarType type, ByteReader reader) {
        return switch (type) {
            case ASCII, BLOB, DURATION, INET, TEXT -> readByteString(reader);
            case BIGINT, COUNTER, TIMESTAMP -> readInteger(Long.BYTES, reader);
            case INT -> readInteger(Integer.BYTES, reader);
            case SMALLINT -> readInteger(Short.BYTES, reader);
            case TINYINT -> readInteger(Byte.BYTES, reader);
            case DATE -> reader.readRaw(Integer.BYTES);
            case TIME -> reader.readRaw(Long.BYTES);
            case BOOLEAN -> reader.readRaw(1);
            case FLOAT -> {
                int code = reader.readInt();
                yield Values.encodeInt(code < 0 ? code ^ Integer.MIN_VALUE : ~code);
            }
            case DOUBLE -> {
                long code = reader.readLong();
                yield Values.encodeBigint(code < 0 ? code ^ Long.MIN_VALUE : ~code);
            }
            case UUID -> readUuid(0, reader);
            case TIMEUUID -> readUuid(ComparableEncoding.SIGN_BIT_OF_EACH_BYTE, reader);
            case VARINT -> reader.readRaw(Math.abs(reader.readInt() ^ Integer.MIN_VALUE));
            case DECIMAL -> Values.encodeDecimal(readDecimal(reader));
        };
    }

    private static byte[] readInteger(int byteCount, ByteReader reader) {
        byte[] value = reader.readRaw(byteCount);
        value[0] ^= Byte.MIN_VALUE;
        return value;
    }

    private static byte[] readByteString(ByteReader reader) {
        ByteWriter value = new ByteWriter();
        for (int code = reader.readByte(); code != 0 || reader.readByte() != 0; code = reader.readByte()) {
            value.writeByte(code);
        }
        return value.finishArray();
    }

    private static byte[] readUuid(long lowBitsMask, ByteReader reader) {
        long code = reader.readLong();
        long version = code >>> 60;
        long bits = code & (-1L >>> 4);
        long highBits = version == 1
                ? bits << 32 | (bits >>> 32 & 0xFFFF) << 16 | bits >>> 48
                : (bits >>> 12) << 16 | (bits & 0xFFF);
        return Values.encodeUuid(new UUID(highBits | version << 12, reader.readLong() ^ lowBitsMask));
    }

    private static BigDecimal readDecimal(ByteReader reader) {
        int tag = reader.readByte();
        if (tag == ZERO_DECIMAL_TAG) {
            return BigDecimal.ZERO;
        }
        int mask = tag < ZERO_DECIMAL_TAG ? -1 : 0;
        long exponent = reader.readLong() ^ mask ^ Long.MIN_VALUE;
        StringBuilder digits = new StringBuilder();
        for (int code = (reader.readByte() ^ mask) & 0xFF; code != 0; code = (reader.readByte() ^ mask) & 0xFF) {
            digits.append((char) code);
        }
        if (digits.isEmpty() || !digits.chars().allMatch(digit -> digit >= '0' && digit <= '9')) {
            throw new DecodingException("a decimal in a key has no digits, or other characters");
        }
        // A value near the lowest scale needs some of its trailing zeros.
        long scale = digits.length() - exponent;
        if (scale < 0 && scale >= -MAX_WRITTEN_ZERO_COUNT) {
            digits.repeat('0', (int) -scale);
            scale = 0;
        }
        digits.repeat('0', Math.clamp(Integer.MIN_VALUE - scale, 0, 1 << 20));
        BigDecimal magnitude = new BigDecimal(
                new BigInteger(digits.toString()), Math.clamp(scale, Integer.MIN_VALUE, Integer.MAX_VALUE));
        return mask == 0 ? magnitude : magnitude.negate();
    }

    private static byte[] invertBytes(byte[] bytes) {
        ByteWriter writer = new ByteWriter(bytes.length).writeRaw(bytes);
        ComparableEncoding.invertFrom(0, writer);
        return writer.finishArray();
    }
}
