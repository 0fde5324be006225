package io.rangeview.query.describe;

import static io.rangeview.schema.Names.formatName;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.query.ddl.IndexChanges;
import io.rangeview.query.ddl.KeyspaceChanges;
import io.rangeview.query.ddl.OptionText;
import io.rangeview.query.ddl.TableOptions;
import io.rangeview.query.ddl.ViewAggregates;
import io.rangeview.query.ddl.ViewFilterText;
import io.rangeview.schema.Column;
import io.rangeview.schema.IndexDefinition;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.UserType;
import io.rangeview.schema.ViewDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Writes the statement that creates a schema object, in Cassandra's layout. Options with no set value are omitted. */
final class CreateStatements {
    private static final String INDENT = "\n    ";

    private CreateStatements() {}

    static String formatKeyspace(Keyspace keyspace, ClusterMetadata metadata) {
        return "CREATE KEYSPACE " + formatName(keyspace.name()) + " WITH replication = "
                + KeyspaceChanges.formatReplication(metadata) + " AND durable_writes = " + keyspace.hasDurableWrites()
                + ";";
    }

    static String formatType(UserType type) {
        List<String> fields = new ArrayList<>();
        for (int index = 0; index < type.fieldNames().size(); index++) {
            fields.add(formatName(type.fieldNames().get(index)) + " "
                    + type.fieldTypes().get(index).getCqlName());
        }
        return "CREATE TYPE " + formatQualifiedName(type.keyspace(), type.name()) + formatElements(fields) + ";";
    }

    static String formatTable(Table table) {
        return "CREATE " + formatTableStructure(table);
    }

    static String formatView(Table view, Schema schema) {
        ViewDefinition definition = Objects.requireNonNull(view.view());
        Table baseTable = Objects.requireNonNull(schema.findTable(definition.baseTableId()));
        return "CREATE MATERIALIZED VIEW " + formatQualifiedName(view.keyspace(), view.name()) + " AS"
                + INDENT + "SELECT " + formatSelectors(view, baseTable)
                + INDENT + "FROM " + formatQualifiedName(baseTable.keyspace(), baseTable.name())
                + (definition.filters().isEmpty()
                        ? ""
                        : INDENT + "WHERE " + ViewFilterText.formatStoredFilters(definition, schema))
                + (view.isAggregateView() ? INDENT + "GROUP BY " + formatNames(view.getPrimaryKey()) : "")
                + INDENT + formatPrimaryKey(view)
                + formatOptions(view, INDENT) + ";";
    }

    private static String formatSelectors(Table view, Table baseTable) {
        if (!view.isAggregateView()) {
            return Objects.requireNonNull(view.view()).includesAllColumns() ? "*" : formatNames(view.getColumns());
        }
        StringJoiner selectors = new StringJoiner(", ").add(formatNames(view.getPrimaryKey()));
        ViewAggregates.formatAggregates(view, baseTable)
                .forEach((name, call) -> selectors.add(call + " AS " + formatName(name)));
        return selectors.toString();
    }

    static String formatIndex(IndexDefinition index, Table baseTable) {
        return (index.isStorageAttached() ? "CREATE CUSTOM INDEX " : "CREATE INDEX ") + formatName(index.name())
                + " ON " + formatQualifiedName(baseTable.keyspace(), baseTable.name())
                + " (" + IndexChanges.formatTarget(index, baseTable) + ")"
                + (index.className() == null ? "" : " USING " + OptionText.quoteText(index.className()))
                + (index.options().isEmpty() ? "" : " WITH OPTIONS = " + OptionText.formatMap(index.options())) + ";";
    }

    /** Returns a comment, so that a dump that includes system keyspaces still loads. */
    static String formatSystemKeyspace(String name) {
        return formatSystemObject("KEYSPACE " + name + ";");
    }

    static String formatSystemTable(Table table) {
        return formatSystemObject(formatTableStructure(table));
    }

    private static String formatSystemObject(String structure) {
        return "/*\nThis system object cannot be created with CQL. Its structure is:\nVIRTUAL " + structure + "\n*/";
    }

    private static String formatTableStructure(Table table) {
        boolean hasSingleKeyColumn = table.getPrimaryKey().size() == 1;
        List<String> elements = new ArrayList<>();
        for (Column column : table.getColumns()) {
            String keySuffix = hasSingleKeyColumn && column.isPrimaryKey() ? " PRIMARY KEY" : "";
            elements.add(formatName(column.name()) + " " + column.type().getCqlName()
                    + (column.isStatic() ? " static" : keySuffix));
        }
        if (!hasSingleKeyColumn) {
            elements.add(formatPrimaryKey(table));
        }
        return "TABLE " + formatQualifiedName(table.keyspace(), table.name()) + formatElements(elements)
                + formatOptions(table, " ") + ";";
    }

    private static String formatPrimaryKey(Table table) {
        String partitionKey = formatNames(table.partitionKey());
        return "PRIMARY KEY (" + (table.partitionKey().size() == 1 ? partitionKey : "(" + partitionKey + ")")
                + (table.clusteringKey().isEmpty() ? "" : ", " + formatNames(table.clusteringKey())) + ")";
    }

    private static String formatOptions(Table table, String separator) {
        StringJoiner options = new StringJoiner(INDENT + "AND ", separator + "WITH ", "").setEmptyValue("");
        if (!table.clusteringKey().isEmpty()) {
            options.add(table.clusteringKey().stream()
                    .map(column -> formatName(column.name()) + (column.isDescending() ? " DESC" : " ASC"))
                    .collect(Collectors.joining(", ", "CLUSTERING ORDER BY (", ")")));
        }
        TableOptions.formatOptions(table).forEach((name, value) -> options.add(name + " = " + value));
        return options.toString();
    }

    private static String formatElements(List<String> elements) {
        return " (" + INDENT + String.join("," + INDENT, elements) + "\n)";
    }

    private static String formatNames(List<Column> columns) {
        return columns.stream().map(column -> formatName(column.name())).collect(Collectors.joining(", "));
    }

    private static String formatQualifiedName(String keyspace, String name) {
        return formatName(keyspace) + "." + formatName(name);
    }
}
