package io.rangeview.query.restriction;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Relation;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.Term;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.schema.Column;
import java.util.ArrayList;
import java.util.List;

/** Compiles and evaluates the values of key columns, which are never null, unset or too long. */
public final class KeyTerms {
    private KeyTerms() {}

    /** Returns {@code value} if it fits in a key. */
    public static byte[] checkLength(byte[] value, Column column) {
        if (value.length > QueryLimits.MAX_KEY_BYTES) {
            throw QueryException.createInvalid("the value of key column " + column.name() + " has " + value.length
                    + " bytes, above the limit of " + QueryLimits.MAX_KEY_BYTES);
        }
        return value;
    }

    /** Compiles {@code operand}, one operand of {@code relation}, into one term for each of {@code columns}. */
    static List<Term> compileTuple(Relation relation, Expression operand, List<Column> columns, TermCompiler compiler) {
        List<Expression> elements = List.of(operand);
        if (relation.kind() == Relation.Kind.COLUMN_TUPLE) {
            if (operand instanceof Expression.Marker) {
                throw createTupleMarkerError();
            }
            if (!(operand instanceof Expression.Tuple tuple) || tuple.elements().size() != columns.size()) {
                throw QueryException.createInvalid(
                        "expected " + columns.size() + " values in parentheses for " + relation.columnNames());
            }
            elements = tuple.elements();
        }
        List<Term> terms = new ArrayList<>(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            terms.add(compiler.compileTerm(elements.get(index), column.type(), column.name()));
        }
        return terms;
    }

    static List<byte[]> evaluateTuple(List<Term> terms, List<Column> columns, Scope scope) {
        List<byte[]> values = new ArrayList<>(terms.size());
        appendValues(terms, columns, scope, values);
        return values;
    }

    static void appendValues(List<Term> terms, List<Column> columns, Scope scope, List<byte[]> values) {
        for (int index = 0; index < terms.size(); index++) {
            Column column = columns.get(index);
            values.add(checkLength(terms.get(index).evaluateRequired(scope, column.name()), column));
        }
    }

    static QueryException createTupleMarkerError() {
        return QueryException.createUnsupported("a bind marker for a tuple; use one for each column, as in (?, ?)");
    }
}
