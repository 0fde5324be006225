package io.rangeview.schema;

/** Bytes are not a value of the expected CQL type. The message never includes the bytes. It has no stack trace. */
public final class InvalidValueException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public InvalidValueException(String message) {
        super(message, null, false, false);
    }
}
