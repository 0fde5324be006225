package io.rangeview.query.read;

import java.util.concurrent.Semaphore;

/** What the executions of one indexed statement share about the scans that replace its lookups. Thread-safe. */
final class FallbackScans {
    /** Overload also makes lookups late. A full scan for each of them would then prolong it. */
    private static final int MAX_FULL_SCAN_COUNT = 8;

    private final Semaphore permits = new Semaphore(MAX_FULL_SCAN_COUNT);
    private volatile boolean isTableLarge;

    boolean tryStartFullScan() {
        return permits.tryAcquire();
    }

    void finishFullScan() {
        permits.release();
    }

    boolean isTableLarge() {
        return isTableLarge;
    }

    void markTableLarge() {
        isTableLarge = true;
    }
}
