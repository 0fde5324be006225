package io.rangeview.schema;

import java.util.Locale;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate column of a view.
 *
 * @param argumentId the id of a column of the base table, or {@link #ALL_ROWS}
 */
public record ViewAggregate(Kind kind, int argumentId) {
    /** The argument of {@code count(*)}. */
    public static final int ALL_ROWS = -1;

    /** The view's column id of its first aggregate, which the others follow. No column of a base table reaches it. */
    public static final int FIRST_COLUMN_ID = 1 << 14;

    /** The aggregate function. */
    public enum Kind {
        COUNT,
        SUM;

        public String getCqlName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Returns the type of a sum of {@code type}, or null if that has no exact sum. */
    public static @Nullable ScalarType findSumType(CqlType type) {
        if (!(type instanceof ScalarType scalarType)) {
            return null;
        }
        return switch (scalarType) {
            case TINYINT, SMALLINT, INT -> ScalarType.BIGINT;
            case BIGINT, VARINT -> ScalarType.VARINT;
            case DECIMAL -> ScalarType.DECIMAL;
            default -> null;
        };
    }

    public static boolean isAggregateColumn(int viewColumnId) {
        return viewColumnId >= FIRST_COLUMN_ID;
    }

    ViewAggregate withArgumentId(IntUnaryOperator idMapper) {
        return argumentId == ALL_ROWS ? this : new ViewAggregate(kind, idMapper.applyAsInt(argumentId));
    }
}
