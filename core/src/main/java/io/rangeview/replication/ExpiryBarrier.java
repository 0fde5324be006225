package io.rangeview.replication;

import java.util.concurrent.TimeUnit;

/**
 * Finds the last entry that a read must see although it may be uncommitted: one that tests expiries in an earlier second than the read
 * does. Otherwise the read could hide a value that this entry then finds live.
 */
final class ExpiryBarrier {
    /** How far the cluster time of a read's coordinator may be ahead of the leader's. */
    private static final long MAX_CLOCK_LEAD_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

    private long lastIndex;
    private long lastSeconds;
    private long lastIndexOfEarlierSecond;

    void addEntry(long index, long timeMicros) {
        long seconds = TimeUnit.MICROSECONDS.toSeconds(timeMicros);
        if (seconds != lastSeconds) {
            lastIndexOfEarlierSecond = lastIndex;
            lastSeconds = seconds;
        }
        lastIndex = index;
    }

    long getIndex(long nowMicros) {
        return TimeUnit.MICROSECONDS.toSeconds(nowMicros + MAX_CLOCK_LEAD_MICROS) > lastSeconds
                ? lastIndex
                : lastIndexOfEarlierSecond;
    }
}
