package io.rangeview.query.restriction;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Relation;
import io.rangeview.query.term.Function;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.Term;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.schema.Column;
import io.rangeview.schema.TupleType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
                return compileTupleMarker(operand, columns, compiler);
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
            values.add(checkValue(terms.get(index).evaluate(scope), column));
        }
    }

    static List<byte[]> checkValues(List<byte @Nullable []> values, List<Column> columns) {
        List<byte[]> checkedValues = new ArrayList<>(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            checkedValues.add(checkValue(values.get(index), columns.get(index)));
        }
        return checkedValues;
    }

    static TupleType createTupleType(List<Column> columns) {
        return new TupleType(columns.stream().map(Column::type).toList());
    }

    /** The operand of a filter is checked like a key, apart from its length. */
    private static byte[] checkValue(byte @Nullable [] value, Column column) {
        if (value == null || QueryOptions.isUnset(value)) {
            throw QueryException.createInvalid(
                    "invalid " + (value == null ? "null" : "unset") + " value for " + column.name());
        }
        if (!column.canStoreValue(value)) {
            throw QueryException.createInvalid("clustering column " + column.name()
                    + " cannot take a zero-length value, because release 0.1.0 created its table or view");
        }
        return column.isPrimaryKey() ? checkLength(value, column) : value;
    }

    /** Returns the fields of one marker that holds a value for each of {@code columns}. */
    private static List<Term> compileTupleMarker(Expression marker, List<Column> columns, TermCompiler compiler) {
        TupleType type = createTupleType(columns);
        String name = columns.stream().map(Column::name).collect(Collectors.joining(",", "(", ")"));
        List<Term> tuple = List.of(compiler.compileTerm(marker, type, name));
        return IntStream.range(0, columns.size())
                .mapToObj(index -> Function.createCall(
                        name,
                        tuple,
                        columns.get(index).type(),
                        (arguments, _) ->
                                type.decodeFields(arguments.getFirst()).get(index)))
                .toList();
    }
}
