package io.rangeview.cli.console;

import java.time.Duration;
import java.util.Locale;

/** Formats sizes and durations independently of the locale. */
public final class Quantities {
    private static final String BINARY_PREFIXES = "KMGTPE";

    private Quantities() {}

    public static String formatBytes(long byteCount) {
        if (byteCount < 1024) {
            return byteCount + " B";
        }
        int exponent = (63 - Long.numberOfLeadingZeros(byteCount)) / 10;
        double amount = (double) byteCount / (1L << (10 * exponent));
        return String.format(Locale.ROOT, "%.1f %ciB", amount, BINARY_PREFIXES.charAt(exponent - 1));
    }

    public static String formatSeconds(Duration duration) {
        return String.format(Locale.ROOT, "%.1f s", duration.toMillis() / 1000.0);
    }
}
