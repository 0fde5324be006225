package io.rangeview.bench.history;

/** A step of the workload could not be completed. The message names the step and the cause. */
public final class WorkloadException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public WorkloadException(String message) {
        super(message);
    }

    public WorkloadException(String message, Throwable cause) {
        super(message + ": " + cause.getMessage(), cause);
    }
}
