package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.KeyspaceMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.RelationMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.ViewMetadata;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.driver.api.core.type.ListType;
import com.datastax.oss.driver.api.core.type.MapType;
import com.datastax.oss.driver.api.core.type.SetType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import io.rangeview.cli.value.NameMatcher;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
        /** This and the following kinds are only in files; see {@link TimeColumns}. */
        EXPIRY,
        WRITE_TIME,
        EXPORT_TIME
    }

    record TableColumn(CqlIdentifier name, DataType type, ColumnKind kind) {
        boolean isKey() {
            return kind == ColumnKind.PARTITION_KEY || kind == ColumnKind.CLUSTERING;
        }

        /** Returns whether each element or field has its own write time and TTL. */
        boolean isMultiCell() {
            return switch (type) {
                case ListType list -> !list.isFrozen();
                case SetType set -> !set.isFrozen();
                case MapType map -> !map.isFrozen();
                case UserDefinedType userType -> !userType.isFrozen();
                default -> false;
            };
        }

        boolean isMultiCellList() {
            return type instanceof ListType && isMultiCell();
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
        return withColumns(streamValueColumns().map(TimeColumns::createExpiryColumn));
    }

    /** Returns the layout of a file that also holds the write time and the expiry of each cell. */
    TableLayout withWriteTimeColumns() {
        if (isView) {
            throw new TransferException(name + " is a view, which has no write times; use its base table");
        }
        if (columns.stream().anyMatch(column -> column.type().equals(DataTypes.COUNTER))) {
            throw new TransferException(name + " has counters, which cannot be written with a write time");
        }
        return withColumns(streamValueColumns().map(TimeColumns::createWriteTimeColumn))
                .withColumns(streamValueColumns().map(TimeColumns::createCellExpiryColumn))
                .withColumns(Stream.of(TimeColumns.EXPORT_TIME));
    }

    boolean hasExpiryColumns() {
        return !listColumns(ColumnKind.EXPIRY).isEmpty();
    }

    boolean hasWriteTimeColumns() {
        return columns.getLast().kind() == ColumnKind.EXPORT_TIME;
    }

    List<TableColumn> listColumns(ColumnKind kind) {
        return columns.stream().filter(column -> column.kind() == kind).toList();
    }

    List<TableColumn> getPrimaryKey() {
        return columns.stream().filter(TableColumn::isKey).toList();
    }

    String formatToken() {
        return "token(" + joinNames(listColumns(ColumnKind.PARTITION_KEY)) + ")";
    }

    String formatTokenRestriction() {
        return formatToken() + " > ? AND " + formatToken() + " <= ?";
    }

    String formatInsert(List<TableColumn> insertedColumns) {
        return "INSERT INTO " + name + " (" + joinNames(insertedColumns) + ") VALUES ("
                + String.join(", ", Collections.nCopies(insertedColumns.size(), "?")) + ")";
    }

    static String formatKeyRestriction(List<TableColumn> key) {
        return key.stream().map(column -> column.name().asCql(true) + " = ?").collect(Collectors.joining(" AND "));
    }

    NameMatcher createMatcher() {
        return new NameMatcher(columns.stream().map(TableColumn::name).toList());
    }

    String describeUnknownColumn(String columnName) {
        String advice = "it has " + joinNames(columns);
        if (TimeColumns.isWriteTimeName(columnName) && !hasWriteTimeColumns()) {
            advice = "it needs --keep-writetime";
        } else if (TimeColumns.isExpiryName(columnName) && !hasExpiryColumns()) {
            advice = "it needs --keep-ttl";
        }
        return name + " has no column '" + columnName + "' (" + advice + ")";
    }

    static String joinNames(List<TableColumn> columns) {
        return columns.stream().map(column -> column.name().asCql(true)).collect(Collectors.joining(", "));
    }

    private Stream<TableColumn> streamValueColumns() {
        return columns.stream().filter(column -> !column.isKey());
    }

    private TableLayout withColumns(Stream<TableColumn> timeColumns) {
        List<TableColumn> allColumns =
                Stream.concat(columns.stream(), timeColumns).toList();
        if (allColumns.stream().map(TableColumn::name).distinct().count() < allColumns.size()) {
            throw new TransferException("TTLs and write times cannot be kept, because " + name
                    + " has a column named expiry(...), writetime(...) or exporttime()");
        }
        return new TableLayout(name, id, allColumns, isView);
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
