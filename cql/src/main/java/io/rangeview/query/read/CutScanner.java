package io.rangeview.query.read;

import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Failures;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RequestException;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.read.ReferencingResult;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs the scan of several view partitions in one {@link ViewCut}, so that it finds a row that moves between them once.
 *
 * @param ranges ranges of tokens, or parts of partitions, with those of one partition in a row
 */
record CutScanner(CompiledSelect select, PageAttempt attempt, List<KeyRange> ranges) {
    /** A conflict needs an expiry or a replaced referenced value within the milliseconds of the scan, and costs no timeout. */
    private static final int MAX_CONFLICT_COUNT = 8;

    /** Returns whether an update can move a row between two of the selected partitions, and the cluster supports cuts. */
    boolean isRequired() {
        return select.hasMutablePartitionKey
                && !ranges.isEmpty()
                && spansPartitions()
                && attempt.execution().database().supportsViewCuts();
    }

    /** Calls {@code scanner} again, with a new cut, if its cut cannot give the value or the expiry of a row. */
    <T> CompletableFuture<T> scanCut(Function<PageSnapshots, CompletableFuture<T>> scanner) {
        return scanCut(scanner, 0);
    }

    private <T> CompletableFuture<T> scanCut(Function<PageSnapshots, CompletableFuture<T>> scanner, int conflictCount) {
        attempt.checkDeadline();
        Execution execution = attempt.execution();
        ReadRequest request = new ReadRequest(
                        select.table.id(),
                        execution.schemaVersion(),
                        ranges.getFirst(),
                        false,
                        List.of(),
                        1,
                        execution.options().isSerial())
                .withSuspectedPause(execution.client().origin().suspectedPauseMicros());
        return execution
                .database()
                .openViewCut(request, ranges)
                .thenCompose(
                        cut -> CompletableFuture.completedFuture(new PageSnapshots(execution.database(), cut::read))
                                .thenCompose(scanner)
                                .exceptionallyCompose(failure ->
                                        CompletableFuture.failedFuture(PageRestartException.wrapSnapshotLoss(failure)))
                                .whenComplete((_, _) -> cut.close()))
                .exceptionallyCompose(failure -> isConflict(failure) && conflictCount < MAX_CONFLICT_COUNT
                        ? scanCut(scanner, conflictCount + 1)
                        : CompletableFuture.failedFuture(failure));
    }

    private boolean spansPartitions() {
        return !select.restrictions.keys().hasPartitionKey()
                || (ranges.size() > 1
                        && !Arrays.equals(
                                RowKeys.getPartitionPrefix(ranges.getFirst().start()),
                                RowKeys.getPartitionPrefix(ranges.getLast().start())));
    }

    /** A page that is not serial is repeated as a serial one after {@code UNPROVEN_EXPIRY}. */
    private boolean isConflict(Throwable failure) {
        return ReferencingResult.isKeyChangeFailure(Failures.getCause(failure))
                || (attempt.execution().options().isSerial()
                        && Failures.hasKind(failure, RequestException.Kind.UNPROVEN_EXPIRY));
    }
}
