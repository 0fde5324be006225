package io.rangeview.schema;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;

/** Checks that bytes from a client are a value of a scalar type. */
final class ValueValidator {
    /** Bounds the time to convert a varint or decimal to digits, which grows faster than its length. */
    static final int MAX_NUMBER_BYTES = 8192;

    private static final int UUID_BYTES = 16;
    private static final int UUID_VERSION_OFFSET = 6;
    private static final long NANOS_PER_DAY = TimeUnit.DAYS.toNanos(1);

    private ValueValidator() {}

    static void validateScalar(ScalarType type, byte[] value) {
        if (ZeroLengthValues.isZeroLength(type, value)) {
            return;
        }
        switch (type) {
            case BLOB -> {}
            case ASCII -> checkCondition(isAscii(value), "an ascii value must have no byte above 127");
            case TEXT -> checkCondition(isAscii(value) || isUtf8(value), "a text value must be valid UTF-8");
            case BOOLEAN, TINYINT -> checkLength(type, value, 1, 1);
            case SMALLINT -> checkLength(type, value, Short.BYTES, Short.BYTES);
            case DATE, FLOAT, INT -> checkLength(type, value, Integer.BYTES, Integer.BYTES);
            case BIGINT, COUNTER, DOUBLE, TIMESTAMP -> checkLength(type, value, Long.BYTES, Long.BYTES);
            case UUID -> checkLength(type, value, UUID_BYTES, UUID_BYTES);
            case VARINT -> checkLength(type, value, 1, MAX_NUMBER_BYTES);
            case DECIMAL -> checkLength(type, value, Integer.BYTES + 1, MAX_NUMBER_BYTES);
            case DURATION -> DurationValue.decodeValue(value);
            case INET ->
                checkCondition(value.length == 4 || value.length == 16, "an inet value must have 4 or 16 bytes");
            case TIME -> {
                checkLength(type, value, Long.BYTES, Long.BYTES);
                long nanos = Values.decodeInteger(value);
                checkCondition(nanos >= 0 && nanos < NANOS_PER_DAY, "a time must be from 0 to 86399999999999 ns");
            }
            case TIMEUUID -> {
                checkLength(type, value, UUID_BYTES, UUID_BYTES);
                checkCondition((value[UUID_VERSION_OFFSET] & 0xF0) == 0x10, "a timeuuid must be a version 1 UUID");
            }
        }
    }

    private static boolean isAscii(byte[] value) {
        int combinedBits = 0;
        for (byte nextByte : value) {
            combinedBits |= nextByte;
        }
        return combinedBits >= 0;
    }

    private static boolean isUtf8(byte[] value) {
        try {
            StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(value));
            return true;
        } catch (CharacterCodingException exception) {
            return false;
        }
    }

    private static void checkLength(ScalarType type, byte[] value, int minLength, int maxLength) {
        if (value.length < minLength || value.length > maxLength) {
            String expectedLength = minLength == maxLength ? "" + minLength : minLength + " to " + maxLength;
            throw new InvalidValueException(
                    "expected " + expectedLength + " bytes for type " + type.getCqlName() + ", got " + value.length);
        }
    }

    private static void checkCondition(boolean condition, String message) {
        if (!condition) {
            throw new InvalidValueException(message);
        }
    }
}
