package io.rangeview.schema;

import io.rangeview.codec.ByteWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.UUID;

/**
 * The order-preserving, prefix-free encoding of scalar values. It is part of the disk format of row keys.
 *
 * <pre>
 * integers, timestamp   big-endian with the sign bit inverted
 * date, time            unchanged
 * boolean               0 or 1
 * float, double         IEEE 754 bits with one NaN; the sign bit inverted if positive, all bits if negative
 * byte strings          each 0x00 as 0x00 0xFF, then the terminator 0x00 0x00
 * uuid                  version, then the timestamp (version 1) or the other high bits, then the low 8 bytes
 * timeuuid              as uuid, with the sign bit of each low byte inverted, because Cassandra compares them signed
 * varint                the minimal length as an int, negated for a negative value, then the minimal bytes
 * decimal               sign; unless zero, the decimal exponent, the digits without trailing zeros and 0x00,
 *                       all inverted for a negative value
 * </pre>
 *
 * Values that compare equal, such as the decimals 1.0 and 1.00, have equal encodings.
 *
 * <p>No fixed-size encoding has a code left for a zero-length value. {@link KeyEncoding#V2} therefore extends the lowest
 * code, which has only zero bytes, by 0x00 for the zero-length value and by 0x01 for the value that has the code, if any.
 */
final class ComparableEncoding {
    static final long SIGN_BIT_OF_EACH_BYTE = 0x8080808080808080L;

    private ComparableEncoding() {}

    static void writeScalar(ScalarType type, byte[] value, KeyEncoding encoding, ByteWriter writer) {
        int lowestCodeLength = encoding == KeyEncoding.V1 ? 0 : getLowestCodeLength(type);
        if (lowestCodeLength > 0 && value.length == 0) {
            writer.writeRaw(new byte[lowestCodeLength]).writeByte(0);
            return;
        }
        int offset = writer.getLength();
        writeRegularValue(type, value, writer);
        if (writer.getLength() - offset == lowestCodeLength && hasOnlyZeroBytesFrom(offset, writer)) {
            writer.writeByte(1);
        }
    }

    /** Returns 0 if the type has no zero-length value, or encodes it as a byte string. No longer code starts with these zeros. */
    static int getLowestCodeLength(ScalarType type) {
        return switch (type) {
            case BOOLEAN -> 1;
            case FLOAT, INT, VARINT -> Integer.BYTES;
            case BIGINT, COUNTER, DOUBLE, TIMESTAMP -> Long.BYTES;
            case DECIMAL -> 1 + Long.BYTES;
            case TIMEUUID, UUID -> 2 * Long.BYTES;
            case ASCII, BLOB, DATE, DURATION, INET, SMALLINT, TEXT, TIME, TINYINT -> 0;
        };
    }

    private static boolean hasOnlyZeroBytesFrom(int offset, ByteWriter writer) {
        for (int index = offset; index < writer.getLength(); index++) {
            if (writer.getArray()[index] != 0) {
                return false;
            }
        }
        return true;
    }

    private static void writeRegularValue(ScalarType type, byte[] value, ByteWriter writer) {
        switch (type) {
            case ASCII, BLOB, DURATION, INET, TEXT -> writeByteString(value, writer);
            case BIGINT, COUNTER, INT, SMALLINT, TIMESTAMP, TINYINT ->
                writer.writeByte(value[0] ^ 0x80).writeRaw(value, 1, value.length - 1);
            case DATE, TIME -> writer.writeRaw(value);
            case BOOLEAN -> writer.writeBoolean(value[0] != 0);
            case FLOAT -> {
                int bits = Float.floatToIntBits(Values.decodeFloat(value));
                writer.writeInt(bits < 0 ? ~bits : bits ^ Integer.MIN_VALUE);
            }
            case DOUBLE -> {
                long bits = Double.doubleToLongBits(Values.decodeDouble(value));
                writer.writeLong(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE);
            }
            case UUID -> writeUuid(Values.decodeUuid(value), 0, writer);
            case TIMEUUID -> writeUuid(Values.decodeUuid(value), SIGN_BIT_OF_EACH_BYTE, writer);
            case VARINT -> writeVarint(new BigInteger(value), writer);
            case DECIMAL -> writeDecimal(Values.decodeDecimal(value), writer);
        }
    }

    /** Reverses the order of the encoding that starts at {@code offset} and ends with {@code writer}. */
    static void invertFrom(int offset, ByteWriter writer) {
        byte[] array = writer.getArray();
        for (int index = offset; index < writer.getLength(); index++) {
            array[index] = (byte) ~array[index];
        }
    }

    private static void writeByteString(byte[] value, ByteWriter writer) {
        int runStart = 0;
        for (int index = 0; index < value.length; index++) {
            if (value[index] == 0) {
                writer.writeRaw(value, runStart, index + 1 - runStart).writeByte(0xFF);
                runStart = index + 1;
            }
        }
        writer.writeRaw(value, runStart, value.length - runStart).writeByte(0).writeByte(0);
    }

    private static void writeUuid(UUID uuid, long lowBitsMask, ByteWriter writer) {
        long highBits = uuid.getMostSignificantBits();
        long bitsWithoutVersion = uuid.version() == 1 ? uuid.timestamp() : (highBits >>> 16) << 12 | (highBits & 0xFFF);
        writer.writeLong((long) uuid.version() << 60 | bitsWithoutVersion);
        writer.writeLong(uuid.getLeastSignificantBits() ^ lowBitsMask);
    }

    private static void writeVarint(BigInteger value, ByteWriter writer) {
        byte[] minimalBytes = value.toByteArray();
        int signedLength = value.signum() < 0 ? -minimalBytes.length : minimalBytes.length;
        writer.writeInt(signedLength ^ Integer.MIN_VALUE).writeRaw(minimalBytes);
    }

    private static void writeDecimal(BigDecimal value, ByteWriter writer) {
        writer.writeByte(value.signum() + 1);
        if (value.signum() == 0) {
            return;
        }
        int offset = writer.getLength();
        byte[] digits = Values.encodeText(value.unscaledValue().abs().toString());
        int digitCount = digits.length;
        while (digits[digitCount - 1] == '0') {
            digitCount--;
        }
        long exponent = (long) digits.length - value.scale();
        writer.writeLong(exponent ^ Long.MIN_VALUE)
                .writeRaw(digits, 0, digitCount)
                .writeByte(0);
        if (value.signum() < 0) {
            invertFrom(offset, writer);
        }
    }
}
