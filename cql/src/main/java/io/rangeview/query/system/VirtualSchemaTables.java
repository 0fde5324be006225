package io.rangeview.query.system;

import io.rangeview.coordinator.Database;
import io.rangeview.query.api.VirtualTable;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The keyspace {@code system_virtual_schema}, which describes the system tables themselves. */
final class VirtualSchemaTables {
    private static final String KEYSPACE = "system_virtual_schema";

    /** It has no tables, but cqlsh prints the result of {@code LIST ROLES} only if the keyspace exists. */
    private static final String AUTH_KEYSPACE = "system_auth";

    private VirtualSchemaTables() {}

    static List<VirtualTable> createTables(Database database, List<VirtualTable> otherTables) {
        SystemTableBuilder keyspaces =
                new SystemTableBuilder(KEYSPACE, "keyspaces").addPartitionKey("text", "keyspace_name");
        SystemTableBuilder tables = new SystemTableBuilder(KEYSPACE, "tables")
                .addPartitionKey("text", "keyspace_name")
                .addClustering("text", "table_name")
                .addRegular("text", "comment");
        SystemTableBuilder columns = ColumnsTable.defineTable(KEYSPACE);

        List<Table> definitions = new ArrayList<>();
        otherTables.forEach(table -> definitions.add(table.getTable()));
        List.of(keyspaces, tables, columns).forEach(builder -> definitions.add(builder.buildDefinition()));
        definitions.sort(SchemaTables.NAME_ORDER);
        return List.of(
                keyspaces.buildTable(() ->
                        describeKeyspaces(definitions, database.getMetadata().schema())),
                tables.buildTable(() -> describeTables(definitions)),
                columns.buildTable(() -> ColumnsTable.describeColumns(definitions)));
    }

    private static List<SystemRow> describeKeyspaces(List<Table> tables, Schema schema) {
        return Stream.concat(tables.stream().map(Table::keyspace), Stream.of(AUTH_KEYSPACE))
                .filter(keyspace -> schema.findKeyspace(keyspace) == null)
                .sorted()
                .distinct()
                .map(keyspace -> new SystemRow().putText("keyspace_name", keyspace))
                .toList();
    }

    private static List<SystemRow> describeTables(List<Table> tables) {
        return tables.stream()
                .map(table -> new SystemRow()
                        .putText("keyspace_name", table.keyspace())
                        .putText("table_name", table.name())
                        .putText("comment", ""))
                .toList();
    }
}
