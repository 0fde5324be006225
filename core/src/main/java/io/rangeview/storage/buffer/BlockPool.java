package io.rangeview.storage.buffer;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.rangeview.storage.StorageException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.agrona.collections.IntArrayList;

/**
 * Stores byte strings in native memory, each in a list of equal blocks, so that free memory cannot fragment. One thread at a
 * time stores and frees, and any thread reads.
 */
final class BlockPool implements AutoCloseable {
    private static final int BLOCK_BYTES = 1 << 10;
    private static final int BLOCKS_PER_CHUNK = 1 << 10;

    private final Arena arena = Arena.ofShared();
    private final int maxBlockCount;
    private final MemorySegment[] chunks;
    private final IntArrayList freeBlocks = new IntArrayList();
    private int createdBlockCount;

    BlockPool(long capacityBytes) {
        maxBlockCount = Math.toIntExact(capacityBytes / BLOCK_BYTES);
        chunks = new MemorySegment[Math.ceilDiv(maxBlockCount, BLOCKS_PER_CHUNK)];
    }

    long getFreeBytes() {
        return (long) (maxBlockCount - createdBlockCount + freeBlocks.size()) * BLOCK_BYTES;
    }

    /** Copies {@code byteCount} bytes, at most {@link #getFreeBytes}, and returns their blocks. */
    int[] storeBytes(byte[] source, int offset, int byteCount) {
        int[] blocks = new int[Math.ceilDiv(byteCount, BLOCK_BYTES)];
        for (int index = 0; index < blocks.length; index++) {
            int block = allocateBlock();
            int copiedBytes = index * BLOCK_BYTES;
            int length = Math.min(BLOCK_BYTES, byteCount - copiedBytes);
            MemorySegment.copy(source, offset + copiedBytes, getChunk(block), JAVA_BYTE, getOffset(block), length);
            blocks[index] = block;
        }
        return blocks;
    }

    /** Copies the first {@code byteCount} bytes of {@code blocks}, which are arbitrary if those have been freed. */
    void loadBytes(int[] blocks, int byteCount, byte[] target, int offset) {
        try {
            for (int index = 0; index < blocks.length; index++) {
                int block = blocks[index];
                int copiedBytes = index * BLOCK_BYTES;
                int length = Math.min(BLOCK_BYTES, byteCount - copiedBytes);
                MemorySegment.copy(getChunk(block), JAVA_BYTE, getOffset(block), target, offset + copiedBytes, length);
            }
        } catch (IllegalStateException exception) {
            throw new StorageException("the store is closed", exception);
        }
    }

    void freeBlocks(int[] blocks) {
        // The next allocation then gets them in the same order, which keeps adjacent blocks adjacent.
        for (int index = blocks.length - 1; index >= 0; index--) {
            freeBlocks.pushInt(blocks[index]);
        }
    }

    @Override
    public void close() {
        arena.close();
    }

    private int allocateBlock() {
        if (!freeBlocks.isEmpty()) {
            return freeBlocks.popInt();
        }
        if (createdBlockCount % BLOCKS_PER_CHUNK == 0) {
            long blockCount = Math.min(BLOCKS_PER_CHUNK, maxBlockCount - createdBlockCount);
            chunks[createdBlockCount / BLOCKS_PER_CHUNK] = arena.allocate(blockCount * BLOCK_BYTES);
        }
        return createdBlockCount++;
    }

    private MemorySegment getChunk(int block) {
        return chunks[block / BLOCKS_PER_CHUNK];
    }

    private static long getOffset(int block) {
        return (long) (block % BLOCKS_PER_CHUNK) * BLOCK_BYTES;
    }
}
