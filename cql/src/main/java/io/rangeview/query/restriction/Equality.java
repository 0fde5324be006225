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
import io.rangeview.schema.TupleType;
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
 * @param isListOfTuples whether {@code listVariable} holds tuples, as in {@code (a, b) IN ?}
 */
public record Equality(
        List<Column> columns,
        List<List<Term>> tuples,
        @Nullable Term listVariable,
        boolean isListOfTuples) {
    /** Compiles a relation whose left side is {@code columns}. A null test has no alternative. */
    public static Equality compileRelation(Relation relation, List<Column> columns, TermCompiler compiler) {
        Expression operand = relation.operand();
        if (relation.operator().isNullTest()) {
            return new Equality(columns, List.of(), null, false);
        }
        if (!relation.operator().takesList()) {
            return new Equality(
                    columns, List.of(KeyTerms.compileTuple(relation, operand, columns, compiler)), null, false);
        }
        Column firstColumn = columns.getFirst();
        if (operand instanceof Expression.Tuple list) {
            QueryLimits.checkLimit("the size of an IN list", list.elements().size(), QueryLimits.MAX_KEY_COMBINATIONS);
            List<List<Term>> tuples = new ArrayList<>();
            for (Expression element : list.elements()) {
                tuples.add(KeyTerms.compileTuple(relation, element, columns, compiler));
            }
            return new Equality(columns, tuples, null, false);
        }
        if (!(operand instanceof Expression.Marker)) {
            throw QueryException.createInvalid("IN on " + firstColumn.name() + " needs (values) or a bind marker");
        }
        boolean isMultiColumn = relation.kind() == Relation.Kind.COLUMN_TUPLE;
        CollectionType listType =
                CollectionType.ofList(isMultiColumn ? KeyTerms.createTupleType(columns) : firstColumn.type());
        String name =
                "in(" + String.join(",", columns.stream().map(Column::name).toList()) + ")";
        return new Equality(columns, List.of(), compiler.compileTerm(operand, listType, name), isMultiColumn);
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
            CollectionType listType = (CollectionType) listVariable.type();
            List<byte[]> elements = listType.decodeElements(list);
            QueryLimits.checkLimit("the size of an IN list", elements.size(), QueryLimits.MAX_KEY_COMBINATIONS);
            for (byte[] element : elements) {
                List<byte @Nullable []> fields =
                        isListOfTuples ? ((TupleType) listType.getValueType()).decodeFields(element) : List.of(element);
                values.add(KeyTerms.checkValues(fields, columns));
            }
        }
        return new ArrayList<>(values);
    }

    int compareTuples(List<byte[]> left, List<byte[]> right) {
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            int order = column.compareValues(left.get(index), right.get(index));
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
