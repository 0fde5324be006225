package io.rangeview.storage.rocks;

import org.rocksdb.RateLimiter;

/**
 * Spreads the file writes of a node's flushes and compactions over time. At full speed they would fill the disk's queue,
 * and the log's syncs would wait behind them. The rate is a multiple of the rate of incoming writes, grows while the
 * stores fall behind, and is unlimited while nothing is written. See journal/flush-pacing.md.
 */
public final class FlushPacer implements AutoCloseable {
    private static final int MIN_BYTES_PER_SECOND = 48 << 20;
    private static final long MAX_BYTES_PER_SECOND = 16L << 30;
    private static final long REFILL_PERIOD_MICROS = 5000;

    private static final double RATE_PER_INCOMING_RATE = 2;
    private static final double GROWTH_PER_UPDATE = 1.5;

    private static final double DECAY_PER_UPDATE = 0.95;

    private final RateLimiter fileLimiter = new RateLimiter(MAX_BYTES_PER_SECOND, REFILL_PERIOD_MICROS);

    private double requiredBytesPerSecond;

    /** Returns the limiter of RocksDB's file writes. */
    public RateLimiter getFileLimiter() {
        return fileLimiter;
    }

    /** Adapts the rate to the last interval. One thread calls this, several times a second. */
    public void updateRate(double incomingBytesPerSecond, boolean hasWrites, boolean isBehind) {
        double adaptedRate = requiredBytesPerSecond * (isBehind ? GROWTH_PER_UPDATE : DECAY_PER_UPDATE);
        requiredBytesPerSecond = Math.clamp(
                Math.max(adaptedRate, RATE_PER_INCOMING_RATE * incomingBytesPerSecond),
                (double) MIN_BYTES_PER_SECOND,
                (double) MAX_BYTES_PER_SECOND);
        fileLimiter.setBytesPerSecond(hasWrites ? (long) requiredBytesPerSecond : MAX_BYTES_PER_SECOND);
    }

    public void removeLimit() {
        fileLimiter.setBytesPerSecond(MAX_BYTES_PER_SECOND);
    }

    @Override
    public void close() {
        fileLimiter.close();
    }
}
