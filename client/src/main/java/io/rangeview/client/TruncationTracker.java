package io.rangeview.client;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.RequestThrottlingException;
import com.datastax.oss.driver.api.core.cql.ExecutionInfo;
import com.datastax.oss.driver.api.core.servererrors.BootstrappingException;
import com.datastax.oss.driver.api.core.servererrors.OverloadedException;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import com.datastax.oss.driver.api.core.servererrors.UnavailableException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The truncations, drops and table changes of an ordered session that have an unknown outcome. A later write to such a table or
 * keyspace names it, so that the server first makes sure that the statement has taken effect or never will. Thread-safe.
 */
final class TruncationTracker {
    private final Map<String, Long> sequenceNumbersByTarget = new ConcurrentHashMap<>();

    /** Returns whether an attempt of a statement may still take effect after {@code failure}. */
    static boolean isOutcomeUnknown(Throwable failure) {
        // The server records a refused statement, which stops its other attempts.
        if (failure instanceof QueryValidationException) {
            return false;
        }
        ExecutionInfo info = failure instanceof DriverException ? ((DriverException) failure).getExecutionInfo() : null;
        return !isRefusal(failure)
                || (info != null
                        && (info.getSpeculativeExecutionCount() > 0
                                || !info.getErrors().stream().allMatch(error -> isRefusal(error.getValue()))));
    }

    private static boolean isRefusal(Throwable failure) {
        if (failure instanceof AllNodesFailedException) {
            return ((AllNodesFailedException) failure)
                    .getAllErrors().values().stream().flatMap(List::stream).allMatch(TruncationTracker::isRefusal);
        }
        return failure instanceof UnavailableException
                || failure instanceof OverloadedException
                || failure instanceof BootstrappingException
                || failure instanceof RequestThrottlingException;
    }

    /** @param target the qualified name of a table, or the name of a keyspace */
    void addTruncation(String target, long sequenceNumber) {
        sequenceNumbersByTarget.merge(target, sequenceNumber, Math::max);
    }

    /** Returns the sequence numbers of the statements whose targets pass {@code targetFilter}, by those targets. */
    Map<String, Long> selectTruncations(Predicate<String> targetFilter) {
        if (sequenceNumbersByTarget.isEmpty()) {
            return Map.of();
        }
        Map<String, Long> truncations = new HashMap<>(sequenceNumbersByTarget);
        truncations.keySet().removeIf(targetFilter.negate());
        return truncations;
    }

    /** Call this with a result of {@link #selectTruncations} once a write that names them has succeeded. */
    void removeTruncations(Map<String, Long> truncations) {
        truncations.forEach(sequenceNumbersByTarget::remove);
    }
}
