package io.rangeview.codec;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decodes what {@link ByteWriter} encodes. Malformed input throws {@link DecodingException}, and never allocates more
 * than the input's length.
 */
public final class ByteReader {
    private final byte[] array;
    private final int limit;
    private int position;

    public ByteReader(byte[] array) {
        this(array, 0, array.length);
    }

    /** If the slice exceeds {@code array}, as in a truncated record, a read beyond the array throws {@link DecodingException}. */
    public ByteReader(byte[] array, int offset, int length) {
        this.array = array;
        this.position = offset;
        this.limit = Math.min(offset + length, array.length);
    }

    /** Returns what {@link #readInt} would at {@code offset}, which must be valid. */
    public static int getInt(byte[] array, int offset) {
        return (int) ByteWriter.INT_VIEW.get(array, offset);
    }

    /** Returns what {@link #readLong} would at {@code offset}, which must be valid. */
    public static long getLong(byte[] array, int offset) {
        return (long) ByteWriter.LONG_VIEW.get(array, offset);
    }

    /** Returns the next byte as a value from 0 to 255. */
    public int readByte() {
        return array[skip(1)] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public <E extends Enum<E>> E readEnum(E[] constants) {
        int ordinal = readByte();
        if (ordinal >= constants.length) {
            throw new DecodingException("enum ordinal " + ordinal + " must be below " + constants.length);
        }
        return constants[ordinal];
    }

    public int readInt() {
        return getInt(array, skip(Integer.BYTES));
    }

    public long readLong() {
        return getLong(array, skip(Long.BYTES));
    }

    public long readVarLong() {
        // Most values have one byte. Without the loop, this method is small enough to be inlined everywhere.
        return position < limit && array[position] >= 0 ? array[position++] : readMultiByteVarLong();
    }

    /** The inverse of {@link ByteWriter}'s spreading, for bytes without continuation bits. */
    private static long gatherGroups(long bytes) {
        long quarters = (bytes & 0x007F_007F_007F_007FL) | (bytes & 0x7F00_7F00_7F00_7F00L) >>> 1;
        long halves = (quarters & 0x0000_3FFF_0000_3FFFL) | (quarters & 0x3FFF_0000_3FFF_0000L) >>> 2;
        return (halves & 0x0FFF_FFFFL) | (halves & 0x0FFF_FFFF_0000_0000L) >>> 4;
    }

    private long readMultiByteVarLong() {
        if (limit - position >= Long.BYTES) {
            long bytes = (long) ByteWriter.LITTLE_ENDIAN_LONG_VIEW.get(array, position);
            long lastByteBits = ~bytes & ByteWriter.CONTINUATION_BITS;
            if (lastByteBits != 0) {
                position += Long.numberOfTrailingZeros(lastByteBits) / Byte.SIZE + 1;
                return gatherGroups(bytes & (lastByteBits ^ (lastByteBits - 1)));
            }
        }
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int nextByte = readByte();
            value |= (long) (nextByte & 0x7F) << shift;
            if (nextByte < 0x80) {
                return value;
            }
        }
        throw new DecodingException("variable-length integer before offset " + position + " exceeds 10 bytes");
    }

    /** Reads a variable-length integer from 0 to {@link Integer#MAX_VALUE}. */
    public int readVarInt() {
        return position < limit && array[position] >= 0 ? array[position++] : readMultiByteVarInt();
    }

    private int readMultiByteVarInt() {
        if (limit - position >= 2 && array[position + 1] >= 0) {
            position += 2;
            return (array[position - 2] & 0x7F) | array[position - 1] << 7;
        }
        long value = readMultiByteVarLong();
        if (value < 0 || value > Integer.MAX_VALUE) {
            throw new DecodingException("value " + value + " before offset " + position + " is not an int");
        }
        return (int) value;
    }

    /** Reads the element count of a sequence whose elements take at least one byte each. */
    public int readCount() {
        int count = readVarInt();
        checkRemaining(count);
        return count;
    }

    public byte[] readRaw(int byteCount) {
        int offset = skip(byteCount);
        return Arrays.copyOfRange(array, offset, offset + byteCount);
    }

    public byte[] readBytes() {
        return readRaw(readVarInt());
    }

    public byte @Nullable [] readNullableBytes() {
        int lengthPlusOne = readVarInt();
        return lengthPlusOne == 0 ? null : readRaw(lengthPlusOne - 1);
    }

    public String readString() {
        return new String(readBytes(), StandardCharsets.UTF_8);
    }

    public <T> List<T> readList(Function<ByteReader, T> elementDecoder) {
        int count = readCount();
        List<T> elements = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            elements.add(elementDecoder.apply(this));
        }
        return elements;
    }

    /** As {@link #readList} of {@link #readBytes}, without a call through an interface for each element. */
    public List<byte[]> readByteStrings() {
        int count = readCount();
        List<byte[]> elements = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            elements.add(readBytes());
        }
        return elements;
    }

    /** Advances past {@code byteCount} bytes and returns the array offset of the first. */
    public int skip(int byteCount) {
        checkRemaining(byteCount);
        int offset = position;
        position += byteCount;
        return offset;
    }

    /** Returns the array offset of the next byte. */
    public int getPosition() {
        return position;
    }

    public byte[] getArray() {
        return array;
    }

    public int getRemaining() {
        return limit - position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    private void checkRemaining(int byteCount) {
        if (byteCount < 0 || byteCount > limit - position) {
            throw new DecodingException(
                    "expected " + byteCount + " bytes at offset " + position + ", found " + (limit - position));
        }
    }
}
