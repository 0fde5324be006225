package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.datastax.oss.driver.api.core.type.DataType;
import io.rangeview.cli.value.ValueTypes;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.InvalidValueException;
import io.rangeview.schema.PartitionKeys;
import io.rangeview.schema.ScalarType;
import java.nio.ByteBuffer;

/**
 * Gives one encoding to the values of a type that Rangeview does not distinguish. A tuple or user type can omit its last null
 * fields, and Cassandra keeps a driver's order in a nested set or map. Thread-safe.
 */
final class ValueNormalizer {
    private final CqlType type;

    ValueNormalizer(DataType type) {
        this.type = ValueTypes.convertType(type);
    }

    boolean hasSeveralEncodings() {
        return !(type instanceof ScalarType);
    }

    /** A value that only Cassandra accepts, such as a zero-length collection, is returned unchanged. */
    ByteBuffer normalizeValue(ByteBuffer value) {
        if (!hasSeveralEncodings()) {
            return value;
        }
        try {
            byte[] bytes = ByteUtils.getArray(value);
            type.validate(bytes);
            return ByteBuffer.wrap(PartitionKeys.addOmittedFields(type, type.normalize(bytes)));
        } catch (InvalidValueException _) {
            return value;
        }
    }
}
