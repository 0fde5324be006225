package io.rangeview.storage.rocks;

import java.time.Duration;

/** Limits a rate of bytes. A request of any size may overdraw a positive balance. Thread-safe. */
final class TokenBucket {
    private final double burstSeconds;
    private double bytesPerSecond;
    private double balanceBytes;
    private long refillNanos = System.nanoTime();

    /** Unused tokens accumulate for {@code burstDuration}. */
    TokenBucket(double bytesPerSecond, Duration burstDuration) {
        this.bytesPerSecond = bytesPerSecond;
        this.burstSeconds = burstDuration.toNanos() / 1e9;
    }

    synchronized void setRate(double newBytesPerSecond) {
        refillBalance();
        bytesPerSecond = newBytesPerSecond;
    }

    synchronized boolean tryTake(long byteCount) {
        refillBalance();
        if (balanceBytes <= 0) {
            return false;
        }
        balanceBytes -= (double) byteCount;
        return true;
    }

    private void refillBalance() {
        long nowNanos = System.nanoTime();
        double addedBytes = bytesPerSecond * (double) (nowNanos - refillNanos) / 1e9;
        balanceBytes = Math.min(balanceBytes + addedBytes, bytesPerSecond * burstSeconds);
        refillNanos = nowNanos;
    }
}
