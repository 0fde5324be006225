package io.rangeview.storage.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/** The aligned native memory of blocking reads and writes. It has as many buffers as calls have run at once. Thread-safe. */
final class TransferBuffers {
    static final int BUFFER_BYTES = 256 << 10;

    record Buffer(MemorySegment bytes, MemorySegment callState) {}

    /** The last used comes first, because the processor may still have it cached. */
    private final Deque<Buffer> idleBuffers = new ConcurrentLinkedDeque<>();

    Buffer acquireBuffer() {
        Buffer buffer = idleBuffers.pollFirst();
        if (buffer != null) {
            return buffer;
        }
        Arena arena = Arena.ofAuto();
        return new Buffer(arena.allocate(BUFFER_BYTES, BlockFile.PAGE_BYTES), arena.allocate(Libc.CALL_STATE));
    }

    void releaseBuffer(Buffer buffer) {
        idleBuffers.addFirst(buffer);
    }
}
