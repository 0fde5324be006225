package io.rangeview.cli.demo;

/** The checker found a violation, or a phase did not have its intended effect. */
final class DemoException extends RuntimeException {
    private static final long serialVersionUID = 1;

    DemoException(String message) {
        super(message);
    }

    DemoException(String message, Throwable cause) {
        super(message, cause);
    }

    static void checkCondition(boolean condition, String failureMessage) {
        if (!condition) {
            throw new DemoException(failureMessage);
        }
    }
}
