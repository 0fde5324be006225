package io.rangeview.query.ddl;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.parse.SchemaStatement;
import io.rangeview.query.parse.SchemaStatement.Alteration;
import io.rangeview.query.parse.TableName;
import io.rangeview.query.plan.SchemaLookup;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.query.term.TypeResolver;
import io.rangeview.schema.Column;
import io.rangeview.schema.DroppedColumn;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** One {@code ALTER TABLE}, which changes a base table and its views in one schema version. */
final class TableAlteration {
    /** Column ids are never reused, and a read indexes cells by id. */
    private static final int MAX_COLUMN_ID = 10_000;

    private final TypeResolver types;
    private final List<Table> views;
    private final long nowMillis;
    private Table table;

    private TableAlteration(Schema schema, Table table, long nowMillis) {
        this.nowMillis = nowMillis;
        this.types = TypeResolver.ofKeyspace(SchemaLookup.getKeyspace(schema, table.keyspace()));
        this.views = new ArrayList<>(schema.getViewsOf(table.id()));
        this.table = table;
    }

    static Schema alterTable(Schema schema, SchemaStatement.AlterTable statement, long nowMillis) {
        TableName name = statement.table();
        if (statement.isConditional() && schema.findTable(name.keyspace(), name.name()) == null) {
            return schema;
        }
        Table table = SchemaLookup.getTable(schema, name);
        if (table.isView()) {
            throw createInvalid(name + " is a materialized view; use ALTER MATERIALIZED VIEW");
        }
        return TableChanges.replaceTables(
                schema, new TableAlteration(schema, table, nowMillis).applyChange(statement.alteration()));
    }

    /** Returns the new versions of the table and its views. */
    private List<Table> applyChange(Alteration alteration) {
        switch (alteration) {
            case Alteration.Add add -> add.columns().forEach(column -> addColumn(column, add.isConditional()));
            case Alteration.Drop drop -> drop.columnNames().forEach(name -> dropColumn(name, drop.isConditional()));
            case Alteration.Rename rename ->
                rename.renamings().forEach(renaming -> renameColumn(renaming, rename.isConditional()));
            case Alteration.SetOptions options -> table = TableOptions.applyOptions(table, options.properties());
        }
        List<Table> tables = new ArrayList<>(views);
        tables.add(table);
        return tables;
    }

    private void addColumn(SchemaStatement.ColumnDefinition definition, boolean isConditional) {
        if (isConditional && table.findColumn(definition.name()) != null) {
            return;
        }
        checkUnusedName(definition.name());
        Column column = TableChanges.createColumn(table.nextColumnId(), definition, types);
        ColumnLayout.checkStaticColumn(column, table.clusteringKey());
        ColumnLayout.checkCounterMix(column, table.isCounterTable(), QueryException.Kind.CONFIGURATION);
        if (column.isCounter() && table.droppedColumns().containsKey(column.name())) {
            throw createInvalid("counter " + column.name() + " was dropped, so it cannot be added; use another name");
        }
        QueryLimits.checkLimit("the number of columns", table.getColumns().size() + 1L, QueryLimits.MAX_COLUMN_COUNT);
        QueryLimits.checkLimit("the number of current and dropped columns", column.id() + 1L, MAX_COLUMN_ID);
        checkDroppedType(column);
        table = withColumn(table, column);
        views.replaceAll(view -> addToView(view, column));
    }

    /** A driver keeps encoding the values of a prepared statement as the type that it first learned. */
    private void checkDroppedType(Column column) {
        DroppedColumn droppedColumn = table.droppedColumns().get(column.name());
        if (droppedColumn != null
                && !droppedColumn.typeName().equals(column.type().getCqlName())) {
            throw createInvalid("column " + column.name() + " was dropped with type " + droppedColumn.typeName()
                    + ", so it cannot be added with type " + column.type().getCqlName() + "; use another name");
        }
    }

    private static Table addToView(Table view, Column column) {
        if (!getDefinition(view).includesAllColumns()) {
            return view;
        }
        if (column.isStatic()) {
            throw createInvalid("cannot add static column " + column.name() + ", because view " + view.name()
                    + " selects * and a view cannot select a static column");
        }
        return withColumn(view, column);
    }

    private void dropColumn(String name, boolean isConditional) {
        Column column = table.findColumn(name);
        if (column == null) {
            if (isConditional) {
                return;
            }
            // Migration tools recognize a repeated drop by Cassandra's words "not found".
            throw QueryException.createUndefined(
                    "column " + name + " was not found in table " + table.getQualifiedName());
        }
        if (column.isPrimaryKey()) {
            throw createInvalid("cannot drop primary key column " + name);
        }
        for (Table view : views) {
            if (view.isIndex() && view.getIndex().columnId() == column.id()) {
                throw createInvalid("cannot drop column " + name + " before its index "
                        + view.getIndex().name());
            }
            if (view.findColumn(column.id()) != null
                    || (view.isAggregateView()
                            && view.getAggregates().stream()
                                    .anyMatch(aggregate -> aggregate.argumentId() == column.id()))
                    || getDefinition(view).filters().stream().anyMatch(filter -> filter.columnId() == column.id())) {
                throw createInvalid("cannot drop column " + name + " before view " + view.name() + ", which uses it");
            }
        }
        table = table.withDroppedColumn(column, nowMillis);
    }

    private void renameColumn(SchemaStatement.Renaming renaming, boolean isConditional) {
        String oldName = renaming.oldName();
        String newName = renaming.newName();
        if (isConditional && table.findColumn(oldName) == null) {
            return;
        }
        Column column = getColumn(oldName);
        if (!column.isPrimaryKey()) {
            throw createInvalid("cannot rename column " + oldName + ", which is not in the primary key");
        }
        checkUnusedName(newName);
        checkDroppedType(column.withName(newName));
        for (Table view : views) {
            if (view.findColumn(column.id()) != null && view.findColumn(newName) != null) {
                throw createInvalid("column " + newName + " already exists in view " + view.getQualifiedName());
            }
        }
        table = withRenamedColumn(table, column.id(), newName);
        views.replaceAll(view -> withRenamedColumn(view, column.id(), newName)
                .withView(ViewChanges.renameFilterColumn(getDefinition(view), oldName, newName)));
    }

    private Column getColumn(String name) {
        return new TermCompiler(Schema.EMPTY, table).getColumn(name);
    }

    private void checkUnusedName(String name) {
        if (table.findColumn(name) != null) {
            throw createInvalid("column " + name + " already exists in table " + table.getQualifiedName());
        }
    }

    private static ViewDefinition getDefinition(Table view) {
        return Objects.requireNonNull(view.view());
    }

    private static Table withColumn(Table table, Column column) {
        List<Column> columns = table.getColumns();
        columns.add(column);
        return table.withColumns(columns);
    }

    private static Table withRenamedColumn(Table table, int columnId, String newName) {
        List<Column> columns = table.getColumns();
        columns.replaceAll(column -> column.id() == columnId ? column.withName(newName) : column);
        return table.withColumns(columns);
    }
}
