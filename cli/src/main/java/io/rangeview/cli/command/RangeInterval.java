package io.rangeview.cli.command;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The value of {@code --ranges A-B}: base range indexes, from 0, both inclusive. */
public record RangeInterval(int firstRange, int lastRange) {
    private static final Pattern INTERVAL = Pattern.compile("(\\d{1,9})(?:-(\\d{1,9}))?");

    /** Parses {@code A-B}, or {@code A} for one range. */
    public static RangeInterval parseInterval(String text) {
        Matcher matcher = INTERVAL.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("expected range indexes such as 0-15, got '" + text + "'");
        }
        int firstRange = Integer.parseInt(matcher.group(1));
        int lastRange = matcher.group(2) == null ? firstRange : Integer.parseInt(matcher.group(2));
        if (lastRange < firstRange) {
            throw new IllegalArgumentException("the first range must not be above the last, got '" + text + "'");
        }
        return new RangeInterval(firstRange, lastRange);
    }
}
