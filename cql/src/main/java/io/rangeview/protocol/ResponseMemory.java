package io.rangeview.protocol;

import io.rangeview.memory.MemoryAccount;
import io.rangeview.query.api.QueryLimits;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Admits large responses, so that the unsent responses of some connections fail no request of the others. Thread-safe.
 *
 * <p>Beyond its share of the node's limit, a connection with little unsent uses a reserve of half that limit. If a response does not fit
 * there either, and its connection has nothing unsent, stalled connections are closed.
 */
final class ResponseMemory {
    /** Every connection may have this much unsent, however much the others have. */
    private static final int GUARANTEED_BYTES = 64 * 1024;

    /** Longer than a client's ordinary pause, such as a garbage collection. */
    private static final long MIN_STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final int MIN_CONNECTIONS_IN_RESERVE = 4;

    private final long reserveLimitBytes;
    private final long connectionReserveBytes;
    private final AtomicLong usedReserveBytes = new AtomicLong();
    private final BufferEviction eviction;
    private final MemoryAccount largeResults;

    ResponseMemory(CqlLimits limits, MemoryAccount largeResults) {
        long limitBytes = limits.perNode().maxResponseBytes();
        this.reserveLimitBytes = limitBytes / 2;
        this.connectionReserveBytes = Math.min(
                reserveLimitBytes / MIN_CONNECTIONS_IN_RESERVE,
                limits.perConnection().maxResponseBytes());
        this.eviction = new BufferEviction(limitBytes, MIN_STALL_NANOS);
        this.largeResults = largeResults;
    }

    /** One connection's part. Confined to its event loop. */
    final class Share {
        private final InFlightUsage usage;
        private final BufferEviction.Buffer buffer;
        private long reservedBytes;
        private long accountedBytes;
        private boolean isClosed;

        private Share(InFlightUsage usage, Runnable closer) {
            this.usage = usage;
            this.buffer = eviction.registerBuffer(
                    usage::getResponseBytes,
                    () -> usage.getResponseBytes() - usage.getHeldResponseBytes() > GUARANTEED_BYTES,
                    closer);
        }

        /** Returns null if a response of {@code byteCount} bytes is admitted, or else the limit that refuses it. */
        @Nullable
        String admitResponse(int byteCount) {
            long unsentBytes = usage.getResponseBytes();
            if (unsentBytes + byteCount <= GUARANTEED_BYTES) {
                return null;
            }
            if (unsentBytes - usage.getHeldResponseBytes() <= GUARANTEED_BYTES) {
                buffer.recordProgress();
            }
            String reachedLimit = usage.findReachedResponseLimit();
            return reachedLimit == null
                            || (!isClosed
                                    && (tryReserveBytes(unsentBytes + byteCount)
                                            || (unsentBytes == 0 && eviction.tryEvictBuffers())))
                    ? null
                    : reachedLimit;
        }

        /** An unpaged result far exceeds the node's limit of unsent bytes, so what exceeds a page stays in the memory accounts. */
        void updateAccount() {
            long byteCount = isClosed ? 0 : Math.max(0, usage.getResponseBytes() - QueryLimits.PAGE_BYTES);
            if (byteCount != accountedBytes) {
                largeResults.addBytes(byteCount - accountedBytes);
                accountedBytes = byteCount;
            }
        }

        void handleSentBytes() {
            buffer.recordProgress();
            shrinkReservation(usage.getResponseBytes());
            updateAccount();
        }

        void handleClose() {
            isClosed = true;
            buffer.unregisterBuffer();
            shrinkReservation(0);
            updateAccount();
        }

        private boolean tryReserveBytes(long totalBytes) {
            if (totalBytes > connectionReserveBytes) {
                return false;
            }
            long addedBytes = Math.max(0, totalBytes - reservedBytes);
            if (usedReserveBytes.addAndGet(addedBytes) > reserveLimitBytes) {
                usedReserveBytes.addAndGet(-addedBytes);
                return false;
            }
            reservedBytes += addedBytes;
            return true;
        }

        private void shrinkReservation(long maxBytes) {
            if (reservedBytes > maxBytes) {
                usedReserveBytes.addAndGet(maxBytes - reservedBytes);
                reservedBytes = maxBytes;
            }
        }
    }

    /** {@code closer} closes the connection from any thread. */
    Share createShare(InFlightUsage usage, Runnable closer) {
        return new Share(usage, closer);
    }
}
