package io.rangeview.query.restriction;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.schema.CollectionType;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.Operator;

/** The rules on which operators can filter a value of a type, in a query and in a view alike. */
public final class FilterTypes {
    private FilterTypes() {}

    /** Returns the type of the operands of {@code operator} on a value of {@code type}, which {@code subject} names. */
    public static CqlType getOperandType(String subject, CqlType type, Operator operator) {
        String description = subject + " has type " + type.getCqlName();
        if (operator == Operator.CONTAINS) {
            if (type instanceof CollectionType collection) {
                return collection.getValueType();
            }
            throw createInvalid("CONTAINS needs a collection, but " + description);
        }
        if (operator == Operator.CONTAINS_KEY) {
            if (type instanceof CollectionType collection && collection.kind() == CollectionType.Kind.MAP) {
                return collection.getKeyType();
            }
            throw createInvalid("CONTAINS KEY needs a map, but " + description);
        }
        if (type.isMultiCell() && !operator.isNullTest()) {
            throw createInvalid(operator.getSymbol() + " needs a frozen value, but " + description);
        }
        if (operator.isSlice() && !type.isOrdered()) {
            throw createInvalid(description + ", and a duration has no order");
        }
        return type;
    }
}
