package io.rangeview.codec;

import java.util.Arrays;
import java.util.Objects;

/**
 * A reusable reference to consecutive bytes of an array. A method that takes one must not keep it, or its array, after it returns.
 * Not thread-safe.
 */
public final class ByteSlice {
    private static final byte[] NO_BYTES = {};

    private byte[] array;
    private int offset;
    private int length;

    public ByteSlice() {
        this(NO_BYTES);
    }

    public ByteSlice(byte[] array) {
        this.array = array;
        this.length = array.length;
    }

    /** Makes this slice refer to {@code newLength} bytes of {@code newArray}, and returns it. */
    @SuppressWarnings("ReferenceEquality")
    public ByteSlice setBytes(byte[] newArray, int newOffset, int newLength) {
        Objects.checkFromIndexSize(newOffset, newLength, newArray.length);
        // G1 executes a memory fence after storing a reference into an old object, even the reference that it has.
        if (array != newArray) {
            array = newArray;
        }
        offset = newOffset;
        length = newLength;
        return this;
    }

    public byte[] getArray() {
        return array;
    }

    public int getOffset() {
        return offset;
    }

    public int getLength() {
        return length;
    }

    /** Compares in unsigned byte order, which is the order of a store's keys. */
    public int compareBytes(ByteSlice other) {
        return Arrays.compareUnsigned(
                array, offset, offset + length, other.array, other.offset, other.offset + other.length);
    }

    public byte[] toByteArray() {
        return Arrays.copyOfRange(array, offset, offset + length);
    }
}
