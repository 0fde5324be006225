package io.rangeview.query.term;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.schema.CqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A compiled expression. It is immutable, and each value that it yields is valid for its type. */
public sealed interface Term {
    CqlType type();

    /** Returns the value, null, or {@link QueryOptions#UNSET} for a variable that is not set. */
    byte @Nullable [] evaluate(Scope scope);

    /** Returns the value, or refuses the statement if it is null or not set. {@code subject} names it in the error. */
    default byte[] evaluateRequired(Scope scope, String subject) {
        byte[] value = evaluate(scope);
        if (value == null || QueryOptions.isUnset(value)) {
            throw QueryException.createInvalid(
                    "invalid " + (value == null ? "null" : "unset") + " value for " + subject);
        }
        return value;
    }

    record Constant(CqlType type, byte @Nullable [] value) implements Term {
        @Override
        public byte @Nullable [] evaluate(Scope scope) {
            return value;
        }
    }

    record Variable(CqlType type, int index) implements Term {
        @Override
        public byte @Nullable [] evaluate(Scope scope) {
            return scope.variables().get(index);
        }
    }

    /** The value at {@code index} in the row that was read. */
    record RowValue(CqlType type, int index) implements Term {
        @Override
        public byte @Nullable [] evaluate(Scope scope) {
            return scope.row().get(index);
        }
    }

    /** Yields null if any argument is null. */
    record Call(Function function, List<Term> arguments) implements Term {
        @Override
        public CqlType type() {
            return function.resultType();
        }

        @Override
        public byte @Nullable [] evaluate(Scope scope) {
            List<byte[]> values = new ArrayList<>(arguments.size());
            for (Term argument : arguments) {
                byte[] value = argument.evaluate(scope);
                if (value == null) {
                    return null;
                }
                if (QueryOptions.isUnset(value)) {
                    throw QueryException.createInvalid("invalid unset value for an argument of " + function.name());
                }
                values.add(value);
            }
            return function.applyTo(values, scope.generator());
        }
    }
}
