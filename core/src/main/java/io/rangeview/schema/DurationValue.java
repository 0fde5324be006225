package io.rangeview.schema;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;

/**
 * A CQL duration. It is encoded as three zigzag integers. In each, the number of leading one bits of the first byte is
 * the number of bytes that follow, and the remaining bits are the value, big-endian.
 */
public record DurationValue(int months, int days, long nanos) {
    public byte[] encodeValue() {
        ByteWriter writer = new ByteWriter();
        writeZigzag(months, writer);
        writeZigzag(days, writer);
        writeZigzag(nanos, writer);
        return writer.toByteArray();
    }

    /** Decodes {@code value}, or throws {@link InvalidValueException}. */
    public static DurationValue decodeValue(byte[] value) {
        ByteReader reader = new ByteReader(value);
        try {
            long months = readZigzag(reader);
            long days = readZigzag(reader);
            long nanos = readZigzag(reader);
            if (reader.hasRemaining() || months != (int) months || days != (int) days) {
                throw new InvalidValueException("a duration must hold 32-bit months and days and 64-bit nanoseconds");
            }
            if ((months < 0 || days < 0 || nanos < 0) && (months > 0 || days > 0 || nanos > 0)) {
                throw new InvalidValueException("a duration's months, days and nanoseconds must have the same sign");
            }
            return new DurationValue((int) months, (int) days, nanos);
        } catch (DecodingException exception) {
            throw new InvalidValueException("a duration of " + value.length + " bytes is truncated");
        }
    }

    private static void writeZigzag(long value, ByteWriter writer) {
        long zigzag = (value << 1) ^ (value >> 63);
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(zigzag | 1);
        int extraByteCount = Math.min((bitCount - 1) / 7, Long.BYTES);
        int firstBits = extraByteCount == Long.BYTES ? 0 : (int) (zigzag >>> (Byte.SIZE * extraByteCount));
        writer.writeByte(firstBits | ~(0xFF >> extraByteCount));
        writer.writeRaw(Values.encodeInteger(zigzag, extraByteCount));
    }

    private static long readZigzag(ByteReader reader) {
        int firstByte = reader.readByte();
        int extraByteCount = Integer.numberOfLeadingZeros(~(firstByte << 24));
        long zigzag = firstByte & (0xFF >> extraByteCount);
        for (int index = 0; index < extraByteCount; index++) {
            zigzag = zigzag << Byte.SIZE | reader.readByte();
        }
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }
}
