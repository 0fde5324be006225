package io.rangeview.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a {@link WriteBuffer}'s keys, in large arrays that the garbage collector neither copies nor scans. An
 * address is a chunk's index (high half) and the offset of a version in it:
 *
 * <pre>
 * sequence (8 bytes), address of the key's previous version (8), key length (4), value length or -1 for a deletion (4),
 * value capacity (4), key, value
 * </pre>
 *
 * One thread writes at a time. Any thread may read a version that nobody overwrites meanwhile.
 */
final class VersionArena {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int PREVIOUS_OFFSET = 8;
    private static final int KEY_LENGTH_OFFSET = 16;
    private static final int VALUE_LENGTH_OFFSET = 20;
    private static final int CAPACITY_OFFSET = 24;
    private static final int KEY_OFFSET = 28;
    private static final int DELETION = -1;

    /** Lets a value that grows a little be overwritten in place. */
    private static final int SPARE_VALUE_BYTES = 24;

    private static final int MIN_CHUNK_BYTES = 16 << 10;
    private static final int MAX_CHUNK_BYTES = 4 << 20;

    /** With its object header, a chunk then fills whole heap regions. */
    private static final int ARRAY_HEADER_BYTES = 64;

    private volatile byte[][] chunks = {new byte[0]};
    private int freeOffset;
    private long byteCount;

    /** Adds a version and returns its address. A null {@code value} is a deletion. */
    long appendVersion(long sequence, long previousAddress, byte[] key, byte @Nullable [] value) {
        int capacity = value == null ? 0 : value.length + SPARE_VALUE_BYTES;
        long address = allocate(KEY_OFFSET + key.length + capacity);
        byte[] chunk = getChunk(address);
        int offset = (int) address;
        LONGS.set(chunk, offset + PREVIOUS_OFFSET, previousAddress);
        INTS.set(chunk, offset + KEY_LENGTH_OFFSET, key.length);
        INTS.set(chunk, offset + CAPACITY_OFFSET, capacity);
        System.arraycopy(key, 0, chunk, offset + KEY_OFFSET, key.length);
        overwriteVersion(address, sequence, value);
        return address;
    }

    boolean hasCapacity(long address, byte @Nullable [] value) {
        return value == null || value.length <= readInt(address, CAPACITY_OFFSET);
    }

    void overwriteVersion(long address, long sequence, byte @Nullable [] value) {
        byte[] chunk = getChunk(address);
        int offset = (int) address;
        LONGS.set(chunk, offset, sequence);
        INTS.set(chunk, offset + VALUE_LENGTH_OFFSET, value == null ? DELETION : value.length);
        if (value != null) {
            System.arraycopy(value, 0, chunk, getValueOffset(address), value.length);
        }
    }

    long getSequence(long address) {
        return (long) LONGS.get(getChunk(address), (int) address);
    }

    /** Returns the newest version, from {@code address} backwards, that is at or below {@code sequence}, or ABSENT. */
    long findVersion(long address, long sequence) {
        long version = address;
        while (version != KeyTree.ABSENT && getSequence(version) > sequence) {
            version = (long) LONGS.get(getChunk(version), (int) version + PREVIOUS_OFFSET);
        }
        return version;
    }

    boolean isDeletion(long address) {
        return readInt(address, VALUE_LENGTH_OFFSET) == DELETION;
    }

    byte[] copyKey(long address) {
        return Arrays.copyOfRange(getChunk(address), (int) address + KEY_OFFSET, getValueOffset(address));
    }

    /** Returns the value of a version that is not a deletion. */
    byte[] copyValue(long address) {
        int valueOffset = getValueOffset(address);
        return Arrays.copyOfRange(getChunk(address), valueOffset, valueOffset + readInt(address, VALUE_LENGTH_OFFSET));
    }

    /** Compares the version's key with {@code key}, in unsigned byte order. */
    int compareKey(long address, byte[] key) {
        return Arrays.compareUnsigned(
                getChunk(address), (int) address + KEY_OFFSET, getValueOffset(address), key, 0, key.length);
    }

    /** Returns the heap size of the chunks, without the free end of the last one. */
    long getByteCount() {
        return byteCount + freeOffset;
    }

    private long allocate(int length) {
        byte[] lastChunk = chunks[chunks.length - 1];
        if (length > lastChunk.length - freeOffset) {
            byteCount += lastChunk.length;
            // Chunks grow with the arena, so an idle or small store wastes little.
            int chunkBytes = Math.clamp(Long.highestOneBit(byteCount), MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
            byte[][] newChunks = Arrays.copyOf(chunks, chunks.length + 1);
            newChunks[chunks.length] = new byte[Math.max(length, chunkBytes - ARRAY_HEADER_BYTES)];
            chunks = newChunks;
            freeOffset = 0;
        }
        long address = (long) (chunks.length - 1) << Integer.SIZE | freeOffset;
        freeOffset += length;
        return address;
    }

    private byte[] getChunk(long address) {
        return chunks[(int) (address >>> Integer.SIZE)];
    }

    private int getValueOffset(long address) {
        return (int) address + KEY_OFFSET + readInt(address, KEY_LENGTH_OFFSET);
    }

    private int readInt(long address, int fieldOffset) {
        return (int) INTS.get(getChunk(address), (int) address + fieldOffset);
    }
}
