package io.rangeview.schema;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Converts between Java values and the native protocol's encoding. The decoders expect valid values. */
public final class Values {
    private Values() {}

    /** Encodes the low {@code byteCount} bytes of {@code value}, big-endian. */
    public static byte[] encodeInteger(long value, int byteCount) {
        byte[] bytes = new byte[byteCount];
        for (int index = 0; index < byteCount; index++) {
            bytes[index] = (byte) (value >> (Byte.SIZE * (byteCount - 1 - index)));
        }
        return bytes;
    }

    /** Decodes a signed integer of 1 to 8 bytes. */
    public static long decodeInteger(byte[] value) {
        long result = value[0];
        for (int index = 1; index < value.length; index++) {
            result = result << Byte.SIZE | (value[index] & 0xFF);
        }
        return result;
    }

    public static byte[] encodeInt(int value) {
        return encodeInteger(value, Integer.BYTES);
    }

    public static byte[] encodeBigint(long value) {
        return encodeInteger(value, Long.BYTES);
    }

    public static byte[] encodeBoolean(boolean value) {
        return encodeInteger(value ? 1 : 0, 1);
    }

    public static byte[] encodeText(String value) {
        return value.getBytes(StandardCharsets.UTF_8);
    }

    public static String decodeText(byte[] value) {
        return new String(value, StandardCharsets.UTF_8);
    }

    public static byte[] encodeFloat(float value) {
        return encodeInt(Float.floatToIntBits(value));
    }

    public static float decodeFloat(byte[] value) {
        return Float.intBitsToFloat((int) decodeInteger(value));
    }

    public static byte[] encodeDouble(double value) {
        return encodeBigint(Double.doubleToLongBits(value));
    }

    public static double decodeDouble(byte[] value) {
        return Double.longBitsToDouble(decodeInteger(value));
    }

    public static byte[] encodeDecimal(BigDecimal value) {
        return new ByteWriter()
                .writeInt(value.scale())
                .writeRaw(value.unscaledValue().toByteArray())
                .toByteArray();
    }

    public static BigDecimal decodeDecimal(byte[] value) {
        BigInteger unscaledValue = new BigInteger(value, Integer.BYTES, value.length - Integer.BYTES);
        return new BigDecimal(unscaledValue, ByteBuffer.wrap(value).getInt());
    }

    public static byte[] encodeUuid(UUID value) {
        return new ByteWriter(2 * Long.BYTES)
                .writeLong(value.getMostSignificantBits())
                .writeLong(value.getLeastSignificantBits())
                .toByteArray();
    }

    public static UUID decodeUuid(byte[] value) {
        ByteBuffer buffer = ByteBuffer.wrap(value);
        return new UUID(buffer.getLong(), buffer.getLong());
    }

    /** Encodes a list or set. A set's {@code elements} must be in ascending order. */
    public static byte[] encodeElements(List<byte[]> elements) {
        return encodeCollection(elements.size(), elements);
    }

    /** Encodes a map from alternating keys and values, in ascending key order. */
    public static byte[] encodeMap(List<byte[]> keysAndValues) {
        return encodeCollection(keysAndValues.size() / 2, keysAndValues);
    }

    /** Encodes a value of a tuple or user type, or the values of result rows. */
    public static byte[] encodeFields(List<byte @Nullable []> fields) {
        int byteCount = 0;
        for (byte[] field : fields) {
            byteCount += Integer.BYTES + (field == null ? 0 : field.length);
        }
        ByteWriter writer = new ByteWriter(byteCount);
        for (byte[] field : fields) {
            if (field == null) {
                writer.writeInt(-1);
            } else {
                writer.writeInt(field.length).writeRaw(field);
            }
        }
        return writer.finishArray();
    }

    /** Returns all values that {@link #encodeFields} has encoded. */
    public static List<byte @Nullable []> decodeFields(byte[] encodedFields) {
        ByteReader reader = new ByteReader(encodedFields);
        List<byte @Nullable []> fields = new ArrayList<>();
        while (reader.hasRemaining()) {
            int length = reader.readInt();
            fields.add(length < 0 ? null : reader.readRaw(length));
        }
        return fields;
    }

    private static byte[] encodeCollection(int entryCount, List<byte[]> elements) {
        ByteWriter writer = new ByteWriter().writeInt(entryCount);
        for (byte[] element : elements) {
            writer.writeInt(element.length).writeRaw(element);
        }
        return writer.toByteArray();
    }
}
