package io.rangeview.request;

import java.util.concurrent.TimeUnit;

/**
 * The 64 bits that identify a write across a driver's resends. They hold the host and the time, so that a range knows
 * which writes it has forgotten.
 *
 * <pre>
 * host (12 bits), the driver's timestamp in milliseconds, modulo 4.7 hours (24), content (28, never all 0)
 * </pre>
 */
public final class ResendHash {
    private static final int CONTENT_BITS = 28;
    private static final int TIME_BITS = 24;
    private static final long CONTENT_MASK = (1L << CONTENT_BITS) - 1;
    private static final int TIME_MASK = (1 << TIME_BITS) - 1;

    private ResendHash() {}

    public static long createHash(long hostHash, long timestampMicros, long contentHash) {
        long millis = TimeUnit.MICROSECONDS.toMillis(timestampMicros) & TIME_MASK;
        return hostHash << (TIME_BITS + CONTENT_BITS)
                | millis << CONTENT_BITS
                | Math.max(1, contentHash & CONTENT_MASK);
    }

    /** Returns what all attempts of a write share, also if they leave their client through different addresses. */
    public static long removeHost(long hash) {
        return hash & ((1L << (TIME_BITS + CONTENT_BITS)) - 1);
    }

    public static int getHost(long hash) {
        return (int) (hash >>> (TIME_BITS + CONTENT_BITS));
    }

    /** Returns how much older the write of {@code hash} is than that of {@code otherHash}; hours if it is newer. */
    public static int computeAgeMillis(long hash, long otherHash) {
        return (int) ((otherHash >>> CONTENT_BITS) - (hash >>> CONTENT_BITS)) & TIME_MASK;
    }
}
