package io.rangeview.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The limits within which a write rate counts. A wrong answer anywhere in the run also fails them. */
public final class ServiceLimits {
    static final int MAX_WRITE_P99_MILLIS = 20;

    private ServiceLimits() {}

    /** Returns one line for each limit that was exceeded. */
    public static List<String> findExceededLimits(Statistics statistics) {
        List<String> exceeded = new ArrayList<>();
        checkLatency(exceeded, "write p99", statistics.writeLatency().p99Millis(), MAX_WRITE_P99_MILLIS);
        checkLatency(exceeded, "read p99", statistics.readLatency().p99Millis(), 50);
        checkLatency(exceeded, "view lag p99.9", statistics.viewLag().p999Millis(), 1_000);
        checkLatency(exceeded, "view lag maximum", statistics.viewLag().maxMillis(), 10_000);
        if (statistics.getErrorCount() > 0) {
            exceeded.add(statistics.getErrorCount() + " errors and refusals");
        }
        if (statistics.viewLag().sampleCount() == 0) {
            exceeded.add("no view lag sample");
        }
        return exceeded;
    }

    private static void checkLatency(List<String> exceeded, String name, double millis, int limitMillis) {
        if (millis > limitMillis) {
            exceeded.add(String.format(Locale.ROOT, "%s %.1f ms > %d ms", name, millis, limitMillis));
        }
    }
}
