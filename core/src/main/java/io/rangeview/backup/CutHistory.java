package io.rangeview.backup;

import io.rangeview.backup.format.BackupException;
import java.util.Collections;
import java.util.Map;

/** Counts the consecutive {@link BackupCut}s that logged batches made fail, to lengthen the next one or to fail the job. */
final class CutHistory {
    private static final int MAX_FAILURE_COUNT = 40;
    private static final int MAX_DOUBLING_COUNT = 3;

    private int failureCount;
    private int timeoutCount;
    private Map<Integer, Long> previousBatchIndexes = Map.of();

    /** Returns the factor for the timeouts of the next cut. It doubles from the second failure on. */
    int getTimeoutFactor() {
        return 1 << Math.clamp(timeoutCount - 1L, 0, MAX_DOUBLING_COUNT);
    }

    /** Keeps the timeouts that the cut has needed, for the next one if a schema change or a failure discards it. */
    void recordSuccess() {
        failureCount = 0;
        previousBatchIndexes = Map.of();
    }

    void clearFailures() {
        failureCount = 0;
        timeoutCount = 0;
        previousBatchIndexes = Map.of();
    }

    /**
     * Returns the exception that ends the cut.
     *
     * @param batchIndexes the log index of the oldest unfinished batch, by range
     */
    BackupException recordFailure(String cause, Map<Integer, Long> batchIndexes) {
        // A batch that outlasts two cuts is blocked, so a longer hold would only delay the others.
        boolean isBatchBlocked = !Collections.disjoint(batchIndexes.entrySet(), previousBatchIndexes.entrySet());
        previousBatchIndexes = batchIndexes;
        timeoutCount = isBatchBlocked ? 0 : timeoutCount + 1;
        failureCount++;
        if (failureCount < MAX_FAILURE_COUNT) {
            return BackupException.createUnavailable(cause);
        }
        String advice = isBatchBlocked
                ? "if refused_batch_parts rises, the batch waits until a row or partition is below its size limit"
                : "send fewer logged batches during the backup";
        return BackupException.createInvalid(
                failureCount + " attempts to open the snapshots failed: " + cause + "; " + advice);
    }
}
