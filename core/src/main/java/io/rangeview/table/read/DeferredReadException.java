package io.rangeview.table.read;

/** Ends a read's task that must run again: on a worker, among the scans, or once its result fits beside those of other reads. */
final class DeferredReadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    DeferredReadException() {
        super(null, null, false, false);
    }
}
