package io.rangeview.query.parse;

import io.rangeview.schema.Operator;
import java.util.List;

/**
 * One restriction of a {@code WHERE} clause.
 *
 * @param operand an empty tuple for {@code IS NOT NULL}
 */
public record Relation(Kind kind, List<String> columnNames, Operator operator, Expression operand) {
    /** The form of the left side. */
    public enum Kind {
        COLUMN,
        /** {@code (first, second)}. */
        COLUMN_TUPLE,
        /** {@code token(first, second)}. */
        TOKEN
    }
}
