package io.rangeview.cli.local;

/** A local cluster could not be created, started or stopped. The message is one line that names the cause. */
public final class LocalClusterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LocalClusterException(String message) {
        super(message);
    }
}
