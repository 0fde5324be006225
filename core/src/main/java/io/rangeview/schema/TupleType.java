package io.rangeview.schema;

import java.util.List;
import java.util.stream.Collectors;

/** A fixed number of unnamed fields. A tuple and the types in it are always frozen. */
public record TupleType(List<CqlType> fieldTypes) implements CompositeType {
    public TupleType {
        fieldTypes = fieldTypes.stream().map(CqlType::toFrozen).toList();
    }

    @Override
    public String getCqlName() {
        return fieldTypes.stream().map(CqlType::getCqlName).collect(Collectors.joining(", ", "frozen<tuple<", ">>"));
    }

    @Override
    public TupleType withUserType(UserType newType) {
        return new TupleType(
                fieldTypes.stream().map(type -> type.withUserType(newType)).toList());
    }
}
