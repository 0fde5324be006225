package io.rangeview.query.write;

import io.rangeview.coordinator.Database;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.plan.Failures;
import io.rangeview.request.Attempt;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Sends the writes of one statement or unlogged batch, a window at a time.
 *
 * <p>Drivers retry a refused statement on the assumption that it changed nothing. So once any of its writes may have
 * been applied, a failure is reported as a write timeout, whatever its cause. That includes a dropped or truncated
 * table, whose rows {@code undrop} can restore. A statement that is likely to be refused
 * or challenged is therefore checked in all its partitions first.
 */
final class WriteDispatcher {
    private static final int WINDOW_SIZE = 128;

    private WriteDispatcher() {}

    static CompletableFuture<QueryResult> sendWrites(Database database, List<PartitionWrite> writes) {
        if (writes.size() == 1) {
            return database.write(writes.getFirst(), QueryResult.Empty.INSTANCE);
        }
        Attempt attempt =
                writes.isEmpty() ? null : writes.getFirst().timestamp().attempt();
        if (attempt == null || !(attempt.isOld() || attempt.isDoubtful())) {
            return sendWindow(database, writes, 0);
        }
        List<PartitionWrite> checkedWrites = attempt.isConfirmed()
                ? writes
                : writes.stream()
                        .map(write -> write.withConfirmation(Attempt.Confirmation.CHECKED))
                        .toList();
        return checkWindow(database, writes, 0)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(describeFailedCheck(failure)))
                .thenCompose(_ -> sendWindow(database, checkedWrites, 0));
    }

    private static CompletableFuture<Void> checkWindow(Database database, List<PartitionWrite> writes, int startIndex) {
        int endIndex = Math.min(startIndex + WINDOW_SIZE, writes.size());
        CompletableFuture<Void> checks = CompletableFuture.allOf(writes.subList(startIndex, endIndex).stream()
                .map(database::checkWrite)
                .toArray(CompletableFuture<?>[]::new));
        return endIndex == writes.size() ? checks : checks.thenCompose(_ -> checkWindow(database, writes, endIndex));
    }

    /** A check changes nothing, so its timeout leaves no outcome open, unless it has met another attempt. */
    private static Throwable describeFailedCheck(Throwable failure) {
        Throwable cause = Failures.getCause(failure);
        return cause instanceof RequestException exception
                        && exception.getKind() == RequestException.Kind.TIMEOUT
                        && exception.getCode() == RequestException.Code.NONE
                ? new RequestException(
                        RequestException.Kind.UNAVAILABLE,
                        "The write was not applied: the range of one of its partitions did not answer in time")
                : cause;
    }

    private static CompletableFuture<QueryResult> sendWindow(
            Database database, List<PartitionWrite> writes, int startIndex) {
        if (startIndex == writes.size()) {
            return CompletableFuture.completedFuture(QueryResult.Empty.INSTANCE);
        }
        int endIndex = Math.min(startIndex + WINDOW_SIZE, writes.size());
        List<CompletableFuture<Boolean>> futures = writes.subList(startIndex, endIndex).stream()
                .map(write -> database.write(write, true))
                .toList();
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .exceptionallyCompose(_ -> CompletableFuture.failedFuture(combineFailures(futures, startIndex, writes)))
                .thenCompose(_ -> sendWindow(database, writes, endIndex));
    }

    private static Throwable combineFailures(
            List<CompletableFuture<Boolean>> futures, int earlierCount, List<PartitionWrite> writes) {
        int appliedCount = earlierCount;
        boolean areAllRefusals = true;
        Throwable lastFailure = null;
        for (CompletableFuture<Boolean> future : futures) {
            if (!future.isCompletedExceptionally()) {
                appliedCount++;
                continue;
            }
            lastFailure = future.exceptionNow();
            areAllRefusals &= lastFailure instanceof RequestException exception
                    && exception.getKind() != RequestException.Kind.TIMEOUT;
        }
        Throwable failure = Objects.requireNonNull(lastFailure);
        if (writes.size() == 1 || (appliedCount == 0 && areAllRefusals)) {
            return failure;
        }
        int unsentCount = writes.size() - earlierCount - futures.size();
        return new QueryException(
                QueryException.Kind.WRITE_TIMEOUT,
                "the write is confirmed in " + appliedCount + " of " + writes.size() + " partitions"
                        + (unsentCount == 0 ? "" : ", and " + unsentCount + " were not sent and never will be")
                        + ". In one that failed: "
                        + failure.getMessage());
    }
}
