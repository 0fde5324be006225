package io.rangeview.schema;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.rangeview.codec.ByteWriter;

/** The type of a CQL value. Values are byte arrays in the encoding of the native protocol. */
public sealed interface CqlType permits ScalarType, CollectionType {
    /** Returns the name as CQL spells it, such as {@code int} or {@code frozen<set<text>>}. */
    @JsonValue
    String getCqlName();

    /** Throws {@link InvalidValueException} unless {@code value} is a value of this type. */
    void validate(byte[] value);

    /** Compares two valid values in Cassandra's ascending order. */
    int compare(byte[] left, byte[] right);

    /**
     * Writes bytes whose unsigned order is that of {@link #compare}, or its reverse with {@code isDescending}. No
     * encoding is a prefix of another, so encodings can be concatenated. They are never decoded.
     */
    void writeComparable(byte[] value, boolean isDescending, ByteWriter writer);

    /** Returns whether values with different bytes may compare equal, as the decimals 1.0 and 1.00 do. */
    boolean hasEquivalentValues();

    /** Returns the type whose {@link #getCqlName} is {@code cqlName}. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static CqlType parseName(String cqlName) {
        ScalarType scalarType = ScalarType.findByName(cqlName);
        return scalarType != null ? scalarType : CollectionType.parseName(cqlName);
    }
}
