package io.rangeview.bench.workload;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts the reads in flight, so that reading can be suspended while writes go on. Thread-safe. */
final class ReadGate {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private final AtomicInteger inFlightCount = new AtomicInteger();
    private volatile boolean isSuspended;

    /** Returns false while suspended. Otherwise the caller must call {@link #endRead}. */
    boolean tryBeginRead() {
        // Counting before the test ensures that suspendReads sees every read that passes it.
        inFlightCount.incrementAndGet();
        if (isSuspended) {
            endRead();
            return false;
        }
        return true;
    }

    void endRead() {
        inFlightCount.decrementAndGet();
    }

    /** Returns when no read is in flight. */
    void suspendReads() {
        isSuspended = true;
        while (inFlightCount.get() > 0) {
            Retries.sleepFor(POLL_INTERVAL);
        }
    }

    void resumeReads() {
        isSuspended = false;
    }
}
