package io.rangeview.schema;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.rangeview.codec.ByteWriter;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The type of a CQL value. Values are byte arrays in the encoding of the native protocol. */
public sealed interface CqlType permits ScalarType, CollectionType, CompositeType {
    /** Returns the name as CQL spells it, such as {@code int} or {@code frozen<set<text>>}. */
    String getCqlName();

    /** Throws {@link InvalidValueException} unless {@code value} is a value of this type. */
    void validate(byte[] value);

    /** Returns a valid {@code value} with every set and map in it in ascending order and without duplicate keys. */
    default byte[] normalize(byte[] value) {
        return value;
    }

    /** Compares two valid, normalized values in Cassandra's ascending order. */
    int compare(byte[] left, byte[] right);

    /** As {@link #compare}, with null lower than any value. */
    default int compareNullable(byte @Nullable [] left, byte @Nullable [] right) {
        return left == null || right == null ? Boolean.compare(left != null, right != null) : compare(left, right);
    }

    /**
     * Writes bytes whose unsigned order is that of {@link #compare}. No encoding is a prefix of another, so
     * encodings can be concatenated. {@link ComparableDecoding} reads them.
     */
    void writeComparable(byte[] value, KeyEncoding encoding, ByteWriter writer);

    /** Returns whether values with different bytes may compare equal, as the decimals 1.0 and 1.00 do. */
    boolean hasEquivalentValues();

    /** Returns whether this is a collection or user type that is not frozen, so that its parts are written singly. */
    default boolean isMultiCell() {
        return false;
    }

    /** Returns the type with the same values that is always written whole. */
    default CqlType toFrozen() {
        return this;
    }

    /** Returns the types of the elements or fields. */
    default List<CqlType> getSubtypes() {
        return List.of();
    }

    /** Returns whether this type or any type nested in it matches {@code predicate}. */
    default boolean containsType(Predicate<CqlType> predicate) {
        return predicate.test(this) || getSubtypes().stream().anyMatch(subtype -> subtype.containsType(predicate));
    }

    /** Returns whether the order of values is meaningful, which keys and slices require. It is not for durations. */
    default boolean isOrdered() {
        return !containsType(type -> type == ScalarType.DURATION);
    }

    /** Returns this type with {@code newType} as the definition of every user type that has its name. */
    default CqlType withUserType(UserType newType) {
        return this;
    }

    @JsonValue
    default TypeDescriptor toDescriptor() {
        return TypeDescriptor.describeType(this);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static CqlType fromDescriptor(TypeDescriptor descriptor) {
        return descriptor.toType();
    }

    /** Returns the type whose {@link #getCqlName} is {@code cqlName}, which must not name a user type. */
    static CqlType parseName(String cqlName) {
        return TypeDescriptor.parseName(cqlName).toType();
    }
}
