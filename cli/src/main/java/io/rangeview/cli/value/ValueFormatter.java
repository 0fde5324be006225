package io.rangeview.cli.value;

import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.ASCII;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.BIGINT;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.BLOB;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.BOOLEAN;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.COUNTER;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.DATE;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.DECIMAL;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.DOUBLE;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.DURATION;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.FLOAT;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.INET;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.INT;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.SMALLINT;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.TIME;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.TIMESTAMP;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.TIMEUUID;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.TINYINT;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.UUID;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.VARCHAR;
import static com.datastax.oss.protocol.internal.ProtocolConstants.DataType.VARINT;

import com.datastax.oss.driver.api.core.type.ContainerType;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.driver.api.core.type.ListType;
import com.datastax.oss.driver.api.core.type.MapType;
import com.datastax.oss.driver.api.core.type.SetType;
import com.datastax.oss.driver.api.core.type.TupleType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.util.NetUtil;
import io.rangeview.query.term.DurationLiterals;
import io.rangeview.schema.DurationValue;
import io.rangeview.schema.Values;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Formats encoded values so that {@link ValueParser} restores them. A list, set or tuple is a JSON array. A user type or
 * a map is a JSON object, and a map's key is its text. Thread-safe.
 */
public final class ValueFormatter {
    /** The text of a value of zero bytes, which most types have besides null. It is also that of an empty blob. */
    public static final String ZERO_LENGTH_TEXT = "0x";

    private final JsonFactory jsonFactory = new JsonFactory();
    private final boolean isStrict;

    /** Creates a formatter for display, which replaces malformed UTF-8 with U+FFFD. */
    public ValueFormatter() {
        this(false);
    }

    private ValueFormatter(boolean isStrict) {
        this.isStrict = isStrict;
    }

    /** Returns a formatter that throws {@link MalformedTextException} at malformed UTF-8. */
    public static ValueFormatter createStrictFormatter() {
        return new ValueFormatter(true);
    }

    /** Returns null for null. */
    public @Nullable String formatText(byte @Nullable [] value, DataType type) {
        if (value == null) {
            return null;
        }
        if (isZeroLength(value, type)) {
            return ZERO_LENGTH_TEXT;
        }
        if (!ValueTypes.isComposite(type)) {
            return formatScalar(value, type);
        }
        var text = new StringWriter();
        try (JsonGenerator generator = jsonFactory.createGenerator(text)) {
            writeJson(value, type, generator);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return text.toString();
    }

    public void writeJson(byte @Nullable [] value, DataType type, JsonGenerator generator) throws IOException {
        if (value == null) {
            generator.writeNull();
            return;
        }
        if (isZeroLength(value, type)) {
            generator.writeString(ZERO_LENGTH_TEXT);
            return;
        }
        ByteBuffer buffer = ByteBuffer.wrap(value);
        switch (type) {
            case ListType _, SetType _ -> {
                generator.writeStartArray();
                for (int count = buffer.getInt(); count > 0; count--) {
                    writeJson(readElement(buffer), ((ContainerType) type).getElementType(), generator);
                }
                generator.writeEndArray();
            }
            case MapType map -> {
                generator.writeStartObject();
                for (int count = buffer.getInt(); count > 0; count--) {
                    generator.writeFieldName(
                            Objects.requireNonNullElse(formatText(readElement(buffer), map.getKeyType()), ""));
                    writeJson(readElement(buffer), map.getValueType(), generator);
                }
                generator.writeEndObject();
            }
            case TupleType tuple -> {
                generator.writeStartArray();
                for (int index = 0; buffer.hasRemaining(); index++) {
                    writeJson(readElement(buffer), tuple.getComponentTypes().get(index), generator);
                }
                generator.writeEndArray();
            }
            case UserDefinedType userType -> {
                generator.writeStartObject();
                for (int index = 0; index < userType.getFieldNames().size(); index++) {
                    generator.writeFieldName(userType.getFieldNames().get(index).asInternal());
                    writeJson(readElement(buffer), userType.getFieldTypes().get(index), generator);
                }
                generator.writeEndObject();
            }
            default -> writeScalar(formatScalar(value, type), type, generator);
        }
    }

    /** Returns the text of {@link Instant#toString}, without the cost of its {@link DateTimeFormatter}. */
    public static String formatTimestamp(long epochMillis) {
        LocalDateTime time = LocalDateTime.ofInstant(Instant.ofEpochMilli(epochMillis), ZoneOffset.UTC);
        if (time.getYear() < 0 || time.getYear() > 9999) {
            return Instant.ofEpochMilli(epochMillis).toString();
        }
        char[] text = "0000-00-00T00:00:00.000Z".toCharArray();
        writeDigits(time.getYear(), text, 4);
        writeDigits(time.getMonthValue(), text, 7);
        writeDigits(time.getDayOfMonth(), text, 10);
        writeDigits(time.getHour(), text, 13);
        writeDigits(time.getMinute(), text, 16);
        writeDigits(time.getSecond(), text, 19);
        writeDigits(time.getNano() / 1_000_000, text, 23);
        int length = time.getNano() == 0 ? 20 : 24;
        text[length - 1] = 'Z';
        return new String(text, 0, length);
    }

    private static void writeDigits(int value, char[] text, int endIndex) {
        for (int rest = value, index = endIndex - 1; rest > 0; rest /= 10, index--) {
            text[index] = (char) ('0' + rest % 10);
        }
    }

    private static void writeScalar(String text, DataType type, JsonGenerator generator) throws IOException {
        if (type.equals(DataTypes.BOOLEAN)) {
            generator.writeBoolean(Boolean.parseBoolean(text));
        } else if (ValueTypes.isNumber(type) && Character.isDigit(text.charAt(text.length() - 1))) {
            generator.writeNumber(text); // JSON has no number for NaN and the infinities.
        } else {
            generator.writeString(text);
        }
    }

    private static boolean isZeroLength(byte[] value, DataType type) {
        return value.length == 0 && !ValueTypes.isText(type);
    }

    /** A user type's value ends before the fields that were added after it was written. */
    public static byte @Nullable [] readElement(ByteBuffer buffer) {
        int length = buffer.hasRemaining() ? buffer.getInt() : -1;
        if (length < 0) {
            return null;
        }
        byte[] element = new byte[length];
        buffer.get(element);
        return element;
    }

    private static String decodeValidText(byte[] value) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(value))
                    .toString();
        } catch (CharacterCodingException failure) {
            throw new MalformedTextException(failure);
        }
    }

    private String formatScalar(byte[] value, DataType type) {
        return switch (type.getProtocolCode()) {
            case ASCII, VARCHAR -> isStrict ? decodeValidText(value) : Values.decodeText(value);
            case TINYINT, SMALLINT, INT, BIGINT, COUNTER -> Long.toString(Values.decodeInteger(value));
            case VARINT -> new BigInteger(value).toString();
            case DECIMAL -> Values.decodeDecimal(value).toString();
            case FLOAT -> Float.toString(Values.decodeFloat(value));
            case DOUBLE -> Double.toString(Values.decodeDouble(value));
            case BOOLEAN -> Boolean.toString(value[0] != 0);
            case BLOB -> "0x" + HexFormat.of().formatHex(value);
            case UUID, TIMEUUID -> Values.decodeUuid(value).toString();
            case INET -> NetUtil.bytesToIpAddress(value);
            case TIMESTAMP -> formatTimestamp(Values.decodeInteger(value));
            case DATE ->
                LocalDate.ofEpochDay((int) Values.decodeInteger(value) ^ Integer.MIN_VALUE)
                        .toString();
            case TIME -> DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.ofNanoOfDay(Values.decodeInteger(value)));
            case DURATION -> DurationLiterals.formatDuration(DurationValue.decodeValue(value));
            default -> throw new IllegalArgumentException("the type " + type.asCql(false, true) + " is not supported");
        };
    }
}
