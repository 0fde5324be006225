package io.rangeview.query.write;

import io.rangeview.query.term.Term;
import io.rangeview.request.ElementUpdate;
import io.rangeview.schema.Column;
import org.jspecify.annotations.Nullable;

/**
 * One assignment or deletion in a statement.
 *
 * @param kind null if {@code value} replaces the column's whole value
 * @param key null unless {@code kind} is {@code SET}
 */
record CellUpdate(
        Column column,
        ElementUpdate.@Nullable Kind kind,
        @Nullable Term key,
        Term value,
        boolean isInViewKey) {}
