package io.rangeview.storage.buffer;

import java.util.ArrayDeque;

/**
 * Recycles the arrays of one store's {@link Arena}s. Allocating them anew would make the garbage collector start a
 * cycle for each. Thread-safe.
 */
final class ChunkPool {
    private static final int MIN_CHUNK_BYTES = 16 << 10;
    private static final int MAX_CHUNK_BYTES = 4 << 20;
    private static final int CHUNKS_PER_BUFFER = 32;

    /** With its object header, a chunk then fills whole heap regions. */
    private static final int ARRAY_HEADER_BYTES = 64;

    private final int chunkBytes;
    private final long maxFreeCount;
    private final ArrayDeque<byte[]> freeChunks = new ArrayDeque<>();

    ChunkPool(long bufferBytes) {
        long roundedBytes = Long.highestOneBit(bufferBytes / CHUNKS_PER_BUFFER);
        this.chunkBytes = Math.clamp(roundedBytes, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES) - ARRAY_HEADER_BYTES;
        this.maxFreeCount = bufferBytes / chunkBytes + 2;
    }

    /** Returns an array of at least {@code minBytes}, with arbitrary content. */
    synchronized byte[] takeChunk(int minBytes) {
        return minBytes > chunkBytes || freeChunks.isEmpty()
                ? new byte[Math.max(minBytes, chunkBytes)]
                : freeChunks.removeLast();
    }

    /**
     * Returns the most heap that the result of {@link #takeChunk} occupies beyond its length. G1 rounds a large array up
     * to whole regions, which can double it, and only the pooled size fits them.
     */
    int estimatePaddingBytes(int minBytes) {
        return minBytes > chunkBytes ? minBytes : 0;
    }

    synchronized void returnChunk(byte[] chunk) {
        if (chunk.length == chunkBytes && freeChunks.size() < maxFreeCount) {
            freeChunks.addLast(chunk);
        }
    }
}
