package io.rangeview.storage.blob;

import io.rangeview.memory.BufferPool;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reuses the native memory of one store's reads, because all threads of a node share a few malloc arenas and their locks. Thread-safe. */
final class ReadBuffers {
    private static final int MAX_VALUE_BYTES = 16 << 10;
    private static final int CALL_STATE_BYTES = 64;

    private final BufferPool valueBuffers = new BufferPool(4, CALL_STATE_BYTES + MAX_VALUE_BYTES);
    private final BufferPool extentBuffers =
            new BufferPool(2, CALL_STATE_BYTES + FileOrderScan.MAX_EXTENT_BYTES + MAX_VALUE_BYTES);

    /** Returns {@code length} bytes from {@code offset}, or null if the file ends before that. */
    byte @Nullable [] readBytes(NativeFile file, long offset, int length) {
        byte[] bytes = new byte[length];
        return tryReadBytes(file, offset, bytes, length) ? bytes : null;
    }

    /** See {@link NativeFile#tryReadBytes}. */
    boolean tryReadBytes(NativeFile file, long offset, byte[] output, int length) {
        BufferPool pool = length <= MAX_VALUE_BYTES ? valueBuffers : extentBuffers;
        ByteBuffer buffer = pool.tryAcquireBuffer(CALL_STATE_BYTES + length);
        if (buffer == null) {
            try (Arena arena = Arena.ofConfined()) {
                return file.tryReadBytes(offset, output, length, arena);
            }
        }
        try {
            return file.tryReadBytes(
                    offset, output, length, SegmentAllocator.slicingAllocator(MemorySegment.ofBuffer(buffer)));
        } finally {
            pool.releaseBuffer(buffer);
        }
    }
}
