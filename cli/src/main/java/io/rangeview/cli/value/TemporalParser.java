package io.rangeview.cli.value;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses dates, times and timestamps as programs and spreadsheets write them. Invalid or ambiguous text throws {@link
 * DateTimeException}.
 */
record TemporalParser(Notation notation) {
    private static final String SPACE = "[ \u00a0\u202f]";
    private static final String TIME_SYNTAX = "(?<hour>\\d\\d?):(?<minute>\\d\\d)(?::(?<second>\\d\\d)"
            + "(?:[.,](?<fraction>\\d{1,9}))?)?(?:" + SPACE + "?(?<half>[AaPp])[Mm](?!erica/))?";
    private static final String OPTIONAL_TIME =
            "(?:(?:[Tt]|,?" + SPACE + "+)" + TIME_SYNTAX + SPACE + "?(?<zone>[A-Za-z+-]\\S*)?)?";
    private static final String OPTIONAL_WEEKDAY = "(?:(?i:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?";

    private static final Pattern TIME = Pattern.compile(TIME_SYNTAX);

    /** In the second syntax, day and month may be swapped. */
    private static final List<Pattern> DATE_SYNTAXES = List.of(
            Pattern.compile("(?<year>[+-]?\\d{4,9})([-/.])(?<month>\\d\\d?)\\2(?<day>\\d\\d?)" + OPTIONAL_TIME),
            Pattern.compile("(?<day>\\d\\d?)(?<mark>[-/.])(?<month>\\d\\d?)\\k<mark>(?<year>\\d{4})" + OPTIONAL_TIME),
            Pattern.compile(OPTIONAL_WEEKDAY + "(?<day>\\d\\d?)\\.?[- ](?<month>[A-Za-z]{3,9})\\.?[- ](?<year>\\d{4})"
                    + OPTIONAL_TIME),
            Pattern.compile(OPTIONAL_WEEKDAY + "(?<month>[A-Za-z]{3,9})\\.? (?<day>\\d\\d?),? (?<year>\\d{4})"
                    + OPTIONAL_TIME));

    /** The abbreviations of standard times that {@link ZoneId} takes for regions with daylight saving time. */
    private static final Map<String, ZoneOffset> STANDARD_OFFSETS = Map.of(
            "WET",
            ZoneOffset.UTC,
            "CET",
            ZoneOffset.ofHours(1),
            "MET",
            ZoneOffset.ofHours(1),
            "EET",
            ZoneOffset.ofHours(2));

    LocalDate parseDate(String text) {
        TimestampFormat format = notation.timestampFormat();
        boolean isCompact = format != null
                && !format.isEpochFormat()
                && TimestampFormat.NUMBER.matcher(text).matches();
        LocalDateTime dateTime =
                format != null && isCompact ? format.parseDateTime(text) : getDateTime(matchDate(text));
        if (!dateTime.toLocalTime().equals(LocalTime.MIDNIGHT)) {
            throw new DateTimeException("it has a time of day");
        }
        return dateTime.toLocalDate();
    }

    LocalTime parseTime(String text) {
        Matcher matcher = TIME.matcher(text);
        if (!matcher.matches()) {
            throw new DateTimeException("expected a time such as 07:08:09.123");
        }
        return getTime(matcher);
    }

    Instant parseTimestamp(String text) {
        if (TimestampFormat.NUMBER.matcher(text).matches()) {
            TimestampFormat format = notation.timestampFormat();
            return format == null
                    ? TimestampFormat.parseUnnamedNumber(text)
                    : format.parseInstant(text, dateTime -> resolveZone(dateTime, null));
        }
        Matcher matcher = matchDate(text);
        return resolveZone(getDateTime(matcher), matcher.group("zone"));
    }

    private Instant resolveZone(LocalDateTime dateTime, @Nullable String zoneName) {
        ZoneId zone = zoneName == null ? notation.timeZone() : ZoneId.of(zoneName);
        if (zone.getRules().getValidOffsets(dateTime).size() != 1) {
            throw new DateTimeException("a clock change in " + zone + " skips or repeats that time; add its offset");
        }
        ZonedDateTime zonedTime = dateTime.atZone(zone);
        ZoneOffset standardOffset = zoneName == null ? null : STANDARD_OFFSETS.get(zone.getId());
        if (standardOffset != null && !standardOffset.equals(zonedTime.getOffset())) {
            throw new DateTimeException("on that date " + zone + " may mean " + standardOffset + " or "
                    + zonedTime.getOffset() + "; write the offset, or a region such as Europe/Oslo");
        }
        return zonedTime.toInstant();
    }

    private static Matcher matchDate(String text) {
        for (Pattern syntax : DATE_SYNTAXES) {
            Matcher matcher = syntax.matcher(text);
            if (matcher.matches()) {
                return matcher;
            }
        }
        throw new DateTimeException(
                "expected a date with a four-digit year, such as 2030-05-06 or 2030-05-06 07:08:09Z");
    }

    private LocalDateTime getDateTime(Matcher matcher) {
        return getDate(matcher).atTime(matcher.group("hour") == null ? LocalTime.MIDNIGHT : getTime(matcher));
    }

    private LocalDate getDate(Matcher matcher) {
        int year = getField(matcher, "year");
        int month = parseMonth(matcher.group("month"));
        int day = getField(matcher, "day");
        boolean isSwapped =
                matcher.namedGroups().containsKey("mark") && isMonthFirst(day, month, matcher.group("mark"));
        return isSwapped ? LocalDate.of(year, day, month) : LocalDate.of(year, month, day);
    }

    private boolean isMonthFirst(int firstNumber, int secondNumber, String mark) {
        if (notation.dateOrder() != null) {
            return notation.dateOrder() == Notation.DateOrder.MDY;
        }
        if (mark.equals(".") || firstNumber > 12 || firstNumber == secondNumber) {
            return false;
        }
        if (secondNumber > 12) {
            return true;
        }
        throw new DateTimeException(
                "the order of day and month is ambiguous; pass --date-order dmy or --date-order mdy");
    }

    private static int parseMonth(String text) {
        if (Character.isDigit(text.charAt(0))) {
            return Integer.parseInt(text);
        }
        for (Month month : Month.values()) {
            if (month.name().startsWith(text.toUpperCase(Locale.ROOT))) {
                return month.getValue();
            }
        }
        throw new DateTimeException("'" + text + "' is not the English name of a month");
    }

    private static LocalTime getTime(Matcher matcher) {
        int hour = getField(matcher, "hour");
        String half = matcher.group("half");
        if (half != null) {
            if (hour > 12) {
                throw new DateTimeException("an hour with AM or PM must be at most 12");
            }
            hour = hour % 12 + (half.equalsIgnoreCase("p") ? 12 : 0);
        }
        String fraction = matcher.group("fraction");
        int nanos = fraction == null ? 0 : Integer.parseInt((fraction + "00000000").substring(0, 9));
        return LocalTime.of(hour, getField(matcher, "minute"), getField(matcher, "second"), nanos);
    }

    private static int getField(Matcher matcher, String groupName) {
        String digits = matcher.group(groupName);
        return digits == null ? 0 : Integer.parseInt(digits);
    }
}
