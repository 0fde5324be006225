package io.rangeview.storage.buffer;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.rangeview.runtime.NativeRegion;
import io.rangeview.storage.StorageException;
import java.lang.foreign.MemorySegment;
import org.agrona.collections.IntArrayList;

/**
 * Stores byte strings in native memory, each in a list of equal blocks, so that free memory cannot fragment. One thread at a
 * time stores and frees, and any thread reads.
 */
final class BlockPool implements AutoCloseable {
    private static final int BLOCK_BYTES = 1 << 10;

    private final NativeRegion region;
    private final int maxBlockCount;
    private final IntArrayList freeBlocks = new IntArrayList();
    private int createdBlockCount;

    BlockPool(long capacityBytes) {
        maxBlockCount = Math.toIntExact(capacityBytes / BLOCK_BYTES);
        region = new NativeRegion(capacityBytes);
    }

    static int countBlocks(int byteCount) {
        return Math.ceilDiv(byteCount, BLOCK_BYTES);
    }

    int getFreeBlockCount() {
        return maxBlockCount - createdBlockCount + freeBlocks.size();
    }

    long getFreeBytes() {
        return (long) getFreeBlockCount() * BLOCK_BYTES;
    }

    /** Copies {@code byteCount} bytes, at most {@link #getFreeBytes}, and lists their blocks in {@code blocks}. */
    void storeBytes(byte[] source, int offset, int byteCount, int[] blocks) {
        for (int index = 0; index < countBlocks(byteCount); index++) {
            int block = allocateBlock();
            int copiedBytes = index * BLOCK_BYTES;
            int length = Math.min(BLOCK_BYTES, byteCount - copiedBytes);
            MemorySegment.copy(source, offset + copiedBytes, region.getMemory(), JAVA_BYTE, getOffset(block), length);
            blocks[index] = block;
        }
    }

    /** Copies the first {@code byteCount} bytes of {@code blocks}, which are arbitrary if those have been freed. */
    void loadBytes(int[] blocks, int byteCount, byte[] target, int offset) {
        try {
            for (int index = 0; index < countBlocks(byteCount); index++) {
                int block = blocks[index];
                int copiedBytes = index * BLOCK_BYTES;
                int length = Math.min(BLOCK_BYTES, byteCount - copiedBytes);
                MemorySegment.copy(
                        region.getMemory(), JAVA_BYTE, getOffset(block), target, offset + copiedBytes, length);
            }
        } catch (IllegalStateException exception) {
            throw new StorageException("the store is closed", exception);
        }
    }

    void freeBlocks(int[] blocks, int byteCount) {
        // The next allocation then gets them in the same order, which keeps adjacent blocks adjacent.
        for (int index = countBlocks(byteCount) - 1; index >= 0; index--) {
            freeBlocks.pushInt(blocks[index]);
        }
    }

    @Override
    public void close() {
        region.close();
    }

    private int allocateBlock() {
        if (!freeBlocks.isEmpty()) {
            return freeBlocks.popInt();
        }
        return createdBlockCount++;
    }

    private static long getOffset(int block) {
        return (long) block * BLOCK_BYTES;
    }
}
