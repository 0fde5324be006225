package io.rangeview.query.plan;

import io.rangeview.request.RequestException;
import java.util.concurrent.CompletionException;

/** Inspects the failures of futures. */
public final class Failures {
    private Failures() {}

    /** Removes the wrapper that a dependent future adds. */
    public static Throwable getCause(Throwable failure) {
        Throwable cause = failure.getCause();
        return failure instanceof CompletionException && cause != null ? cause : failure;
    }

    public static boolean isStaleSchema(Throwable failure) {
        return hasKind(failure, RequestException.Kind.STALE_SCHEMA);
    }

    public static boolean hasKind(Throwable failure, RequestException.Kind kind) {
        return getCause(failure) instanceof RequestException exception && exception.getKind() == kind;
    }
}
