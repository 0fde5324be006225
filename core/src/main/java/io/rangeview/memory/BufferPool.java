package io.rangeview.memory;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A few direct buffers of one size, allocated at their first use. A system call needs no copy of one, and reuse saves clearing it. A buffer that
 * is never released is garbage-collected, and not replaced. Thread-safe.
 */
public final class BufferPool {
    private final int bufferBytes;
    private final Semaphore allocationPermits;
    private final Queue<ByteBuffer> idleBuffers = new ConcurrentLinkedQueue<>();

    public BufferPool(int maxBufferCount, int bufferBytes) {
        this.bufferBytes = bufferBytes;
        this.allocationPermits = new Semaphore(maxBufferCount);
    }

    /** Returns a direct buffer with {@code byteCount} arbitrary bytes from position 0, or null if the pool has none. */
    public @Nullable ByteBuffer tryAcquireBuffer(int byteCount) {
        if (byteCount > bufferBytes) {
            return null;
        }
        ByteBuffer buffer = idleBuffers.poll();
        if (buffer == null && allocationPermits.tryAcquire()) {
            buffer = ByteBuffer.allocateDirect(bufferBytes);
        }
        return buffer == null ? null : buffer.clear().limit(byteCount);
    }

    /** As {@link #tryAcquireBuffer}, but returns a heap buffer instead of null, and for less than half of a direct one. */
    public ByteBuffer acquireBuffer(int byteCount) {
        ByteBuffer buffer = byteCount < bufferBytes / 2 ? null : tryAcquireBuffer(byteCount);
        return buffer == null ? ByteBuffer.allocate(byteCount) : buffer;
    }

    /** Takes back an acquired buffer, at most once. */
    public void releaseBuffer(ByteBuffer buffer) {
        if (buffer.isDirect()) {
            idleBuffers.add(buffer);
        }
    }
}
