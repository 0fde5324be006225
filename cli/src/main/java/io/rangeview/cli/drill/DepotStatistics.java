package io.rangeview.cli.drill;

import static io.rangeview.cli.drill.DrillReport.formatMillis;

import io.rangeview.cli.console.TextTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The latencies of one phase of a {@link HotPartitionDrill} by name, and the problems of all phases. Thread-safe. */
final class DepotStatistics {
    static final String ORDINARY_PAGE = "page: ordinary depot";
    static final String ASCENDING = ", ascending";
    static final String DESCENDING = ", descending";

    private static final int MAX_PROBLEM_COUNT = 10;

    private final Map<String, Histogram> microsByName = new TreeMap<>();
    private final List<String> problems = new ArrayList<>();
    private long retriedWriteCount;

    synchronized void recordLatency(String name, long nanos) {
        microsByName.computeIfAbsent(name, _ -> new Histogram(3)).recordValue(TimeUnit.NANOSECONDS.toMicros(nanos));
    }

    synchronized void recordRetriedWrite() {
        retriedWriteCount++;
    }

    /** Records a wrong answer or a failed request, unless {@code problem} is null. */
    synchronized void recordViolation(@Nullable String problem) {
        if (problem != null && problems.size() < MAX_PROBLEM_COUNT) {
            problems.add(problem);
        }
    }

    synchronized List<String> getProblems() {
        return List.copyOf(problems);
    }

    /** Prints the phase's figures, and starts the next phase. */
    synchronized void finishPhase(String title, DrillReport report) {
        report.printResult("\n" + title + "; " + retriedWriteCount + " write retries");
        TextTable table = new TextTable("request", "count", "p50 (ms)", "p99", "p99.9", "max", "p50 / ordinary page");
        microsByName.forEach((name, micros) -> table.addRow(
                name,
                micros.getTotalCount(),
                formatMillis(micros.getValueAtPercentile(50) / 1e3),
                formatMillis(micros.getValueAtPercentile(99) / 1e3),
                formatMillis(micros.getValueAtPercentile(99.9) / 1e3),
                formatMillis(micros.getMaxValue() / 1e3),
                formatRatio(name, micros)));
        if (!microsByName.isEmpty()) {
            report.printTable(table);
        }
        microsByName.clear();
        retriedWriteCount = 0;
    }

    private String formatRatio(String name, Histogram micros) {
        Histogram ordinaryMicros =
                microsByName.get(ORDINARY_PAGE + (name.endsWith(DESCENDING) ? DESCENDING : ASCENDING));
        return ordinaryMicros == null || !name.startsWith("page")
                ? ""
                : String.format(
                        Locale.ROOT,
                        "%.1f",
                        (double) micros.getValueAtPercentile(50) / ordinaryMicros.getValueAtPercentile(50));
    }
}
