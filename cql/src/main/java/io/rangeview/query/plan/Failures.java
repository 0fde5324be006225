package io.rangeview.query.plan;

import io.rangeview.request.RequestException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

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

    /** Returns the future of {@code action}, or a failed one if it throws. */
    public static <T> CompletableFuture<T> captureFailure(Supplier<CompletableFuture<T>> action) {
        try {
            return action.get();
        } catch (RuntimeException exception) {
            return CompletableFuture.failedFuture(exception);
        }
    }
}
