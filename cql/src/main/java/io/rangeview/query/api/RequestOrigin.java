package io.rangeview.query.api;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.Attempt;
import io.rangeview.request.IssueTime;
import io.rangeview.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a connection knows about the request that is being executed.
 *
 * @param requestHash a hash of the statements, the values and the timestamp if the driver resends requests, else 0
 * @param connectionMicros a cluster time before the request was sent: that of its challenge or of the opening of its connection, or 0
 * @param suspectedPauseMicros how far the driver timestamp is ahead of this node's time while no peer confirms that time, or 0
 * @param attempt null without a driver timestamp
 * @param earlierSchema for a confirmed attempt, the schema at its challenge. Otherwise one from a few seconds before its arrival
 * @param fencedTableNames the qualified names of tables, and the names of keyspaces, for which an earlier schema statement of its ordered session has an unknown outcome
 */
public record RequestOrigin(
        IssueTime issueTime,
        long requestHash,
        long connectionMicros,
        long suspectedPauseMicros,
        @Nullable Attempt attempt,
        Schema earlierSchema,
        List<String> fencedTableNames) {
    /** The origin of a request without a driver timestamp. */
    public static final RequestOrigin UNKNOWN = new RequestOrigin(IssueTime.UNKNOWN, 0, 0);

    public RequestOrigin(IssueTime issueTime, long requestHash, long connectionMicros) {
        this(issueTime, requestHash, connectionMicros, 0, null, Schema.EMPTY);
    }

    public RequestOrigin(
            IssueTime issueTime,
            long requestHash,
            long connectionMicros,
            long suspectedPauseMicros,
            @Nullable Attempt attempt,
            Schema earlierSchema) {
        this(issueTime, requestHash, connectionMicros, suspectedPauseMicros, attempt, earlierSchema, List.of());
    }

    public RequestOrigin withSuspectedPause(long pauseMicros) {
        return new RequestOrigin(
                issueTime, requestHash, connectionMicros, pauseMicros, attempt, earlierSchema, fencedTableNames);
    }

    /** Returns the origin of the resend that answers a challenge. It requires an {@link #attempt}. */
    public RequestOrigin toConfirmed(long challengeMicros, Schema challengeSchema) {
        Attempt awaitedAttempt = requireNonNull(attempt).withConfirmation(Attempt.Confirmation.AWAITED);
        return new RequestOrigin(
                issueTime, requestHash, challengeMicros, 0, awaitedAttempt, challengeSchema, fencedTableNames);
    }
}
