package io.rangeview.bench.report;

import java.util.SortedMap;

/**
 * What the client observed in one interval. Latencies include failed requests.
 *
 * @param readLatency of driver and depot pages
 * @param viewLag from a write's acknowledgement until reads show its new view key and not its old one
 * @param refusedWriteCount writes that were declared not applied
 * @param unknownWriteCount writes that failed and may have been applied
 * @param refusedReadCount reads answered with Unavailable, Overloaded or IsBootstrapping, except on a building view
 * @param failedReadCount reads that failed in any other way, except on a building view
 * @param buildingViewRefusalCount reads of a building view that got no answer; these are not errors
 * @param retriedRequestCount requests that succeeded after the driver's default policy had retried them
 * @param errorCounts refused, unknown and failed requests by request kind and exception
 */
public record Statistics(
        double elapsedSeconds,
        long acknowledgedWriteCount,
        long checkedReadCount,
        long checkedRowCount,
        LatencySummary writeLatency,
        LatencySummary readLatency,
        LatencySummary serialReadLatency,
        LatencySummary viewLag,
        long refusedWriteCount,
        long unknownWriteCount,
        long refusedReadCount,
        long failedReadCount,
        long buildingViewRefusalCount,
        long retriedRequestCount,
        SortedMap<String, Long> errorCounts) {

    public double getWritesPerSecond() {
        return elapsedSeconds > 0 ? acknowledgedWriteCount / elapsedSeconds : 0;
    }

    /** Returns the number of refused, unknown and failed requests. */
    public long getErrorCount() {
        return refusedWriteCount + unknownWriteCount + refusedReadCount + failedReadCount;
    }

    /** Returns these statistics with the elapsed time and the write count of {@code other}. */
    public Statistics withThroughputOf(Statistics other) {
        return new Statistics(
                other.elapsedSeconds,
                other.acknowledgedWriteCount,
                checkedReadCount,
                checkedRowCount,
                writeLatency,
                readLatency,
                serialReadLatency,
                viewLag,
                refusedWriteCount,
                unknownWriteCount,
                refusedReadCount,
                failedReadCount,
                buildingViewRefusalCount,
                retriedRequestCount,
                errorCounts);
    }
}
