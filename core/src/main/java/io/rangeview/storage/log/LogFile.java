package io.rangeview.storage.log;

import java.io.Closeable;
import java.io.IOException;

/** An open file of a {@link LogDirectory}. One thread writes it; any thread may read it. */
public interface LogFile extends Closeable {
    long getSize() throws IOException;

    /** Reads exactly {@code length} bytes at {@code offset} into the start of {@code destination}. */
    void read(long offset, byte[] destination, int length) throws IOException;

    /** Writes the first {@code length} bytes of {@code source} at {@code offset}. */
    void write(long offset, byte[] source, int length) throws IOException;

    /** Passes the written bytes to the operating system, so that they survive the process. */
    default void flush() throws IOException {}

    /** Makes the bytes and the size durable. */
    void sync() throws IOException;
}
