package io.rangeview.cli.drill;

import io.rangeview.cli.console.TextTable;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The results of a drill, and the conditions that they violate. Progress goes to its own stream. */
public final class DrillReport {
    private final PrintWriter output;
    private final PrintWriter progressOutput;
    private final List<String> failures = new ArrayList<>();

    public DrillReport(PrintWriter output, PrintWriter progressOutput) {
        this.output = output;
        this.progressOutput = progressOutput;
    }

    public List<String> getFailures() {
        return List.copyOf(failures);
    }

    static String formatMillis(double millis) {
        return String.format(Locale.ROOT, millis < 100 ? "%.1f" : "%.0f", millis);
    }

    void printProgress(String text) {
        progressOutput.println(text);
        progressOutput.flush();
    }

    void printResult(String text) {
        output.println(text);
        output.flush();
    }

    void printTable(TextTable table) {
        table.printTable(output);
    }

    void checkCondition(boolean isMet, String failure) {
        if (!isMet) {
            failures.add(failure);
            printProgress("FAILED: " + failure);
        }
    }
}
