package io.rangeview.query.term;

import io.rangeview.schema.InvalidValueException;
import io.rangeview.schema.Values;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the texts of timestamps, dates and times. Invalid text throws a {@link RuntimeException}. */
final class TemporalLiterals {
    /** A date is an unsigned day count on which 1970-01-01 is this value. */
    private static final long EPOCH_DAY_OFFSET = 1L << 31;

    private static final String DATE_SYNTAX = "(?<year>[+-]?\\d{4,7})-(?<month>\\d\\d?)-(?<day>\\d\\d?)";
    private static final String TIME_SYNTAX =
            "(?<hour>\\d\\d?):(?<minute>\\d\\d?)(?::(?<second>\\d\\d?)(?:\\.(?<fraction>\\d{1,9}))?)?";
    private static final Pattern INTEGER = Pattern.compile("-?\\d+");
    private static final Pattern DATE = Pattern.compile(DATE_SYNTAX);
    private static final Pattern TIME = Pattern.compile(TIME_SYNTAX);
    private static final Pattern TIMESTAMP =
            Pattern.compile(DATE_SYNTAX + "(?:[ T]" + TIME_SYNTAX + ")? ?(?<zone>[A-Z+-]\\S*)?");

    private TemporalLiterals() {}

    /** Parses epoch milliseconds, or a date with an optional time and zone. The default zone is UTC on every node. */
    static byte[] parseTimestamp(String text) {
        if (INTEGER.matcher(text).matches()) {
            return Values.encodeBigint(Long.parseLong(text));
        }
        Matcher matcher = matchText(TIMESTAMP, text, "yyyy-mm-dd[ hh:mm[:ss[.fff]]][+hhmm]");
        LocalTime time = matcher.group("hour") == null ? LocalTime.MIDNIGHT : getTime(matcher);
        ZoneId zone = matcher.group("zone") == null ? ZoneOffset.UTC : ZoneId.of(matcher.group("zone"));
        return Values.encodeBigint(
                ZonedDateTime.of(getDate(matcher), time, zone).toInstant().toEpochMilli());
    }

    static byte[] parseDate(String text) {
        if (INTEGER.matcher(text).matches()) {
            return Values.encodeInt(Integer.parseUnsignedInt(text));
        }
        return encodeEpochDay(getDate(matchText(DATE, text, "yyyy-mm-dd")).toEpochDay());
    }

    static byte[] parseTime(String text) {
        if (INTEGER.matcher(text).matches()) {
            return Values.encodeBigint(Long.parseLong(text));
        }
        return Values.encodeBigint(
                getTime(matchText(TIME, text, "hh:mm[:ss[.fffffffff]]")).toNanoOfDay());
    }

    static byte[] encodeEpochDay(long epochDay) {
        if (epochDay != (int) epochDay) {
            throw new InvalidValueException("day " + epochDay + " is outside the range of date");
        }
        return Values.encodeInteger(epochDay + EPOCH_DAY_OFFSET, Integer.BYTES);
    }

    static long decodeEpochDay(byte[] date) {
        return Integer.toUnsignedLong((int) Values.decodeInteger(date)) - EPOCH_DAY_OFFSET;
    }

    private static Matcher matchText(Pattern pattern, String text, String expectedFormat) {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.matches()) {
            throw new InvalidValueException("expected the format " + expectedFormat);
        }
        return matcher;
    }

    private static LocalDate getDate(Matcher matcher) {
        return LocalDate.of(getField(matcher, "year"), getField(matcher, "month"), getField(matcher, "day"));
    }

    private static LocalTime getTime(Matcher matcher) {
        String fraction = matcher.group("fraction");
        int nanos = fraction == null ? 0 : Integer.parseInt((fraction + "00000000").substring(0, 9));
        return LocalTime.of(getField(matcher, "hour"), getField(matcher, "minute"), getField(matcher, "second"), nanos);
    }

    private static int getField(Matcher matcher, String groupName) {
        String digits = matcher.group(groupName);
        return digits == null ? 0 : Integer.parseInt(digits);
    }
}
