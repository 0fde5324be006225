package io.rangeview.query.restriction;

import io.rangeview.query.api.QueryException;
import io.rangeview.schema.Column;
import io.rangeview.schema.Operator;
import org.jspecify.annotations.Nullable;

/**
 * An optional lower and upper bound, in the ascending order of the values.
 *
 * @param nonNullColumn the first column of the bounds or that of {@code IS NOT NULL}, if it is nullable. Its nulls are outside the slice
 */
record Slice(
        @Nullable Bound lowerBound,
        @Nullable Bound upperBound,
        @Nullable Column nonNullColumn) {
    static final Slice UNBOUNDED = new Slice(null, null, null);

    Slice withoutNulls(Column column) {
        return column.isNullableKey() ? new Slice(lowerBound, upperBound, column) : this;
    }

    boolean isBounded() {
        return lowerBound != null || upperBound != null;
    }

    boolean hasOnlySingleColumnBounds() {
        return (lowerBound == null || lowerBound.columns().size() == 1)
                && (upperBound == null || upperBound.columns().size() == 1);
    }

    /** Adds {@code bound} at the end that {@code operator} limits, or at both ends for {@code =}. */
    Slice withBound(Operator operator, Bound bound, String subject) {
        boolean setsLowerBound = !operator.isUpperBound();
        boolean setsUpperBound = !operator.isLowerBound();
        if ((setsLowerBound && lowerBound != null) || (setsUpperBound && upperBound != null)) {
            throw createRepeatedBoundError(subject);
        }
        return new Slice(setsLowerBound ? bound : lowerBound, setsUpperBound ? bound : upperBound, nonNullColumn);
    }

    static QueryException createRepeatedBoundError(String subject) {
        return QueryException.createInvalid(subject + " has more than one lower or upper bound");
    }
}
