package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.KeyspaceMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.RelationMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.ViewMetadata;
import com.datastax.oss.driver.api.core.type.DataType;
import io.rangeview.cli.value.NameMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The columns of a table or view, in the order of {@code SELECT *}.
 *
 * @param name qualified, and quoted where CQL needs it
 * @param id changes when the table is dropped and created again
 */
public record TableLayout(String name, String id, List<TableColumn> columns, boolean isView) {
    enum ColumnKind {
        PARTITION_KEY,
        CLUSTERING,
        STATIC,
        REGULAR,
        /** Only in files; see {@link ExpiryColumns}. */
        EXPIRY
    }

    record TableColumn(CqlIdentifier name, DataType type, ColumnKind kind) {
        boolean isKey() {
            return kind == ColumnKind.PARTITION_KEY || kind == ColumnKind.CLUSTERING;
        }
    }

    /** Also loads the token map, by which the session then routes requests. */
    public static TableLayout loadLayout(CqlSession session, String keyspaceName, String tableName) {
        CqlIdentifier identifier = CqlIdentifier.fromInternal(tableName);
        KeyspaceMetadata keyspace = session.refreshSchema()
                .getKeyspace(CqlIdentifier.fromInternal(keyspaceName))
                .orElseThrow(() -> new TransferException("keyspace " + keyspaceName + " does not exist"));
        RelationMetadata table = keyspace.getTable(identifier)
                .<RelationMetadata>map(metadata -> metadata)
                .or(() -> keyspace.getView(identifier))
                .orElseThrow(
                        () -> new TransferException("table " + keyspaceName + "." + tableName + " does not exist"));
        return new TableLayout(
                keyspace.getName().asCql(true) + "." + identifier.asCql(true),
                table.getId().map(Object::toString).orElse(""),
                table.getColumns().values().stream()
                        .map(column -> new TableColumn(column.getName(), column.getType(), getKind(table, column)))
                        .toList(),
                table instanceof ViewMetadata);
    }

    /** Returns the layout of a file that also holds when each value expires. */
    public TableLayout withExpiryColumns() {
        List<TableColumn> allColumns = new ArrayList<>(columns);
        for (TableColumn column : columns) {
            if (!column.isKey()) {
                allColumns.add(ExpiryColumns.createExpiryColumn(column));
            }
        }
        if (allColumns.stream().map(TableColumn::name).distinct().count() < allColumns.size()) {
            throw new TransferException(
                    "--keep-ttl cannot be used, because " + name + " has a column named expiry(...)");
        }
        return new TableLayout(name, id, List.copyOf(allColumns), isView);
    }

    boolean hasExpiryColumns() {
        return columns.getLast().kind() == ColumnKind.EXPIRY;
    }

    NameMatcher createMatcher() {
        return new NameMatcher(columns.stream().map(TableColumn::name).toList());
    }

    String describeUnknownColumn(String columnName) {
        boolean needsOption = ExpiryColumns.isExpiryName(columnName) && !hasExpiryColumns();
        return name + " has no column '" + columnName + "' ("
                + (needsOption ? "it needs --keep-ttl" : "it has " + joinNames(columns)) + ")";
    }

    static String joinNames(List<TableColumn> columns) {
        return columns.stream().map(column -> column.name().asCql(true)).collect(Collectors.joining(", "));
    }

    private static ColumnKind getKind(RelationMetadata table, ColumnMetadata column) {
        if (table.getPartitionKey().contains(column)) {
            return ColumnKind.PARTITION_KEY;
        }
        if (table.getClusteringColumns().containsKey(column)) {
            return ColumnKind.CLUSTERING;
        }
        return column.isStatic() ? ColumnKind.STATIC : ColumnKind.REGULAR;
    }
}
