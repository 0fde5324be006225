package io.rangeview.storage.buffer;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The memory of a {@link WriteBuffer}: large arrays that the garbage collector neither copies nor scans. An address is a
 * chunk's index (high half) and an offset in it, so the addresses within one allocation are consecutive.
 *
 * <p>One thread writes at a time. Any thread may read bytes that nobody overwrites meanwhile.
 */
final class Arena {
    static final long NULL_ADDRESS = -1;
    static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private static final byte[][] NO_CHUNKS = {{}};

    private final ChunkPool pool;
    private volatile byte[][] chunks = NO_CHUNKS;
    private volatile byte[][] adoptedArrays = {};
    private long adoptedBytes;
    private int freeOffset;
    private long fullChunkBytes;
    private long paddingBytes;

    Arena(ChunkPool pool) {
        this.pool = pool;
    }

    /** Returns the address of {@code length} bytes with arbitrary content. */
    long allocate(int length) {
        byte[] lastChunk = chunks[chunks.length - 1];
        if (length > lastChunk.length - freeOffset) {
            fullChunkBytes += lastChunk.length;
            byte[][] newChunks = Arrays.copyOf(chunks, chunks.length + 1);
            newChunks[chunks.length] = pool.takeChunk(length);
            paddingBytes += pool.estimatePaddingBytes(length);
            chunks = newChunks;
            freeOffset = 0;
        }
        long address = (long) (chunks.length - 1) << Integer.SIZE | freeOffset;
        freeOffset += length;
        return address;
    }

    /** Returns whether {@code length} bytes need an array of their own. */
    boolean exceedsChunk(int length) {
        return pool.estimatePaddingBytes(length) > 0;
    }

    /** Keeps and counts {@code array}, which nobody may change, and returns its index for {@link #getAdoptedArray}. */
    int adoptArray(byte[] array) {
        byte[][] newArrays = Arrays.copyOf(adoptedArrays, adoptedArrays.length + 1);
        newArrays[newArrays.length - 1] = array;
        adoptedBytes += array.length + (long) pool.estimatePaddingBytes(array.length);
        adoptedArrays = newArrays;
        return newArrays.length - 1;
    }

    byte[] getAdoptedArray(int index) {
        return adoptedArrays[index];
    }

    /** Returns the array in which {@code address} is the offset {@code (int) address}. */
    byte[] getChunk(long address) {
        return chunks[(int) (address >>> Integer.SIZE)];
    }

    int readInt(long address) {
        return (int) INTS.get(getChunk(address), (int) address);
    }

    long readLong(long address) {
        return (long) LONGS.get(getChunk(address), (int) address);
    }

    void writeInt(long address, int value) {
        INTS.set(getChunk(address), (int) address, value);
    }

    void writeLong(long address, long value) {
        LONGS.set(getChunk(address), (int) address, value);
    }

    byte[] readBytes(long address, int length) {
        return Arrays.copyOfRange(getChunk(address), (int) address, (int) address + length);
    }

    void writeBytes(long address, byte[] bytes) {
        System.arraycopy(bytes, 0, getChunk(address), (int) address, bytes.length);
    }

    void copyBytes(long sourceAddress, long targetAddress, int length) {
        System.arraycopy(
                getChunk(sourceAddress), (int) sourceAddress, getChunk(targetAddress), (int) targetAddress, length);
    }

    /** Returns the heap size of the chunks, without the free end of the last one. */
    long getByteCount() {
        return fullChunkBytes + paddingBytes + adoptedBytes + freeOffset;
    }

    /** Returns the chunks to the pool. Nobody may use an address afterwards. */
    void recycle() {
        byte[][] oldChunks = chunks;
        chunks = NO_CHUNKS;
        adoptedArrays = NO_CHUNKS;
        Arrays.stream(oldChunks).forEach(pool::returnChunk);
    }
}
