package io.rangeview.query.parse;

import io.rangeview.schema.Operator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One restriction of a {@code WHERE} clause, or one condition of an {@code IF} clause.
 *
 * @param operand an empty tuple for {@code IS NULL} and {@code IS NOT NULL}
 * @param part the left side if {@code kind} is {@link Kind#COLUMN_PART}, otherwise null
 */
public record Relation(
        Kind kind,
        List<String> columnNames,
        Operator operator,
        Expression operand,
        @Nullable Expression part) {
    /** The form of the left side. */
    public enum Kind {
        COLUMN,
        /** {@code column[key]} or {@code column.field}. */
        COLUMN_PART,
        /** {@code (first, second)}. */
        COLUMN_TUPLE,
        /** {@code token(first, second)}. */
        TOKEN
    }

    public Relation(Kind kind, List<String> columnNames, Operator operator, Expression operand) {
        this(kind, columnNames, operator, operand, null);
    }
}
