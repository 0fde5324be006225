package io.rangeview.backup.format;

import io.rangeview.request.RequestException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;

/** A failed step of a backup or restore. Its message is shown to operators, so it holds no secret. */
public final class BackupException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Kind kind;
    private final boolean namesNode;

    /** What the job does about the failure. */
    public enum Kind {
        /** A node or range is not available. The step is repeated until it succeeds. */
        UNAVAILABLE,
        /** The location failed, or the replica has damaged rows. The step is repeated a few times. */
        STORAGE,
        /** The location did not answer. That took long, so the step is repeated less often. */
        STORAGE_TIMEOUT,
        /** The backup is damaged or conflicts with the cluster. The job fails. */
        INVALID,

        /** The replica lacks changes that the archive needs next. Another replica may have them. */
        GAP
    }

    public BackupException(Kind kind, String message) {
        this(kind, message, /* namesNode= */ false);
    }

    private BackupException(Kind kind, String message, boolean namesNode) {
        super(message);
        this.kind = kind;
        this.namesNode = namesNode;
    }

    public static BackupException createUnavailable(String message) {
        return new BackupException(Kind.UNAVAILABLE, message);
    }

    public static BackupException createInvalid(String message) {
        return new BackupException(Kind.INVALID, message);
    }

    /** Classifies the failure of a future. */
    public static BackupException fromFailure(Throwable failure) {
        return switch (failure) {
            case CompletionException wrapper when wrapper.getCause() != null -> fromFailure(wrapper.getCause());
            case BackupException exception -> exception;
            case RequestException exception
            when exception.getKind() == RequestException.Kind.INVALID ->
                createInvalid(String.valueOf(failure.getMessage()));
            case RequestException _, TimeoutException _ -> createUnavailable(String.valueOf(failure.getMessage()));
            default -> createInvalid(failure.toString());
        };
    }

    /** Returns this failure with {@code nodeName} in its message, unless that names a node already. */
    public BackupException withNodeName(String nodeName) {
        return namesNode
                ? this
                : new BackupException(kind, "node " + nodeName + ": " + getMessage(), /* namesNode= */ true);
    }

    public Kind getKind() {
        return kind;
    }
}
