package io.rangeview.query.ddl;

import static io.rangeview.query.api.QueryException.createInvalid;
import static io.rangeview.schema.Names.formatName;

import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.SchemaStatement;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewAggregate;
import io.rangeview.schema.ViewDefinition;
import io.rangeview.table.aggregate.AggregateLimits;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The aggregates of a {@code CREATE MATERIALIZED VIEW} with {@code GROUP BY}.
 *
 * @param columns the view's column for each aggregate
 */
public record ViewAggregates(List<ViewAggregate> aggregates, List<Column> columns) {
    static ViewAggregates compileAggregates(SchemaStatement.CreateView statement, TermCompiler compiler) {
        checkGroupColumns(statement, compiler);
        QueryLimits.checkLimit(
                "the number of aggregates of a view",
                statement.aggregates().size(),
                AggregateLimits.MAX_AGGREGATE_COUNT);
        List<ViewAggregate> aggregates = new ArrayList<>();
        List<Column> columns = new ArrayList<>();
        for (Statement.Selector selector : statement.aggregates()) {
            ViewAggregate aggregate = compileAggregate((Expression.FunctionCall) selector.expression(), compiler);
            if (selector.alias() == null) {
                throw createInvalid("an aggregate of a materialized view needs a column name, as in "
                        + formatCall(aggregate, compiler.getTable()) + " AS total");
            }
            int columnId = ViewAggregate.FIRST_COLUMN_ID + aggregates.size();
            CqlType type = getResultType(aggregate, compiler.getTable());
            columns.add(new Column(columnId, selector.alias(), type, ColumnKind.REGULAR, false));
            aggregates.add(aggregate);
        }
        return new ViewAggregates(aggregates, columns);
    }

    /** Returns the CQL text of each aggregate of {@code view} by the name of its column, in the order of its definition. */
    public static Map<String, String> formatAggregates(Table view, Table baseTable) {
        Map<String, String> callsByName = new LinkedHashMap<>();
        int columnId = ViewAggregate.FIRST_COLUMN_ID;
        for (ViewAggregate aggregate : view.getAggregates()) {
            callsByName.put(
                    Objects.requireNonNull(view.findColumn(columnId++)).name(), formatCall(aggregate, baseTable));
        }
        return callsByName;
    }

    /** A group's rows would have to be merged across buckets, and it stores no large cell. */
    static void checkOptions(ViewDefinition definition) {
        if (definition.bucketCount() > 1) {
            throw createInvalid("a view with GROUP BY cannot have " + TableOptions.BUCKETS);
        }
        if (definition.referencesLargeCells()) {
            throw createInvalid("a view with GROUP BY stores no large cells, so it cannot have "
                    + TableOptions.LARGE_CELLS + " = 'reference'");
        }
    }

    private static void checkGroupColumns(SchemaStatement.CreateView statement, TermCompiler compiler) {
        if (statement.groupBy().isEmpty()) {
            throw createInvalid(
                    "a materialized view with aggregates needs GROUP BY, with the columns of its PRIMARY KEY");
        }
        statement.groupBy().forEach(compiler::getColumn);
        List<String> keyNames = new ArrayList<>(statement.primaryKey().partitionKey());
        keyNames.addAll(statement.primaryKey().clusteringKey());
        Set<String> groupNames = new HashSet<>(statement.groupBy());
        if (groupNames.size() < statement.groupBy().size() || !groupNames.equals(new HashSet<>(keyNames))) {
            throw createInvalid("GROUP BY must list each column of the view's PRIMARY KEY " + keyNames + " once, got "
                    + statement.groupBy());
        }
        if (statement.columnNames().isEmpty() && statement.aggregates().isEmpty()) {
            throw createInvalid("a view with GROUP BY cannot select *; select its key columns and aggregates");
        }
        for (String name : statement.columnNames()) {
            if (!groupNames.contains(compiler.getColumn(name).name())) {
                throw createInvalid("column " + name + " must be in GROUP BY or in an aggregate");
            }
        }
    }

    private static ViewAggregate compileAggregate(Expression.FunctionCall call, TermCompiler compiler) {
        ViewAggregate.Kind kind = switch (call.name()) {
            case "count" -> ViewAggregate.Kind.COUNT;
            case "sum" -> ViewAggregate.Kind.SUM;
            case "avg" -> throw createInvalid("a materialized view has no avg; select sum and count, and divide them");
            case "min", "max" ->
                throw createInvalid(
                        "a materialized view has no " + call.name()
                                + "; make the column a clustering column of a view without GROUP BY, and read that with LIMIT 1");
            default ->
                throw createInvalid("the only functions in a materialized view are count and sum, got " + call.name());
        };
        Expression argument = call.arguments().size() == 1 ? call.arguments().getFirst() : null;
        if (kind == ViewAggregate.Kind.COUNT
                && (argument instanceof Expression.Wildcard
                        || new Expression.Literal(Expression.LiteralKind.INTEGER, "1").equals(argument))) {
            return new ViewAggregate(kind, ViewAggregate.ALL_ROWS);
        }
        if (!(argument instanceof Expression.ColumnName name)) {
            throw createInvalid(call.name() + " in a materialized view takes one column, without an expression");
        }
        Column column = compiler.getColumn(name.name());
        ViewChanges.checkNotStatic(column);
        return new ViewAggregate(kind, column.id());
    }

    private static CqlType getResultType(ViewAggregate aggregate, Table baseTable) {
        if (aggregate.kind() == ViewAggregate.Kind.COUNT) {
            return ScalarType.BIGINT;
        }
        Column column = Objects.requireNonNull(baseTable.findColumn(aggregate.argumentId()));
        ScalarType type = ViewAggregate.findSumType(column.type());
        if (type == null) {
            boolean isFloatingPoint = column.type() == ScalarType.FLOAT || column.type() == ScalarType.DOUBLE;
            throw createInvalid("a materialized view cannot sum column " + column.name() + " of type "
                    + column.type().getCqlName()
                    + (isFloatingPoint
                            ? ", because a floating-point sum depends on the order of the writes; use an integer type or decimal"
                            : ", which is not an integer type or decimal"));
        }
        return type;
    }

    private static String formatCall(ViewAggregate aggregate, Table baseTable) {
        Column column = baseTable.findColumn(aggregate.argumentId());
        return aggregate.kind().getCqlName() + "(" + (column == null ? "*" : formatName(column.name())) + ")";
    }
}
