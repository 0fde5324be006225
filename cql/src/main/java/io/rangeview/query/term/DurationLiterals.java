package io.rangeview.query.term;

import io.rangeview.schema.DurationValue;
import io.rangeview.schema.InvalidValueException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and formats durations such as {@code 1h30m} and {@code P1DT12H}. Invalid text throws a {@link RuntimeException}. */
public final class DurationLiterals {
    /** One capturing group for each of {@link #UNITS}. */
    private static final Pattern UNIT_FORMAT = Pattern.compile("(?=\\d)(?:(\\d+)y)?(?:(\\d+)mo)?(?:(\\d+)w)?"
            + "(?:(\\d+)d)?(?:(\\d+)h)?(?:(\\d+)m)?(?:(\\d+)s)?(?:(\\d+)ms)?(?:(\\d+)[uµ]s)?(?:(\\d+)ns)?");

    /** One capturing group for each of {@link #UNITS} down to seconds. */
    private static final Pattern ISO_FORMAT = Pattern.compile("p(?=t?\\d)(?:(\\d+)y)?(?:(\\d+)m)?(?:(\\d+)w)?"
            + "(?:(\\d+)d)?(?:t(?=\\d)(?:(\\d+)h)?(?:(\\d+)m)?(?:(\\d+)s)?)?");

    /** The format {@code P0001-02-03T04:05:06}, with an empty group for the weeks. */
    private static final Pattern ALTERNATIVE_ISO_FORMAT =
            Pattern.compile("p(\\d{4})-(\\d\\d)-(\\d){0}(\\d\\d)t(\\d\\d):(\\d\\d):(\\d\\d)");

    private static final List<String> UNIT_NAMES = List.of("y", "mo", "w", "d", "h", "m", "s", "ms", "us", "ns");

    private static final List<DurationValue> UNITS = List.of(
            new DurationValue(12, 0, 0),
            new DurationValue(1, 0, 0),
            new DurationValue(0, 7, 0),
            new DurationValue(0, 1, 0),
            new DurationValue(0, 0, 3_600_000_000_000L),
            new DurationValue(0, 0, 60_000_000_000L),
            new DurationValue(0, 0, 1_000_000_000),
            new DurationValue(0, 0, 1_000_000),
            new DurationValue(0, 0, 1000),
            new DurationValue(0, 0, 1));

    private DurationLiterals() {}

    public static DurationValue parseDuration(String text) {
        int sign = text.startsWith("-") ? -1 : 1;
        String magnitude = text.substring(sign < 0 ? 1 : 0).toLowerCase(Locale.ROOT);
        Pattern isoFormat = magnitude.contains(":") ? ALTERNATIVE_ISO_FORMAT : ISO_FORMAT;
        Matcher matcher = (magnitude.startsWith("p") ? isoFormat : UNIT_FORMAT).matcher(magnitude);
        if (!matcher.matches()) {
            throw new InvalidValueException("expected units from y, mo, w, d, h, m, s, ms, us, ns, in that order");
        }
        long months = 0;
        long days = 0;
        long nanos = 0;
        for (int index = 0; index < matcher.groupCount(); index++) {
            String digits = matcher.group(index + 1);
            long count = digits == null ? 0 : sign * Long.parseLong(digits);
            DurationValue unit = UNITS.get(index);
            months = Math.addExact(months, Math.multiplyExact(count, unit.months()));
            days = Math.addExact(days, Math.multiplyExact(count, unit.days()));
            nanos = Math.addExact(nanos, Math.multiplyExact(count, unit.nanos()));
        }
        return new DurationValue(Math.toIntExact(months), Math.toIntExact(days), nanos);
    }

    /** Uses every unit but weeks. */
    public static String formatDuration(DurationValue duration) {
        long months = duration.months();
        long nanos = duration.nanos();
        StringBuilder text = new StringBuilder(months < 0 || duration.days() < 0 || nanos < 0 ? "-" : "");
        for (int index = 0; index < UNITS.size(); index++) {
            DurationValue unit = UNITS.get(index);
            long count = unit.days() == 1 ? duration.days() : 0;
            if (unit.months() > 0) {
                count = months / unit.months();
                months %= unit.months();
            } else if (unit.nanos() > 0) {
                count = nanos / unit.nanos();
                nanos %= unit.nanos();
            }
            if (count != 0) {
                text.append(Math.abs(count)).append(UNIT_NAMES.get(index));
            }
        }
        return text.isEmpty() ? "0s" : text.toString();
    }
}
