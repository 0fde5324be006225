package io.rangeview.query;

import io.rangeview.query.api.QueryException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the heap that the syntax trees, plans and row operations of unfinished requests take together. That can be over a thousand
 * times the size of those requests. Thread-safe.
 */
final class PlanMemory {
    /** Requests up to this size are never refused. The coordinator's limit of unfinished requests bounds their sum. */
    private static final long UNCOUNTED_BYTES = 8 << 10;

    private final long maxBytes;
    private final AtomicLong totalBytes = new AtomicLong();

    PlanMemory(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** The bytes of one request. Calls must not overlap. */
    final class Reservation {
        private long estimatedBytes;
        private long countedBytes;

        /**
         * Counts bytes that are about to be allocated, or refuses the request. It counts as at most three quarters of the limit, so
         * that the largest request can run, beside smaller ones.
         */
        void addBytes(long byteCount) {
            estimatedBytes += byteCount;
            long addedBytes = Math.clamp(estimatedBytes - UNCOUNTED_BYTES, 0, maxBytes / 4 * 3) - countedBytes;
            if (addedBytes == 0) {
                return;
            }
            long earlierBytes =
                    totalBytes.getAndUpdate(bytes -> bytes + addedBytes <= maxBytes ? bytes + addedBytes : bytes);
            if (earlierBytes + addedBytes > maxBytes) {
                throw new QueryException(
                        QueryException.Kind.OVERLOADED,
                        "the node has reached its limit of " + maxBytes
                                + " bytes for unfinished batches and large statements");
            }
            countedBytes += addedBytes;
        }

        void releaseBytes() {
            if (countedBytes > 0) {
                totalBytes.addAndGet(-countedBytes);
            }
            countedBytes = 0;
            estimatedBytes = 0;
        }
    }

    Reservation createReservation() {
        return new Reservation();
    }
}
