package io.rangeview.query.term;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.parse.Expression.Literal;
import io.rangeview.query.parse.Expression.LiteralKind;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.InvalidValueException;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Values;
import io.rangeview.schema.ZeroLengthValues;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.InetAddress;
import java.time.DateTimeException;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Converts literals to values of a given type. */
public final class Literals {
    private Literals() {}

    /** Returns a valid value of {@code type}, or null for {@code NULL}. {@code subject} names it in an error. */
    public static byte @Nullable [] encodeLiteral(Literal literal, CqlType type, String subject) {
        if (literal.kind() == LiteralKind.NULL) {
            return null;
        }
        if (!(type instanceof ScalarType scalarType) || !canHaveType(literal.kind(), type)) {
            String kindName = literal.kind().name().toLowerCase(Locale.ROOT);
            throw createError(type, subject, "got a literal of kind " + kindName);
        }
        try {
            return parseValue(scalarType, literal.text());
        } catch (InvalidValueException exception) {
            throw createError(type, subject, String.valueOf(exception.getMessage()));
        }
    }

    /** Returns the valid value that {@code text}, without quotes, stands for. Throws {@link InvalidValueException}. */
    static byte[] parseValue(ScalarType type, String text) {
        try {
            byte[] value = convertText(type, text);
            type.validate(value);
            return value;
        } catch (DateTimeException exception) {
            throw new InvalidValueException(String.valueOf(exception.getMessage()));
        } catch (IllegalArgumentException | ArithmeticException exception) {
            throw createFormatError(text);
        }
    }

    /** Returns the type of {@code literal} where nothing else determines one. */
    static ScalarType getUsualType(Literal literal) {
        return switch (literal.kind()) {
            case STRING, NULL -> ScalarType.TEXT;
            case INTEGER -> {
                int bitCount = new BigInteger(parseValue(ScalarType.VARINT, literal.text())).bitLength();
                if (bitCount < Integer.SIZE) {
                    yield ScalarType.INT;
                }
                yield bitCount < Long.SIZE ? ScalarType.BIGINT : ScalarType.VARINT;
            }
            case FLOAT -> isExactDouble(literal) ? ScalarType.DOUBLE : ScalarType.DECIMAL;
            case BOOLEAN -> ScalarType.BOOLEAN;
            case UUID -> ScalarType.UUID;
            case HEX -> ScalarType.BLOB;
            case DURATION -> ScalarType.DURATION;
        };
    }

    /** Returns whether {@code literal} has the value that the nearest double is printed with. */
    private static boolean isExactDouble(Literal literal) {
        if (literal.text().endsWith("nan") || literal.text().endsWith("infinity")) {
            return true;
        }
        BigDecimal decimal =
                Values.decodeDecimal(Objects.requireNonNull(encodeLiteral(literal, ScalarType.DECIMAL, "an operand")));
        double value = Double.parseDouble(literal.text());
        return Double.isFinite(value) && BigDecimal.valueOf(value).compareTo(decimal) == 0;
    }

    static boolean canHaveType(LiteralKind kind, CqlType type) {
        if (kind == LiteralKind.NULL || !(type instanceof ScalarType scalarType)) {
            return kind == LiteralKind.NULL;
        }
        return switch (scalarType) {
            case ASCII, INET, TEXT -> kind == LiteralKind.STRING;
            case BIGINT, COUNTER, INT, SMALLINT, TINYINT, VARINT -> kind == LiteralKind.INTEGER;
            case DECIMAL, DOUBLE, FLOAT -> kind == LiteralKind.INTEGER || kind == LiteralKind.FLOAT;
            case DATE, TIME, TIMESTAMP -> kind == LiteralKind.INTEGER || kind == LiteralKind.STRING;
            case DURATION -> kind == LiteralKind.DURATION || kind == LiteralKind.STRING;
            case TIMEUUID, UUID -> kind == LiteralKind.UUID;
            case BLOB -> kind == LiteralKind.HEX;
            case BOOLEAN -> kind == LiteralKind.BOOLEAN;
        };
    }

    private static byte[] convertText(ScalarType type, String text) {
        if (text.isEmpty() && ZeroLengthValues.isAllowed(type)) {
            return new byte[0];
        }
        if (type != ScalarType.ASCII && type != ScalarType.TEXT && type != ScalarType.BLOB) {
            QueryLimits.checkLimit("the length of a literal", text.length(), QueryLimits.MAX_NUMBER_LENGTH);
        }
        return switch (type) {
            case ASCII, TEXT -> Values.encodeText(text);
            case BLOB -> parseBlob(text);
            case BOOLEAN -> parseBoolean(text);
            case TINYINT -> Values.encodeInteger(Byte.parseByte(text), Byte.BYTES);
            case SMALLINT -> Values.encodeInteger(Short.parseShort(text), Short.BYTES);
            case INT -> Values.encodeInt(Integer.parseInt(text));
            case BIGINT, COUNTER -> Values.encodeBigint(Long.parseLong(text));
            case VARINT -> new BigInteger(text).toByteArray();
            case DECIMAL -> Values.encodeDecimal(new BigDecimal(text));
            case FLOAT -> Values.encodeFloat(Float.parseFloat(restoreCase(text)));
            case DOUBLE -> Values.encodeDouble(Double.parseDouble(restoreCase(text)));
            case TIMEUUID, UUID -> Values.encodeUuid(parseUuid(text));
            case INET -> InetAddress.ofLiteral(text).getAddress();
            case TIMESTAMP -> TemporalLiterals.parseTimestamp(text);
            case DATE -> TemporalLiterals.parseDate(text);
            case TIME -> TemporalLiterals.parseTime(text);
            case DURATION -> DurationLiterals.parseDuration(text).encodeValue();
        };
    }

    private static byte[] parseBlob(String text) {
        if (!text.startsWith("0x")) {
            throw new InvalidValueException("a blob must start with 0x");
        }
        return HexFormat.of().parseHex(text, "0x".length(), text.length());
    }

    private static byte[] parseBoolean(String text) {
        boolean isTrue = text.equalsIgnoreCase("true");
        if (!isTrue && !text.equalsIgnoreCase("false")) {
            throw createFormatError(text);
        }
        return Values.encodeBoolean(isTrue);
    }

    /** {@link UUID#fromString} also accepts groups of other lengths. */
    private static UUID parseUuid(String text) {
        UUID uuid = UUID.fromString(text);
        if (!uuid.toString().equalsIgnoreCase(text)) {
            throw createFormatError(text);
        }
        return uuid;
    }

    private static InvalidValueException createFormatError(String text) {
        return new InvalidValueException("'" + text + "' is malformed or out of range");
    }

    private static String restoreCase(String floatText) {
        return floatText.replace("nan", "NaN").replace("infinity", "Infinity");
    }

    private static QueryException createError(CqlType type, String subject, String cause) {
        return QueryException.createInvalid("invalid " + type.getCqlName() + " literal for " + subject + ": " + cause);
    }
}
