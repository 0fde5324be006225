package io.rangeview.query.read;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.plan.Execution;
import io.rangeview.request.PendingResultMemory;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.read.ReferencingResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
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
 * to one when it does not. The failure of a read that is never needed is ignored. A read that waits behind another has a byte
 * limit, and its result counts in a {@link PendingResultMemory}.
 *
 * <p>If an update can move a row within its view partition, all reads of one partition use the snapshots of the first. Otherwise
 * the scan could return that row twice, or miss it. So do the reads of a base partition, which must not see half of a batch.
 *
 * <p>Only the completion of the oldest read resumes the scan, so it runs on one thread at a time without locks.
 */
final class RangeScanner {

    static final int MAX_WINDOW_SIZE = 32;
    private static final int READ_AHEAD_BYTES = 1 << 20;

    /** The byte limits of a window's reads add up to this, which leaves room for results far above their predicted size. */
    private static final int MAX_READ_AHEAD_BYTES = 8 * READ_AHEAD_BYTES;

    /** Beyond this size, a request lists the later key ranges of its partition as one range. */
    private static final int MAX_LISTED_KEY_BYTES = 256 << 10;

    /** Well below the time after which a replica closes an unused snapshot. */
    private static final long MAX_READ_AHEAD_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** What all reads of one attempt have in common. */
    record Source(CompiledSelect select, PageAttempt attempt, PageSnapshots snapshots) {
        Execution execution() {
            return attempt.execution();
        }
    }

    /**
     * @param isChained whether it takes the snapshots of an earlier pending read, which the scan may then discard
     * @param isHeld whether its result counts as read-ahead memory
     */
    private record PendingRead(
            ScanPosition position,
            CompletableFuture<ReadResult> future,
            boolean isReadAhead,
            boolean isChained,
            boolean isHeld,
            long startNanos) {}

    private final Source source;
    private final List<KeyRange> ranges;
    private final RowSink sink;
    private final Deque<PendingRead> pendingReads = new ArrayDeque<>(1);
    private final CompletableFuture<Optional<ScanPosition>> completion = new CompletableFuture<>();
    private final boolean isBaseTable;
    private final boolean needsSnapshots;

    /** The retained snapshots of the partition or token range that the sink is receiving. */
    private List<SnapshotId> snapshotIds = List.of();

    private int nextRangeIndex;
    private int windowSize = 1;

    RangeScanner(Source source, List<KeyRange> ranges, RowSink sink) {
        this.source = source;
        this.ranges = ranges;
        this.sink = sink;
        this.isBaseTable = source.select().table.view() == null;
        this.needsSnapshots =
                isBaseTable ? !source.select().table.clusteringKey().isEmpty() : source.select().hasMutableClustering;
    }

    /** Scans once, from {@code start}. The result is the position of the unread keys, or empty if there are none. */
    CompletableFuture<Optional<ScanPosition>> scanFrom(ScanPosition start) {
        nextRangeIndex = start.rangeIndex() + 1;
        pendingReads.add(startRead(start, List.of(), false));
        resumeAfter(pendingReads.getFirst().future());
        return completion;
    }

    private void resumeAfter(CompletableFuture<ReadResult> read) {
        var _ = read.whenComplete((result, failure) -> {
            if (failure == null && source.select().isComputeBound) {
                resumeInExecutor(result);
            } else {
                resumeScan();
            }
        });
    }

    /** Returns whether {@link #resumeInExecutor} has checked the memory for {@code result}, which may exceed the limit alone. */
    static boolean isAdmittedAsLarge(CompiledSelect select, ReadResult result) {
        return select.isComputeBound && result.rows().length > 2 * READ_AHEAD_BYTES;
    }

    /** Many results can wait for that executor or be decoded in it at once, so a large row counts as held memory. */
    private void resumeInExecutor(ReadResult result) {
        Runnable memoryRelease = source.execution().resultMemory().admitReply(countLargeBytes(result));
        if (memoryRelease == null) {
            completion.completeExceptionally(new QueryException(
                    QueryException.Kind.OVERLOADED, "the node has no memory left to apply functions to a large row"));
            resumeScan();
            return;
        }
        source.execution().functionExecutor().execute(() -> {
            resumeScan();
            memoryRelease.run();
        });
    }

    private void resumeScan() {
        try {
            while (!completion.isDone()) {
                CompletableFuture<ReadResult> oldestRead =
                        pendingReads.getFirst().future();
                if (!oldestRead.isDone()) {
                    resumeAfter(oldestRead);
                    return;
                }
                if (hasOtherSnapshots(pendingReads.getFirst())) {
                    continueRange(removeOldestRead().position());
                } else if (oldestRead.isCompletedExceptionally()) {
                    completion.completeExceptionally(classifyFailure(oldestRead.exceptionNow()));
                } else {
                    handleResult(removeOldestRead(), oldestRead.resultNow());
                }
            }
        } catch (RuntimeException exception) {
            completion.completeExceptionally(exception);
        }
        pendingReads.forEach(this::releaseMemory);
        if (needsSnapshots) {
            releaseUnusedSnapshots();
            releaseSnapshots();
        }
        // A read that has not ended refers to this scanner.
        pendingReads.clear();
    }

    private PendingRead removeOldestRead() {
        PendingRead read = pendingReads.removeFirst();
        releaseMemory(read);
        return read;
    }

    private void releaseMemory(PendingRead read) {
        if (read.isHeld()) {
            getReadAheadMemory().releaseResult(read.future());
        }
    }

    private PendingResultMemory getReadAheadMemory() {
        return source.execution().resultMemory().getReadAheadMemory();
    }

    private boolean hasOtherSnapshots(PendingRead read) {
        return read.isChained()
                && (read.future().isCompletedExceptionally()
                        || !read.future().resultNow().snapshotIds().equals(snapshotIds));
    }

    private Throwable classifyFailure(Throwable failure) {
        return snapshotIds.isEmpty() ? failure : PageRestartException.wrapSnapshotLoss(failure);
    }

    private void releaseSnapshots() {
        source.snapshots().releaseSnapshots(snapshotIds);
        snapshotIds = List.of();
    }

    /** Releases the snapshots that were opened by reads whose results the scan did not need. */
    private void releaseUnusedSnapshots() {
        List<SnapshotId> currentIds = snapshotIds;
        for (PendingRead read : pendingReads) {
            var _ = read.future().thenAccept(result -> {
                if (!result.snapshotIds().equals(currentIds)) {
                    source.snapshots().releaseSnapshots(result.snapshotIds());
                }
            });
        }
    }

    private void handleResult(PendingRead read, ReadResult result) {
        ScanPosition position = read.position();
        boolean hasNewSnapshots = snapshotIds.isEmpty() && !result.snapshotIds().isEmpty();
        if (isBaseTable && result.snapshotIds().isEmpty()) {
            releaseSnapshots();
        }
        snapshotIds = result.snapshotIds();
        if (hasNewSnapshots && read.isReadAhead() && getNowNanos() - read.startNanos() > MAX_READ_AHEAD_AGE_NANOS) {
            releaseSnapshots();
            continueRange(position);
            return;
        }
        if (!sink.canAccept(result)) {
            continueRange(position);
            return;
        }
        RowSink.Progress progress = addToSink(result);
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
            ReferencingResult.checkKeyChanges(
                    snapshotIds.isEmpty() ? List.of() : result.keyChanges(), nextPosition.remainingKeys());
            source.snapshots().retainForNextPage(snapshotIds);
            completion.complete(Optional.of(nextPosition));
        } else if (isRangeFinished) {
            if (!sharesSnapshots(position.rangeIndex(), rangeIndex)) {
                releaseSnapshots();
            }
            resizeWindow(result.rows().length);
            fillWindow(position.rangeIndex());
        } else {
            if (!isBaseTable && nextPosition.remainingKeys().start().length <= RowKeys.TOKEN_PREFIX_BYTES) {
                // The next read starts another partition, possibly in another range.
                releaseSnapshots();
            }
            continueRange(nextPosition);
        }
    }

    /** Decoding takes several times a row's size. {@link #resumeInExecutor} reserves that for a compute-bound statement. */
    private RowSink.Progress addToSink(ReadResult result) {
        if (source.select().isPassThrough || source.select().isComputeBound) {
            return sink.addResult(result);
        }
        Runnable memoryRelease = source.execution().resultMemory().countReply(countLargeBytes(result));
        try {
            return sink.addResult(result);
        } finally {
            memoryRelease.run();
        }
    }

    private static int countLargeBytes(ReadResult result) {
        return Math.max(0, result.rows().length - READ_AHEAD_BYTES);
    }

    private void continueRange(ScanPosition position) {
        windowSize = 1;
        pendingReads.addFirst(startRead(position, snapshotIds, false));
    }

    /** Token ranges hold similar amounts of data, so the last result predicts the size of those read ahead. */
    private void resizeWindow(int lastResultBytes) {
        int maxWindowSize = Math.clamp(READ_AHEAD_BYTES / (lastResultBytes + 1), 1, MAX_WINDOW_SIZE);
        windowSize = Math.min(windowSize * 2, maxWindowSize);
    }

    /** Reads ahead. In a view, whose every bucket would retain a snapshot, it stops at a key range that needs a pending read's. */
    private void fillWindow(int finishedRangeIndex) {
        while (pendingReads.size() < windowSize && nextRangeIndex < ranges.size()) {
            boolean usesCurrentSnapshots = sharesSnapshots(finishedRangeIndex, nextRangeIndex);
            boolean isChained = !usesCurrentSnapshots && sharesSnapshots(nextRangeIndex - 1, nextRangeIndex);
            if (isChained && !isBaseTable) {
                return;
            }
            ScanPosition position = new ScanPosition(nextRangeIndex, ranges.get(nextRangeIndex));
            pendingReads.addLast(
                    isChained
                            ? startChainedRead(position)
                            : startRead(position, usesCurrentSnapshots ? snapshotIds : List.of(), true));
            nextRangeIndex++;
        }
    }

    /** A restriction such as {@code IN} on a clustering column selects several key ranges of one partition. */
    private boolean sharesSnapshots(int rangeIndex, int laterRangeIndex) {
        return needsSnapshots && laterRangeIndex < ranges.size() && getToken(rangeIndex) == getToken(laterRangeIndex);
    }

    private long getToken(int rangeIndex) {
        return RowKeys.getToken(ranges.get(rangeIndex).start());
    }

    private long getNowNanos() {
        return source.execution().clock().getMonotonicNanos();
    }

    private PendingRead startRead(ScanPosition position, List<SnapshotId> readSnapshotIds, boolean isReadAhead) {
        ReadRequest request = createRequest(position, readSnapshotIds);
        if (isBaseTable
                && readSnapshotIds.isEmpty()
                && !request.isScan()
                && sharesSnapshots(position.rangeIndex(), position.rangeIndex() + 1)) {
            request = request.withSubranges(listSnapshotKeys(position));
        }
        long startNanos = getNowNanos();
        boolean isHeld = isReadAhead && !pendingReads.isEmpty();
        CompletableFuture<ReadResult> future =
                source.snapshots().readRows(isHeld ? limitResultBytes(request) : request);
        return new PendingRead(
                position, isHeld ? holdResult(position, future) : future, isReadAhead, false, isHeld, startNanos);
    }

    /** Returns the unread key ranges of the partition at {@code position} in ascending order. The replica waits only for their locks and expiries. */
    private List<KeyRange> listSnapshotKeys(ScanPosition position) {
        Comparator<KeyRange> order = Comparator.comparing(KeyRange::start, Arrays::compareUnsigned);
        List<KeyRange> keyRanges = new ArrayList<>();
        long byteCount = 0;
        for (int index = position.rangeIndex() + 1; sharesSnapshots(position.rangeIndex(), index); index++) {
            KeyRange keys = ranges.get(index);
            keyRanges.add(keys);
            byteCount += keys.start().length + keys.end().length;
        }
        if (byteCount > MAX_LISTED_KEY_BYTES) {
            keyRanges.sort(order);
            KeyRange span = keyRanges.getFirst().withEnd(keyRanges.getLast().end());
            keyRanges.clear();
            keyRanges.add(span);
        }
        keyRanges.add(position.remainingKeys());
        keyRanges.sort(order);
        return keyRanges;
    }

    private PendingRead startChainedRead(ScanPosition position) {
        ReadRequest request = limitResultBytes(createRequest(position, List.of()));
        CompletableFuture<ReadResult> future = pendingReads
                .getLast()
                .future()
                .thenCompose(previous -> source.snapshots()
                        .readRows(request.withSnapshots(request.retention(), previous.snapshotIds())));
        return new PendingRead(position, holdResult(position, future), true, true, true, getNowNanos());
    }

    private ReadRequest limitResultBytes(ReadRequest request) {
        return request.withMaxResultBytes(MAX_READ_AHEAD_BYTES / windowSize);
    }

    private CompletableFuture<ReadResult> holdResult(ScanPosition position, CompletableFuture<ReadResult> read) {
        return getReadAheadMemory().holdResult(read, _ -> position.remainingKeys());
    }

    private ReadRequest createRequest(ScanPosition position, List<SnapshotId> readSnapshotIds) {
        Execution execution = source.execution();
        source.attempt().checkDeadline();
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
        if (needsSnapshots) {
            boolean hasLaterRange = sharesSnapshots(position.rangeIndex(), position.rangeIndex() + 1);
            request = request.withSnapshots(
                    hasLaterRange ? SnapshotRetention.ALWAYS : sink.getRetention(), readSnapshotIds);
        }
        return request.withPlacement(source.attempt().placement())
                .withSuspectedPause(execution.client().origin().suspectedPauseMicros());
    }
}
