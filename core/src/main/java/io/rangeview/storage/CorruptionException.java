package io.rangeview.storage;

/** Data that was durable is missing or fails its checksum. */
public final class CorruptionException extends StorageException {
    private static final long serialVersionUID = 1;

    public CorruptionException(String message) {
        super(message);
    }

    public CorruptionException(String message, Throwable cause) {
        super(message, cause);
    }
}
