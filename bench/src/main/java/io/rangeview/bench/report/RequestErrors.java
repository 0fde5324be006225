package io.rangeview.bench.report;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.servererrors.BootstrappingException;
import com.datastax.oss.driver.api.core.servererrors.OverloadedException;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import com.datastax.oss.driver.api.core.servererrors.UnavailableException;
import io.rangeview.bench.history.WriteOutcome;
import java.util.List;
import java.util.concurrent.CompletionException;

/**
 * Classifies the driver's exceptions. Writes are not marked idempotent, so the default retry policy repeats one only
 * after an error that declares it not applied; the final exception therefore describes the whole request.
 */
public final class RequestErrors {
    private RequestErrors() {}

    public static Throwable unwrapError(Throwable error) {
        Throwable cause = error.getCause();
        return error instanceof CompletionException && cause != null ? cause : error;
    }

    /** Returns whether every node that was asked declined the request, and at least one was asked. */
    public static boolean isRefusal(Throwable error) {
        if (error instanceof AllNodesFailedException allNodesFailed) {
            List<Throwable> attempts = getAttemptErrors(allNodesFailed);
            return !attempts.isEmpty() && attempts.stream().allMatch(RequestErrors::isRefusal);
        }
        return error instanceof UnavailableException
                || error instanceof OverloadedException
                || error instanceof BootstrappingException;
    }

    public static WriteOutcome getWriteOutcome(Throwable error) {
        boolean isUnsent = error instanceof AllNodesFailedException allNodesFailed
                && getAttemptErrors(allNodesFailed).isEmpty();
        boolean isNotApplied = isUnsent || isRefusal(error) || error instanceof QueryValidationException;
        return isNotApplied ? WriteOutcome.REFUSED : WriteOutcome.UNKNOWN;
    }

    /** Returns the exception's class name without its suffix, such as {@code WriteTimeout}. */
    public static String getErrorName(Throwable error) {
        String name = error.getClass().getSimpleName().replace("Exception", "");
        if (error instanceof AllNodesFailedException allNodesFailed) {
            List<Throwable> attempts = getAttemptErrors(allNodesFailed);
            return attempts.isEmpty() ? name : name + "/" + getErrorName(attempts.getLast());
        }
        return name;
    }

    /** Returns the error of the last node that was asked, or {@code error} itself if it does not list attempts. */
    static Throwable getLastAttemptError(Throwable error) {
        if (error instanceof AllNodesFailedException allNodesFailed) {
            List<Throwable> attempts = getAttemptErrors(allNodesFailed);
            return attempts.isEmpty() ? error : attempts.getLast();
        }
        return error;
    }

    /** Returns the innermost error that has a message. The driver suppresses a socket's error instead of chaining it. */
    public static Throwable findRootCause(Throwable error) {
        Throwable inner = error.getSuppressed().length > 0 ? error.getSuppressed()[0] : error.getCause();
        return inner == null || inner.getMessage() == null ? error : findRootCause(inner);
    }

    private static List<Throwable> getAttemptErrors(AllNodesFailedException error) {
        return error.getAllErrors().values().stream().flatMap(List::stream).toList();
    }
}
