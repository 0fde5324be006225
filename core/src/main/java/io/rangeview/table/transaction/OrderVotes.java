package io.rangeview.table.transaction;

import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.transaction.OrderVote;
import io.rangeview.request.transaction.PartOrder;
import io.rangeview.request.transaction.PartOrder.OwnParts;
import io.rangeview.request.transaction.Vote;
import io.rangeview.request.transaction.WriterTimes;
import io.rangeview.table.row.Hashes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Decides from the {@link OrderVote}s of one attempt whether its transaction keeps its client's order (T7). Thread-safe. */
final class OrderVotes {
    /** The age of a foreign write below which the drift until the last vote could hide that it preceded the issue. */
    private static final long MAX_PREFETCH_AGE_MICROS = 100_000;

    private final long rowSetHash;
    private final boolean hasResendHash;
    private final WriteTimestamp timestamp;
    private final long startMicros;
    private final LongSupplier timeSupplier;
    private final IssueBounds issueBounds;
    private final OrderVote[] votesByPart;
    private final boolean hasVotes;

    private long earliestIssueMicros;

    /** Whether all nodes were asked for {@link #earliestIssueMicros} since the last vote. */
    private boolean isSurveyed;

    /** The last foreign write that a transaction of the same client and a lower rank has met, in any partition. */
    private long reportedMicros;

    private boolean hasPrefetched;
    private WriterTimes otherWriterTimes = WriterTimes.NONE;

    OrderVotes(List<PartitionWrite> parts, long startMicros, LongSupplier timeSupplier, IssueBounds issueBounds) {
        this.timestamp = parts.getFirst().timestamp();
        this.startMicros = startMicros;
        this.timeSupplier = timeSupplier;
        this.issueBounds = issueBounds;
        this.rowSetHash = parts.stream().mapToLong(OrderVotes::hashRows).sum();
        this.hasResendHash = parts.getFirst().resendHash() != 0;
        this.earliestIssueMicros = timestamp.getEarliestIssueMicros();
        this.hasVotes = parts.getFirst().conditions() == null && timestamp.source() == WriteTimestamp.Source.DRIVER;
        this.votesByPart = new OrderVote[parts.size()];
        Arrays.fill(votesByPart, OrderVote.NONE);
    }

    /** An earlier vote still counts for the writes that the part's range may have evicted since. */
    synchronized void addVote(int partIndex, OrderVote vote) {
        // The vote's times may be from a clock that has stepped back since the survey.
        earliestIssueMicros = timestamp.getEarliestIssueMicros();
        isSurveyed = false;
        OrderVote earlier = votesByPart[partIndex];
        votesByPart[partIndex] = new OrderVote(
                vote.flags() | (vote.hasFlag(OrderVote.HAS_EVICTED_SUCCESSOR) ? earlier.flags() : 0),
                Math.max(vote.foreignMicros(), earlier.foreignMicros()),
                Math.max(vote.conditionMicros(), earlier.conditionMicros()),
                vote.pendingParts());
        otherWriterTimes = otherWriterTimes.mergeTimes(vote.foreignTimes().mapTimes(_ -> Long.MAX_VALUE));
    }

    /** Returns the argument of the reservation. It includes the parts that the transaction has met, because it may rank below them. */
    synchronized WriterTimes createReport() {
        return hasVotes
                ? otherWriterTimes.mergeTimes(
                        WriterTimes.ofWriter(timestamp.writerId(), findForeignMicros(new BitSet(0))))
                : otherWriterTimes;
    }

    synchronized void addReservation(WriterTimes foreignTimes) {
        reportedMicros = hasVotes ? foreignTimes.getMicros(timestamp.writerId()) : 0;
    }

    /** Asks all nodes if the transaction would wait or be refused for a foreign write that may have preceded its issue. */
    CompletableFuture<Void> raiseIssueBound() {
        return !startSurvey()
                ? CompletableFuture.completedFuture(null)
                : issueBounds.findEarliestMicros(timestamp).thenAccept(this::addIssueBound);
    }

    /** A bound is less exact the later it is measured, so a batch that may become late asks with its first vote, and does not wait. */
    void prefetchIssueBound(Vote vote) {
        OrderVote order = vote.order();
        if (order == null || (vote.contention() == Vote.Contention.NONE && !order.hasFlag(OrderVote.IS_LATE))) {
            return;
        }
        long foreignMicros = Math.max(order.foreignMicros(), order.conditionMicros());
        if (foreignMicros < startMicros && foreignMicros > startMicros - MAX_PREFETCH_AGE_MICROS && startPrefetch()) {
            var _ = issueBounds.findEarliestMicros(timestamp);
        }
    }

    private synchronized boolean startPrefetch() {
        boolean isFirst = hasVotes && !hasPrefetched;
        hasPrefetched = true;
        return isFirst;
    }

    private synchronized boolean startSurvey() {
        boolean isLate = hasFlag(OrderVote.IS_LATE);
        boolean mayInherit = reportedMicros >= earliestIssueMicros
                && Arrays.stream(votesByPart).anyMatch(vote -> vote.pendingParts() == OwnParts.UNRESOLVED);
        if (isSurveyed || (!isLate && !mayInherit)) {
            return false;
        }
        isSurveyed = LongStream.of(
                        mayInherit ? reportedMicros : 0,
                        isLate ? findForeignMicros(new BitSet(0)) : 0,
                        isLate ? findForeignMicros(selectOmittedParts()) : 0)
                .anyMatch(micros -> micros >= earliestIssueMicros && micros < startMicros);
        return isSurveyed;
    }

    private synchronized void addIssueBound(long micros) {
        earliestIssueMicros = Math.max(earliestIssueMicros, micros);
    }

    /** Returns the parts that must vote again once none of {@code awaitedParts} precedes them. */
    synchronized List<Integer> listWaitingParts(OwnParts awaitedParts) {
        boolean mayChangeOutcome = awaitedParts == OwnParts.UNRESOLVED
                ? reportedMicros >= earliestIssueMicros
                : hasFlag(OrderVote.MAY_BE_DUPLICATE) || mayFollowOvertake(new BitSet(0));
        BitSet omittedIndexes = selectOmittedParts();
        if (!mayChangeOutcome || (omittedIndexes.cardinality() == votesByPart.length && findRefusal() == null)) {
            return List.of();
        }
        return IntStream.range(0, votesByPart.length)
                .filter(index -> votesByPart[index].pendingParts().compareTo(awaitedParts) >= 0)
                .boxed()
                .toList();
    }

    PartOrder createInitialOrder() {
        return new PartOrder(rowSetHash, hasResendHash, 0, false, OwnParts.NONE, new BitSet(0), 0);
    }

    /** Once no other part is unresolved, a waiting part can pass on all that the transaction follows, so a hot row forms no chain of waits. */
    synchronized PartOrder createWaitOrder(OwnParts awaitedParts, int waitingPartCount) {
        boolean isFinal = awaitedParts == OwnParts.UNDECIDED || waitingPartCount == 1;
        return new PartOrder(
                rowSetHash, hasResendHash, findForeignMicros(new BitSet(0)), isFinal, awaitedParts, new BitSet(0), 0);
    }

    /** Call this after the last vote, when all writes that precede the transaction have reached a node (T6). */
    synchronized PartOrder createCommitOrder() {
        BitSet omittedIndexes = selectOmittedParts();
        return new PartOrder(
                rowSetHash,
                hasResendHash,
                findForeignMicros(omittedIndexes),
                true,
                OwnParts.NONE,
                omittedIndexes,
                timeSupplier.getAsLong());
    }

    synchronized @Nullable RequestException findRefusal() {
        if (hasFlag(OrderVote.IS_DUPLICATE) || !mayFollowOvertake(selectOmittedParts())) {
            return null;
        }
        return hasFlag(OrderVote.MAY_BE_DUPLICATE)
                ? RequestException.createEarlierAttempt()
                : timestamp.createOrderRefusal(
                        "batch",
                        "a later write of the same client reached one of its rows first, and"
                                + " another client or a condition may have used its rows since. Retry to replace the stored values");
    }

    /** An overwritten part loses to its client's stamps by itself, unless a foreign write has replaced those. */
    private BitSet selectOmittedParts() {
        BitSet indexes = new BitSet(0);
        boolean isDuplicate = hasFlag(OrderVote.IS_DUPLICATE);
        if (isDuplicate || mayFollowOvertake(indexes)) {
            for (int index = 0; index < votesByPart.length; index++) {
                indexes.set(index, isDuplicate || votesByPart[index].hasFlag(OrderVote.IS_OVERWRITTEN));
            }
        }
        return indexes;
    }

    /** Returns whether the transaction is late, and follows a foreign write that may have followed its overtake. */
    private boolean mayFollowOvertake(BitSet omittedIndexes) {
        return hasFlag(OrderVote.IS_LATE) && findForeignMicros(omittedIndexes) >= earliestIssueMicros;
    }

    private long findForeignMicros(BitSet omittedIndexes) {
        long micros = 0;
        for (int index = 0; index < votesByPart.length; index++) {
            OrderVote vote = votesByPart[index];
            micros = Math.max(
                    micros, Math.max(vote.conditionMicros(), omittedIndexes.get(index) ? 0 : vote.foreignMicros()));
        }
        return micros;
    }

    private boolean hasFlag(int flag) {
        for (OrderVote vote : votesByPart) {
            if (vote.hasFlag(flag)) {
                return true;
            }
        }
        return false;
    }

    private static long hashRows(PartitionWrite part) {
        long partitionHash = Hashes.combine(part.tableId(), part.computeToken());
        if (part.operations().size() == 1) {
            return Hashes.combine(partitionHash, hashRows(part.operations().getFirst()));
        }
        return part.operations().stream()
                .mapToLong(operation -> Hashes.combine(partitionHash, hashRows(operation)))
                .distinct()
                .sum();
    }

    private static long hashRows(RowOperation operation) {
        return switch (operation) {
            case RowOperation.Upsert upsert -> hashKey(upsert.clustering());
            case RowOperation.DeleteRow deletion ->
                deletion.clustering().isEmpty() ? -1 : hashKey(deletion.clustering());
            case RowOperation.DeleteRange deletion ->
                Hashes.hashBytes(deletion.keys().toBytes());
            case RowOperation.Timestamped statement -> hashRows(statement.operation());
        };
    }

    private static long hashKey(List<byte[]> values) {
        long hash = 0;
        for (byte[] value : values) {
            hash = Hashes.combine(hash, Hashes.hashBytes(value));
        }
        return hash;
    }
}
