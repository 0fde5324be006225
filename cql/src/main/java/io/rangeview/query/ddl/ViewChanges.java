package io.rangeview.query.ddl;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.parse.CqlFormatter;
import io.rangeview.query.parse.Property;
import io.rangeview.query.parse.Relation;
import io.rangeview.query.parse.SchemaStatement;
import io.rangeview.query.parse.TableName;
import io.rangeview.query.plan.SchemaLookup;
import io.rangeview.query.restriction.ViewFilterCompiler;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnFilter;
import io.rangeview.schema.Operator;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** {@code CREATE MATERIALIZED VIEW} and {@code ALTER MATERIALIZED VIEW}. */
final class ViewChanges {
    /** Every base write evaluates the filters. */
    private static final int MAX_WHERE_CLAUSE_LENGTH = 8192;

    private ViewChanges() {}

    static Schema createView(Schema schema, SchemaStatement.CreateView statement) {
        if (!SchemaNames.checkNewTableName(schema, statement.table(), statement.isConditional())) {
            return schema;
        }
        Table baseTable = getBaseTable(schema, statement);
        TermCompiler compiler = new TermCompiler(schema, baseTable);
        List<ColumnFilter> filters = statement.relations().stream()
                .map(relation -> compileFilter(relation, compiler))
                .toList();

        List<Property> properties = statement.options().properties();
        boolean isAggregateView =
                !statement.aggregates().isEmpty() || !statement.groupBy().isEmpty();
        ViewDefinition definition = new ViewDefinition(
                baseTable.id(),
                filters,
                formatWhereClause(statement.relations()),
                !isAggregateView && statement.columnNames().isEmpty(),
                TableOptions.DEFAULT_MAX_STALENESS_MILLIS,
                TableOptions.parseBucketCount(properties),
                TableOptions.parseLargeCells(properties));
        List<Column> columns = new ArrayList<>(
                definition.includesAllColumns() ? baseTable.getColumns() : getSelectedColumns(statement, compiler));
        if (isAggregateView) {
            ViewAggregates aggregates = ViewAggregates.compileAggregates(statement, compiler);
            ViewAggregates.checkOptions(definition);
            definition = definition.withAggregates(aggregates.aggregates());
            columns.addAll(aggregates.columns());
        }
        columns.forEach(ViewChanges::checkNotStatic);
        ColumnLayout layout = ColumnLayout.arrangeColumns(
                columns, statement.primaryKey(), statement.options().clusteringOrder());
        Table view = layout.withNullableColumns(column -> isNullable(column, baseTable, filters))
                .createTable(schema.nextTableId(), statement.table(), definition.withPartitionSelection(baseTable));
        checkPrimaryKey(view, baseTable, filters);
        return schema.withTable(TableOptions.applyOptions(view, properties));
    }

    static Schema alterView(Schema schema, SchemaStatement.AlterView statement) {
        TableName name = statement.table();
        if (statement.isConditional() && schema.findTable(name.keyspace(), name.name()) == null) {
            return schema;
        }
        return TableChanges.replaceTables(
                schema, List.of(TableOptions.applyOptions(getView(schema, name), statement.properties())));
    }

    static Table getView(Schema schema, TableName name) {
        Table view = SchemaLookup.getTable(schema, name);
        if (!view.isView()) {
            throw createInvalid(name + " is a base table, not a materialized view");
        }
        return view;
    }

    /** Returns {@code view} with the column {@code oldName} renamed in its {@code WHERE} clause. */
    static ViewDefinition renameFilterColumn(ViewDefinition view, String oldName, String newName) {
        if (view.filters().isEmpty()) {
            return view;
        }
        List<Relation> relations = ViewFilterText.parseRelations(view);
        relations.replaceAll(relation -> {
            List<String> names = new ArrayList<>(relation.columnNames());
            Collections.replaceAll(names, oldName, newName);
            return new Relation(relation.kind(), names, relation.operator(), relation.operand());
        });
        return view.withFilters(view.filters(), formatWhereClause(relations));
    }

    private static String formatWhereClause(List<Relation> relations) {
        String whereClause = CqlFormatter.formatRelations(relations);
        QueryLimits.checkLimit("the length of a view's WHERE clause", whereClause.length(), MAX_WHERE_CLAUSE_LENGTH);
        return whereClause;
    }

    /** A change to a static column would change the view rows of a whole partition. */
    static void checkNotStatic(Column column) {
        if (column.isStatic()) {
            throw createInvalid("a view cannot select or filter static column " + column.name());
        }
    }

    private static Table getBaseTable(Schema schema, SchemaStatement.CreateView statement) {
        if (!statement.baseTable().keyspace().equals(statement.keyspace())) {
            throw createInvalid("view " + statement.table() + " must be in the keyspace of " + statement.baseTable());
        }
        Table baseTable = SchemaLookup.getTable(schema, statement.baseTable());
        if (baseTable.isCounterTable()) {
            throw createInvalid("a materialized view cannot select from the counter table " + statement.baseTable());
        }
        if (baseTable.isView()) {
            throw createInvalid("a materialized view cannot select from the view " + statement.baseTable());
        }
        checkViewCount(schema, baseTable);
        return baseTable;
    }

    /** Requires that {@code baseTable} can have one more view or index. */
    static void checkViewCount(Schema schema, Table baseTable) {
        int viewCount = schema.getViewsOf(baseTable.id()).size() + 1;
        QueryLimits.checkLimit(
                "the number of views of a table, including its indexes,", viewCount, QueryLimits.MAX_VIEWS_PER_TABLE);
    }

    /** The view's key columns are selected implicitly. */
    private static List<Column> getSelectedColumns(SchemaStatement.CreateView statement, TermCompiler compiler) {

        Set<String> names = new LinkedHashSet<>(statement.columnNames());
        names.addAll(statement.primaryKey().partitionKey());
        names.addAll(statement.primaryKey().clusteringKey());
        return names.stream().map(compiler::getColumn).toList();
    }

    /** Returns whether a row of the view can lack a value in the clustering column {@code column}. */
    private static boolean isNullable(Column column, Table baseTable, List<ColumnFilter> filters) {
        return baseTable.getPrimaryKey().stream().noneMatch(key -> key.id() == column.id())
                && filters.stream().noneMatch(filter -> filter.columnId() == column.id());
    }

    private static void checkPrimaryKey(Table view, Table baseTable, List<ColumnFilter> filters) {
        List<Integer> baseKeyIds =
                baseTable.getPrimaryKey().stream().map(Column::id).toList();
        for (Column baseColumn : baseTable.getPrimaryKey()) {
            Column viewColumn = view.findColumn(baseColumn.id());
            if (!view.isAggregateView() && (viewColumn == null || !viewColumn.isPrimaryKey())) {
                throw createInvalid("the view's PRIMARY KEY must include base key column " + baseColumn.name());
            }
        }
        for (Column column : view.getPrimaryKey()) {
            List<Operator> operators = filters.stream()
                    .filter(filter -> filter.columnId() == column.id())
                    .map(ColumnFilter::operator)
                    .toList();
            if (operators.contains(Operator.IS_NULL)) {
                throw createInvalid(
                        "view key column " + column.name()
                                + " is never null if it has a filter, so it cannot have IS NULL. A clustering column without any filter can be null");
            }
            if (operators.isEmpty() && !baseKeyIds.contains(column.id()) && !column.isNullableKey()) {
                throw createInvalid(
                        "the view's partition key column " + column.name() + " must be restricted, as by IS NOT NULL");
            }
        }
    }

    private static ColumnFilter compileFilter(Relation relation, TermCompiler compiler) {
        relation.columnNames().forEach(name -> checkNotStatic(compiler.getColumn(name)));
        return ViewFilterCompiler.compileFilter(relation, compiler);
    }
}
