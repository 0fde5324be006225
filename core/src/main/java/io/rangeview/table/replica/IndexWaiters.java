package io.rangeview.table.replica;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Callbacks that wait until an index is reached, each for a bounded time. */
public final class IndexWaiters {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final PriorityQueue<Waiter> waiters = new PriorityQueue<>(Comparator.comparingLong(Waiter::index));

    /** That of the queue's head. Each batch asks for it, and mostly finds no waiter. */
    private long lowestIndex = Long.MAX_VALUE;

    /** Receives the result of a wait. */
    @FunctionalInterface
    public interface Callback {
        /** Reports that the index was reached, or with false that the wait timed out or the replica closed. */
        void handleResult(boolean isReached);
    }

    private record Waiter(long index, long deadlineNanos, Callback callback) {}

    void addWaiter(long index, long nowNanos, Callback callback) {
        waiters.add(new Waiter(index, nowNanos + TIMEOUT_NANOS, callback));
        lowestIndex = Math.min(lowestIndex, index);
    }

    /** Returns whether {@link #releaseUpTo} can run any callback. */
    boolean hasReachableWaiter() {
        return lowestIndex != Long.MAX_VALUE;
    }

    /** Returns the lowest awaited index, or {@link Long#MAX_VALUE}. */
    long getLowestIndex() {
        return lowestIndex;
    }

    void releaseUpTo(long reachedIndex) {
        while (getLowestIndex() <= reachedIndex) {
            Waiter waiter = waiters.remove();
            updateLowestIndex();
            waiter.callback().handleResult(true);
        }
    }

    void failExpired(long nowNanos) {
        failMatching(waiter -> nowNanos - waiter.deadlineNanos() >= 0);
    }

    void failAll() {
        failMatching(_ -> true);
    }

    private void failMatching(Predicate<Waiter> predicate) {
        if (waiters.isEmpty()) {
            return;
        }
        List<Waiter> failedWaiters = waiters.stream().filter(predicate).toList();
        waiters.removeIf(predicate);
        updateLowestIndex();
        failedWaiters.forEach(waiter -> waiter.callback().handleResult(false));
    }

    private void updateLowestIndex() {
        lowestIndex = waiters.isEmpty() ? Long.MAX_VALUE : waiters.element().index();
    }
}
