package io.rangeview.query;

import io.rangeview.flow.MemoryQueue;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.query.api.QueryException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Bounds the heap that the syntax trees, plans and row operations of unfinished requests take together. That can be over a thousand
 * times the size of those requests. A refused request can wait for a {@link Grant}, and start again with it. Thread-safe.
 */
public final class PlanMemory {
    /** Requests up to this size are never refused. The coordinator's limit of unfinished requests bounds their sum. */
    private static final long UNCOUNTED_BYTES = 8 << 10;

    private final MemoryAccount account;
    private final MemoryQueue queue;
    private final ScopedValue<Grant> currentGrant = ScopedValue.newInstance();

    public PlanMemory(MemoryAccount account) {
        this.account = account;
        this.queue = new MemoryQueue(account);
    }

    /** The refusal of a request that has had no effect. */
    public static final class ExhaustedException extends QueryException {
        private static final long serialVersionUID = 1;

        private final transient PlanMemory memory;
        private final long requiredBytes;

        private ExhaustedException(PlanMemory memory, long requiredBytes) {
            super(
                    Kind.OVERLOADED,
                    "the node has reached its limit of " + memory.account.getLimitBytes()
                            + " bytes for unfinished batches and large statements");
            this.memory = memory;
            this.requiredBytes = requiredBytes;
        }

        /** Runs {@code listener} on any thread once the request's bytes are reserved. Grants are served in FIFO order. */
        public Grant requestGrant(Runnable listener) {
            Grant grant = memory.new Grant(requiredBytes);
            var _ = grant.reservation.thenRun(listener);
            return grant;
        }
    }

    /** Bytes that are reserved for the next attempt of a refused request. */
    public final class Grant {
        private final CompletableFuture<Void> reservation;
        private long unusedBytes;

        private Grant(long requiredBytes) {
            this.unusedBytes = requiredBytes;
            this.reservation = queue.reserveBytes(requiredBytes);
        }

        /** Runs {@code attempt}, whose reservations use the granted bytes first, and releases the remainder. */
        public <T> T runAttempt(Supplier<T> attempt) {
            try {
                return ScopedValue.where(currentGrant, this).call(attempt::get);
            } finally {
                releaseBytes();
            }
        }

        /** Also cancels a pending grant. */
        public void releaseBytes() {
            reservation.cancel(false);
            queue.releaseBytes(getAvailableBytes());
            unusedBytes = 0;
        }

        private long getAvailableBytes() {
            return reservation.state() == Future.State.SUCCESS ? unusedBytes : 0;
        }
    }

    /** The bytes of one request. Calls must not overlap. */
    public final class Reservation {
        private long estimatedBytes;
        private long countedBytes;
        private double extrapolationFactor = 1;

        /** Records that the next bytes belong to statement {@code index} of a batch, so that a grant can cover the whole batch. */
        void recordProgress(int index, int statementCount) {
            extrapolationFactor = statementCount / (index + 1.0);
        }

        /** Counts bytes that are about to be allocated, or throws {@link ExhaustedException}. */
        public void addBytes(long byteCount) {
            estimatedBytes += byteCount;
            long addedBytes = computeCountedBytes(estimatedBytes) - countedBytes;
            if (addedBytes > 0 && !tryReserveBytes(addedBytes, countedBytes)) {
                throw new ExhaustedException(
                        PlanMemory.this, computeCountedBytes(Math.round(estimatedBytes * extrapolationFactor)));
            }
            countedBytes += addedBytes;
        }

        boolean holdsBytes() {
            return countedBytes > 0;
        }

        public void releaseBytes() {
            if (countedBytes > 0) {
                queue.releaseBytes(countedBytes);
            }
            countedBytes = 0;
            estimatedBytes = 0;
        }
    }

    public Reservation createReservation() {
        return new Reservation();
    }

    /** A request counts as at most three quarters of the limit, so that the largest one can run, beside smaller ones. */
    private long computeCountedBytes(long estimatedBytes) {
        return Math.clamp(estimatedBytes - UNCOUNTED_BYTES, 0, account.getMaxBytes() / 4 * 3);
    }

    private boolean tryReserveBytes(long byteCount, long heldBytes) {
        Grant grant = currentGrant.isBound() ? currentGrant.get() : null;
        long grantedBytes = grant == null ? 0 : Math.min(byteCount, grant.getAvailableBytes());
        boolean mustQueue = grant == null && heldBytes == 0 && queue.hasWaiters();
        if (mustQueue
                || (byteCount > grantedBytes
                        && !account.tryReserveBytes(byteCount - grantedBytes, heldBytes + grantedBytes))) {
            return false;
        }
        if (grant != null) {
            grant.unusedBytes -= grantedBytes;
        }
        return true;
    }
}
