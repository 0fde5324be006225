package io.rangeview.schema;

import java.math.BigInteger;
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

/** Writes the scalar values that a key can hold as Cassandra does, without quotes. */
public final class ScalarTexts {
    private static final DateTimeFormatter TIMESTAMP_FORMAT = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);
    private static final DateTimeFormatter TIME_FORMAT = DateTimeFormatter.ofPattern("HH:mm:ss.SSSSSSSSS", Locale.ROOT);

    private ScalarTexts() {}

    public static String formatValue(ScalarType type, byte[] value) {
        return switch (type) {
            case ASCII, TEXT -> Values.decodeText(value);
            case BLOB -> "0x" + HexFormat.of().formatHex(value);
            case BOOLEAN -> String.valueOf(value[0] != 0);
            case BIGINT, COUNTER, INT, SMALLINT, TINYINT, VARINT -> new BigInteger(value).toString();
            case DECIMAL -> Values.decodeDecimal(value).toString();
            case DOUBLE -> Double.toString(Values.decodeDouble(value));
            case FLOAT -> Float.toString(Values.decodeFloat(value));
            case TIMEUUID, UUID -> Values.decodeUuid(value).toString();
            case INET -> formatAddress(value);
            case TIMESTAMP -> TIMESTAMP_FORMAT.format(Instant.ofEpochMilli(Values.decodeInteger(value)));
            case DATE ->
                LocalDate.ofEpochDay((int) Values.decodeInteger(value) ^ Integer.MIN_VALUE)
                        .toString();
            case TIME -> TIME_FORMAT.format(LocalTime.ofNanoOfDay(Values.decodeInteger(value)));
            case DURATION -> throw new IllegalArgumentException("type must not be duration");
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
