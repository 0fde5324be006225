package io.rangeview.cli.transfer;

/** One row cannot be made equal to its source. The command reports it, and continues with the other rows. */
final class UnfixableRowException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    UnfixableRowException(String message) {
        super(message);
    }
}
