package io.rangeview.cli.value;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/** How a file writes a time as one number: {@code epoch-millis}, {@code epoch-seconds}, or a pattern such as {@code yyyyMMddHHmm}. */
public final class TimestampFormat {
    static final Pattern NUMBER = Pattern.compile("-?\\d{1,20}(\\.\\d{1,9})?");

    private static final String EPOCH_MILLIS = "epoch-millis";
    private static final String EPOCH_SECONDS = "epoch-seconds";
    private static final int DATE_DIGIT_COUNT = 8;
    private static final Pattern COMPACT_PATTERN = Pattern.compile("(yyyyMMdd|ddMMyyyy|MMddyyyy)(HHmm(ss(SSS)?)?)?");

    /** A shorter number could as well count seconds, or days as in a spreadsheet. */
    private static final Pattern UNNAMED_MILLIS = Pattern.compile("-?\\d{12,13}");

    private static final int MIN_PLAUSIBLE_YEAR = 1800;
    private static final int MAX_PLAUSIBLE_YEAR = 2200;

    /** The first one that fits is named in an error. */
    private static final List<TimestampFormat> COMPACT_FORMATS = List.of(
                    "yyyyMMdd",
                    "yyyyMMddHHmm",
                    "ddMMyyyyHHmm",
                    "MMddyyyyHHmm",
                    "yyyyMMddHHmmss",
                    "yyMMddHHmmss",
                    "ddMMyyHHmmss",
                    "MMddyyHHmmss")
            .stream()
            .map(TimestampFormat::new)
            .toList();

    private final String name;
    private final DateTimeFormatter dateTimeFormatter;
    private final DateTimeFormatter dateFormatter;

    private TimestampFormat(String name) {
        this.name = name;
        String pattern = isEpochFormat() ? "yyyyMMdd" : name;
        this.dateTimeFormatter = createFormatter(pattern);
        this.dateFormatter = createFormatter(pattern.replaceFirst("H.*", ""));
    }

    /** Throws {@link IllegalArgumentException} for an unknown {@code name}. */
    public static TimestampFormat parseFormat(String name) {
        if (!name.equals(EPOCH_MILLIS)
                && !name.equals(EPOCH_SECONDS)
                && !COMPACT_PATTERN.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "the timestamp format must be epoch-millis, epoch-seconds, or one of yyyyMMdd, ddMMyyyy and"
                            + " MMddyyyy with an optional HHmm, HHmmss or HHmmssSSS, got '" + name + "'");
        }
        return new TimestampFormat(name);
    }

    /** Reads a {@link #NUMBER} of a file that names no format, if it can only count milliseconds. */
    static Instant parseUnnamedNumber(String text) {
        boolean mayBeMillis = UNNAMED_MILLIS.matcher(text).matches();
        for (TimestampFormat format : COMPACT_FORMATS) {
            if (format.isPlausibleTime(text)) {
                throw new DateTimeException(
                        format.name.contains("yyyy")
                                ? "a number is ambiguous; pass --timestamp-format " + format + " or epoch-millis"
                                : "it may have a two-digit year; write four digits, or pass --timestamp-format epoch-millis");
            }
        }
        if (!mayBeMillis) {
            throw new DateTimeException(
                    "expected a date with a four-digit year; a number is ambiguous without --timestamp-format"
                            + " epoch-seconds, epoch-millis or a pattern such as yyyyMMddHHmm");
        }
        return Instant.ofEpochMilli(Long.parseLong(text));
    }

    boolean isEpochFormat() {
        return name.equals(EPOCH_MILLIS) || name.equals(EPOCH_SECONDS);
    }

    /** Reads a {@link #NUMBER}. {@code zoneResolver} gets the time of a compact pattern. */
    Instant parseInstant(String text, Function<LocalDateTime, Instant> zoneResolver) {
        if (!isEpochFormat()) {
            return zoneResolver.apply(parseDateTime(text));
        }
        BigDecimal seconds = new BigDecimal(text).movePointLeft(name.equals(EPOCH_MILLIS) ? 3 : 0);
        // Such a number has a smaller unit than the format's.
        if (seconds.abs().compareTo(BigDecimal.valueOf(100_000_000_000L)) >= 0) {
            throw new DateTimeException("as " + name + ", it is over 3,000 years from 1970");
        }
        return Instant.ofEpochSecond(
                seconds.longValue(),
                seconds.remainder(BigDecimal.ONE).movePointRight(9).longValue());
    }

    /** Reads the whole compact pattern, or only its date. */
    LocalDateTime parseDateTime(String text) {
        if (text.length() != name.length() && text.length() != DATE_DIGIT_COUNT) {
            throw new DateTimeException("expected the " + name.length() + " digits of " + name);
        }
        return LocalDateTime.parse(text, text.length() == name.length() ? dateTimeFormatter : dateFormatter);
    }

    private boolean isPlausibleTime(String text) {
        if (text.length() != name.length()) {
            return false;
        }
        try {
            int year = parseDateTime(text).getYear();
            return year >= MIN_PLAUSIBLE_YEAR && year <= MAX_PLAUSIBLE_YEAR;
        } catch (DateTimeException _) {
            return false;
        }
    }

    private static DateTimeFormatter createFormatter(String pattern) {
        // The letter u is the year without an era. Four of them would take any number of digits, so the year has a
        // fixed width.
        String[] parts = pattern.split("yyyy", -1);
        var builder = new DateTimeFormatterBuilder().appendPattern(parts[0].replace('y', 'u'));
        if (parts.length > 1) {
            builder.appendValue(ChronoField.YEAR, 4).appendPattern(parts[1]);
        }
        return builder.parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
                .toFormatter()
                .withResolverStyle(ResolverStyle.STRICT);
    }

    @Override
    public String toString() {
        return name;
    }
}
