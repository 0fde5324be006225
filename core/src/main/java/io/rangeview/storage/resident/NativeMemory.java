package io.rangeview.storage.resident;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.rangeview.codec.ByteSlice;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * Accesses the pages of a {@link PageAllocator} by address. The segment is a constant, so the compiler removes its type, scope and bounds
 * checks. The caller must keep the allocator reachable.
 */
final class NativeMemory {
    @SuppressWarnings("restricted")
    private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final ValueLayout.OfLong BIG_ENDIAN_LONG = JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

    private NativeMemory() {}

    static byte getByte(long address) {
        return ADDRESS_SPACE.get(JAVA_BYTE, address);
    }

    static char getChar(long address) {
        return ADDRESS_SPACE.get(JAVA_CHAR_UNALIGNED, address);
    }

    static void setChar(long address, int value) {
        ADDRESS_SPACE.set(JAVA_CHAR_UNALIGNED, address, (char) value);
    }

    static int getInt(long address) {
        return ADDRESS_SPACE.get(JAVA_INT_UNALIGNED, address);
    }

    static void setInt(long address, int value) {
        ADDRESS_SPACE.set(JAVA_INT_UNALIGNED, address, value);
    }

    static long getLong(long address) {
        return ADDRESS_SPACE.get(JAVA_LONG_UNALIGNED, address);
    }

    static void setLong(long address, long value) {
        ADDRESS_SPACE.set(JAVA_LONG_UNALIGNED, address, value);
    }

    static long getBigEndianLong(long address) {
        return ADDRESS_SPACE.get(BIG_ENDIAN_LONG, address);
    }

    static void setBigEndianLong(long address, long value) {
        ADDRESS_SPACE.set(BIG_ENDIAN_LONG, address, value);
    }

    static void readBytes(long address, byte[] target, int targetOffset, int byteCount) {
        MemorySegment.copy(ADDRESS_SPACE, JAVA_BYTE, address, target, targetOffset, byteCount);
    }

    static void writeBytes(long address, byte[] source, int sourceOffset, int byteCount) {
        MemorySegment.copy(source, sourceOffset, ADDRESS_SPACE, JAVA_BYTE, address, byteCount);
    }

    static void writeBytes(long address, ByteSlice source) {
        writeBytes(address, source.getArray(), source.getOffset(), source.getLength());
    }

    /** The source and the target may overlap. */
    static void copyBytes(long sourceAddress, long targetAddress, int byteCount) {
        MemorySegment.copy(ADDRESS_SPACE, JAVA_BYTE, sourceAddress, ADDRESS_SPACE, JAVA_BYTE, targetAddress, byteCount);
    }
}
