package io.rangeview.cli.demo;

import io.rangeview.bench.report.Statistics;
import io.rangeview.cli.console.Quantities;
import io.rangeview.cli.console.TextTable;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;

/** Announces each phase, and collects its duration and what the client observed in it. */
final class PhaseReport {
    private final PrintWriter output;
    private final long demoStartNanos = System.nanoTime();
    private final TextTable table =
            new TextTable("phase", "time", "writes", "write p99", "checked reads", "lag p99", "lag max", "errors");
    private final SortedMap<String, Long> errorCounts = new TreeMap<>();
    private String phaseName = "start";
    private long phaseStartNanos = demoStartNanos;

    PhaseReport(PrintWriter output) {
        this.output = output;
    }

    String getPhaseName() {
        return phaseName;
    }

    void beginPhase(String name, String description) {
        phaseName = name;
        phaseStartNanos = System.nanoTime();
        output.println(name + ": " + description);
    }

    void printDetail(String detail) {
        output.println("  " + detail);
    }

    void endPhase() {
        table.addRow(phaseName, formatTimeSince(phaseStartNanos), "", "", "", "", "", "");
    }

    void endPhase(Statistics traffic) {
        boolean hasLagSamples = traffic.viewLag().sampleCount() > 0;
        table.addRow(
                phaseName,
                formatTimeSince(phaseStartNanos),
                traffic.acknowledgedWriteCount(),
                formatMillis(traffic.writeLatency().p99Millis()),
                traffic.checkedReadCount(),
                hasLagSamples ? formatMillis(traffic.viewLag().p99Millis()) : "",
                hasLagSamples ? formatMillis(traffic.viewLag().maxMillis()) : "",
                traffic.getErrorCount());
        traffic.errorCounts().forEach((kind, count) -> errorCounts.merge(kind, count, Long::sum));
    }

    void printSummary() {
        table.addRow("total", formatTimeSince(demoStartNanos), "", "", "", "", "", "");
        output.println();
        table.printTable(output);
        errorCounts.forEach((kind, count) -> output.println("Refused or failed requests, " + kind + ": " + count));
        if (!errorCounts.isEmpty()) {
            output.println("A write that is in flight on a stopped node fails; the checker accepts it applied or not.");
        }
        output.println();
    }

    private static String formatTimeSince(long startNanos) {
        return Quantities.formatSeconds(Duration.ofNanos(System.nanoTime() - startNanos));
    }

    private static String formatMillis(double millis) {
        return String.format(Locale.ROOT, "%.1f ms", millis);
    }
}
