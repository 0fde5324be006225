package io.rangeview.query.read;

import io.rangeview.query.plan.Failures;
import io.rangeview.request.RequestException;
import io.rangeview.schema.KeyRange;
import io.rangeview.table.read.ReferencingResult;

/** Ends one {@link PageAttempt}. Its cause is the client's error if no further attempt is allowed. */
final class PageRestartException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Reason reason;

    sealed interface Reason {}

    /** The page cannot continue in the snapshot of one of its partitions. */
    record LostSnapshot() implements Reason {}

    /** No replica can start the page from the snapshot of the previous one. */
    record UnusablePreviousSnapshot() implements Reason {}

    /** The page has ended within a partition, in {@code keys}, whose read retained no snapshot for the next page. */
    record UnretainedEnd(KeyRange keys) implements Reason {}

    PageRestartException(Reason reason, Throwable cause) {
        super(cause.getMessage(), cause, false, false);
        this.reason = reason;
    }

    Reason getReason() {
        return reason;
    }

    /** Wraps the {@code failure} of a read in retained snapshots if another replica may be able to answer the page. */
    static Throwable wrapSnapshotLoss(Throwable failure) {
        return Failures.getCause(failure) instanceof RequestException cause
                        && (cause.getKind() == RequestException.Kind.UNAVAILABLE
                                || cause.getKind() == RequestException.Kind.TIMEOUT)
                        && !ReferencingResult.isKeyChangeFailure(cause)
                ? new PageRestartException(new LostSnapshot(), cause)
                : failure;
    }
}
