package io.rangeview.query.system;

import io.rangeview.coordinator.Database;
import io.rangeview.query.api.VirtualTable;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Defines a {@link VirtualTable}. Types are given by their CQL names. */
final class SystemTableBuilder {
    private final String keyspace;
    private final String name;
    private final List<Column> columns = new ArrayList<>();
    private @Nullable Database refreshedDatabase;

    private record SystemTable(Table table, Function<Map<String, byte[]>, CompletableFuture<List<SystemRow>>> rowSource)
            implements VirtualTable {
        @Override
        public Table getTable() {
            return table;
        }

        @Override
        public CompletableFuture<List<Map<String, byte[]>>> fetchRows(Map<String, byte[]> equalities) {
            return rowSource
                    .apply(equalities)
                    .thenApply(rows -> rows.stream().map(SystemRow::getValues).toList());
        }
    }

    SystemTableBuilder(String keyspace, String name) {
        this.keyspace = keyspace;
        this.name = name;
    }

    SystemTableBuilder addPartitionKey(String typeName, String columnName) {
        return addColumns(ColumnKind.PARTITION_KEY, typeName, columnName);
    }

    SystemTableBuilder addClustering(String typeName, String... columnNames) {
        return addColumns(ColumnKind.CLUSTERING, typeName, columnNames);
    }

    SystemTableBuilder addRegular(String typeName, String... columnNames) {
        return addColumns(ColumnKind.REGULAR, typeName, columnNames);
    }

    /** Makes each read first catch up with changes that were committed through other nodes. */
    SystemTableBuilder enableRefresh(Database database) {
        refreshedDatabase = database;
        return this;
    }

    Table buildDefinition() {
        List<Column> regularColumns = new ArrayList<>(listColumns(ColumnKind.REGULAR));
        regularColumns.sort(Comparator.comparing(Column::name));
        List<Column> partitionKey = listColumns(ColumnKind.PARTITION_KEY);
        List<Column> clusteringKey = listColumns(ColumnKind.CLUSTERING);
        return new Table(0, keyspace, name, partitionKey, clusteringKey, regularColumns, Map.of(), null);
    }

    VirtualTable buildTable(Supplier<List<SystemRow>> rowSource) {
        Database database = refreshedDatabase;
        return buildFetchedTable(_ -> database == null
                ? CompletableFuture.completedFuture(rowSource.get())
                : MetadataRefresh.tryRefresh(database).thenApply(_ -> rowSource.get()));
    }

    /** See {@link VirtualTable#fetchRows}. */
    VirtualTable buildFetchedTable(Function<Map<String, byte[]>, CompletableFuture<List<SystemRow>>> rowSource) {
        return new SystemTable(buildDefinition(), rowSource);
    }

    VirtualTable buildEmptyTable() {
        return buildTable(List::of);
    }

    private SystemTableBuilder addColumns(ColumnKind kind, String typeName, String... columnNames) {
        for (String columnName : columnNames) {
            columns.add(new Column(columns.size(), columnName, CqlType.parseName(typeName), kind, false));
        }
        return this;
    }

    private List<Column> listColumns(ColumnKind kind) {
        return columns.stream().filter(column -> column.kind() == kind).toList();
    }
}
