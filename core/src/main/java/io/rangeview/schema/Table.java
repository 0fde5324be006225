package io.rangeview.schema;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A base table or a materialized view.
 *
 * @param regularColumns sorted by name, the order of {@code SELECT *}
 * @param options the options of the {@code WITH} clause, each value as CQL source text, such as {@code 'a comment'}
 * @param view null for a base table
 */
public record Table(
        int id,
        String keyspace,
        String name,
        List<Column> partitionKey,
        List<Column> clusteringKey,
        List<Column> regularColumns,
        Map<String, String> options,
        @Nullable ViewDefinition view) {

    public Table {
        partitionKey = List.copyOf(partitionKey);
        clusteringKey = List.copyOf(clusteringKey);
        regularColumns = List.copyOf(regularColumns);
        options = Collections.unmodifiableMap(new TreeMap<>(options));
    }

    public boolean isView() {
        return view != null;
    }

    /** Returns a new list of the partition key, clustering and regular columns, in that order. */
    public List<Column> getColumns() {
        List<Column> columns = getPrimaryKey();
        columns.addAll(regularColumns);
        return columns;
    }

    /** Returns a new list of the partition key and clustering columns. */
    public List<Column> getPrimaryKey() {
        List<Column> columns = new ArrayList<>(partitionKey);
        columns.addAll(clusteringKey);
        return columns;
    }

    public String getQualifiedName() {
        return keyspace + "." + name;
    }

    /** Searches the columns linearly. */
    public @Nullable Column findColumn(String columnName) {
        for (List<Column> columns : List.of(partitionKey, clusteringKey, regularColumns)) {
            for (Column column : columns) {
                if (column.name().equals(columnName)) {
                    return column;
                }
            }
        }
        return null;
    }

    /** Searches the columns linearly. */
    public @Nullable Column findColumn(int columnId) {
        for (List<Column> columns : List.of(partitionKey, clusteringKey, regularColumns)) {
            for (Column column : columns) {
                if (column.id() == columnId) {
                    return column;
                }
            }
        }
        return null;
    }

    public Table withId(int newId) {
        return new Table(newId, keyspace, name, partitionKey, clusteringKey, regularColumns, options, view);
    }

    public Table withOptions(Map<String, String> newOptions) {
        return new Table(id, keyspace, name, partitionKey, clusteringKey, regularColumns, newOptions, view);
    }

    public Table withView(ViewDefinition newView) {
        return new Table(id, keyspace, name, partitionKey, clusteringKey, regularColumns, options, newView);
    }
}
