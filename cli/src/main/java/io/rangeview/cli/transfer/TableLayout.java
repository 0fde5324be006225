package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.metadata.schema.ColumnMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.KeyspaceMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.RelationMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.ViewMetadata;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import com.datastax.oss.driver.api.core.servererrors.SyntaxError;
import com.datastax.oss.driver.api.core.servererrors.UnauthorizedException;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.driver.api.core.type.ListType;
import com.datastax.oss.driver.api.core.type.MapType;
import com.datastax.oss.driver.api.core.type.SetType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import io.rangeview.cli.value.NameMatcher;
import io.rangeview.schema.Names;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The columns of a table or view, in the order of {@code SELECT *}.
 *
 * @param name qualified, and quoted where CQL needs it
 * @param id changes when the table is dropped and created again
 * @param supportsCopies whether the server can select row markers and has {@code USING READTIME}, unlike Cassandra
 */
public record TableLayout(
        String name,
        String id,
        List<TableColumn> columns,
        boolean isView,
        boolean hasDefaultTtl,
        boolean supportsCopies) {
    TableLayout(String name, String id, List<TableColumn> columns, boolean isView) {
        this(name, id, columns, isView, false, false);
    }

    enum ColumnKind {
        PARTITION_KEY,
        CLUSTERING,
        STATIC,
        REGULAR,
        /** This and the following kinds are only in files; see {@link TimeColumns}. */
        EXPIRY,
        WRITE_TIME,
        ROW_TIME,
        EXPORT_TIME
    }

    record TableColumn(CqlIdentifier name, DataType type, ColumnKind kind) {
        boolean isKey() {
            return kind == ColumnKind.PARTITION_KEY || kind == ColumnKind.CLUSTERING;
        }

        /** Returns false for the {@link TimeColumns} of a file. */
        boolean isInTable() {
            return isKey() || kind == ColumnKind.STATIC || kind == ColumnKind.REGULAR;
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
        String name = formatName(keyspace.getName()) + "." + formatName(identifier);
        Object defaultTtl = table.getOptions().get(CqlIdentifier.fromInternal("default_time_to_live"));
        return new TableLayout(
                name,
                table.getId().map(Object::toString).orElse(""),
                table.getColumns().values().stream()
                        .map(column -> new TableColumn(column.getName(), column.getType(), getKind(table, column)))
                        .toList(),
                table instanceof ViewMetadata,
                defaultTtl instanceof Integer seconds && seconds > 0,
                probeCopySupport(session, name));
    }

    private static boolean probeCopySupport(CqlSession session, String name) {
        try {
            session.prepare("SELECT row_ttl() FROM " + name);
            return true;
        } catch (InvalidQueryException _) {
            return false;
        } catch (UnauthorizedException _) {
            // An import needs no SELECT permission.
            return canParseReadTime(session, name);
        }
    }

    private static boolean canParseReadTime(CqlSession session, String name) {
        try {
            session.prepare("INSERT INTO " + name + " JSON ? USING TIMESTAMP ? AND READTIME ?");
            return true;
        } catch (SyntaxError _) {
            return false;
        } catch (InvalidQueryException | UnauthorizedException _) {
            // The statement was parsed. The command's own statements report what it lacks.
            return true;
        }
    }

    /** Returns the layout of a file that also holds when each value expires. */
    public TableLayout withExpiryColumns() {
        return withColumns(streamValueColumns().map(TimeColumns::createExpiryColumn))
                .withColumns(Stream.of(TimeColumns.ROW_EXPIRY));
    }

    /** Returns the layout of a file that also holds the write time and the expiry of each cell. */
    TableLayout withWriteTimeColumns() {
        if (isView) {
            throw new TransferException(name + " is a view, which has no write times; use its base table");
        }

        return withColumns(streamValueColumns().map(TimeColumns::createWriteTimeColumn))
                .withColumns(streamValueColumns().map(TimeColumns::createCellExpiryColumn))
                .withColumns(Stream.of(
                        TimeColumns.MARKER_WRITE_TIME,
                        TimeColumns.MARKER_EXPIRY,
                        TimeColumns.READ_TIME,
                        TimeColumns.EXPORT_TIME));
    }

    /** Omits the time columns that the server cannot select. The table's own columns keep their indexes. */
    TableLayout withReadableColumns() {
        return replaceColumns(columns.stream()
                .filter(column ->
                        supportsCopies || column.kind() != ColumnKind.ROW_TIME || column.equals(TimeColumns.READ_TIME))
                .toList());
    }

    TableLayout replaceColumns(List<TableColumn> newColumns) {
        return new TableLayout(name, id, newColumns, isView, hasDefaultTtl, supportsCopies);
    }

    boolean hasCounters() {
        return columns.stream().anyMatch(column -> column.type().equals(DataTypes.COUNTER));
    }

    boolean hasExpiryColumns() {
        return columns.contains(TimeColumns.ROW_EXPIRY) || hasWriteTimeColumns();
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
                + insertedColumns.stream()
                        .map(column -> column.type().equals(DataTypes.COUNTER) ? "(counter) ?" : "?")
                        .collect(Collectors.joining(", "))
                + ")";
    }

    static String formatKeyRestriction(List<TableColumn> key) {
        return key.stream().map(column -> formatName(column.name()) + " = ?").collect(Collectors.joining(" AND "));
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

    /** The driver does not quote all reserved words. */
    static String formatName(CqlIdentifier name) {
        String text = name.asCql(true);
        return text.equals(name.asInternal()) ? Names.formatName(text) : text;
    }

    static String joinNames(List<TableColumn> columns) {
        return columns.stream().map(column -> formatName(column.name())).collect(Collectors.joining(", "));
    }

    private Stream<TableColumn> streamValueColumns() {
        return columns.stream().filter(column -> !column.isKey());
    }

    private TableLayout withColumns(Stream<TableColumn> timeColumns) {
        List<TableColumn> allColumns =
                Stream.concat(columns.stream(), timeColumns).toList();
        if (allColumns.stream().map(TableColumn::name).distinct().count() < allColumns.size()) {
            throw new TransferException("TTLs and write times cannot be kept, because " + name
                    + " has a column named expiry(...), writetime(...), or like another time column of the file");
        }
        return replaceColumns(allColumns);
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
