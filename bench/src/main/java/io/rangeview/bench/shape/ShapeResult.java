package io.rangeview.bench.shape;

import io.rangeview.bench.report.LatencySummary;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One measured interval.
 *
 * @param serverCpuTime null if the server's processes are unknown
 * @param compilerCpuTime the part of {@code serverCpuTime} that JIT compilers took
 * @param retryCount requests that failed and were repeated
 */
public record ShapeResult(
        Shape shape,
        Duration elapsedTime,
        LatencySummary latency,
        @Nullable Duration serverCpuTime,
        Duration compilerCpuTime,
        long retryCount) {
    private static final String LINE_FORMAT = "%-14s%8s%9s%8s%8s%8s";

    public static String formatHeader() {
        return LINE_FORMAT.formatted("shape", "ops/s", "CPU us", "p50 ms", "p99 ms", "JIT us");
    }

    public String formatLine() {
        long operationCount = latency.sampleCount();
        boolean hasCpuTime = serverCpuTime != null && operationCount > 0;
        double cpuMicros = serverCpuTime == null ? 0 : serverCpuTime.toNanos() / 1e3 / operationCount;
        String line = LINE_FORMAT.formatted(
                shape,
                formatNumber(operationCount * 1e9 / elapsedTime.toNanos(), 0),
                hasCpuTime ? formatNumber(cpuMicros, 0) : "-",
                formatNumber(latency.p50Millis(), 2),
                formatNumber(latency.p99Millis(), 2),
                hasCpuTime ? formatNumber(compilerCpuTime.toNanos() / 1e3 / operationCount, 0) : "-");
        if (hasCpuTime && shape.getTraffic() instanceof Traffic.Pages(int rowCount)) {
            line += "  " + formatNumber(cpuMicros / rowCount, 2) + " us/row";
        }
        return retryCount == 0 ? line : line + "  " + retryCount + " retries";
    }

    private static String formatNumber(double value, int decimalCount) {
        return String.format(Locale.ROOT, "%." + decimalCount + "f", value);
    }
}
