package io.rangeview.query.describe;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.IndexDefinition;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.UserType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** A keyspace, user type, table, index or view, with the statement that creates it. */
record SchemaObject(String keyspace, Kind kind, String name, Supplier<String> createStatement) {
    /** In lower case, these are the values of the result column {@code type}. */
    enum Kind {
        KEYSPACE,
        TYPE,
        TABLE,
        INDEX,
        MATERIALIZED_VIEW
    }

    /** Returns the objects of the schema, each after those that it depends on and otherwise by name. */
    static List<SchemaObject> listObjects(ClusterMetadata metadata) {
        Schema schema = metadata.schema();
        List<SchemaObject> objects = new ArrayList<>();
        for (Keyspace keyspace : schema.keyspaces()) {
            String name = keyspace.name();
            objects.add(new SchemaObject(
                    name, Kind.KEYSPACE, name, () -> CreateStatements.formatKeyspace(keyspace, metadata)));
            Set<String> addedTypeNames = new HashSet<>();
            keyspace.userTypes().stream()
                    .sorted(Comparator.comparing(UserType::name))
                    .forEach(type -> addTypes(type, addedTypeNames, objects));
        }
        for (Table table : sortByName(schema.listNamedTables())) {
            if (!table.isView()) {
                objects.addAll(listTableAndViews(table, schema));
            }
        }
        objects.sort(Comparator.comparing(SchemaObject::keyspace));
        return objects;
    }

    static List<SchemaObject> listTableAndViews(Table table, Schema schema) {
        List<SchemaObject> objects = new ArrayList<>();
        objects.add(new SchemaObject(
                table.keyspace(), Kind.TABLE, table.name(), () -> CreateStatements.formatTable(table)));
        for (Table view : sortByName(schema.listIndexesOf(table.id()))) {
            IndexDefinition index = view.getIndex();
            objects.add(new SchemaObject(
                    view.keyspace(), Kind.INDEX, index.name(), () -> CreateStatements.formatIndex(index, table)));
        }
        for (Table view : sortByName(schema.listMaterializedViewsOf(table.id()))) {
            objects.add(new SchemaObject(
                    view.keyspace(),
                    Kind.MATERIALIZED_VIEW,
                    view.name(),
                    () -> CreateStatements.formatView(view, schema)));
        }
        return objects;
    }

    static List<SchemaObject> listSystemObjects(List<Table> systemTables) {
        List<SchemaObject> objects = new ArrayList<>();
        systemTables.stream()
                .map(Table::keyspace)
                .distinct()
                .forEach(name -> objects.add(new SchemaObject(
                        name, Kind.KEYSPACE, name, () -> CreateStatements.formatSystemKeyspace(name))));
        for (Table table : sortByName(systemTables)) {
            objects.add(new SchemaObject(
                    table.keyspace(), Kind.TABLE, table.name(), () -> CreateStatements.formatSystemTable(table)));
        }
        objects.sort(Comparator.comparing(SchemaObject::keyspace));
        return objects;
    }

    /** Adds the user types in {@code type} that are not yet added, innermost first. */
    private static void addTypes(CqlType type, Set<String> addedTypeNames, List<SchemaObject> objects) {
        if (type instanceof UserType userType && !addedTypeNames.add(userType.name())) {
            return;
        }
        type.getSubtypes().forEach(subtype -> addTypes(subtype, addedTypeNames, objects));
        if (type instanceof UserType userType) {
            objects.add(new SchemaObject(
                    userType.keyspace(), Kind.TYPE, userType.name(), () -> CreateStatements.formatType(userType)));
        }
    }

    private static List<Table> sortByName(List<Table> tables) {
        return tables.stream().sorted(Comparator.comparing(Table::name)).toList();
    }
}
