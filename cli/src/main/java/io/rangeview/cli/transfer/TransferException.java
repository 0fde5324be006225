package io.rangeview.cli.transfer;

/** An import or export cannot continue. The message is the one line that the user sees. */
final class TransferException extends RuntimeException {
    private static final long serialVersionUID = 1;

    TransferException(String message) {
        super(message);
    }

    TransferException(String message, Throwable cause) {
        super(message, cause);
    }
}
