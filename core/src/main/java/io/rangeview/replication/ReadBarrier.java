package io.rangeview.replication;

/** Finds the last entry of one kind that a read must see although it may be uncommitted: one from an earlier period than the read. */
final class ReadBarrier {
    private final long periodMicros;
    private final long maxClockLeadMicros;
    private long lastIndex;
    private long lastPeriod;
    private long lastIndexOfEarlierPeriod;

    /** @param maxClockLeadMicros how far the time of a read may be ahead of the leader's */
    ReadBarrier(long periodMicros, long maxClockLeadMicros) {
        this.periodMicros = periodMicros;
        this.maxClockLeadMicros = maxClockLeadMicros;
    }

    void addEntry(long index, long timeMicros) {
        long period = timeMicros / periodMicros;
        if (period != lastPeriod) {
            lastIndexOfEarlierPeriod = lastIndex;
            lastPeriod = period;
        }
        lastIndex = index;
    }

    long getIndex(long nowMicros) {
        return (nowMicros + maxClockLeadMicros) / periodMicros > lastPeriod ? lastIndex : lastIndexOfEarlierPeriod;
    }
}
