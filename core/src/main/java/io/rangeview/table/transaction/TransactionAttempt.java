package io.rangeview.table.transaction;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.ConditionResult;
import io.rangeview.request.ConditionalBatchResult;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.transaction.Decision;
import io.rangeview.request.transaction.PartId;
import io.rangeview.request.transaction.Position;
import io.rangeview.request.transaction.TransactionId;
import io.rangeview.request.transaction.TransactionRequest;
import io.rangeview.request.transaction.Vote;
import io.rangeview.runtime.EventLoop;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One attempt of a transaction, from its prepares to its commits. Answers arrive on any thread. */
final class TransactionAttempt {
    /** No other node can release the locks of the other parts while the home range does not answer. */
    static final long HOME_VOTE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1000);

    /** The resolution of the time in a stamp. */
    static final long STAMP_TICK_MICROS = 64;

    private static final int MAX_RESULT_BYTES = 16 << 20;

    private final TransactionSender sender;
    private final TransactionFinisher finisher;
    private final TransactionId id;
    private final List<PartitionWrite> parts;
    private final List<Integer> ranges;

    /** The parts that may have an intent, and have not been sent an abort. This object's monitor guards it and the later fields. */
    private final Map<Integer, Integer> rangesByLockedPart = new TreeMap<>();

    private final Map<Integer, Long> ranksByPart = new TreeMap<>();
    private final Map<Integer, Integer> predecessorCountsByPart = new TreeMap<>();
    private final SortedMap<Integer, ConditionResult> failuresByPart = new TreeMap<>();
    private Vote mergedVote = new Vote(0, 0, Position.NOT_OVERTAKEN, 0, null, false, 0);
    private @Nullable RequestException failure;
    private boolean isHomeVotePending = true;
    private long minInitialRank;
    private long resultBytes;

    TransactionAttempt(TransactionSender sender, TransactionId id, List<PartitionWrite> parts, List<Integer> ranges) {
        this.sender = sender;
        this.finisher = new TransactionFinisher(sender);
        this.id = id;
        this.parts = parts;
        this.ranges = ranges;
    }

    CompletableFuture<ConditionalBatchResult> runAttempt(long startMicros, EventLoop loop, LongSupplier timeSupplier) {
        loop.execute(() -> loop.schedule(HOME_VOTE_TIMEOUT_NANOS, this::abortIfHomeVoteIsPending));
        List<Integer> partIndexes = IntStream.range(0, parts.size()).boxed().toList();
        return collectVotes(
                        partIndexes,
                        TransactionFinisher.MAX_PARALLEL_REQUESTS,
                        index -> new TransactionRequest.Prepare(new PartId(id, index), startMicros, parts.get(index)))
                .thenCompose(_ -> confirmRank(
                        partIndexes.stream().filter(this::needsConfirmation).toList()))
                .thenCompose(_ -> {
                    SortedMap<Integer, ConditionResult> failures = getFailures();
                    return failures.isEmpty()
                            ? awaitPredecessors(loop, timeSupplier).thenCompose(_ -> commitTransaction())
                            : rejectTransaction(failures);
                });
    }

    /** Returns the lowest initial rank that the home range is known to accept. */
    synchronized long getMinInitialRank() {
        return minInitialRank;
    }

    static Throwable getCause(Throwable failure) {
        return failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure;
    }

    private CompletableFuture<Void> confirmRank(List<Integer> partIndexes) {
        Vote vote = getMergedVote();
        Position position = new Position(vote.rank(), vote.timeMicros());
        return collectVotes(
                partIndexes,
                // The vote of a part with conditions waits for the confirmations of other transactions.
                parts.getFirst().conditions() == null ? TransactionFinisher.MAX_PARALLEL_REQUESTS : parts.size(),
                index -> new TransactionRequest.Confirm(new PartId(id, index), position));
    }

    private CompletableFuture<Void> awaitPredecessors(EventLoop loop, LongSupplier timeSupplier) {
        return new PredecessorWait(
                        loop,
                        timeSupplier,
                        getMergedVote().rank(),
                        this::getMaxPredecessorCount,
                        parts.getFirst().conditions() == null ? this::refreshPredecessorCounts : null)
                .awaitPredecessors();
    }

    /** The answers may follow the decision, so a failure must not abort anything. */
    private CompletableFuture<Void> refreshPredecessorCounts() {
        Vote vote = getMergedVote();
        Position position = new Position(vote.rank(), vote.timeMicros());
        return CompletableFuture.allOf(listPartsWithPredecessors().stream()
                .map(index -> sender.sendRequest(
                                ranges.get(index), new TransactionRequest.Confirm(new PartId(id, index), position), 0)
                        .thenAccept(result -> recordPredecessorCount(index, Vote.fromResult(requireNonNull(result)))))
                .toArray(CompletableFuture<?>[]::new));
    }

    private synchronized void recordPredecessorCount(int partIndex, Vote vote) {
        predecessorCountsByPart.compute(
                partIndex, (_, _) -> vote.predecessorCount() == 0 ? null : vote.predecessorCount());
    }

    private synchronized int getMaxPredecessorCount() {
        return predecessorCountsByPart.isEmpty() ? 0 : Collections.max(predecessorCountsByPart.values());
    }

    private synchronized List<Integer> listPartsWithPredecessors() {
        return predecessorCountsByPart.keySet().stream()
                .limit(TransactionFinisher.MAX_PARALLEL_REQUESTS)
                .toList();
    }

    private synchronized boolean needsConfirmation(int partIndex) {
        return parts.get(partIndex).conditions() != null
                || requireNonNull(ranksByPart.get(partIndex)) < mergedVote.rank();
    }

    /** Fails, once all requests that it has sent are answered, unless every part of {@code partIndexes} votes. */
    private CompletableFuture<Void> collectVotes(
            List<Integer> partIndexes, int maxParallelCount, IntFunction<TransactionRequest> requestFactory) {
        int count = Math.min(partIndexes.size(), maxParallelCount);
        CompletableFuture<?>[] votes = partIndexes.subList(0, count).stream()
                .map(index -> sender.sendRequest(ranges.get(index), requestFactory.apply(index), 0)
                        .handle((result, cause) -> {
                            recordAnswer(index, result == null ? null : Vote.fromResult(result), cause);
                            abortPartsIfFailed();
                            return true;
                        }))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(votes).thenCompose(_ -> {
            RequestException cause = getFailure();
            if (cause != null) {
                return CompletableFuture.failedFuture(cause);
            }
            return count == partIndexes.size()
                    ? CompletableFuture.completedFuture(null)
                    : collectVotes(partIndexes.subList(count, partIndexes.size()), maxParallelCount, requestFactory);
        });
    }

    private synchronized void recordAnswer(int partIndex, @Nullable Vote vote, @Nullable Throwable cause) {
        isHomeVotePending &= partIndex != 0;
        if (vote == null) {
            RequestException refusal = (RequestException) getCause(requireNonNull(cause));
            if (isOutcomeUnknown(refusal)) {
                rangesByLockedPart.put(partIndex, ranges.get(partIndex));
            }
            recordFailure(isOutcomeUnknown(refusal) ? createUnansweredFailure() : refusal);
        } else if (vote.isFenced()) {
            minInitialRank = vote.rank();
            recordFailure(RequestException.createAbortedBatch());
        } else {
            rangesByLockedPart.put(partIndex, ranges.get(partIndex));
            ranksByPart.put(partIndex, vote.rank());
            recordPredecessorCount(partIndex, vote);
            mergedVote = mergedVote.mergeVote(vote);
            resultBytes += vote.currentRows() == null ? 0 : vote.currentRows().rows().length;
            if (resultBytes > MAX_RESULT_BYTES) {
                recordFailure(new RequestException(
                        RequestException.Kind.INVALID,
                        "The batch was not applied: its conditions failed, and their rows have over " + MAX_RESULT_BYTES
                                + " bytes"));
            } else if (vote.currentRows() != null) {
                failuresByPart.put(
                        partIndex,
                        ConditionResult.decode(
                                vote.currentRows(),
                                requireNonNull(parts.get(partIndex).conditions())));
            }
        }
    }

    /** A timeout says that another attempt may have been applied, so no other failure hides it. Any other is more final than an abort. */
    private synchronized void recordFailure(RequestException cause) {
        if (failure == null
                || cause.getKind() == RequestException.Kind.TIMEOUT
                || failure.getCode() == RequestException.Code.BATCH_ABORTED) {
            failure = cause;
        }
    }

    private void abortIfHomeVoteIsPending() {
        synchronized (this) {
            if (isHomeVotePending && failure == null && !rangesByLockedPart.isEmpty()) {
                failure = RequestException.createAbortedBatch();
            }
        }
        abortPartsIfFailed();
    }

    private void abortPartsIfFailed() {
        if (getFailure() != null) {
            var _ = finisher.abortParts(id, takeLockedParts());
        }
    }

    private CompletableFuture<ConditionalBatchResult> commitTransaction() {
        Decision decision = new Decision(id, computePosition(getMergedVote()), ranges);
        return sendDecision(
                        new TransactionRequest.Decide(decision, parts.getFirst().timestamp()))
                .thenCompose(_ -> finisher.commitParts(decision)
                        .exceptionallyCompose(cause -> CompletableFuture.failedFuture(new RequestException(
                                RequestException.Kind.TIMEOUT,
                                "The batch is committed, and its remaining parts will be applied. "
                                        + getCause(cause).getMessage()))))
                .thenApply(_ -> ConditionalBatchResult.APPLIED);
    }

    private CompletableFuture<ConditionalBatchResult> rejectTransaction(SortedMap<Integer, ConditionResult> failures) {
        Map<Integer, Integer> otherParts = takeLockedParts();
        otherParts.remove(0);
        var _ = finisher.abortParts(id, otherParts);
        return sendDecision(new TransactionRequest.Reject(id, parts.getFirst().timestamp()))
                .thenApply(_ -> new ConditionalBatchResult(failures));
    }

    private CompletableFuture<?> sendDecision(TransactionRequest request) {
        return sender.sendRequest(id.homeRange(), request, parts.getFirst().resendHash())
                .whenComplete((_, cause) -> {
                    if (cause != null) {
                        // Only a refusal by the home range's log proves that no delayed copy of the request commits.
                        var _ = finisher.resolveParts(id, takeLockedParts());
                    }
                });
    }

    private static Position computePosition(Vote vote) {
        if (vote.overtakeMicros() == Position.NOT_OVERTAKEN || vote.conditionMicros() >= vote.overtakeMicros()) {
            return new Position(
                    vote.rank(),
                    vote.timeMicros(),
                    Position.NOT_OVERTAKEN,
                    vote.overtakeMicros() != Position.NOT_OVERTAKEN);
        }
        long timeMicros = Math.clamp(
                vote.overtakeMicros() - STAMP_TICK_MICROS,
                vote.timeMicros() - Position.MAX_BACKDATING_MICROS,
                vote.timeMicros());
        return new Position(vote.rank(), timeMicros, vote.overtakeMicros(), false);
    }

    private synchronized Map<Integer, Integer> takeLockedParts() {
        Map<Integer, Integer> lockedParts = new TreeMap<>(rangesByLockedPart);
        rangesByLockedPart.clear();
        return lockedParts;
    }

    private synchronized Vote getMergedVote() {
        return mergedVote;
    }

    private synchronized @Nullable RequestException getFailure() {
        return failure;
    }

    private synchronized SortedMap<Integer, ConditionResult> getFailures() {
        return Collections.unmodifiableSortedMap(new TreeMap<>(failuresByPart));
    }

    /** A timeout with a code is a range's verdict about a driver's attempts. */
    private static boolean isOutcomeUnknown(RequestException refusal) {
        return refusal.getKind() == RequestException.Kind.TIMEOUT && refusal.getCode() == RequestException.Code.NONE;
    }

    private static RequestException createUnansweredFailure() {
        return new RequestException(
                RequestException.Kind.UNAVAILABLE,
                "The batch was not applied: the range of one of its partitions did not answer in time");
    }
}
