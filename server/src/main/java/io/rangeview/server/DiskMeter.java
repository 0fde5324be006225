package io.rangeview.server;

import java.nio.file.Path;

/** Measures the data directory's volume, and keeps the result for threads that must not block. Thread-safe. */
final class DiskMeter {
    private final Path dataDirectory;
    private volatile long latestFreeBytes;

    /** Blocks on the file system. */
    DiskMeter(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
        this.latestFreeBytes = dataDirectory.toFile().getUsableSpace();
    }

    /** Blocks on the file system. */
    long measureFreeBytes() {
        long freeBytes = dataDirectory.toFile().getUsableSpace();
        latestFreeBytes = freeBytes;
        return freeBytes;
    }

    long getLatestFreeBytes() {
        return latestFreeBytes;
    }
}
