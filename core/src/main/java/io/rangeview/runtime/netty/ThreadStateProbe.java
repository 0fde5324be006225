package io.rangeview.runtime.netty;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether one thread waits for the disk or a lock, as opposed to a CPU. {@link Thread#getState} cannot, because a
 * thread in native code always counts as runnable. Thread-safe.
 */
final class ThreadStateProbe {
    private volatile @Nullable Path statusFile;

    /** Attaches the probe to the calling thread. Without Linux's /proc, the thread will always count as blocked. */
    void attachToCurrentThread() {
        try {
            statusFile = Path.of("/proc/thread-self").toRealPath().resolve("stat");
        } catch (IOException _) {
            statusFile = null;
        }
    }

    boolean isRunnable() {
        Path file = statusFile;
        if (file == null) {
            return false;
        }
        try {
            // The state follows the thread's name, which is in parentheses.
            return Files.readString(file, StandardCharsets.ISO_8859_1).contains(") R ");
        } catch (IOException _) {
            return false;
        }
    }
}
