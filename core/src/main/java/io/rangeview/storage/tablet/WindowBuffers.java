package io.rangeview.storage.tablet;

import java.util.Deque;
import java.util.concurrent.LinkedBlockingDeque;

/** The arrays into which scans and merges read their blocks. They would be most of a node's garbage, and survive collections. Thread-safe. */
final class WindowBuffers {
    /** Fits the largest window of a cursor, and a segment with its last block. */
    private static final int BUFFER_BYTES = ExtentCursor.MAX_WINDOW_BYTES + (16 << 10);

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
