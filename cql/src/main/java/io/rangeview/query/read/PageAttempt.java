package io.rangeview.query.read;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Failures;
import io.rangeview.request.KeyPlacement;
import io.rangeview.request.RequestException;
import io.rangeview.schema.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one attempt to read a page, and the rule for the next one. Only {@link StoredTableReader} restarts a page.
 *
 * <pre>
 * the attempt has met                         the next attempt
 * a value that may have been renewed          is SERIAL
 * the loss of a snapshot                      is like the first; at most twice
 * an unusable snapshot of the previous page   verifies the earlier pages' rows in a new snapshot
 * an end of the page without a snapshot       retains one there, and after two such ends in every read
 * </pre>
 *
 * @param deadlineNanos the monotonic time after which no attempt starts a read
 * @param unretainedEndKeys the keys at which earlier attempts have ended without a snapshot
 * @param placement null unless the read is paged, and an expiry can move its rows
 */
record PageAttempt(
        Execution execution,
        long deadlineNanos,
        int lostSnapshotCount,
        boolean verifiesEarlierRows,
        List<byte[]> unretainedEndKeys,
        @Nullable KeyPlacement placement) {
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(QueryLimits.SCAN_TIMEOUT_MILLIS);
    private static final int MAX_LOST_SNAPSHOT_COUNT = 2;
    private static final int MAX_UNRETAINED_END_COUNT = 2;

    static PageAttempt createFirstAttempt(Execution execution, @Nullable KeyPlacement placement) {
        return new PageAttempt(
                execution, execution.clock().getMonotonicNanos() + TIMEOUT_NANOS, 0, false, List.of(), placement);
    }

    /** Returns the attempt that follows this one's {@code failure}, or null if the page fails. */
    @Nullable
    PageAttempt findNextAttempt(Throwable failure) {
        if (Failures.hasKind(failure, RequestException.Kind.UNPROVEN_EXPIRY)
                && !execution.options().isSerial()) {
            return createSerialAttempt();
        }
        if (!(Failures.getCause(failure) instanceof PageRestartException restart)) {
            return null;
        }
        return switch (restart.getReason()) {
            case PageRestartException.LostSnapshot _ ->
                lostSnapshotCount == MAX_LOST_SNAPSHOT_COUNT
                        ? null
                        : new PageAttempt(execution, deadlineNanos, lostSnapshotCount + 1, false, List.of(), placement);
            case PageRestartException.UnusablePreviousSnapshot _ ->
                verifiesEarlierRows
                        ? null
                        : new PageAttempt(
                                execution, deadlineNanos, lostSnapshotCount, true, unretainedEndKeys, placement);
            case PageRestartException.UnretainedEnd(KeyRange keys) ->
                retainsAllSnapshots() ? null : withUnretainedEnd(keys.start());
        };
    }

    PageAttempt createSerialAttempt() {
        Execution serialExecution = execution.withOptions(execution.options().withSerialConsistency());
        return new PageAttempt(serialExecution, deadlineNanos, 0, false, List.of(), placement);
    }

    /** Returns whether an earlier attempt has shown that the read of {@code keys} must retain its snapshot. */
    boolean requiresSnapshot(KeyRange keys) {
        return retainsAllSnapshots() || unretainedEndKeys.stream().anyMatch(keys::contains);
    }

    /**
     * Returns the monotonic time from which a page that has a row starts no further read. It leaves a sixth of the timeout for the last read and the response.
     *
     * @param rereadsKeys whether the page afterwards reads its keys again, for their digest
     */
    long computeDueNanos(boolean rereadsKeys) {
        long availableNanos = execution.client().driverTraits().pageTimeout().toNanos() / 6 * 5;
        return deadlineNanos - TIMEOUT_NANOS + (rereadsKeys ? availableNanos / 2 : availableNanos);
    }

    /** Call it before each read of a replica. Nobody awaits the page of a closed connection, so its deadline has passed. */
    void checkDeadline() {
        if (!execution.client().isConnected().getAsBoolean()) {
            throw new QueryException(
                    QueryException.Kind.READ_TIMEOUT, "the read was stopped, because its connection is closed");
        }
        if (execution.clock().getMonotonicNanos() - deadlineNanos > 0) {
            throw new QueryException(
                    QueryException.Kind.READ_TIMEOUT,
                    "the scan exceeded " + QueryLimits.SCAN_TIMEOUT_MILLIS + " ms; split it into token ranges");
        }
    }

    private boolean retainsAllSnapshots() {
        return unretainedEndKeys.size() == MAX_UNRETAINED_END_COUNT;
    }

    private PageAttempt withUnretainedEnd(byte[] key) {
        List<byte[]> endKeys = new ArrayList<>(unretainedEndKeys);
        endKeys.add(key);
        return new PageAttempt(execution, deadlineNanos, lostSnapshotCount, verifiesEarlierRows, endKeys, placement);
    }
}
