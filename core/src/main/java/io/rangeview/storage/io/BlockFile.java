package io.rangeview.storage.io;

import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.StorageException;

/**
 * An open file of a {@link BlockDirectory}. All offsets and lengths are multiples of {@link #PAGE_BYTES}. Thread-safe. The methods block
 * unless they say otherwise, and throw a {@link StorageException}. That is a {@link CorruptionException} if a read passes the end of the file.
 */
public interface BlockFile extends AutoCloseable {
    int PAGE_BYTES = 4096;

    /** Receives the result of {@link #queueRead}, on any thread, also the caller's. Exactly one method is called, once. Neither may block. */
    interface ReadCallback {
        /** {@code bytes} starts with all that was requested, and is valid until the return. */
        void handleBytes(byte[] bytes);

        void handleFailure(StorageException failure);
    }

    static int roundUpToPages(int byteCount) {
        return Math.ceilDiv(byteCount, PAGE_BYTES) * PAGE_BYTES;
    }

    long getSize();

    /** Fills the first {@code length} bytes of {@code output}. */
    void readBytes(long offset, byte[] output, int length);

    /** Never blocks. */
    void queueRead(long offset, int length, ReadCallback callback);

    /** Writes the first {@code length} bytes of {@code input}. Until {@link #sync}, a crash may keep any of their sectors. */
    void writeBytes(long offset, byte[] input, int length);

    /** Takes the disk space for later writes, and extends the file if necessary. */
    void allocateSpace(long offset, long length);

    /** Returns the disk space, if the file system can. The size stays, and the bytes become undefined. */
    void releaseSpace(long offset, long length);

    /** Makes the bytes and the size durable. After a failure, it is unknown which earlier writes are lost. */
    void sync();

    /** Reads that have started still end. */
    @Override
    void close();
}
