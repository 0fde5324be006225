package io.rangeview.schema;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;

/**
 * A user-defined type. Every column and type that uses it holds a copy of the definition, which {@link
 * Schema#withUserType} keeps current. Fields can be appended and renamed, so a field's index never changes.
 */
public record UserType(
        String keyspace, String name, List<String> fieldNames, List<CqlType> fieldTypes, boolean isFrozen)
        implements CompositeType {
    public UserType {
        fieldNames = List.copyOf(fieldNames);
        fieldTypes = List.copyOf(fieldTypes);
        if (fieldNames.size() != fieldTypes.size()) {
            throw new IllegalArgumentException("fieldNames " + fieldNames + " do not match fieldTypes " + fieldTypes);
        }
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static UserType fromDescriptor(TypeDescriptor descriptor) {
        return (UserType) descriptor.toType();
    }

    @Override
    public String getCqlName() {
        return isFrozen ? "frozen<" + Names.formatName(name) + ">" : Names.formatName(name);
    }

    @Override
    public boolean isMultiCell() {
        return !isFrozen;
    }

    @Override
    public UserType toFrozen() {
        return new UserType(keyspace, name, fieldNames, fieldTypes, true);
    }

    public String getQualifiedName() {
        return keyspace + "." + name;
    }

    /** Returns whether {@code type} is a version of this user type, frozen or not. */
    public boolean hasSameName(CqlType type) {
        return type instanceof UserType other && name.equals(other.name) && keyspace.equals(other.keyspace);
    }

    @Override
    public UserType withUserType(UserType newType) {
        if (hasSameName(newType)) {
            return new UserType(keyspace, name, newType.fieldNames, newType.fieldTypes, isFrozen);
        }
        List<CqlType> newFieldTypes =
                fieldTypes.stream().map(type -> type.withUserType(newType)).toList();
        return new UserType(keyspace, name, fieldNames, newFieldTypes, isFrozen);
    }
}
