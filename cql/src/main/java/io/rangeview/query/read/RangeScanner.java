package io.rangeview.query.read;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.plan.Execution;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.KeyRange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Reads key ranges in order into a {@link RowSink}, until the sink or the last range ends the scan.
 *
 * <p>A small table spreads a few rows over a thousand token ranges, too many to read one after another within a
 * driver's timeout. So the scanner reads ahead, in a window that doubles whenever a read finishes its range and shrinks
 * to one when it does not. The failure of a read that is never needed is ignored.
 *
 * <p>Only the completion of the oldest read resumes the scan, so it runs on one thread at a time without locks.
 */
final class RangeScanner {

    private static final int MAX_WINDOW_SIZE = 32;
    private static final int READ_AHEAD_BYTES = 1 << 20;
    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(QueryLimits.SCAN_TIMEOUT_MILLIS);

    /** What all reads of one execution have in common. {@code startNanos} is on the monotonic clock. */
    record Source(CompiledSelect select, Execution execution, long startNanos) {}

    private record PendingRead(ScanPosition position, CompletableFuture<ReadResult> future) {}

    private final Source source;
    private final List<KeyRange> ranges;
    private final RowSink sink;
    private final Deque<PendingRead> pendingReads = new ArrayDeque<>(1);
    private final CompletableFuture<Optional<ScanPosition>> completion = new CompletableFuture<>();
    private int nextRangeIndex;
    private int windowSize = 1;

    RangeScanner(Source source, List<KeyRange> ranges, RowSink sink) {
        this.source = source;
        this.ranges = ranges;
        this.sink = sink;
    }

    /** Scans once, from {@code start}. The result is the position of the unread keys, or empty if there are none. */
    CompletableFuture<Optional<ScanPosition>> scanFrom(ScanPosition start) {
        nextRangeIndex = start.rangeIndex() + 1;
        pendingReads.add(startRead(start));
        resumeScan();
        return completion;
    }

    private void resumeScan() {
        try {
            while (!completion.isDone()) {
                CompletableFuture<ReadResult> oldestRead =
                        pendingReads.getFirst().future();
                if (!oldestRead.isDone()) {
                    oldestRead.whenComplete((_, _) -> resumeScan());
                    return;
                }
                if (oldestRead.isCompletedExceptionally()) {
                    completion.completeExceptionally(oldestRead.exceptionNow());
                } else {
                    handleResult(pendingReads.removeFirst().position(), oldestRead.resultNow());
                }
            }
        } catch (RuntimeException exception) {
            completion.completeExceptionally(exception);
        }
    }

    private void handleResult(ScanPosition position, ReadResult result) {
        if (!sink.canAccept(result)) {
            continueRange(position);
            return;
        }
        RowSink.Progress progress = sink.addResult(result);
        byte[] resumeKey = progress.resumeKey();
        KeyRange remainingKeys = resumeKey == null
                ? result.remainingKeys()
                : ScanPosition.narrowKeys(
                        position.remainingKeys(),
                        resumeKey,
                        source.select().order.isReversed());
        boolean isRangeFinished = remainingKeys == null || remainingKeys.isEmpty();
        int rangeIndex = position.rangeIndex() + (isRangeFinished ? 1 : 0);
        if (rangeIndex == ranges.size()) {
            completion.complete(Optional.empty());
            return;
        }
        ScanPosition nextPosition = new ScanPosition(
                rangeIndex, remainingKeys == null || isRangeFinished ? ranges.get(rangeIndex) : remainingKeys);
        if (!progress.shouldContinue()) {
            completion.complete(Optional.of(nextPosition));
        } else if (isRangeFinished) {
            resizeWindow(result.rows().length);
        } else {
            continueRange(nextPosition);
        }
    }

    private void continueRange(ScanPosition position) {
        windowSize = 1;
        pendingReads.addFirst(startRead(position));
    }

    /** Token ranges hold similar amounts of data, so the last result predicts the size of those read ahead. */
    private void resizeWindow(int lastResultBytes) {
        int maxWindowSize = Math.clamp(READ_AHEAD_BYTES / (lastResultBytes + 1), 1, MAX_WINDOW_SIZE);
        windowSize = Math.min(windowSize * 2, maxWindowSize);
        while (pendingReads.size() < windowSize && nextRangeIndex < ranges.size()) {
            pendingReads.addLast(startRead(new ScanPosition(nextRangeIndex, ranges.get(nextRangeIndex))));
            nextRangeIndex++;
        }
    }

    private PendingRead startRead(ScanPosition position) {
        Execution execution = source.execution();
        if (execution.clock().getMonotonicNanos() - source.startNanos() > TIMEOUT_NANOS) {
            throw new QueryException(
                    QueryException.Kind.READ_TIMEOUT,
                    "the scan exceeded " + QueryLimits.SCAN_TIMEOUT_MILLIS + " ms; split it into token ranges");
        }
        CompiledSelect select = source.select();
        ReadRequest request = new ReadRequest(
                select.table.id(),
                execution.schemaVersion(),
                position.remainingKeys(),
                select.order.isReversed(),
                select.layout.getSelectors(),
                sink.getReadLimit(),
                execution.options().isSerial());
        if (select.includesStaticOnlyRows) {
            request = request.withStaticOnlyRows();
        }
        return new PendingRead(position, execution.database().read(request));
    }
}
