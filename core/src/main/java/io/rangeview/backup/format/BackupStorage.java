package io.rangeview.backup.format;

import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The files at operators' locations. A location is a directory or a URL, and a name is a path relative to it. Thread-safe.
 * Futures complete on any thread, and fail with a {@link BackupException}.
 */
public interface BackupStorage {
    /** Fails with kind {@code INVALID} if the file does not exist. */
    CompletableFuture<byte[]> readFile(String location, String name);

    /** Creates or replaces a file, atomically and durably. */
    CompletableFuture<Void> writeFile(String location, String name, byte[] content);

    /** Returns the size of each file in {@code directory} by its name, which is empty if the directory does not exist. */
    CompletableFuture<Map<String, Long>> listFiles(String location, String directory);

    /** As {@link #listFiles}, for at most one file whose name within {@code directory} starts with {@code prefix}. It reads the size of no other. */
    CompletableFuture<Map<String, Long>> findFile(String location, String directory, String prefix);

    /** Succeeds if the file does not exist. */
    CompletableFuture<Void> deleteFile(String location, String name);
}
