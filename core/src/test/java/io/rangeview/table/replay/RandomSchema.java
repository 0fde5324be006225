package io.rangeview.table.replay;

import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnFilter;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.IndexDefinition;
import io.rangeview.schema.Operator;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.StagedTables;
import io.rangeview.schema.Table;
import io.rangeview.schema.UserType;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewDefinition;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.RangeSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/** A table {@code stops} with a column of each kind and optional views, and the schema changes of a generated log. */
final class RandomSchema {
    private static final CqlType FROZEN_LIST =
            CollectionType.ofList(ScalarType.TEXT).toFrozen();

    private final LogRecorder recorder;
    private final Random random;
    private Schema schema = Schema.EMPTY;
    private Table table;
    private boolean hasViews = true;

    RandomSchema(LogRecorder recorder, Random random, int tableFormatVersion) {
        this.recorder = recorder;
        this.random = random;
        UserType size = new UserType("k", "size", List.of("a", "b"), List.of(ScalarType.TEXT, FROZEN_LIST), false);
        List<Column> columns = List.of(
                new Column(0, "route", ScalarType.INT, ColumnKind.PARTITION_KEY, false),
                new Column(1, "stop", ScalarType.INT, ColumnKind.CLUSTERING, false),
                new Column(2, "depot", ScalarType.TEXT, ColumnKind.REGULAR, false),
                new Column(3, "note", ScalarType.TEXT, ColumnKind.REGULAR, false),
                new Column(4, "truck", ScalarType.TEXT, ColumnKind.STATIC, false),
                new Column(5, "tags", CollectionType.ofSet(ScalarType.TEXT), ColumnKind.REGULAR, false),
                new Column(
                        6, "fees", CollectionType.ofMap(ScalarType.TEXT, ScalarType.TEXT), ColumnKind.REGULAR, false),
                new Column(7, "events", CollectionType.ofList(ScalarType.TEXT), ColumnKind.REGULAR, false),
                new Column(8, "size", size, ColumnKind.REGULAR, false),
                new Column(9, "crew", CollectionType.ofList(ScalarType.TEXT), ColumnKind.STATIC, false));
        table = new Table(1, "k", "stops", List.of(), List.of(), List.of(), Map.of(), null)
                .withColumns(columns)
                .withFormatVersion(tableFormatVersion);
        table = ChangeStreams.setEnabled(table, recorder.hasFormat5() && random.nextInt(3) == 0);
        publishTables(List.of());
    }

    Table getTable() {
        return table;
    }

    long getVersion() {
        return schema.version();
    }

    void applyRandomChange() {
        switch (random.nextInt(5)) {
            case 0 -> table = table.withId(schema.nextTableId()); // As TRUNCATE does.
            case 1 -> hasViews = !hasViews;
            case 2 -> table = table.withDefaultTtlSeconds(table.defaultTtlSeconds() == 0 ? 30 : 0);
            default -> replaceColumn(random.nextBoolean() ? "note" : "events");
        }
        publishTables(List.of());
    }

    /** Returns an empty copy of the table, for a restore. */
    Table addStagedTable() {
        Table stagedTable = table.withId(schema.nextTableId()).withName(StagedTables.getKeyspaceName(1), "1");
        publishTables(List.of(stagedTable));
        return stagedTable;
    }

    /** Returns a table that the next schema change drops. */
    Table addCounterTable() {
        List<Column> columns = table.getPrimaryKey();
        columns.add(new Column(2, "total", ScalarType.COUNTER, ColumnKind.STATIC, false));
        columns.add(new Column(3, "hits", ScalarType.COUNTER, ColumnKind.REGULAR, false));
        Table counterTable =
                table.withId(schema.nextTableId()).withName("k", "counters").withColumns(columns);
        publishTables(List.of(counterTable));
        return counterTable;
    }

    void publishStagedTable(Table stagedTable) {
        table = stagedTable.withName(table.keyspace(), table.name());
        publishTables(List.of());
    }

    /** Some ids are above 64, which the column masks of recent writes do not distinguish. */
    private void replaceColumn(String name) {
        Column column = table.findColumn(name);
        table = table.withDroppedColumn(column, TimeUnit.MICROSECONDS.toMillis(recorder.getNowMicros()));
        List<Column> columns = table.getColumns();
        int id = table.nextColumnId() + (random.nextInt(3) == 0 ? 64 : 0);
        columns.add(new Column(id, name, column.type(), column.kind(), false));
        table = table.withColumns(columns);
    }

    private void publishTables(List<Table> stagedTables) {
        List<Table> tables = new ArrayList<>(stagedTables);
        tables.add(table);
        if (hasViews) {
            var filter = new ColumnFilter(
                    5, table.findColumn("tags").type(), Operator.CONTAINS, List.of(Values.encodeText("a")));
            int firstId = tables.stream().mapToInt(other -> other.id() + 1).reduce(schema.nextTableId(), Math::max);
            tables.add(createView("by_depot", firstId, List.of()));
            tables.add(createView("tagged", firstId + 1, List.of(filter)));
            if (recorder.hasFormat5() && table.hasCurrentFormat()) {
                int indexId = schema.listIndexesOf(table.id()).stream()
                        .map(Table::id)
                        .findFirst()
                        .orElse(firstId + 2);
                tables.add(new IndexDefinition("tags_index", 5, IndexDefinition.Target.VALUES, null, Map.of())
                        .createView(indexId, table, 8000, 1));
            }
        }
        schema = schema.withTables(tables);
        recorder.appendEntry(Command.encodeSetSchema(recorder.getNowMicros(), new RangeSchema(schema)));
    }

    private Table createView(String name, int newId, List<ColumnFilter> filters) {
        Table oldView = schema.findTable("k", name);
        List<Column> regularColumns = table.regularColumns().stream()
                .filter(column -> column.id() != 2 && (filters.isEmpty() || column.id() == 6))
                .toList();
        boolean isUnchanged = oldView != null
                && oldView.view().baseTableId() == table.id()
                && oldView.regularColumns().equals(regularColumns);
        return new Table(
                        isUnchanged ? oldView.id() : newId,
                        "k",
                        name,
                        List.of(new Column(2, "depot", ScalarType.TEXT, ColumnKind.PARTITION_KEY, false)),
                        List.of(
                                new Column(0, "route", ScalarType.INT, ColumnKind.CLUSTERING, false),
                                new Column(1, "stop", ScalarType.INT, ColumnKind.CLUSTERING, false)),
                        regularColumns,
                        Map.of(),
                        new ViewDefinition(table.id(), filters, "", filters.isEmpty(), 8000))
                .withFormatVersion(table.formatVersion());
    }
}
