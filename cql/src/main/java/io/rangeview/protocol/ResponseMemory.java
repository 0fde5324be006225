package io.rangeview.protocol;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.query.api.QueryLimits;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Admits large responses, so that the unsent responses of some connections fail no request of the others. Thread-safe.
 *
 * <p>Beyond its share of the node's limit, a connection with little unsent uses a reserve of half that limit. If a response does not fit
 * there either, and its connection has nothing unsent, stalled connections are closed. They are also closed if they hold bytes
 * of the memory accounts while such a connection gets {@code Overloaded}.
 */
final class ResponseMemory {
    /** Every connection may have this much unsent, however much the others have. */
    private static final int GUARANTEED_BYTES = 64 * 1024;

    /** Longer than a client's ordinary pause, such as a garbage collection. */
    private static final long MIN_STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** An eviction visits every connection, and an overloaded node refuses thousands of requests per second. */
    private static final long OVERLOAD_EVICTION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int MIN_CONNECTIONS_IN_RESERVE = 4;

    private final long reserveLimitBytes;
    private final long connectionReserveBytes;
    private final long uncountedBytes;
    private final AtomicLong usedReserveBytes = new AtomicLong();
    private final BufferEviction eviction;
    private final MemoryAccount unsentResults;
    private volatile long nextOverloadEvictionNanos = System.nanoTime();

    ResponseMemory(CqlLimits limits, MemoryAccount unsentResults) {
        long limitBytes = limits.perNode().maxResponseBytes();
        this.reserveLimitBytes = limitBytes / 2;
        this.connectionReserveBytes = Math.min(
                reserveLimitBytes / MIN_CONNECTIONS_IN_RESERVE,
                limits.perConnection().maxResponseBytes());
        this.uncountedBytes = Math.max(QueryLimits.PAGE_BYTES, limitBytes);
        this.eviction = new BufferEviction(limitBytes, MIN_STALL_NANOS);
        this.unsentResults = unsentResults;
    }

    /** One connection's part. Confined to its event loop. */
    final class Share {
        private final InFlightUsage usage;
        private final BufferEviction.Buffer buffer;
        private long reservedBytes;
        private long accountedBytes;
        private boolean isClosed;

        private Share(Channel channel, InFlightUsage usage, Runnable closer) {
            this.usage = usage;
            this.buffer = eviction.registerBuffer(
                    usage::getResponseBytes,
                    () -> usage.getResponseBytes() - usage.getHeldResponseBytes() > GUARANTEED_BYTES
                            && !hasRecentlySentData(channel),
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

        /** An unpaged result far exceeds the node's limit of unsent bytes, so the excess stays in the memory accounts. */
        void updateAccount() {
            long byteCount = isClosed ? 0 : Math.max(0, usage.getResponseBytes() - uncountedBytes);
            if (byteCount != accountedBytes) {
                unsentResults.addBytes(byteCount - accountedBytes);
                accountedBytes = byteCount;
            }
        }

        /** Call this before writing {@code Overloaded}. Unsent results lower the limit of every other account, so they may be its cause. */
        void handleOverload() {
            if (unsentResults.getUsedBytes() > 0
                    && usage.getResponseBytes() == 0
                    && System.nanoTime() - nextOverloadEvictionNanos >= 0) {
                nextOverloadEvictionNanos = System.nanoTime() + OVERLOAD_EVICTION_INTERVAL_NANOS;
                eviction.tryEvictBuffers();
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
    Share createShare(Channel channel, InFlightUsage usage, Runnable closer) {
        return new Share(channel, usage, closer);
    }

    /**
     * A socket accepts more bytes only once a third of its send buffer of several megabytes is free, so only the kernel sees a slow
     * reader's progress. Probes of a closed receive window do not count as data.
     */
    private static boolean hasRecentlySentData(Channel channel) {
        try {
            return channel instanceof EpollSocketChannel socket
                    && TimeUnit.MILLISECONDS.toNanos(socket.tcpInfo().lastDataSent()) < MIN_STALL_NANOS;
        } catch (ChannelException _) {
            // The channel's event loop has closed it concurrently.
            return false;
        }
    }
}
