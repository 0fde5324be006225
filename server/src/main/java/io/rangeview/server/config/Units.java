package io.rangeview.server.config;

import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses sizes and durations, which always carry a unit. */
public final class Units {
    private static final Pattern SIZE = Pattern.compile("(\\d{1,6}) ?([kmgt])(?:i?b)?");
    private static final Pattern DURATION = Pattern.compile("(\\d{1,6}) ?(ms|s|m|h|d)");
    private static final String SIZE_UNITS = "kmgt";

    private Units() {}

    /** Parses a size such as {@code 512m} or {@code 4GiB}. Units are powers of 1,024. */
    public static long parseByteCount(String name, String text) {
        Matcher matcher = SIZE.matcher(text.toLowerCase(Locale.ROOT));
        if (!matcher.matches()) {
            throw new ConfigurationException(name + " must be a size such as 512m or 4g, got '" + text + "'");
        }
        int shift = 10 * (SIZE_UNITS.indexOf(matcher.group(2)) + 1);
        return Long.parseLong(matcher.group(1)) << shift;
    }

    /** Parses a duration such as {@code 500ms}, {@code 10s}, {@code 5m} or {@code 3h}. */
    public static Duration parseDuration(String name, String text) {
        Matcher matcher = DURATION.matcher(text);
        if (!matcher.matches()) {
            throw new ConfigurationException(
                    name + " must be a duration such as 500ms, 10s, 5m or 3h, got '" + text + "'");
        }
        long amount = Long.parseLong(matcher.group(1));
        return switch (matcher.group(2)) {
            case "ms" -> Duration.ofMillis(amount);
            case "s" -> Duration.ofSeconds(amount);
            case "m" -> Duration.ofMinutes(amount);
            case "h" -> Duration.ofHours(amount);
            default -> Duration.ofDays(amount);
        };
    }
}
