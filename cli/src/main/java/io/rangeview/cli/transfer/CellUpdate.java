package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.BoundStatementBuilder;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.datastax.oss.driver.api.core.type.ListType;
import com.datastax.oss.driver.api.core.type.MapType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.schema.Values;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The {@code UPDATE} that writes cells to the static or to the regular columns of a table. It adds elements and sets
 * fields, and so writes no tombstone. Thread-safe.
 *
 * <p>Its markers are the timestamp, the TTL, the read time if the server takes one, one for each column or field, and the key.
 */
final class CellUpdate {
    /** In a batch that continues another, each run can need a second statement. */
    private static final int MAX_CONTINUED_RUN_COUNT = QueryLimits.MAX_BATCH_STATEMENT_COUNT / 2;

    private final boolean hasReadTime;
    private final List<TableColumn> columns;
    private final int[] firstMarkers;
    private final int firstKeyMarker;
    private final PreparedStatement statement;

    /**
     * The cells of one statement. {@code runIndex} separates equal times that are not adjacent in the list at {@code columnIndex}. Both
     * are 0 for the cells of other columns.
     */
    private record Group(long writeMicros, int ttl, int columnIndex, int runIndex) {
        ListWrite getListWrite() {
            return new ListWrite(columnIndex, writeMicros);
        }
    }

    private record ListWrite(int columnIndex, long writeMicros) {}

    CellUpdate(CqlSession session, TableLayout table, ColumnKind kind) {
        this.columns = table.columns();
        this.hasReadTime = table.supportsCopies();
        int firstValueMarker = hasReadTime ? 3 : 2;
        this.firstMarkers = new int[columns.size()];
        List<String> assignments = new ArrayList<>();
        for (TableColumn column : table.listColumns(kind)) {
            firstMarkers[columns.indexOf(column)] = firstValueMarker + assignments.size();
            assignments.addAll(formatAssignments(column));
        }
        this.firstKeyMarker = firstValueMarker + assignments.size();
        List<TableColumn> key =
                kind == ColumnKind.STATIC ? table.listColumns(ColumnKind.PARTITION_KEY) : table.getPrimaryKey();
        this.statement = session.prepare("UPDATE " + table.name() + formatUsing(table) + " SET "
                + String.join(", ", assignments) + " WHERE " + TableLayout.formatKeyRestriction(key));
    }

    static String formatUsing(TableLayout table) {
        return " USING TIMESTAMP ? AND TTL ?" + (table.supportsCopies() ? " AND READTIME ?" : "");
    }

    /**
     * Returns one statement for each write time and TTL in {@code row}. They must be applied in this order, and those of each inner
     * list in one batch: the server would take an element for a copy of an equal one with its write time from an earlier batch.
     */
    List<List<BoundStatement>> bindCells(CellRow row, long readMicros, long nowSeconds) {
        Map<Group, BoundStatementBuilder> builders = new LinkedHashMap<>();
        Map<Group, List<Cell>> runs = new HashMap<>();
        row.cells().forEach((columnIndex, cells) -> {
            Map<Group, List<Cell>> groups = columns.get(columnIndex).isMultiCellList()
                    ? groupRuns(cells, columnIndex, nowSeconds)
                    : cells.stream()
                            .collect(Collectors.groupingBy(
                                    cell -> new Group(cell.writeMicros(), cell.getTtl(nowSeconds), 0, 0)));
            groups.forEach((group, groupCells) -> {
                if (group.runIndex() != 0) {
                    runs.put(group, groupCells);
                }
                BoundStatementBuilder builder =
                        builders.computeIfAbsent(group, _ -> bindGroup(group, row.key(), readMicros));
                builders.put(group, bindColumn(builder, columnIndex, groupCells));
            });
        });
        List<List<BoundStatement>> batches = new ArrayList<>();
        for (List<Group> part : splitGroups(List.copyOf(builders.keySet()))) {
            int batchSize = hasReadTime && part.size() > QueryLimits.MAX_BATCH_STATEMENT_COUNT
                    ? MAX_CONTINUED_RUN_COUNT
                    : part.size();
            for (int startIndex = 0; startIndex < part.size(); startIndex += batchSize) {
                List<Group> groups = part.subList(startIndex, Math.min(startIndex + batchSize, part.size()));
                List<BoundStatement> batch = new ArrayList<>();
                if (startIndex > 0) {
                    batch.addAll(bindRepetitions(part.subList(0, startIndex), groups, runs, row.key(), readMicros));
                }
                groups.forEach(group ->
                        batch.add(Objects.requireNonNull(builders.get(group)).build()));
                batches.add(batch);
            }
        }
        return batches;
    }

    /**
     * Repeats the list elements of {@code sentGroups} that share a write time with {@code nextGroups}. The server matches each
     * stored element once in a batch, so these statements store nothing, and equal elements of {@code nextGroups} count as new.
     * Their TTL of one second removes an element again that expires before they arrive.
     */
    private List<BoundStatement> bindRepetitions(
            List<Group> sentGroups,
            List<Group> nextGroups,
            Map<Group, List<Cell>> runs,
            List<ByteBuffer> key,
            long readMicros) {
        Set<ListWrite> nextWrites = nextGroups.stream().map(Group::getListWrite).collect(Collectors.toSet());
        Map<Group, List<Cell>> sentCells = new LinkedHashMap<>();
        for (Group group : sentGroups) {
            List<Cell> cells = runs.get(group);
            if (cells != null && nextWrites.contains(group.getListWrite())) {
                sentCells
                        .computeIfAbsent(
                                new Group(group.writeMicros(), 1, group.columnIndex(), 0), _ -> new ArrayList<>())
                        .addAll(cells);
            }
        }
        List<BoundStatement> statements = new ArrayList<>();
        sentCells.forEach((group, cells) ->
                statements.add(bindColumn(bindGroup(group, key, readMicros), group.columnIndex(), cells)
                        .build()));
        return statements;
    }

    /** Splits wherever no list has runs with one write time on both sides. */
    private static List<List<Group>> splitGroups(List<Group> groups) {
        return ListSplitter.splitBetweenKeys(groups, group -> group.runIndex() == 0 ? group : group.getListWrite());
    }

    /** Divides a list into runs of equal times. Each run is prepended, so the last comes first. */
    private static Map<Group, List<Cell>> groupRuns(List<Cell> cells, int columnIndex, long nowSeconds) {
        var runs = new LinkedHashMap<Group, List<Cell>>();
        for (Cell cell : cells) {
            var group = new Group(cell.writeMicros(), cell.getTtl(nowSeconds), columnIndex, runs.size());
            if (!runs.containsKey(group)) {
                group = new Group(group.writeMicros(), group.ttl(), columnIndex, group.runIndex() + 1);
            }
            runs.computeIfAbsent(group, _ -> new ArrayList<>()).add(cell);
        }
        return runs.reversed();
    }

    private BoundStatementBuilder bindGroup(Group group, List<ByteBuffer> key, long readMicros) {
        BoundStatementBuilder builder = BoundKeys.bindKey(statement, firstKeyMarker, key)
                .setLong(0, group.writeMicros())
                .setInt(1, group.ttl());
        return hasReadTime ? builder.setLong(2, readMicros) : builder;
    }

    private BoundStatementBuilder bindColumn(BoundStatementBuilder builder, int columnIndex, List<Cell> cells) {
        TableColumn column = columns.get(columnIndex);
        if (!column.isMultiCell()) {
            return builder.setBytesUnsafe(
                    firstMarkers[columnIndex], cells.getFirst().value());
        }
        if (column.type() instanceof UserDefinedType) {
            for (Cell field : cells) {
                int fieldIndex = Objects.requireNonNull(field.path()).getInt(0);
                builder = builder.setBytesUnsafe(firstMarkers[columnIndex] + fieldIndex, field.value());
            }
            return builder;
        }
        List<byte[]> elements = cells.stream()
                .flatMap(cell -> Stream.concat(Stream.ofNullable(cell.path()), Stream.of(cell.value())))
                .map(ByteUtils::getArray)
                .toList();
        byte[] collection =
                column.type() instanceof MapType ? Values.encodeMap(elements) : Values.encodeElements(elements);
        return builder.setBytesUnsafe(firstMarkers[columnIndex], ByteBuffer.wrap(collection));
    }

    private static List<String> formatAssignments(TableColumn column) {
        String name = TableLayout.formatName(column.name());
        if (!column.isMultiCell()) {
            return List.of(name + " = ?");
        }
        return switch (column.type()) {
            case UserDefinedType userType ->
                userType.getFieldNames().stream()
                        .map(field -> name + "." + TableLayout.formatName(field) + " = ?")
                        .toList();
            case ListType _ -> List.of(name + " = ? + " + name);
            default -> List.of(name + " = " + name + " + ?");
        };
    }
}
