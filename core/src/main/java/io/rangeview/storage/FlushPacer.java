package io.rangeview.storage;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.RateLimiter;

/**
 * Spreads a node's flushes and compactions over time. At full speed each would take a whole core and the disk's queue
 * for about a second, and requests would wait behind it. The rate is a multiple of the rate of incoming writes, doubles
 * while the stores fall behind, and is unlimited while nothing is written. See journal/flush-pacing.md.
 */
final class FlushPacer implements AutoCloseable {
    private static final int MIN_BYTES_PER_SECOND = 48 << 20;
    private static final long MAX_BYTES_PER_SECOND = 16L << 30;
    private static final long REFILL_PERIOD_MICROS = 5000;

    /** A buffer passes the pacer twice, into the memtable and into a file, and must do so before the next is full. */
    private static final double RATE_PER_INCOMING_RATE = 3;

    private static final double DECAY_PER_UPDATE = 0.95;

    private final RateLimiter fileLimiter = new RateLimiter(MAX_BYTES_PER_SECOND, REFILL_PERIOD_MICROS);
    private volatile long bytesPerSecond = MAX_BYTES_PER_SECOND;
    private double requiredBytesPerSecond;

    /** Returns the limiter of RocksDB's file writes. */
    RateLimiter getFileLimiter() {
        return fileLimiter;
    }

    /** Waits until work on {@code byteCount} bytes that began at {@code startNanos} is within the rate. */
    void waitAfterWork(long startNanos, long byteCount) {
        long durationNanos = byteCount * TimeUnit.SECONDS.toNanos(1) / bytesPerSecond;
        LockSupport.parkNanos(startNanos + durationNanos - System.nanoTime());
    }

    /** Adapts the rate to the last interval. One thread calls this, several times a second. */
    void updateRate(double incomingBytesPerSecond, boolean hasWrites, boolean isBehind) {
        double adaptedRate = isBehind ? requiredBytesPerSecond * 2 : requiredBytesPerSecond * DECAY_PER_UPDATE;
        requiredBytesPerSecond = Math.clamp(
                Math.max(adaptedRate, RATE_PER_INCOMING_RATE * incomingBytesPerSecond),
                (double) MIN_BYTES_PER_SECOND,
                (double) MAX_BYTES_PER_SECOND);
        setRate(hasWrites ? (long) requiredBytesPerSecond : MAX_BYTES_PER_SECOND);
    }

    void removeLimit() {
        setRate(MAX_BYTES_PER_SECOND);
    }

    long getBytesPerSecond() {
        return bytesPerSecond;
    }

    @Override
    public void close() {
        fileLimiter.close();
    }

    private void setRate(long newBytesPerSecond) {
        bytesPerSecond = newBytesPerSecond;
        fileLimiter.setBytesPerSecond(newBytesPerSecond);
    }
}
