package io.rangeview.query.system;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.EffectiveReplication;
import io.rangeview.coordinator.Database;
import io.rangeview.query.api.VirtualTable;
import io.rangeview.query.ddl.IndexChanges;
import io.rangeview.query.ddl.RecordedOption;
import io.rangeview.query.ddl.TableOptions;
import io.rangeview.query.ddl.ViewAggregates;
import io.rangeview.query.ddl.ViewFilterText;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.IndexDefinition;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.UserType;
import io.rangeview.schema.ViewDefinition;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The keyspace {@code system_schema}.
 *
 * <p>Every keyspace reports the replication that is in effect, not the one that it declared: drivers compute a key's
 * replicas from it. See {@link AdvertisedTokens}.
 */
final class SchemaTables {
    static final Comparator<Table> NAME_ORDER =
            Comparator.comparing(Table::keyspace).thenComparing(Table::name);

    private static final String KEYSPACE = "system_schema";
    private static final String TEXT_LIST = "frozen<list<text>>";
    private static final String TEXT_MAP = "frozen<map<text, text>>";

    private final Database database;
    private final int maxReplicationFactor;

    /** @param maxReplicationFactor for at most how many of a range's {@link AdvertisedTokens} drivers take the owner as a replica */
    SchemaTables(Database database, int maxReplicationFactor) {
        this.database = database;
        this.maxReplicationFactor = maxReplicationFactor;
    }

    List<VirtualTable> createTables() {
        List<VirtualTable> tables = new ArrayList<>(createEmptyTables());
        tables.add(defineTable("keyspaces")
                .addRegular("boolean", "durable_writes")
                .addRegular(TEXT_MAP, "replication")
                .enableRefresh(database)
                .buildTable(this::readKeyspaceRows));
        tables.add(defineRelationTable("tables", "table_name")
                .addRegular("frozen<set<text>>", "flags")
                .buildTable(this::readTableRows));
        tables.add(defineRelationTable("views", "view_name")
                .addRegular("uuid", "base_table_id")
                .addRegular(
                        "text", "base_table_name", "where_clause", TableOptions.MAX_STALENESS, TableOptions.LARGE_CELLS)
                .addRegular("int", TableOptions.BUCKETS)
                .addRegular("boolean", "include_all_columns")
                .addRegular(TEXT_MAP, "aggregates")
                .buildTable(this::readViewRows));
        tables.add(defineTable("indexes")
                .addClustering("text", "table_name", "index_name")
                .addRegular("text", "kind")
                .addRegular(TEXT_MAP, "options")
                .enableRefresh(database)
                .buildTable(this::readIndexRows));
        tables.add(defineTable("types")
                .addClustering("text", "type_name")
                .addRegular(TEXT_LIST, "field_names", "field_types")
                .enableRefresh(database)
                .buildTable(this::readTypeRows));
        tables.add(ColumnsTable.defineTable(KEYSPACE)
                .enableRefresh(database)
                .buildTable(() -> ColumnsTable.describeColumns(listTables(database.getMetadata()))));
        tables.add(DroppedColumnsTable.defineTable(KEYSPACE)
                .enableRefresh(database)
                .buildTable(() -> DroppedColumnsTable.describeColumns(listTables(database.getMetadata()))));
        return tables;
    }

    /** Returns the tables of features that Rangeview lacks. A driver discards the whole schema if one query fails. */
    private static List<VirtualTable> createEmptyTables() {
        return List.of(
                defineTable("column_masks")
                        .addClustering("text", "table_name", "column_name")
                        .addRegular("frozen<list<boolean>>", "function_argument_nulls")
                        .addRegular(TEXT_LIST, "function_argument_types", "function_argument_values")
                        .addRegular("text", "function_keyspace", "function_name")
                        .buildEmptyTable(),
                defineTable("triggers")
                        .addClustering("text", "table_name", "trigger_name")
                        .addRegular(TEXT_MAP, "options")
                        .buildEmptyTable(),
                defineTable("functions")
                        .addClustering("text", "function_name")
                        .addClustering(TEXT_LIST, "argument_types")
                        .addRegular(TEXT_LIST, "argument_names")
                        .addRegular("text", "body", "language", "return_type")
                        .addRegular("boolean", "called_on_null_input")
                        .buildEmptyTable(),
                defineTable("aggregates")
                        .addClustering("text", "aggregate_name")
                        .addClustering(TEXT_LIST, "argument_types")
                        .addRegular("text", "final_func", "initcond", "return_type", "state_func", "state_type")
                        .buildEmptyTable());
    }

    private static SystemTableBuilder defineTable(String name) {
        return new SystemTableBuilder(KEYSPACE, name).addPartitionKey("text", "keyspace_name");
    }

    /** Defines what {@code tables} and {@code views} share. */
    private SystemTableBuilder defineRelationTable(String name, String nameColumn) {
        SystemTableBuilder builder = defineTable(name)
                .addClustering("text", nameColumn)
                .addRegular("uuid", "id")
                .addRegular("int", TableOptions.DEFAULT_TIME_TO_LIVE)
                .addRegular("frozen<map<text, blob>>", "extensions");
        for (RecordedOption option : RecordedOption.values()) {
            builder.addRegular(option.getTypeName(), option.getCqlName());
        }
        return builder.enableRefresh(database);
    }

    private List<SystemRow> readKeyspaceRows() {
        ClusterMetadata metadata = database.getMetadata();
        Map<String, String> replication = EffectiveReplication.of(metadata).toOptions(maxReplicationFactor);
        return metadata.schema().keyspaces().stream()
                .sorted(Comparator.comparing(Keyspace::name))
                .map(keyspace -> new SystemRow()
                        .putText("keyspace_name", keyspace.name())
                        .putBoolean("durable_writes", keyspace.hasDurableWrites())
                        .putTextMap("replication", replication))
                .toList();
    }

    private List<SystemRow> readTypeRows() {
        return database.getMetadata().schema().keyspaces().stream()
                .flatMap(keyspace -> keyspace.userTypes().stream())
                .sorted(Comparator.comparing(UserType::keyspace).thenComparing(UserType::name))
                .map(type -> new SystemRow()
                        .putText("keyspace_name", type.keyspace())
                        .putText("type_name", type.name())
                        .putTextList("field_names", type.fieldNames())
                        .putTextList(
                                "field_types",
                                type.fieldTypes().stream()
                                        .map(CqlType::getCqlName)
                                        .toList()))
                .toList();
    }

    private List<SystemRow> readTableRows() {
        ClusterMetadata metadata = database.getMetadata();
        return listTables(metadata).stream()
                .filter(table -> !table.isView())
                .map(table -> describeRelation(metadata, table)
                        .putText("table_name", table.name())
                        .putTextSet("flags", List.of("compound")))
                .toList();
    }

    private List<SystemRow> readViewRows() {
        ClusterMetadata metadata = database.getMetadata();
        Schema schema = metadata.schema();
        List<SystemRow> rows = new ArrayList<>();
        for (Table table : listTables(metadata)) {
            ViewDefinition view = table.view();
            if (view != null) {
                Table baseTable = Objects.requireNonNull(schema.findTable(view.baseTableId()));
                SystemRow row = describeRelation(metadata, table);
                if (table.isAggregateView()) {
                    row.putTextMap("aggregates", ViewAggregates.formatAggregates(table, baseTable));
                }
                rows.add(row.putText("view_name", table.name())
                        .putUuid("base_table_id", computeTableUuid(metadata, baseTable))
                        .putText("base_table_name", baseTable.name())
                        .putBoolean("include_all_columns", view.includesAllColumns())
                        .putText(TableOptions.MAX_STALENESS, TableOptions.formatMaxStaleness(view))
                        .putInt(TableOptions.BUCKETS, view.bucketCount())
                        .putText(TableOptions.LARGE_CELLS, TableOptions.formatLargeCells(view))
                        .putText("where_clause", ViewFilterText.formatStoredFilters(view, schema)));
            }
        }
        return rows;
    }

    private List<SystemRow> readIndexRows() {
        Schema schema = database.getMetadata().schema();
        return schema.getViews().stream()
                .filter(Table::isIndex)
                .sorted(NAME_ORDER)
                .map(view -> describeIndex(view.getIndex(), schema.getBaseTable(view)))
                .toList();
    }

    private static SystemRow describeIndex(IndexDefinition index, Table baseTable) {
        Map<String, String> options = new TreeMap<>(index.options());
        options.put("target", IndexChanges.formatTarget(index, baseTable));
        if (index.className() != null) {
            options.put("class_name", index.className());
        }
        return new SystemRow()
                .putText("keyspace_name", baseTable.keyspace())
                .putText("table_name", baseTable.name())
                .putText("index_name", index.name())
                .putText("kind", index.isStorageAttached() ? "CUSTOM" : "COMPOSITES")
                .putTextMap("options", options);
    }

    private static List<Table> listTables(ClusterMetadata metadata) {
        return metadata.schema().listNamedTables().stream().sorted(NAME_ORDER).toList();
    }

    private static SystemRow describeRelation(ClusterMetadata metadata, Table table) {
        SystemRow row = new SystemRow()
                .putText("keyspace_name", table.keyspace())
                .putUuid("id", computeTableUuid(metadata, table))
                .putInt(TableOptions.DEFAULT_TIME_TO_LIVE, table.defaultTtlSeconds())
                .putTextMap("extensions", Map.of());
        for (RecordedOption option : RecordedOption.values()) {
            row.putBytes(option.getCqlName(), option.encodeValue(table));
        }
        return row;
    }

    private static UUID computeTableUuid(ClusterMetadata metadata, Table table) {
        String name = metadata.identity().clusterId() + " table " + table.id();
        return UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8));
    }
}
