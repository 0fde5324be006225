package io.rangeview.storage;

import org.jspecify.annotations.Nullable;

/** A small checksummed file that is replaced as a whole. Thread-safe. Both methods block. */
public interface DurableFile {
    /**
     * Returns the content, or null if the file was never written.
     *
     * @throws CorruptionException if the checksum does not match
     */
    byte @Nullable [] read();

    /** Replaces the content durably. A crash during the call leaves the old content or the new. */
    void write(byte[] content);
}
