package io.rangeview.query.ddl;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.parse.SchemaStatement;
import io.rangeview.query.parse.TableName;
import io.rangeview.query.plan.SchemaLookup;
import io.rangeview.query.term.TypeResolver;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewDefinition;
import java.util.ArrayList;
import java.util.List;

/** {@code CREATE TABLE}, {@code TRUNCATE}, and {@code DROP} of a table or view. */
final class TableChanges {
    private TableChanges() {}

    static Schema createTable(Schema schema, SchemaStatement.CreateTable statement) {
        if (!SchemaNames.checkNewTableName(schema, statement.table(), statement.isConditional())) {
            return schema;
        }
        TypeResolver types = TypeResolver.ofKeyspace(SchemaLookup.getKeyspace(schema, statement.keyspace()));
        List<Column> columns = new ArrayList<>();
        for (SchemaStatement.ColumnDefinition definition : statement.columns()) {
            columns.add(createColumn(columns.size(), definition, types));
        }
        ColumnLayout layout = ColumnLayout.arrangeColumns(
                columns, statement.primaryKey(), statement.options().clusteringOrder());
        Table table = layout.createTable(schema.nextTableId(), statement.table(), null);
        return schema.withTable(
                TableOptions.applyOptions(table, statement.options().properties()));
    }

    static Column createColumn(int id, SchemaStatement.ColumnDefinition definition, TypeResolver types) {
        ColumnKind kind = definition.isStatic() ? ColumnKind.STATIC : ColumnKind.REGULAR;
        return new Column(id, definition.name(), types.resolveColumnType(definition.type()), kind, false);
    }

    /** Returns the next version of {@code schema}, in which {@code newTables} replace the tables with their ids. */
    static Schema replaceTables(Schema schema, List<Table> newTables) {
        List<Table> tables = new ArrayList<>(schema.tables());
        for (Table newTable : newTables) {
            tables.replaceAll(table -> table.id() == newTable.id() ? newTable : table);
        }
        return tables.equals(schema.tables()) ? schema : schema.withTables(tables);
    }

    static Schema dropTable(Schema schema, SchemaStatement.DropTable statement) {
        TableName name = statement.table();
        if (statement.isConditional() && schema.findTable(name.keyspace(), name.name()) == null) {
            return schema;
        }
        Table table = SchemaLookup.getTable(schema, name);
        if (table.isView() != statement.isView()) {
            throw createInvalid(
                    table.isView()
                            ? name + " is a materialized view; use DROP MATERIALIZED VIEW"
                            : name + " is a base table; use DROP TABLE");
        }
        List<String> viewNames = schema.listMaterializedViewsOf(table.id()).stream()
                .map(Table::name)
                .toList();
        if (!viewNames.isEmpty()) {
            throw createInvalid("cannot drop table " + name + " before its materialized views " + viewNames);
        }
        return schema.withTables(schema.tables().stream()
                .filter(other -> other.id() != table.id()
                        && !schema.getViewsOf(table.id()).contains(other))
                .toList());
    }

    /** Gives the table and its views new ids, under which they have no rows. */
    static Schema truncateTable(Schema schema, SchemaStatement.Truncate statement) {
        Table baseTable = SchemaLookup.getTable(schema, statement.table());
        if (baseTable.isView()) {
            throw createInvalid("cannot truncate materialized view " + statement.table() + "; truncate its base table");
        }
        int newBaseTableId = schema.nextTableId();
        int lastId = newBaseTableId;
        List<Table> tables = new ArrayList<>();
        for (Table table : schema.tables()) {
            ViewDefinition view = table.view();
            if (table.id() == baseTable.id()) {
                tables.add(table.withId(newBaseTableId).withFormatVersion(Table.FORMAT_VERSION));
            } else if (view != null && view.baseTableId() == baseTable.id()) {
                tables.add(table.withId(++lastId)
                        .withFormatVersion(Table.FORMAT_VERSION)
                        .withView(view.withBaseTableId(newBaseTableId)));
            } else {
                tables.add(table);
            }
        }
        return schema.withTables(tables);
    }
}
