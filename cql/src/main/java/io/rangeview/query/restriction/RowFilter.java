package io.rangeview.query.restriction;

import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Relation;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.Term;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnFilter;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.Operator;
import io.rangeview.schema.RowKeys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * A restriction that is tested on each row that was read. A null value satisfies only {@code IS NULL}, but in a slice's later columns it sorts first.
 *
 * @param values the left side: one term, or one for each column of a multi-column restriction
 * @param alternatives the right side
 */
public record RowFilter(List<Term> values, Operator operator, Equality alternatives) {
    private static final int OPERAND_OVERHEAD_BYTES = 64;

    /** {@code rowCompiler} reads columns, and {@code compiler} does not. */
    static RowFilter compileRelation(Relation relation, TermCompiler compiler, TermCompiler rowCompiler) {
        Operator operator = relation.operator();
        Expression part = relation.part();
        List<Term> values = new ArrayList<>();
        List<Column> operandColumns = new ArrayList<>();
        for (String name : relation.columnNames()) {
            Term value = rowCompiler.compileTypedTerm(part == null ? new Expression.ColumnName(name) : part, name);
            CqlType operandType = FilterTypes.getOperandType("column " + name, value.type(), operator);
            values.add(value);
            operandColumns.add(new Column(0, getOperandName(relation, name), operandType, ColumnKind.REGULAR, false));
        }
        return new RowFilter(values, operator, Equality.compileRelation(relation, operandColumns, compiler));
    }

    /**
     * Evaluates the right sides with the variables of {@code scope}, and returns a test of all {@code filters}.
     *
     * @param memoryCounter gets the estimated bytes of each operand that the test retains
     */
    public static Predicate<Scope> bindFilters(List<RowFilter> filters, Scope scope, LongConsumer memoryCounter) {
        List<Predicate<Scope>> tests = filters.stream()
                .map(filter -> filter.bindOperands(scope, memoryCounter))
                .toList();
        return row -> {
            for (Predicate<Scope> test : tests) {
                if (!test.test(row)) {
                    return false;
                }
            }
            return true;
        };
    }

    /** Returns the name that Cassandra gives a {@code ?} marker. */
    private static String getOperandName(Relation relation, String columnName) {
        if (relation.operator() == Operator.CONTAINS_KEY) {
            return "key(" + columnName + ")";
        }
        boolean isElement = relation.operator() == Operator.CONTAINS || relation.part() != null;
        return isElement ? "value(" + columnName + ")" : columnName;
    }

    private Predicate<Scope> bindOperands(Scope scope, LongConsumer memoryCounter) {
        List<List<byte[]>> operands = alternatives.evaluateTuples(scope);
        operands.forEach(
                tuple -> tuple.forEach(value -> memoryCounter.accept((long) OPERAND_OVERHEAD_BYTES + value.length)));
        if (operator.isNullTest() || operator == Operator.CONTAINS || operator == Operator.CONTAINS_KEY) {
            ColumnFilter filter = new ColumnFilter(
                    0,
                    values.getFirst().type(),
                    operator,
                    operands.stream().map(List::getFirst).toList());
            return row -> filter.matches(values.getFirst().evaluate(row));
        }
        return row -> {
            List<byte[]> tuple = new ArrayList<>(values.size());
            for (Term term : values) {
                byte[] value = term.evaluate(row);
                if (value == null && (tuple.isEmpty() || !operator.isSlice())) {
                    return false;
                }
                tuple.add(value == null ? RowKeys.getNullValue() : value);
            }
            return matchesTuple(tuple, operands);
        };
    }

    private boolean matchesTuple(List<byte[]> tuple, List<List<byte[]>> sortedOperands) {
        if (!operator.isSlice()) {
            boolean isOperand = Collections.binarySearch(sortedOperands, tuple, alternatives::compareTuples) >= 0;
            return isOperand == operator.isInclusive();
        }
        int order = alternatives.compareTuples(tuple, sortedOperands.getFirst());
        return order == 0 ? operator.isInclusive() : (order > 0) == operator.isLowerBound();
    }
}
