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

    static final long MAX_WAIT_MICROS = MAX_START_AGE_MICROS + RaftGroup.PREPARE_BARRIER_MICROS + MAX_CLOCK_DIFFERENCE_MICROS;

    /** An estimate for the decision and the commit of one predecessor. */
    private static final long DECISION_MICROS = TimeUnit.MILLISECONDS.toMicros(2);

    CompletableFuture<Void> awaitPredecessors() {
        return awaitPredecessors(MAX_WAIT_MICROS, DECISION_MICROS);
    }

    /** @param maxMicros bounds the wait for a rank that a wrong clock has left in the future */
    private CompletableFuture<Void> awaitPredecessors(long maxMicros, long decisionMicros) {
        long expectedMicros = predecessorCount.getAsInt() * decisionMicros;
        long remainingMicros = Math.min(maxMicros, rank + MAX_WAIT_MICROS - timeSupplier.getAsLong());
        if (expectedMicros == 0 || remainingMicros <= 0) {
            return CompletableFuture.completedFuture(null);
        }
        if (voteRefresher == null || expectedMicros >= remainingMicros) {
            return createDelay(remainingMicros);
        }
        return createDelay(expectedMicros)
                .thenCompose(_ -> voteRefresher.get())
                .thenCompose(_ -> awaitPredecessors(remainingMicros - expectedMicros, 2 * decisionMicros));
    }

    private CompletableFuture<Void> createDelay(long delayMicros) {
        CompletableFuture<Void> delay = new CompletableFuture<>();
        loop.execute(() -> loop.schedule(TimeUnit.MICROSECONDS.toNanos(delayMicros), () -> delay.complete(null)));
        return delay;
    }
}
