package io.rangeview.table.drift;

import io.rangeview.flow.ServiceLimits;
import java.util.ArrayDeque;

/**
 * How far the fastest other voter is behind one replica: the age of the oldest chain report that none has confirmed. It
 * needs no message of its own.
 */
public final class FollowerLag {
    private static final long SAMPLE_INTERVAL_NANOS = ServiceLimits.MIN_REFUSAL_LAG_NANOS / 10;
    private static final long MAX_SAMPLE_COUNT = ServiceLimits.MAX_VIEW_LAG_NANOS / SAMPLE_INTERVAL_NANOS;

    /** The unconfirmed samples after the oldest. They exist only while the followers lag, so a batch otherwise touches no collection. */
    private final ArrayDeque<Report> laterReports = new ArrayDeque<>(2);

    private int reportCount;
    private long oldestIndex;
    private long oldestSentNanos;
    private long newestSentNanos;
    private long progressNanos;

    private record Report(long index, long sentNanos) {}

    public void recordReport(long index, long nowNanos) {
        if (reportCount == 0) {
            progressNanos = nowNanos;
            oldestIndex = index;
            oldestSentNanos = nowNanos;
        } else if (nowNanos - newestSentNanos < SAMPLE_INTERVAL_NANOS || reportCount >= MAX_SAMPLE_COUNT) {
            return;
        } else {
            laterReports.addLast(new Report(index, nowNanos));
        }
        reportCount++;
        newestSentNanos = nowNanos;
    }

    public void recordConfirmation(long index, long nowNanos) {
        progressNanos = nowNanos;
        while (reportCount > 0 && oldestIndex <= index) {
            if (--reportCount > 0) {
                Report next = laterReports.removeFirst();
                oldestIndex = next.index();
                oldestSentNanos = next.sentNanos();
            }
        }
    }

    public long getLagNanos(long nowNanos) {
        return reportCount == 0 ? 0 : nowNanos - oldestSentNanos;
    }

    /** Returns whether the voters have confirmed nothing at all for seconds. Call it only while there is a lag. */
    public boolean isStalled(long nowNanos) {
        return nowNanos - progressNanos >= 2 * ServiceLimits.FULL_REFUSAL_LAG_NANOS;
    }
}
