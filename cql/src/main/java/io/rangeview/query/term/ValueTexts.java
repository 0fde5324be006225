package io.rangeview.query.term;

import io.rangeview.schema.DurationValue;
import io.rangeview.schema.InvalidValueException;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Values;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;

/** Writes scalar values as Cassandra does, without quotes. {@link Literals#parseValue} reads the result back. */
final class ValueTexts {
    private static final DateTimeFormatter TIMESTAMP_FORMAT = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);
    private static final DateTimeFormatter TIME_FORMAT = DateTimeFormatter.ofPattern("HH:mm:ss.SSSSSSSSS", Locale.ROOT);

    private ValueTexts() {}

    static String formatValue(ScalarType type, byte[] value) {
        return switch (type) {
            case ASCII, TEXT -> Values.decodeText(value);
            case BLOB -> "0x" + HexFormat.of().formatHex(value);
            case BOOLEAN -> String.valueOf(value[0] != 0);
            case BIGINT, DECIMAL, DOUBLE, FLOAT, INT, SMALLINT, TINYINT, VARINT ->
                Numbers.decodeNumber(type, value).toString();
            case TIMEUUID, UUID -> Values.decodeUuid(value).toString();
            case INET -> formatAddress(value);
            case TIMESTAMP -> TIMESTAMP_FORMAT.format(Instant.ofEpochMilli(Values.decodeInteger(value)));
            case DATE ->
                LocalDate.ofEpochDay(TemporalLiterals.decodeEpochDay(value)).toString();
            case TIME -> TIME_FORMAT.format(LocalTime.ofNanoOfDay(Values.decodeInteger(value)));
            case DURATION -> DurationLiterals.formatDuration(DurationValue.decodeValue(value));
        };
    }

    private static String formatAddress(byte[] value) {
        try {
            return InetAddress.getByAddress(value).getHostAddress();
        } catch (UnknownHostException exception) {
            throw new InvalidValueException("an inet value must have 4 or 16 bytes, got " + value.length);
        }
    }
}
