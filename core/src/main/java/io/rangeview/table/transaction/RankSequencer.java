package io.rangeview.table.transaction;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.RequestException;
import io.rangeview.request.transaction.TransactionId;
import io.rangeview.request.transaction.TransactionRequest;
import io.rangeview.request.transaction.Vote;
import io.rangeview.request.transaction.WriterTimes;
import io.rangeview.schema.RangeLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reserves ranks in real-time order without a clock: a rank exceeds all that any node had received before it was requested. Three
 * ranges store the highest one, and a reservation reads and then writes a majority of them. Thread-safe.
 *
 * <p>They also store for each writer the last foreign write that its transactions have met. A reservation returns at least what those of all lower ranks have reported,
 * because its last majority has a range that their first one has reached before.
 */
final class RankSequencer {
    private static final int RANGE_COUNT = 3;

    /** Further transactions share one reservation, which bounds the load on those ranges by the number of nodes. */
    static final int MAX_RUNNING_RESERVATIONS = 2;

    /** Each holds a permit of the coordinator until its timeout, so those of a stopped range would otherwise displace other writes. */
    static final int MAX_UNANSWERED_REQUESTS_PER_RANGE = 16;

    private final TransactionSender sender;
    private final List<Integer> ranges;
    private final int[] unansweredCountsByRange = new int[RANGE_COUNT];
    private int runningCount;
    private @Nullable Reservation nextReservation;

    private record Reservation(
            TransactionId firstId, long minRank, WriterTimes foreignTimes, CompletableFuture<Vote> vote) {}

    RankSequencer(TransactionSender sender, RangeLayout layout) {
        this.sender = sender;
        this.ranges = IntStream.range(0, layout.rangeCount() < RANGE_COUNT ? 1 : RANGE_COUNT)
                .boxed()
                .toList();
    }

    /** Returns a vote for a rank of at least {@code minRank}. */
    CompletableFuture<Vote> reserveRank(TransactionId id, long minRank, WriterTimes foreignTimes) {
        CompletableFuture<Vote> vote = joinNextReservation(id, minRank, foreignTimes);
        startNextReservation(0);
        return vote;
    }

    private synchronized CompletableFuture<Vote> joinNextReservation(
            TransactionId id, long minRank, WriterTimes foreignTimes) {
        Reservation next = nextReservation;
        nextReservation = next == null
                ? new Reservation(id, minRank, foreignTimes, new CompletableFuture<>())
                : new Reservation(
                        next.firstId(),
                        Math.max(next.minRank(), minRank),
                        next.foreignTimes().mergeTimes(foreignTimes),
                        next.vote());
        return nextReservation.vote();
    }

    private synchronized @Nullable Reservation takeNextReservation(int finishedCount) {
        runningCount -= finishedCount;
        Reservation next = runningCount < MAX_RUNNING_RESERVATIONS ? nextReservation : null;
        if (next != null) {
            nextReservation = null;
            runningCount++;
        }
        return next;
    }

    private void startNextReservation(int finishedCount) {
        Reservation reservation = takeNextReservation(finishedCount);
        if (reservation == null) {
            return;
        }
        var _ = collectMajority(reservation, reservation.minRank())
                .thenCompose(votes -> storeHighestVote(reservation, votes))
                .whenComplete((vote, failure) -> {
                    startNextReservation(1);
                    if (failure == null) {
                        reservation.vote().complete(vote);
                    } else {
                        reservation.vote().completeExceptionally(failure);
                    }
                });
    }

    private CompletableFuture<Vote> storeHighestVote(Reservation reservation, List<Vote> votes) {
        Vote highest = votes.stream().reduce(Vote::mergeVote).orElseThrow();
        return votes.stream().allMatch(vote -> vote.rank() == highest.rank())
                ? CompletableFuture.completedFuture(addForeignTimes(highest, votes))
                : collectMajority(reservation, highest.rank())
                        .thenApply(lastVotes -> addForeignTimes(highest, lastVotes));
    }

    private static Vote addForeignTimes(Vote highest, List<Vote> lastVotes) {
        return highest.withForeignTimes(
                lastVotes.stream().map(Vote::getForeignTimes).reduce(WriterTimes.NONE, WriterTimes::mergeTimes));
    }

    private CompletableFuture<List<Vote>> collectMajority(Reservation reservation, long minRank) {
        Majority majority = new Majority();
        int skippedRange = findSkippedRange();
        for (int range : ranges) {
            if (range == skippedRange) {
                majority.addAnswer(null);
                continue;
            }
            addUnansweredCount(range, 1);
            var _ = sender.sendRequest(
                            range,
                            new TransactionRequest.ReserveRank(
                                    reservation.firstId(), minRank, reservation.foreignTimes()),
                            0)
                    .whenComplete((result, failure) -> {
                        addUnansweredCount(range, -1);
                        majority.addAnswer(failure == null ? Vote.fromResult(requireNonNull(result)) : null);
                    });
        }
        return majority.result;
    }

    /** Returns the only range that has reached {@link #MAX_UNANSWERED_REQUESTS_PER_RANGE}, or -1. */
    private synchronized int findSkippedRange() {
        List<Integer> fullRanges = ranges.stream()
                .filter(range -> unansweredCountsByRange[range] >= MAX_UNANSWERED_REQUESTS_PER_RANGE)
                .toList();
        return fullRanges.size() == 1 ? fullRanges.getFirst() : -1;
    }

    private synchronized void addUnansweredCount(int range, int count) {
        unansweredCountsByRange[range] += count;
    }

    private final class Majority {
        private final CompletableFuture<List<Vote>> result = new CompletableFuture<>();
        private final List<Vote> votes = new ArrayList<>();
        private int failureCount;

        /** @param vote null if the request failed */
        void addAnswer(@Nullable Vote vote) {
            List<Vote> currentVotes;
            boolean hasFailed;
            synchronized (this) {
                if (vote == null) {
                    failureCount++;
                } else {
                    votes.add(vote);
                }
                currentVotes = List.copyOf(votes);
                hasFailed = failureCount > ranges.size() / 2;
            }
            if (currentVotes.size() > ranges.size() / 2) {
                result.complete(currentVotes);
            } else if (hasFailed) {
                result.completeExceptionally(new RequestException(
                        RequestException.Kind.UNAVAILABLE,
                        "The batch was not applied: it met another batch, and no majority of the ranges " + ranges
                                + ", which order such batches, answered in time"));
            }
        }
    }
}
