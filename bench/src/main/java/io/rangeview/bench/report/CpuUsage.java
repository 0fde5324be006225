package io.rangeview.bench.report;

import java.util.List;

/**
 * The user and system time of a set of processes during an interval, related to the writes acknowledged in it.
 *
 * @param writesPerCoreSecond writes a second per core of CPU used
 * @param threads the time by thread name, the largest first, or empty if it was not measured
 */
public record CpuUsage(
        double cpuSeconds,
        double coresUsed,
        double microsPerWrite,
        double writesPerCoreSecond,
        List<ThreadCpuTime> threads) {
    static CpuUsage of(double cpuSeconds, List<ThreadCpuTime> threads, Statistics statistics) {
        long writeCount = statistics.acknowledgedWriteCount();
        return new CpuUsage(
                cpuSeconds,
                cpuSeconds / statistics.elapsedSeconds(),
                writeCount == 0 ? 0 : cpuSeconds * 1e6 / writeCount,
                cpuSeconds == 0 ? 0 : writeCount / cpuSeconds,
                threads);
    }
}
