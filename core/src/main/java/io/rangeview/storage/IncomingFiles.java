package io.rangeview.storage;

import java.nio.ByteBuffer;

/**
 * A copy of another node's {@link RangeCheckpoint}. It is no part of the node's stores until {@link #installStore}, and a crash before
 * that keeps the files that were complete. One thread uses it at a time, and all methods block on the disk.
 *
 * <p>The calls are, in order: {@link #startCopy}, {@link #appendToFile} for the missing files, {@link #openStore}, {@link #writeRecords},
 * {@link #installStore}.
 */
public interface IncomingFiles extends AutoCloseable {
    /** Returns the complete files that a copy from the same store need not repeat. */
    FileList listFiles();

    /** Deletes the files that are not in {@code files}, and returns those that remain to be copied. With an empty list, the store starts empty. */
    FileList startCopy(FileList files);

    /** Adds the next part of a file, which is durable once it has its listed size. */
    void appendToFile(String name, ByteBuffer bytes);

    /**
     * Returns the records that the files hold.
     *
     * @throws CorruptionException here or in a read, if a file is damaged
     */
    StoreSnapshot openStore();

    /** Changes the records of the files, but not those of the snapshot. */
    void writeRecords(WriteSet writes);

    /** Replaces all records of the range with those of the files, atomically and durably. Nothing else may write the range meanwhile. */
    void installStore();

    /** Keeps the files of a copy that is not installed. */
    @Override
    void close();
}
