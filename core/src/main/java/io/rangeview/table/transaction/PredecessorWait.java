package io.rangeview.table.transaction;

import io.rangeview.replication.RaftGroup;
import io.rangeview.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delays a decision until every transaction with a lower final rank has all its intents, as T6 requires. That holds once no partition has an
 * undecided lower part, and also once the time has passed the rank so far that every further prepare votes for a higher one.
 *
 * @param timeSupplier returns the cluster time in microseconds
 * @param predecessorCount returns the highest count in the parts' latest votes
 * @param voteRefresher asks the parts with predecessors for new votes; null if they cannot vote again
 */
public record PredecessorWait(
        EventLoop loop,
        LongSupplier timeSupplier,
        long rank,
        IntSupplier predecessorCount,
        @Nullable Supplier<CompletableFuture<Void>> voteRefresher) {
    /** A part whose transaction started earlier votes for the leader's time. */
    public static final long MAX_START_AGE_MICROS = TimeUnit.MILLISECONDS.toMicros(25);

    /** Between the cluster times of two nodes. */
    static final long MAX_CLOCK_DIFFERENCE_MICROS = TimeUnit.MILLISECONDS.toMicros(25);

    static final long MAX_WAIT_MICROS =
            MAX_START_AGE_MICROS + RaftGroup.PREPARE_BARRIER_MICROS + MAX_CLOCK_DIFFERENCE_MICROS;

    /** An estimate for the decision and the commit of one predecessor. */
    private static final long DECISION_MICROS = TimeUnit.MILLISECONDS.toMicros(2);

    CompletableFuture<Void> awaitPredecessors() {
        // A wrong clock may have left the rank in the future.
        long remainingMicros = MAX_WAIT_MICROS + Math.min(0, rank - timeSupplier.getAsLong());
        if (predecessorCount.getAsInt() == 0 || remainingMicros <= 0) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> completion = createDelay(remainingMicros);
        pollVotes(completion, remainingMicros, DECISION_MICROS);
        return completion;
    }

    private void pollVotes(CompletableFuture<Void> completion, long remainingMicros, long decisionMicros) {
        long delayMicros = predecessorCount.getAsInt() * decisionMicros;
        if (delayMicros == 0) {
            completion.complete(null);
        } else if (voteRefresher != null && delayMicros < remainingMicros && !completion.isDone()) {
            var _ = createDelay(delayMicros)
                    .thenCompose(_ -> completion.isDone() ? completion : voteRefresher.get())
                    .thenRun(() -> pollVotes(completion, remainingMicros - delayMicros, 2 * decisionMicros));
        }
    }

    private CompletableFuture<Void> createDelay(long delayMicros) {
        CompletableFuture<Void> delay = new CompletableFuture<>();
        loop.execute(() -> loop.schedule(TimeUnit.MICROSECONDS.toNanos(delayMicros), () -> delay.complete(null)));
        return delay;
    }
}
