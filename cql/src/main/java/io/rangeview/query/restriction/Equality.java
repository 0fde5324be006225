package io.rangeview.query.restriction;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Relation;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.Term;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.Operator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * An {@code =} or {@code IN} restriction on one column, or on several consecutive clustering columns.
 *
 * @param tuples the alternatives, each with one term for each column; empty if there is a {@code listVariable}
 * @param listVariable the marker of {@code IN ?}
 */
public record Equality(
        List<Column> columns,
        List<List<Term>> tuples,
        @Nullable Term listVariable) {
    /** Compiles a relation whose operator is {@code =} or {@code IN} and whose left side is {@code columns}. */
    public static Equality compileRelation(Relation relation, List<Column> columns, TermCompiler compiler) {
        Expression operand = relation.operand();
        if (relation.operator() == Operator.EQUAL) {
            return new Equality(columns, List.of(KeyTerms.compileTuple(relation, operand, columns, compiler)), null);
        }
        Column firstColumn = columns.getFirst();
        if (operand instanceof Expression.Tuple list) {
            QueryLimits.checkLimit("the size of an IN list", list.elements().size(), QueryLimits.MAX_KEY_COMBINATIONS);
            List<List<Term>> tuples = new ArrayList<>();
            for (Expression element : list.elements()) {
                tuples.add(KeyTerms.compileTuple(relation, element, columns, compiler));
            }
            return new Equality(columns, tuples, null);
        }
        if (!(operand instanceof Expression.Marker)) {
            throw QueryException.createInvalid("IN on " + firstColumn.name() + " needs (values) or a bind marker");
        }
        if (relation.kind() == Relation.Kind.COLUMN_TUPLE) {
            throw KeyTerms.createTupleMarkerError();
        }
        CollectionType listType = CollectionType.ofList(firstColumn.type());
        return new Equality(
                columns, List.of(), compiler.compileTerm(operand, listType, "in(" + firstColumn.name() + ")"));
    }

    /** Returns whether there is exactly one alternative, whatever is bound. */
    boolean isSingleValued() {
        return tuples.size() == 1;
    }

    /** Returns the distinct alternatives in ascending order. */
    public List<List<byte[]>> evaluateTuples(Scope scope) {
        Set<List<byte[]>> values = new TreeSet<>(this::compareTuples);
        for (List<Term> tuple : tuples) {
            values.add(KeyTerms.evaluateTuple(tuple, columns, scope));
        }
        if (listVariable != null) {
            Column column = columns.getFirst();
            byte[] list = listVariable.evaluateRequired(scope, "IN on " + column.name());
            List<byte[]> elements = ((CollectionType) listVariable.type()).decodeElements(list);
            QueryLimits.checkLimit("the size of an IN list", elements.size(), QueryLimits.MAX_KEY_COMBINATIONS);
            for (byte[] element : elements) {
                values.add(List.of(KeyTerms.checkLength(element, column)));
            }
        }
        return new ArrayList<>(values);
    }

    private int compareTuples(List<byte[]> left, List<byte[]> right) {
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            int order = column.type().compare(left.get(index), right.get(index));
            if (order == 0 && column.kind() == ColumnKind.PARTITION_KEY) {
                // Partitions are identified by bytes: the decimals 1.0 and 1.00 have different tokens.
                order = Arrays.compareUnsigned(left.get(index), right.get(index));
            }
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }
}
