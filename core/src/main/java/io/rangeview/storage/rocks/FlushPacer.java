package io.rangeview.storage.rocks;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.RateLimiter;

/**
 * Spreads the file writes of a node's flushes and compactions over time. At full speed they would fill the disk's queue,
 * and the log's syncs would wait behind them. The rate is a multiple of the rate of incoming writes, grows while it
 * makes the stores fall behind, and is unlimited while the log takes no writes. See journal/design/flush-pacing.md.
 */
public final class FlushPacer implements AutoCloseable {
    private static final int MIN_BYTES_PER_SECOND = 48 << 20;
    private static final long MAX_BYTES_PER_SECOND = 16L << 30;
    private static final long REFILL_PERIOD_MICROS = 5000;

    private static final double RATE_PER_INCOMING_RATE = 2;
    private static final double GROWTH_PER_UPDATE = 1.25;
    private static final double DECAY_PER_UPDATE = 0.95;
    private static final double SMOOTHING_FACTOR = 0.2;

    /** Files that are written at a lower share of the rate wait for something else, such as a CPU or the disk itself. */
    private static final double MIN_LIMITING_FRACTION = 0.75;

    /** A stalled log also stops the writes for a moment, and a burst would prolong that. */
    private static final double MIN_IDLE_SECONDS = 2;

    /** Collection reads about four bytes and writes three for each byte of garbage that uniform overwrites make. */
    private static final double COLLECTION_RATE_PER_INCOMING_RATE = 4;

    private static final Duration BLOB_BURST = Duration.ofMillis(10);
    private static final Duration COLLECTION_BURST = Duration.ofMillis(20);

    private final RateLimiter fileLimiter = new RateLimiter(MAX_BYTES_PER_SECOND, REFILL_PERIOD_MICROS);

    private final TokenBucket blobWrites = new TokenBucket(MAX_BYTES_PER_SECOND, BLOB_BURST);
    private final TokenBucket mergeWrites = new TokenBucket(MAX_BYTES_PER_SECOND, BLOB_BURST);
    private final TokenBucket collectionCredit = new TokenBucket(0, COLLECTION_BURST);

    private final AtomicLong blobBytes = new AtomicLong();

    private volatile double requiredBytesPerSecond;
    private double incomingBytesPerSecond;
    private double idleSeconds;
    private long lastTotalBytes;

    /** Returns the limiter of RocksDB's file writes. */
    public RateLimiter getFileLimiter() {
        return fileLimiter;
    }

    public long getBytesPerSecond() {
        return (long) requiredBytesPerSecond;
    }

    /** Adapts the rate to the last interval. One thread calls this, several times a second. */
    public void updateRate(long incomingBytes, Duration interval, boolean hasWrites, boolean isBehind) {
        double seconds = interval.toNanos() / 1e9;
        long totalBytes = fileLimiter.getTotalBytesThrough() + blobBytes.get();
        boolean wasLimiting = totalBytes - lastTotalBytes >= MIN_LIMITING_FRACTION * requiredBytesPerSecond * seconds;
        lastTotalBytes = totalBytes;
        idleSeconds = hasWrites ? 0 : idleSeconds + seconds;
        incomingBytesPerSecond += SMOOTHING_FACTOR * (incomingBytes / seconds - incomingBytesPerSecond);

        double factor = !isBehind ? DECAY_PER_UPDATE : wasLimiting ? GROWTH_PER_UPDATE : 1;
        requiredBytesPerSecond = Math.clamp(
                Math.max(requiredBytesPerSecond * factor, RATE_PER_INCOMING_RATE * incomingBytesPerSecond),
                (double) MIN_BYTES_PER_SECOND,
                (double) MAX_BYTES_PER_SECOND);
        setWriteRate(idleSeconds < MIN_IDLE_SECONDS ? (long) requiredBytesPerSecond : MAX_BYTES_PER_SECOND);
        collectionCredit.setRate(COLLECTION_RATE_PER_INCOMING_RATE * incomingBytesPerSecond);
    }

    /** Blocks until a flush may write {@code byteCount} bytes of a blob file to the disk. */
    public void waitForBlobWrite(long byteCount) {
        waitForWrite(blobWrites, byteCount);
    }

    /** As {@link #waitForBlobWrite}, for the extents of tablets. Merges have a rate of their own, so that they delay no checkpoint. */
    public void waitForExtentWrite(long byteCount, boolean isMerge) {
        waitForWrite(isMerge ? mergeWrites : blobWrites, byteCount);
    }

    /** Returns whether the incoming writes justify {@code byteCount} more bytes of garbage collection. */
    public boolean tryTakeCollectionCredit(long byteCount) {
        return collectionCredit.tryTake(byteCount);
    }

    public void removeLimit() {
        setWriteRate(MAX_BYTES_PER_SECOND);
    }

    @Override
    public void close() {
        fileLimiter.close();
    }

    private void waitForWrite(TokenBucket writes, long byteCount) {
        while (!writes.tryTake(byteCount)) {
            LockSupport.parkNanos(BLOB_BURST.toNanos() / 4);
        }
        blobBytes.addAndGet(byteCount);
    }

    private void setWriteRate(long bytesPerSecond) {
        fileLimiter.setBytesPerSecond(bytesPerSecond);
        blobWrites.setRate((double) bytesPerSecond);
        mergeWrites.setRate((double) bytesPerSecond);
    }
}
