package io.rangeview.query.read;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.Term;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Values;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The {@code LIMIT} or {@code PER PARTITION LIMIT} of a {@code SELECT}; {@code term} is null if it has none. */
record RowLimit(@Nullable Term term, String clauseName) {
    static final long NONE = Long.MAX_VALUE;

    static RowLimit compileLimit(@Nullable Expression limit, String clauseName, TermCompiler compiler) {
        String markerName = "[" + clauseName.toLowerCase(Locale.ROOT).replace(' ', '_') + "]";
        return new RowLimit(limit == null ? null : compiler.compileTerm(limit, ScalarType.INT, markerName), clauseName);
    }

    /** Returns a positive row count, which is {@link #NONE} if the limit is absent or not set. */
    long evaluateLimit(Scope scope) {
        byte[] value = term == null ? QueryOptions.UNSET : term.evaluate(scope);
        if (QueryOptions.isUnset(value)) {
            return NONE;
        }
        if (value == null || value.length == 0 || Values.decodeInteger(value) <= 0) {
            throw QueryException.createInvalid(clauseName + " must be a positive number");
        }
        return Values.decodeInteger(value);
    }
}
