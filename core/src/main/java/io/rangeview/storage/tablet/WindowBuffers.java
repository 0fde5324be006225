package io.rangeview.storage.tablet;

import java.util.Deque;
import java.util.concurrent.LinkedBlockingDeque;

/** The arrays into which scans read their blocks. They would be most of a page's garbage. Thread-safe. */
final class WindowBuffers {
    private static final int BUFFER_BYTES = 192 << 10;
    private static final int MAX_IDLE_COUNT = 8;

    /** The last used comes first, because the processor may still have it cached. */
    private final Deque<byte[]> idleBuffers = new LinkedBlockingDeque<>(MAX_IDLE_COUNT);

    byte[] acquireBuffer(int minBytes) {
        byte[] buffer = minBytes > BUFFER_BYTES ? null : idleBuffers.pollFirst();
        return buffer == null ? new byte[Math.max(minBytes, BUFFER_BYTES)] : buffer;
    }

    void releaseBuffer(byte[] buffer) {
        if (buffer.length == BUFFER_BYTES) {
            var _ = idleBuffers.offerFirst(buffer);
        }
    }
}
