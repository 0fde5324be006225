package io.rangeview.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The value of zero bytes that Cassandra's older scalar types have besides their regular values. It is not null, sorts
 * before every other value and cannot be decoded. An empty text or blob is a regular value, not one of these.
 */
public final class ZeroLengthValues {
    private ZeroLengthValues() {}

    public static boolean isAllowed(CqlType type) {
        if (!(type instanceof ScalarType scalarType)) {
            return false;
        }
        return switch (scalarType) {
            case BIGINT, BOOLEAN, DECIMAL, DOUBLE, FLOAT, INET, INT, TIMESTAMP, TIMEUUID, UUID, VARINT -> true;
            case ASCII, BLOB, COUNTER, DATE, DURATION, SMALLINT, TEXT, TIME, TINYINT -> false;
        };
    }

    public static boolean isZeroLength(CqlType type, byte[] value) {
        return value.length == 0 && isAllowed(type);
    }

    /** Returns whether a valid {@code value} is a zero-length value, or has one at any depth. */
    static boolean containsZeroLength(CqlType type, byte[] value) {
        if (type instanceof ScalarType) {
            return isZeroLength(type, value);
        }
        List<byte @Nullable []> parts = PartitionKeys.decodeParts(type, value);
        for (int index = 0; index < parts.size(); index++) {
            byte[] part = parts.get(index);
            if (part != null && containsZeroLength(PartitionKeys.getPartType(type, index), part)) {
                return true;
            }
        }
        return false;
    }
}
