package io.rangeview.storage;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Data that was durable is missing, is unreadable or fails its checksum. */
public final class CorruptionException extends StorageException {
    private static final long serialVersionUID = 1;

    private transient @Nullable Path storeDirectory;

    public CorruptionException(String message) {
        super(message);
    }

    public CorruptionException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Returns whether a read failed with EIO, which Java and RocksDB report only through the text of strerror. */
    public static boolean isUnreadableSector(Exception readFailure) {
        return String.valueOf(readFailure.getMessage()).contains("Input/output error");
    }

    /** Records that only the store in {@code directory} is damaged, and returns this exception. */
    public CorruptionException confineToStore(@Nullable Path directory) {
        storeDirectory = directory;
        return this;
    }

    /** Returns the directory of the only damaged store, or null if the node can trust none of its data. */
    public @Nullable Path getStoreDirectory() {
        return storeDirectory;
    }
}
