package io.rangeview.storage;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Data that was durable is missing, is unreadable or fails its checksum. */
public final class CorruptionException extends StorageException {
    private static final long serialVersionUID = 1;

    private transient @Nullable Path storeDirectory;
    private transient List<String> tableFileNames = List.of();
    private transient @Nullable Path unreadableFile;
    private boolean isReadError;

    public CorruptionException(String message) {
        super(message);
    }

    public CorruptionException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Records that a read of {@code file}, which is null if unknown, failed with a {@link ReadError}, and returns this exception. */
    public CorruptionException markAsReadError(@Nullable Path file) {
        isReadError = true;
        unreadableFile = file;
        return this;
    }

    /** Returns whether a read failed with a {@link ReadError}. The data may then be intact, so nothing may be discarded for this exception alone. */
    public boolean isReadError() {
        return isReadError;
    }

    public @Nullable Path getUnreadableFile() {
        return unreadableFile;
    }

    /** Records that only the store in {@code directory} is damaged, and returns this exception. */
    public CorruptionException confineToStore(@Nullable Path directory) {
        storeDirectory = directory;
        return this;
    }

    /** Records the table files in which the damage was found, and returns this exception. */
    public CorruptionException confineToTableFiles(List<String> fileNames) {
        tableFileNames = fileNames;
        return this;
    }

    /** Returns the names of the damaged table files, or an empty list if the damage is elsewhere. */
    public List<String> getTableFileNames() {
        return tableFileNames;
    }

    /** Returns the directory of the only damaged store, or null if the node can trust none of its data. */
    public @Nullable Path getStoreDirectory() {
        return storeDirectory;
    }
}
