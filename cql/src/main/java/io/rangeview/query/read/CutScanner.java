package io.rangeview.query.read;

import io.rangeview.coordinator.ViewCut;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Failures;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RequestException;
import io.rangeview.request.RetainedCut;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.read.ReferencingResult;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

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

    boolean isTokenScan() {
        return !select.restrictions.keys().hasPartitionKey();
    }

    /** Calls {@code scanner} again, with a new cut, if its cut cannot give the value or the expiry of a row. */
    <T> CompletableFuture<T> scanCut(Function<PageSnapshots, CompletableFuture<T>> scanner) {
        return runInNewCut(cut -> scanner.apply(createSnapshots(cut)), _ -> false);
    }

    /** As {@link #scanCut}. It closes the cut unless {@code retainsCut} accepts the result. */
    <T> CompletableFuture<T> runInNewCut(Function<ViewCut, CompletableFuture<T>> reader, Predicate<T> retainsCut) {
        return runInNewCut(reader, retainsCut, 0);
    }

    ViewCut findCut(RetainedCut cut) {
        return attempt.execution().database().findViewCut(createRequest(), cut);
    }

    PageSnapshots createSnapshots(ViewCut cut) {
        return new PageSnapshots(attempt.execution().database(), cut::read);
    }

    PartitionDigester createDigester() {
        return new PartitionDigester(attempt, select.table, Objects.requireNonNull(select.baseTable));
    }

    private <T> CompletableFuture<T> runInNewCut(
            Function<ViewCut, CompletableFuture<T>> reader, Predicate<T> retainsCut, int conflictCount) {
        attempt.checkDeadline();
        return attempt.execution()
                .database()
                .openViewCut(createRequest(), ranges)
                .thenCompose(cut -> CompletableFuture.completedFuture(cut)
                        .thenCompose(reader)
                        .exceptionallyCompose(failure ->
                                CompletableFuture.failedFuture(PageRestartException.wrapSnapshotLoss(failure)))
                        .whenComplete((result, failure) -> {
                            if (failure != null || !retainsCut.test(result)) {
                                cut.close();
                            }
                        }))
                .exceptionallyCompose(failure -> isConflict(failure) && conflictCount < MAX_CONFLICT_COUNT
                        ? runInNewCut(reader, retainsCut, conflictCount + 1)
                        : CompletableFuture.failedFuture(failure));
    }

    private ReadRequest createRequest() {
        Execution execution = attempt.execution();
        return new ReadRequest(
                        select.table.id(),
                        execution.schemaVersion(),
                        ranges.getFirst(),
                        false,
                        List.of(),
                        1,
                        execution.options().isSerial())
                .withSuspectedPause(execution.client().origin().suspectedPauseMicros());
    }

    private boolean spansPartitions() {
        return isTokenScan()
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
