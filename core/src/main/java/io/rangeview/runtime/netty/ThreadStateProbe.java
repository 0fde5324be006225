package io.rangeview.runtime.netty;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether one thread waits for the disk or a lock, as opposed to a CPU. {@link Thread#getState} cannot, because a
 * thread in native code always counts as runnable. Thread-safe.
 */
final class ThreadStateProbe {
    /** Covers the thread's id, its name of at most 15 bytes, and its state. */
    private static final int STATUS_PREFIX_BYTES = 40;

    private volatile @Nullable FileChannel statusFile;

    /** Attaches the probe to the calling thread. Without Linux's /proc, the thread will always count as blocked. */
    void attachToCurrentThread() {
        try {
            statusFile = FileChannel.open(Path.of("/proc/thread-self/stat"));
        } catch (IOException _) {
            statusFile = null;
        }
    }

    void detachFromThread() {
        CloseHelper.quietClose(statusFile);
    }

    boolean isRunnable() {
        FileChannel file = statusFile;
        if (file == null) {
            return false;
        }
        try {
            byte[] status = new byte[STATUS_PREFIX_BYTES];
            file.read(ByteBuffer.wrap(status), 0);
            // The state follows the thread's name, which is in parentheses.
            return new String(status, StandardCharsets.ISO_8859_1).contains(") R ");
        } catch (IOException _) {
            return false;
        }
    }
}
