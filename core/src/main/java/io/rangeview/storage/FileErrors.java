package io.rangeview.storage;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Classifies the errors of files that a node has created, so that one error has one effect in every store and log. */
public final class FileErrors {
    public static final String EIO_MESSAGE = "Input/output error";

    public static final String ENOSPC_MESSAGE = "No space left on device";

    private static final int ENOENT = 2;

    private FileErrors() {}

    /**
     * Returns a {@link CorruptionException} for a missing or truncated file, and one that {@linkplain CorruptionException#isReadError may
     * be transient} for a {@link ReadError}.
     *
     * @param file null for a file of the Raft log
     * @param storeDirectory null if the file belongs to no store
     */
    public static StorageException translateReadFailure(
            String message, IOException failure, @Nullable Path file, @Nullable Path storeDirectory) {
        if (isReadError(failure)) {
            return new CorruptionException(message, failure)
                    .confineToStore(storeDirectory)
                    .markAsReadError(file);
        }
        return failure instanceof EOFException || failure instanceof NoSuchFileException
                ? new CorruptionException(message, failure).confineToStore(storeDirectory)
                : new StorageException(message, failure);
    }

    /** Returns a {@link CorruptionException} only for a missing file or directory, because a failed write damages nothing durable. */
    public static StorageException translateWriteFailure(
            String message, IOException failure, @Nullable Path storeDirectory) {
        return failure instanceof NoSuchFileException
                ? new CorruptionException(message, failure).confineToStore(storeDirectory)
                : new StorageException(message, failure);
    }

    /** Returns the exception for the {@code errno} of a native call on {@code file}, with the type and text that the JDK gives it. */
    public static IOException createFailure(int errno, Path file) {
        return errno == ENOENT
                ? new NoSuchFileException(file.toString())
                : new IOException(ReadError.describeErrno(errno));
    }

    public static boolean isReadError(IOException failure) {
        return ReadError.isNamedIn(String.valueOf(
                failure instanceof FileSystemException named ? named.getReason() : failure.getMessage()));
    }

    /** Returns whether {@code failure} is ENOSPC or EDQUOT, which Java reports only through the text of strerror. */
    public static boolean isDiskFull(Throwable failure) {
        String message = String.valueOf(failure.getMessage());
        return message.contains(ENOSPC_MESSAGE) || message.contains("Disk quota exceeded");
    }
}
