package io.rangeview.view.source;

import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Limits the oversized catch-up chunks that all shards of a node have between their read and the subscriber's store. That also bounds
 * what a subscriber receives from the node, whatever the number of its connections. Thread-safe, and first in, first out.
 */
public final class OversizedChunkPermits {
    /** The smallest heap gets one permit. */
    private static final long QUEUE_BYTES_PER_PERMIT = 12 << 20;

    private final ArrayDeque<Consumer<Permit>> waiters = new ArrayDeque<>();
    private long freeCount;

    final class Permit {
        private final AtomicBoolean isReleased = new AtomicBoolean();

        /** Only the first call has an effect. */
        void releasePermit() {
            if (isReleased.compareAndSet(false, true)) {
                addPermit();
            }
        }
    }

    /** @param nodeQueueBytes the sum of the shards' queue limits */
    public OversizedChunkPermits(long nodeQueueBytes) {
        this.freeCount = Math.max(1, nodeQueueBytes / QUEUE_BYTES_PER_PERMIT);
    }

    synchronized @Nullable Permit tryAcquirePermit() {
        if (freeCount == 0) {
            return null;
        }
        freeCount--;
        return new Permit();
    }

    /** {@code waiter} runs on any thread, and must only submit a task. */
    synchronized void requestPermit(Consumer<Permit> waiter) {
        Permit permit = tryAcquirePermit();
        if (permit == null) {
            waiters.addLast(waiter);
        } else {
            waiter.accept(permit);
        }
    }

    private synchronized void addPermit() {
        if (waiters.isEmpty()) {
            freeCount++;
        } else {
            waiters.removeFirst().accept(new Permit());
        }
    }
}
