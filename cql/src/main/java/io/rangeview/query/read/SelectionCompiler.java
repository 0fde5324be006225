package io.rangeview.query.read;

import static io.rangeview.query.api.QueryException.createInvalid;
import static io.rangeview.query.api.QueryException.createUnsupported;

import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.parse.CqlFormatter;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.term.Term;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.schema.Column;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Values;
import io.rangeview.table.ReadRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Compiles the selectors of a {@code SELECT}. */
final class SelectionCompiler implements TermCompiler.RowSource {
    private static final Term NON_NULL_CONSTANT = new Term.Constant(ScalarType.INT, Values.encodeInt(1));
    private static final int MAX_RESULT_NAME_LENGTH = 1024;

    private final TermCompiler compiler;
    private final boolean hasWriteTimes;
    private final List<ReadRequest.Selector> inputs = new ArrayList<>();
    private final List<Term> outputs = new ArrayList<>();
    private final List<ColumnSpecification> columns = new ArrayList<>();
    private int aggregateCount;

    private SelectionCompiler(TermCompiler compiler, boolean hasWriteTimes) {
        this.compiler = compiler;
        this.hasWriteTimes = hasWriteTimes;
    }

    /** {@code hasWriteTimes} tells whether the table stores the timestamps of its cells. */
    static Selection compileSelectors(
            List<Statement.Selector> selectors, TermCompiler compiler, boolean hasWriteTimes) {
        QueryLimits.checkLimit("the number of selectors", selectors.size(), QueryLimits.MAX_COLUMN_COUNT);
        SelectionCompiler selection = new SelectionCompiler(compiler, hasWriteTimes);
        if (selectors.isEmpty()) {
            compiler.getTable().getColumns().forEach(selection::addColumn);
        } else {
            selectors.forEach(selection::addSelector);
        }
        return selection.buildSelection();
    }

    @Override
    public Term getRowValue(Column column, ReadRequest.Selector.Kind kind) {
        if (kind == ReadRequest.Selector.Kind.TTL || kind == ReadRequest.Selector.Kind.MAX_WRITE_TIME) {
            throw createUnsupported("the functions TTL and MAXWRITETIME");
        }
        boolean isWriteTime = kind == ReadRequest.Selector.Kind.WRITE_TIME;
        if (isWriteTime && !hasWriteTimes) {
            throw createUnsupported("WRITETIME on a view or system table; only base tables store timestamps");
        }
        if (isWriteTime && column.isPrimaryKey()) {
            throw createInvalid("primary key column " + column.name() + " has no WRITETIME");
        }
        ReadRequest.Selector input = new ReadRequest.Selector(column.id(), isWriteTime);
        if (!inputs.contains(input)) {
            inputs.add(input);
        }
        return new Term.RowValue(isWriteTime ? ScalarType.BIGINT : column.type(), inputs.indexOf(input));
    }

    private void addColumn(Column column) {
        outputs.add(getRowValue(column, ReadRequest.Selector.Kind.VALUE));
        columns.add(compiler.createSpecification(column.name(), column.type()));
    }

    private void addSelector(Statement.Selector selector) {
        Expression expression = selector.expression();
        String name = selector.alias() != null ? selector.alias() : getResultName(expression);
        QueryLimits.checkLimit("the length of a selector without an alias", name.length(), MAX_RESULT_NAME_LENGTH);
        TermCompiler rowCompiler = compiler.withRowSource(this);
        if (expression instanceof Expression.FunctionCall call && call.name().equals("count")) {
            if (call.arguments().size() != 1) {
                throw createInvalid(
                        "count takes 1 argument, got " + call.arguments().size());
            }
            aggregateCount++;
            outputs.add(
                    isRowCount(call)
                            ? NON_NULL_CONSTANT
                            : rowCompiler.compileTypedTerm(call.arguments().getFirst(), name));
            columns.add(compiler.createSpecification(name, ScalarType.BIGINT));
        } else {
            outputs.add(rowCompiler.compileTypedTerm(expression, name));
            columns.add(compiler.createSpecification(name, outputs.getLast().type()));
        }
    }

    private Selection buildSelection() {
        boolean isAggregate = aggregateCount > 0;
        if (isAggregate && aggregateCount < outputs.size()) {
            throw createUnsupported("count together with selectors that are not aggregates");
        }
        boolean isPassThrough = !isAggregate && inputs.size() == outputs.size();
        for (int index = 0; index < outputs.size(); index++) {
            isPassThrough &= outputs.get(index) instanceof Term.RowValue value && value.index() == index;
        }
        return new Selection(List.copyOf(columns), List.copyOf(inputs), outputs, isAggregate, isPassThrough);
    }

    private static boolean isRowCount(Expression.FunctionCall call) {
        List<Expression> arguments = call.arguments();
        if (!call.name().equals("count") || arguments.size() != 1) {
            return false;
        }
        return arguments.getFirst() instanceof Expression.Wildcard
                || (arguments.getFirst() instanceof Expression.Literal literal
                        && literal.kind() != Expression.LiteralKind.NULL);
    }

    /** Returns the name that Cassandra gives the result column. */
    private static String getResultName(Expression expression) {
        return switch (expression) {
            case Expression.ColumnName column -> column.name();
            case Expression.FunctionCall call when isRowCount(call) -> "count";
            case Expression.FunctionCall call -> {
                String prefix = (call.name().equals("writetime") ? "" : "system.") + call.name() + "(";
                yield call.arguments().stream()
                        .map(SelectionCompiler::getResultName)
                        .collect(Collectors.joining(", ", prefix, ")"));
            }
            default -> CqlFormatter.formatExpression(expression);
        };
    }
}
