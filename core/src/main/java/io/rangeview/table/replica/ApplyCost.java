package io.rangeview.table.replica;

import io.rangeview.flow.ServiceLimits;

/**
 * The time that one range has lately needed to apply an entry. It is 0 unless the range has kept a worker busy for a good
 * part of the last seconds, so that one preempted task does not make a quiet range look expensive.
 */
final class ApplyCost {
    private static final long HALF_LIFE_NANOS = ServiceLimits.VIEW_LAG_NANOS;

    private long decayNanos;
    private long totalNanos;
    private double entryCount;

    ApplyCost(long nowNanos) {
        this.decayNanos = nowNanos;
    }

    void recordBatch(int batchEntryCount, long durationNanos) {
        entryCount += batchEntryCount;
        totalNanos += durationNanos;
    }

    void handleTick(long nowNanos) {
        if (nowNanos - decayNanos >= HALF_LIFE_NANOS) {
            decayNanos = nowNanos;
            totalNanos /= 2;
            entryCount /= 2;
        }
    }

    long getNanosPerEntry() {
        return totalNanos < ServiceLimits.MAX_QUEUE_DELAY_NANOS ? 0 : (long) (totalNanos / entryCount);
    }
}
