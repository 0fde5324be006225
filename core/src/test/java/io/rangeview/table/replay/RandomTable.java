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
import io.rangeview.schema.Table;
import io.rangeview.schema.TupleType;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewDefinition;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table with random keys, columns and views, its schema changes, and values for its columns. */
final class RandomTable {
    private static final CqlType PAIR = new TupleType(List.of(ScalarType.INT, ScalarType.TEXT));
    private static final CqlType TAGS = CollectionType.ofSet(ScalarType.TEXT);
    private static final List<CqlType> KEY_TYPES = List.of(
            ScalarType.BIGINT,
            ScalarType.INT,
            ScalarType.TEXT,
            ScalarType.TEXT,
            ScalarType.BLOB,
            ScalarType.UUID,
            ScalarType.TIMESTAMP,
            ScalarType.DOUBLE,
            ScalarType.DECIMAL,
            PAIR);

    /** Around the lengths at which a cell header gains a byte, and at which a cell becomes large. */
    private static final int[] LONG_VALUE_LENGTHS = {0, 63, 64, 200, 1023, 1024, 3000};

    private static final int[] REGULAR_COLUMN_COUNTS = {2, 3, 6, 6, 10, 10, 16, 40, 140};

    private final Random random;
    private final boolean hasCollections;
    private Schema schema;
    private Table table;

    RandomTable(Random random) {
        this.random = random;
        this.hasCollections = random.nextInt(3) == 0;
        List<ColumnKind> kinds = new ArrayList<>(Collections.nCopies(1 + random.nextInt(2), ColumnKind.PARTITION_KEY));
        int clusteringCount = Math.max(0, random.nextInt(4) - 1);
        kinds.addAll(Collections.nCopies(clusteringCount, ColumnKind.CLUSTERING));
        kinds.addAll(Collections.nCopies(clusteringCount == 0 ? 0 : random.nextInt(3), ColumnKind.STATIC));
        kinds.addAll(Collections.nCopies(
                REGULAR_COLUMN_COUNTS[random.nextInt(REGULAR_COLUMN_COUNTS.length)], ColumnKind.REGULAR));
        if (random.nextBoolean()) {
            Collections.shuffle(kinds, random);
        }
        table = new Table(1, "k", "items", List.of(), List.of(), List.of(), Map.of(), null)
                .withColumns(IntStream.range(0, kinds.size())
                        .mapToObj(id -> drawColumn(id, kinds.get(id)))
                        .toList());
        table = ChangeStreams.setEnabled(table, random.nextInt(8) == 0);
        schema = Schema.EMPTY.withArchived(random.nextInt(8) == 0);
        replaceViews();
    }

    Table getTable() {
        return table;
    }

    Schema getSchema() {
        return schema;
    }

    /** Adds or drops a column, or neither, and creates other views. */
    void applyRandomChange(long nowMicros) {
        int choice = random.nextInt(3);
        if (choice == 0 && table.regularColumns().size() > 2) {
            table = table.withDroppedColumn(pickOne(table.regularColumns()), TimeUnit.MICROSECONDS.toMillis(nowMicros));
        } else if (choice == 1) {
            List<Column> columns = table.getColumns();
            columns.add(drawColumn(table.nextColumnId(), ColumnKind.REGULAR));
            table = table.withColumns(columns);
        }
        replaceViews();
    }

    /** Returns one of {@code valueCount} short values. A tuple may omit a field unless {@code isCanonical}. */
    byte[] drawShortValue(CqlType type, int valueCount, boolean isCanonical) {
        int number = random.nextInt(valueCount);
        if (type.equals(TAGS)) {
            return Values.encodeElements(List.of(Values.encodeText("tag" + number)));
        }
        if (type.equals(PAIR)) {
            return Values.encodeFields(
                    isCanonical || random.nextBoolean()
                            ? List.of(Values.encodeInt(number), Values.encodeText("x"))
                            : List.of(Values.encodeInt(number)));
        }
        return switch ((ScalarType) type) {
            case INT -> Values.encodeInt(number - 1);
            case BIGINT, TIMESTAMP -> Values.encodeBigint((number - 1) * 1_000_003L);
            case DOUBLE -> Values.encodeDouble(number - 1.5);
            case DECIMAL -> Values.encodeDecimal(BigDecimal.valueOf(number / 2).setScale(number % 2));
            case UUID -> Values.encodeUuid(new UUID(0x4000L + number, number * 0x9E3779B97F4A7C15L));
            case BLOB -> Arrays.copyOf(Values.encodeInt(number), Integer.BYTES + number % 17);
            default -> Values.encodeText("v".repeat(number % 23) + number);
        };
    }

    byte[] drawCellValue(Column column, int valueCount) {
        boolean isString = column.type() == ScalarType.TEXT || column.type() == ScalarType.BLOB;
        if (!isString || random.nextInt(12) != 0) {
            return drawShortValue(column.type(), valueCount, false);
        }
        int length = LONG_VALUE_LENGTHS[random.nextInt(LONG_VALUE_LENGTHS.length)];
        return Values.encodeText((random.nextBoolean() ? "a" : "b").repeat(length));
    }

    <T> T pickOne(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private Column drawColumn(int id, ColumnKind kind) {
        boolean isCollection = hasCollections && kind == ColumnKind.REGULAR && random.nextInt(5) == 0;
        boolean isDescending = kind == ColumnKind.CLUSTERING && random.nextInt(3) == 0;
        return new Column(id, "c" + id, isCollection ? TAGS : pickOne(KEY_TYPES), kind, isDescending);
    }

    private void replaceViews() {
        int firstId = Math.max(schema.nextTableId(), table.id() + 1);
        List<Column> sharedSelection = drawSelection();
        List<Table> views = new ArrayList<>();
        for (int remainingCount = random.nextInt(5); remainingCount > 0; remainingCount--) {
            views.add(drawView(firstId + views.size(), random.nextBoolean() ? sharedSelection : drawSelection()));
        }
        if (random.nextInt(5) == 0) {
            Column column = drawBusyColumn();
            var target =
                    column.type().isMultiCell() ? IndexDefinition.Target.VALUES : IndexDefinition.Target.WHOLE_VALUE;
            views.add(new IndexDefinition("items_index", column.id(), target, null, Map.of())
                    .createView(firstId + views.size(), table, 8000, 1));
        }
        schema = schema.withTables(
                Stream.concat(Stream.of(table), views.stream()).toList());
    }

    private List<Column> drawSelection() {
        int percent = pickOne(List.of(0, 50, 90, 100));
        return table.regularColumns().stream()
                .filter(_ -> random.nextInt(100) < percent)
                .toList();
    }

    private Table drawView(int viewId, List<Column> selection) {
        List<Column> keyColumns = table.getPrimaryKey();
        for (int remainingCount = random.nextInt(3); remainingCount > 0; remainingCount--) {
            Column column = drawBusyColumn();
            if (!column.type().isMultiCell() && !keyColumns.contains(column)) {
                keyColumns.add(column);
            }
        }
        Collections.shuffle(keyColumns, random);
        int partitionKeyCount = Math.min(keyColumns.size(), 1 + random.nextInt(4) / 3);
        List<Column> columns = new ArrayList<>();
        List<ColumnFilter> filters = new ArrayList<>();
        for (Column column : keyColumns) {
            boolean isClustering = columns.size() >= partitionKeyCount;
            ColumnKind kind = isClustering ? ColumnKind.CLUSTERING : ColumnKind.PARTITION_KEY;
            columns.add(
                    new Column(column.id(), column.name(), column.type(), kind, isClustering && random.nextBoolean()));
            filters.add(new ColumnFilter(column.id(), column.type(), Operator.IS_NOT_NULL, List.of()));
        }
        Column filteredColumn = drawBusyColumn();
        if (random.nextInt(3) == 0 && !keyColumns.contains(filteredColumn)) {
            filters.add(drawFilter(filteredColumn));
        }
        selection.stream().filter(column -> !keyColumns.contains(column)).forEach(columns::add);
        boolean includesAllColumns = selection.size() == table.regularColumns().size() && random.nextBoolean();
        var definition = new ViewDefinition(
                table.id(),
                filters,
                "",
                includesAllColumns,
                8000,
                random.nextInt(4) == 0 ? 4 : 1,
                random.nextBoolean());
        return new Table(viewId, "k", "view" + viewId, List.of(), List.of(), List.of(), Map.of(), definition)
                .withColumns(columns);
    }

    /** Prefers the first columns, so that writes to a wide table often change a view's key. */
    Column drawBusyColumn() {
        List<Column> columns = table.regularColumns();
        return columns.get(random.nextInt(random.nextBoolean() ? columns.size() : Math.min(4, columns.size())));
    }

    private ColumnFilter drawFilter(Column column) {
        Operator operator = column.type().isMultiCell()
                ? pickOne(List.of(Operator.CONTAINS, Operator.IS_NULL))
                : pickOne(List.of(Operator.IS_NULL, Operator.IS_NOT_NULL, Operator.NOT_EQUAL, Operator.GREATER));
        List<byte[]> operands = operator.isNullTest()
                ? List.of()
                : List.of(
                        column.type().isMultiCell()
                                ? Values.encodeText("tag1")
                                : drawShortValue(column.type(), 2, true));
        return new ColumnFilter(column.id(), column.type(), operator, operands);
    }
}
