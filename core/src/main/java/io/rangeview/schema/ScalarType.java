package io.rangeview.schema;

import io.rangeview.codec.ByteWriter;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The CQL types without parameters. Some also have {@link ZeroLengthValues}. */
public enum ScalarType implements CqlType {
    ASCII,
    BIGINT,
    BLOB,
    BOOLEAN,
    /** A {@link #BIGINT} that statements increment. It is not allowed in a key or inside another type. */
    COUNTER,
    DATE,
    DECIMAL,
    DOUBLE,
    /** Has no meaningful order, so it is not allowed in a key or a slice. */
    DURATION,
    FLOAT,
    INET,
    INT,
    SMALLINT,
    TEXT,
    TIME,
    TIMESTAMP,
    TIMEUUID,
    TINYINT,
    UUID,
    VARINT;

    private final String cqlName = name().toLowerCase(Locale.ROOT);

    /** Returns the type with the lower-case name {@code cqlName}, where {@code varchar} means {@link #TEXT}. */
    public static @Nullable ScalarType findByName(String cqlName) {
        for (ScalarType type : values()) {
            if (type.cqlName.equals(cqlName)) {
                return type;
            }
        }
        return cqlName.equals("varchar") ? TEXT : null;
    }

    @Override
    public String getCqlName() {
        return cqlName;
    }

    @Override
    public void validate(byte[] value) {
        ValueValidator.validateScalar(this, value);
    }

    @Override
    public int compare(byte[] left, byte[] right) {
        if (left.length == 0 || right.length == 0) {
            return Integer.compare(left.length, right.length);
        }
        return switch (this) {
            case ASCII, BLOB, DATE, DURATION, INET, TEXT, TIME -> Arrays.compareUnsigned(left, right);
            case BIGINT, COUNTER, INT, SMALLINT, TIMESTAMP, TINYINT ->
                Long.compare(Values.decodeInteger(left), Values.decodeInteger(right));
            case BOOLEAN -> Boolean.compare(left[0] != 0, right[0] != 0);
            case DECIMAL -> Values.decodeDecimal(left).compareTo(Values.decodeDecimal(right));
            case DOUBLE -> Double.compare(Values.decodeDouble(left), Values.decodeDouble(right));
            case FLOAT -> Float.compare(Values.decodeFloat(left), Values.decodeFloat(right));
            case TIMEUUID, UUID -> Arrays.compareUnsigned(encodeComparable(left), encodeComparable(right));
            case VARINT -> new BigInteger(left).compareTo(new BigInteger(right));
        };
    }

    @Override
    public void writeComparable(byte[] value, KeyEncoding encoding, ByteWriter writer) {
        ComparableEncoding.writeScalar(this, value, encoding, writer);
    }

    @Override
    public boolean hasEquivalentValues() {
        return switch (this) {
            case BOOLEAN, DECIMAL, DOUBLE, FLOAT, VARINT -> true;
            case ASCII,
                    BIGINT,
                    COUNTER,
                    BLOB,
                    DATE,
                    DURATION,
                    INET,
                    INT,
                    SMALLINT,
                    TEXT,
                    TIME,
                    TIMESTAMP,
                    TIMEUUID,
                    TINYINT,
                    UUID -> false;
        };
    }

    private byte[] encodeComparable(byte[] value) {
        ByteWriter writer = new ByteWriter(value.length);
        ComparableEncoding.writeScalar(this, value, KeyEncoding.V2, writer);
        return writer.toByteArray();
    }
}
