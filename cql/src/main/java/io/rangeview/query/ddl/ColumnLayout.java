package io.rangeview.query.ddl;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.parse.Ordering;
import io.rangeview.query.parse.SchemaStatement.PrimaryKey;
import io.rangeview.query.parse.TableName;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.KeyEncoding;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The columns of a new table or view, divided by its primary key. */
record ColumnLayout(List<Column> partitionKey, List<Column> clusteringKey, List<Column> otherColumns) {
    /** Keeps the id and type of each column, and its order if it is a clustering column that no ordering names. */
    static ColumnLayout arrangeColumns(List<Column> columns, PrimaryKey primaryKey, List<Ordering> orderings) {
        int keyColumnCount =
                primaryKey.partitionKey().size() + primaryKey.clusteringKey().size();
        QueryLimits.checkLimit("the number of columns", columns.size(), QueryLimits.MAX_COLUMN_COUNT);
        QueryLimits.checkLimit("the number of key columns", keyColumnCount, QueryLimits.MAX_KEY_COLUMN_COUNT);
        Map<String, Column> remainingColumns = new TreeMap<>();
        for (Column column : columns) {
            if (remainingColumns.put(column.name(), column) != null) {
                throw createInvalid("column " + column.name() + " is given more than once");
            }
        }
        List<Column> partitionKey = new ArrayList<>();
        for (String name : primaryKey.partitionKey()) {
            partitionKey.add(copyColumn(removeKeyColumn(remainingColumns, name), ColumnKind.PARTITION_KEY, false));
        }
        checkOrderings(orderings, primaryKey.clusteringKey());
        List<Column> clusteringKey = new ArrayList<>();
        for (String name : primaryKey.clusteringKey()) {
            Column column = removeKeyColumn(remainingColumns, name);
            int index = clusteringKey.size();
            boolean isDescending =
                    index < orderings.size() ? orderings.get(index).isDescending() : column.isDescending();
            clusteringKey.add(copyColumn(column, ColumnKind.CLUSTERING, isDescending));
        }
        List<Column> otherColumns = new ArrayList<>();
        for (Column column : remainingColumns.values()) {
            checkStaticColumn(column, clusteringKey);
            checkCounterMix(
                    column,
                    (otherColumns.isEmpty() ? column : otherColumns.getFirst()).isCounter(),
                    QueryException.Kind.INVALID);
            otherColumns.add(column.isStatic() ? column : copyColumn(column, ColumnKind.REGULAR, false));
        }
        return new ColumnLayout(partitionKey, clusteringKey, otherColumns);
    }

    static void checkStaticColumn(Column column, List<Column> clusteringKey) {
        if (column.isStatic() && clusteringKey.isEmpty()) {
            throw createInvalid("column " + column.name() + " cannot be static in a table without clustering columns");
        }
    }

    static void checkCounterMix(Column column, boolean isCounterTable, QueryException.Kind errorKind) {
        if (column.isCounter() != isCounterTable) {
            throw new QueryException(
                    errorKind,
                    "column " + column.name() + " cannot have type "
                            + column.type().getCqlName()
                            + ": the columns outside the primary key must be all counters or none, from the table's creation on");
        }
    }

    /** Returns this layout with the clustering columns that satisfy {@code isNullable} {@linkplain Column#isNullableKey nullable}. */
    ColumnLayout withNullableColumns(Predicate<Column> isNullable) {
        List<Column> columns = clusteringKey.stream()
                .map(column -> isNullable.test(column) ? column.withKeyEncoding(KeyEncoding.NULLABLE) : column)
                .toList();
        return new ColumnLayout(partitionKey, columns, otherColumns);
    }

    /** Creates a table without options. */
    Table createTable(int id, TableName name, @Nullable ViewDefinition view) {
        Table keyTable =
                new Table(id, name.keyspace(), name.name(), partitionKey, clusteringKey, List.of(), Map.of(), view);
        List<Column> columns = keyTable.getPrimaryKey();
        columns.addAll(otherColumns);
        return keyTable.withColumns(columns);
    }

    static void checkKeyType(Column column) {
        String subject = "PRIMARY KEY column " + column.name() + " cannot have type "
                + column.type().getCqlName();
        if (!column.type().isOrdered()) {
            throw createInvalid(subject + ", because a duration has no order");
        }
        if (column.isCounter()) {
            throw createInvalid(subject);
        }
        if (column.type().isMultiCell()) {
            throw createInvalid(subject + ", which is not frozen");
        }
    }

    private static Column removeKeyColumn(Map<String, Column> remainingColumns, String name) {
        Column column = remainingColumns.remove(name);
        if (column == null) {
            throw createInvalid("PRIMARY KEY column " + name + " is undefined or given more than once");
        }
        if (column.isStatic()) {
            throw createInvalid("PRIMARY KEY column " + name + " cannot be static");
        }
        checkKeyType(column);
        return column;
    }

    private static void checkOrderings(List<Ordering> orderings, List<String> clusteringKey) {
        List<String> names = orderings.stream().map(Ordering::columnName).toList();
        if (names.size() > clusteringKey.size() || !names.equals(clusteringKey.subList(0, names.size()))) {
            throw createInvalid("CLUSTERING ORDER must list the clustering columns " + clusteringKey + " in that order,"
                    + " got " + names);
        }
    }

    private static Column copyColumn(Column column, ColumnKind kind, boolean isDescending) {
        return new Column(column.id(), column.name(), column.type(), kind, isDescending);
    }
}
