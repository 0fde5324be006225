package io.rangeview.query.term;

import io.rangeview.schema.CollectionType;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Arithmetic on values of the numeric types, with Cassandra's results: fixed-size integers wrap around on overflow.
 * Methods throw {@link ArithmeticException} or {@link InvalidValueException} if there is no valid result.
 */
public final class Numbers {
    static final List<ScalarType> TYPES = List.of(
            ScalarType.TINYINT,
            ScalarType.SMALLINT,
            ScalarType.INT,
            ScalarType.BIGINT,
            ScalarType.VARINT,
            ScalarType.FLOAT,
            ScalarType.DOUBLE,
            ScalarType.DECIMAL);

    private static final MathContext DECIMAL_PRECISION = new MathContext(10_000);
    private static final int MIN_QUOTIENT_SCALE = 32;
    private static final int MAX_QUOTIENT_SCALE = 1000;

    /** Bounds the time of operations that expand a decimal's exponent into digits. */
    private static final int MAX_EXPANDED_SCALE = 10_000;

    private Numbers() {}

    public static boolean isNumeric(@Nullable CqlType type) {
        return type instanceof ScalarType scalar && (TYPES.contains(scalar) || scalar == ScalarType.COUNTER);
    }

    /** Returns a {@link Long}, {@link Float}, {@link Double}, {@link BigInteger} or {@link BigDecimal}. */
    public static Number decodeNumber(ScalarType type, byte[] value) {
        return switch (type) {
            case FLOAT -> Values.decodeFloat(value);
            case DOUBLE -> Values.decodeDouble(value);
            case VARINT -> new BigInteger(value);
            case DECIMAL -> Values.decodeDecimal(value);
            default -> Values.decodeInteger(value);
        };
    }

    /** Converts {@code number} to {@code type} as a Java cast would. */
    public static byte[] encodeNumber(ScalarType type, Number number) {
        byte[] value = switch (type) {
            case FLOAT -> Values.encodeFloat(number.floatValue());
            case DOUBLE -> Values.encodeDouble(number.doubleValue());
            case DECIMAL -> Values.encodeDecimal(toDecimal(number));
            case VARINT -> checkScale(toDecimal(number)).toBigInteger().toByteArray();
            case BIGINT, COUNTER -> Values.encodeBigint(number.longValue());
            default -> Values.encodeInteger(number.intValue(), getByteCount(type));
        };
        type.validate(value);
        return value;
    }

    /**
     * Returns the {@link FunctionBudget} units of a computation with {@code value}, which may have any type. For a {@code
     * varint} or {@code decimal} they are quadratic in the digits, including those that its scale stands for.
     */
    public static long estimateWork(CqlType type, byte[] value) {
        long workUnits = value.length;
        if (type instanceof CollectionType collection
                && hasUnboundedDigits(collection.getValueType())
                && collection.kind() != CollectionType.Kind.MAP) {
            for (byte[] element : collection.decodeElements(value)) {
                workUnits += estimateWork(collection.getValueType(), element);
            }
        } else if (hasUnboundedDigits(type) && value.length > 0) {
            long scale = type == ScalarType.DECIMAL ? ByteBuffer.wrap(value).getInt() : 0;
            long digitCount = value.length * 5L / 2 + Math.min(Math.abs(scale), MAX_EXPANDED_SCALE);
            workUnits += digitCount * digitCount / 2;
        }
        return workUnits;
    }

    private static boolean hasUnboundedDigits(CqlType type) {
        return type == ScalarType.VARINT || type == ScalarType.DECIMAL;
    }

    /** Returns the type of the result of an operator. */
    static ScalarType getResultType(ScalarType left, ScalarType right) {
        int byteCount = Math.max(getByteCount(left), getByteCount(right));
        boolean isInteger = isInteger(left) && isInteger(right);
        return TYPES.stream()
                .filter(type -> isInteger(type) == isInteger && getByteCount(type) >= byteCount)
                .findFirst()
                .orElseThrow();
    }

    static boolean isInteger(ScalarType type) {
        return type != ScalarType.FLOAT && type != ScalarType.DOUBLE && type != ScalarType.DECIMAL;
    }

    /** Applies {@code operator}, one of {@code + - * / %}, in {@code type}. */
    static Number applyOperator(char operator, ScalarType type, Number left, Number right) {
        return switch (type) {
            // For these operators, rounding the double result equals computing in float.
            case FLOAT -> (float) applyToDoubles(operator, left.floatValue(), right.floatValue());
            case DOUBLE -> applyToDoubles(operator, left.doubleValue(), right.doubleValue());
            case DECIMAL -> applyToDecimals(operator, toDecimal(left), toDecimal(right));
            default ->
                applyToIntegers(
                        operator,
                        toDecimal(left).toBigInteger(),
                        toDecimal(right).toBigInteger());
        };
    }

    static Number negateNumber(Number number) {
        return switch (number) {
            case Float _, Double _ -> -number.doubleValue();
            default -> toDecimal(number).negate();
        };
    }

    static BigDecimal toDecimal(Number number) {
        return switch (number) {
            case BigDecimal decimal -> decimal;
            case BigInteger integer -> new BigDecimal(integer);
            case Long integer -> BigDecimal.valueOf(integer);
            default -> {
                if (!Double.isFinite(number.doubleValue())) {
                    throw new ArithmeticException(number + " is not a finite number");
                }
                yield new BigDecimal(number.toString());
            }
        };
    }

    public static BigDecimal checkScale(BigDecimal decimal) {
        if (Math.abs((long) decimal.scale()) > MAX_EXPANDED_SCALE) {
            throw new ArithmeticException(
                    "the scale " + decimal.scale() + " is beyond the limit of " + MAX_EXPANDED_SCALE);
        }
        return decimal;
    }

    private static double applyToDoubles(char operator, double left, double right) {
        return switch (operator) {
            case '+' -> left + right;
            case '-' -> left - right;
            case '*' -> left * right;
            case '/' -> left / right;
            default -> left % right;
        };
    }

    private static BigInteger applyToIntegers(char operator, BigInteger left, BigInteger right) {
        return switch (operator) {
            case '+' -> left.add(right);
            case '-' -> left.subtract(right);
            case '*' -> left.multiply(right);
            case '/' -> left.divide(right);
            default -> left.remainder(right);
        };
    }

    private static BigDecimal applyToDecimals(char operator, BigDecimal left, BigDecimal right) {
        return switch (operator) {
            case '+' -> left.add(right, DECIMAL_PRECISION);
            case '-' -> left.subtract(right, DECIMAL_PRECISION);
            case '*' -> left.multiply(right, DECIMAL_PRECISION);
            case '/' -> divideDecimals(checkScale(left), checkScale(right));
            default -> checkScale(left).remainder(checkScale(right));
        };
    }

    /** Keeps at least 32 significant digits, and from 32 to 1,000 fractional digits before trailing zeros are removed. */
    private static BigDecimal divideDecimals(BigDecimal left, BigDecimal right) {
        int integerDigitCount = (left.precision() - left.scale()) - (right.precision() - right.scale());
        int scale = Math.max(MIN_QUOTIENT_SCALE - integerDigitCount, Math.max(left.scale(), right.scale()));
        return left.divide(right, Math.clamp(scale, MIN_QUOTIENT_SCALE, MAX_QUOTIENT_SCALE), RoundingMode.HALF_UP)
                .stripTrailingZeros();
    }

    private static int getByteCount(ScalarType type) {
        return switch (type) {
            case TINYINT -> Byte.BYTES;
            case SMALLINT -> Short.BYTES;
            case INT, FLOAT -> Integer.BYTES;
            case BIGINT, COUNTER, DOUBLE -> Long.BYTES;
            default -> Integer.MAX_VALUE;
        };
    }
}
