package io.rangeview.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the primitives of all disk and wire formats into a growing array. {@link ByteReader} decodes them.
 *
 * <p>Fixed-width integers are big-endian. A variable-length integer is unsigned LEB128. A byte string or list starts
 * with its length as a variable-length integer.
 */
public final class ByteWriter {
    static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LITTLE_ENDIAN_LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The high bit of each byte, which a variable-length integer sets in all but its last. */
    static final long CONTINUATION_BITS = 0x8080_8080_8080_8080L;

    private static final int MAX_VAR_LONG_BYTES = 10;

    /** A variable-length integer of so many bits fits one {@code long}. */
    private static final int MAX_SPREAD_BITS = 56;

    private byte[] array;
    private int length;

    public ByteWriter() {
        this(128);
    }

    public ByteWriter(int initialCapacity) {
        this(new byte[initialCapacity]);
    }

    ByteWriter(byte[] initialArray) {
        array = initialArray;
    }

    public ByteWriter writeByte(int value) {
        ensureCapacity(1);
        array[length++] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public ByteWriter writeEnum(Enum<?> value) {
        return writeByte(value.ordinal());
    }

    public ByteWriter writeInt(int value) {
        ensureCapacity(Integer.BYTES);
        INT_VIEW.set(array, length, value);
        length += Integer.BYTES;
        return this;
    }

    public ByteWriter writeLong(long value) {
        ensureCapacity(Long.BYTES);
        LONG_VIEW.set(array, length, value);
        length += Long.BYTES;
        return this;
    }

    /** Returns the length of {@link #writeVarLong}'s encoding of {@code value}. */
    public static int getVarLongSize(long value) {
        return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
    }

    /** Returns the length of {@link #writeBytes}'s encoding of {@code byteCount} bytes. */
    public static int getBytesSize(int byteCount) {
        return getVarLongSize(byteCount) + byteCount;
    }

    /** Writes 1 to 10 bytes; a negative {@code value} takes 10. */
    public ByteWriter writeVarLong(long value) {
        return (value & ~0x7FL) == 0 ? writeByte((int) value) : writeMultiByteVarLong(value);
    }

    private ByteWriter writeMultiByteVarLong(long value) {
        if (array.length - length < MAX_VAR_LONG_BYTES) {
            ensureCapacity(getVarLongSize(value));
        }
        if (value >>> MAX_SPREAD_BITS == 0 && array.length - length >= Long.BYTES) {
            int byteCount = getVarLongSize(value);
            long continuationBits = CONTINUATION_BITS >>> (Byte.SIZE * (Long.BYTES + 1 - byteCount));
            LITTLE_ENDIAN_LONG_VIEW.set(array, length, spreadGroups(value) | continuationBits);
            length += byteCount;
            return this;
        }
        long remainingBits = value;
        while ((remainingBits & ~0x7FL) != 0) {
            array[length++] = (byte) (remainingBits | 0x80);
            remainingBits >>>= 7;
        }
        array[length++] = (byte) remainingBits;
        return this;
    }

    /** Moves each group of 7 bits into a byte of its own. {@link Long#expand} would, but is slow on many processors. */
    private static long spreadGroups(long value) {
        long halves = (value & 0x0FFF_FFFFL) | (value & 0x00FF_FFFF_F000_0000L) << 4;
        long quarters = (halves & 0x0000_3FFF_0000_3FFFL) | (halves & 0x0FFF_C000_0FFF_C000L) << 2;
        return (quarters & 0x007F_007F_007F_007FL) | (quarters & 0x3F80_3F80_3F80_3F80L) << 1;
    }

    /** Writes {@code bytes} without a length. */
    public ByteWriter writeRaw(byte[] bytes) {
        return writeRaw(bytes, 0, bytes.length);
    }

    public ByteWriter writeRaw(byte[] bytes, int offset, int byteCount) {
        ensureCapacity(byteCount);
        System.arraycopy(bytes, offset, array, length, byteCount);
        length += byteCount;
        return this;
    }

    /** Writes and consumes the remaining bytes of {@code buffer}. */
    public ByteWriter writeRaw(ByteBuffer buffer) {
        int byteCount = buffer.remaining();
        ensureCapacity(byteCount);
        buffer.get(array, length, byteCount);
        length += byteCount;
        return this;
    }

    public ByteWriter writeBytes(byte[] bytes) {
        return writeVarLong(bytes.length).writeRaw(bytes);
    }

    /** Writes 0 for null, otherwise the length plus one and the bytes. */
    public ByteWriter writeNullableBytes(byte @Nullable [] bytes) {
        return bytes == null ? writeVarLong(0) : writeVarLong(bytes.length + 1L).writeRaw(bytes);
    }

    /** Writes {@code text}, which must be ASCII, without a length. */
    @SuppressWarnings("deprecation") // This getBytes is exact for ASCII, and needs no temporary array.
    public ByteWriter writeAscii(String text) {
        ensureCapacity(text.length());
        text.getBytes(0, text.length(), getArray(), length);
        length += text.length();
        return this;
    }

    public ByteWriter writeString(String text) {
        return writeBytes(text.getBytes(StandardCharsets.UTF_8));
    }

    public <T> ByteWriter writeList(List<T> elements, BiConsumer<T, ByteWriter> elementEncoder) {
        writeVarLong(elements.size());
        for (int index = 0; index < elements.size(); index++) { // Most lists are empty or have one element.
            elementEncoder.accept(elements.get(index), this);
        }
        return this;
    }

    /** Overwrites the four bytes at {@code offset}, to fill in a length that was unknown when it was written. */
    public void setInt(int offset, int value) {
        INT_VIEW.set(array, offset, value);
    }

    public int getLength() {
        return length;
    }

    /** Discards the bytes from {@code newLength} on, or includes those up to it that the caller has stored in {@link #getArray}. */
    public void truncate(int newLength) {
        length = newLength;
    }

    /** Returns the backing array, whose first {@link #getLength} bytes are valid until the next write. */
    public byte[] getArray() {
        return array;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(array, length);
    }

    /** As {@link #toByteArray}, but without a copy if the initial capacity was exact. No write may follow. */
    public byte[] finishArray() {
        return length == array.length ? array : toByteArray();
    }

    public void ensureCapacity(int additionalBytes) {
        if (array.length - length < additionalBytes) {
            growArray(additionalBytes);
        }
    }

    /** It is a method of its own, so that the compiler does not copy the allocation into each caller of a write method. */
    private void growArray(int additionalBytes) {
        int capacity = Math.max(Math.addExact(length, additionalBytes), array.length * 2);
        byte[] newArray = new byte[capacity];
        System.arraycopy(array, 0, newArray, 0, array.length);
        array = newArray;
    }
}
