package io.rangeview.cli.chaos;

/** A check failed, or the run could not continue. */
public final class ChaosException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ChaosException(String message) {
        super(message);
    }
}
