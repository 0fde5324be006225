package io.rangeview.storage.resident;

import io.rangeview.storage.StorageException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Whether the leaves of a store may still be used. A change of leaves that throws may leave a latch held and half a batch written. So it
 * fails the store: no read, write or checkpoint succeeds afterwards, and no thread keeps waiting. Thread-safe.
 */
final class StoreHealth {
    private static final int SPIN_COUNT = 200;
    private static final int YIELD_COUNT = 4;
    private static final long MIN_PARK_NANOS = 20_000;
    private static final int MAX_PARK_DOUBLINGS = 4;

    private volatile boolean isUsable = true;
    private volatile @Nullable Throwable cause;

    boolean isUsable() {
        return isUsable;
    }

    void checkUsable() {
        if (!isUsable) {
            throw createFailure();
        }
    }

    /** Fails the store, and returns the exception for the caller of the change that has thrown {@code failure}. */
    synchronized StorageException recordFailure(Throwable failure) {
        if (isUsable) {
            cause = failure;
            isUsable = false;
        }
        if (failure instanceof Error error) {
            throw error;
        }
        return createFailure();
    }

    synchronized void markClosed() {
        isUsable = false;
    }

    /** Waits before the next attempt at a latch or a slot. {@code attempt} counts from 0. */
    @SuppressWarnings("ThreadPriorityCheck") // The holder may be waiting for this core.
    void backOff(int attempt) {
        checkUsable();
        if (attempt < SPIN_COUNT) {
            Thread.onSpinWait();
        } else if (attempt < SPIN_COUNT + YIELD_COUNT) {
            Thread.yield();
        } else {
            LockSupport.parkNanos(MIN_PARK_NANOS << Math.min(attempt - SPIN_COUNT - YIELD_COUNT, MAX_PARK_DOUBLINGS));
        }
    }

    private StorageException createFailure() {
        Throwable failure = cause;
        return failure == null
                ? new StorageException("the store is closed")
                : new StorageException("a change of the store's memory has failed: " + failure, failure);
    }
}
