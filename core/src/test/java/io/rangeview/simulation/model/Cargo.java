package io.rangeview.simulation.model;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnFilter;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Operator;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewAggregate;
import io.rangeview.schema.ViewDefinition;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The table {@code cargo (id, leg, depot, status, weight, fee, extra)} and its aggregate views. Each has {@code count(*), sum(weight), count(fee)} with the key
 * {@code (depot, status)}. Those with an odd id have the filter {@code status != HIDDEN_STATUS}, and a descending order.
 */
public final class Cargo {
    public static final String KEYSPACE = "harbour";

    public static final int ID = 0;
    public static final int LEG = 1;
    public static final int DEPOT = 2;
    public static final int STATUS = 3;
    public static final int WEIGHT = 4;
    public static final int FEE = 5;

    public static final int HIDDEN_STATUS = 0;

    private static final String TABLE_NAME = "cargo";
    private static final String EXTRA_NAME = "extra";
    private static final int FIRST_AGGREGATE = ViewAggregate.FIRST_COLUMN_ID;

    /** A row of a view, or a base row as the group of only that row. */
    public record Group(int depot, int status, long rowCount, BigInteger weight, long feeCount) {
        public Group addGroup(Group other) {
            return new Group(
                    depot, status, rowCount + other.rowCount, weight.add(other.weight), feeCount + other.feeCount);
        }
    }

    private Cargo() {}

    /** Returns {@code schema} with the table, and without a view. */
    public static Schema addTable(Schema schema) {
        List<Keyspace> keyspaces = new ArrayList<>(schema.keyspaces());
        keyspaces.add(new Keyspace(KEYSPACE, Map.of(), true));
        return schema.withKeyspaces(keyspaces).withTable(createTable(schema.nextTableId()));
    }

    public static Table createTable(int id) {
        return new Table(
                id,
                KEYSPACE,
                TABLE_NAME,
                List.of(new Column(ID, "id", ScalarType.INT, ColumnKind.PARTITION_KEY, false)),
                List.of(new Column(LEG, "leg", ScalarType.INT, ColumnKind.CLUSTERING, false)),
                List.of(
                        createRegularColumn(DEPOT, "depot", ScalarType.INT),
                        createRegularColumn(FEE, "fee", ScalarType.INT),
                        createRegularColumn(STATUS, "status", ScalarType.INT),
                        createRegularColumn(WEIGHT, "weight", ScalarType.VARINT)),
                Map.of(),
                null);
    }

    public static Table createView(int id, int baseTableId) {
        boolean isFiltered = id % 2 == 1;
        List<ColumnFilter> filters = isFiltered
                ? List.of(new ColumnFilter(
                        STATUS, ScalarType.INT, Operator.NOT_EQUAL, List.of(Values.encodeInt(HIDDEN_STATUS))))
                : List.of();
        return new Table(
                id,
                KEYSPACE,
                "totals_" + id,
                List.of(new Column(DEPOT, "depot", ScalarType.INT, ColumnKind.PARTITION_KEY, false)),
                List.of(new Column(STATUS, "status", ScalarType.INT, ColumnKind.CLUSTERING, isFiltered)),
                List.of(
                        createRegularColumn(FIRST_AGGREGATE, "a_rows", ScalarType.BIGINT),
                        createRegularColumn(FIRST_AGGREGATE + 1, "b_weight", ScalarType.VARINT),
                        createRegularColumn(FIRST_AGGREGATE + 2, "c_fees", ScalarType.BIGINT)),
                Map.of(),
                new ViewDefinition(baseTableId, filters, "", false, Schema.DEFAULT_MAX_STALENESS_MILLIS)
                        .withAggregates(List.of(
                                new ViewAggregate(ViewAggregate.Kind.COUNT, ViewAggregate.ALL_ROWS),
                                new ViewAggregate(ViewAggregate.Kind.SUM, WEIGHT),
                                new ViewAggregate(ViewAggregate.Kind.COUNT, FEE))));
    }

    public static Table findTable(Schema schema) {
        return schema.findTable(KEYSPACE, TABLE_NAME);
    }

    /** Returns the aggregate views. */
    public static List<Table> listViews(Schema schema) {
        return listAllViews(schema).stream().filter(Table::isAggregateView).toList();
    }

    public static List<Table> listAllViews(Schema schema) {
        Table table = findTable(schema);
        return table == null ? List.of() : schema.getViewsOf(table.id());
    }

    public static boolean includesStatus(Table view, int status) {
        return view.view().filters().isEmpty() || status != HIDDEN_STATUS;
    }

    /** Creates a view if there are fewer than two, and otherwise drops the second. */
    public static Schema createOrDropView(Schema schema) {
        List<Table> views = listViews(schema);
        return views.size() < 2
                ? schema.withTable(
                        createView(schema.nextTableId(), findTable(schema).id()))
                : schema.withTables(schema.tables().stream()
                        .filter(table -> !table.equals(views.getLast()))
                        .toList());
    }

    /** Adds the column {@code extra}, or drops it. Its sweep then competes with those of the views. */
    public static Schema addOrDropColumn(Schema schema) {
        Table table = findTable(schema);
        List<Column> columns = table.getColumns();
        if (!columns.remove(table.findColumn(EXTRA_NAME))) {
            columns.add(createRegularColumn(table.nextColumnId(), EXTRA_NAME, ScalarType.INT));
        }
        return schema.withTables(schema.tables().stream()
                .map(other -> other.equals(table) ? table.withColumns(columns) : other)
                .toList());
    }

    public static RowOperation createInsert(int leg, int depot, int status, BigInteger weight, int ttlSeconds) {
        return new RowOperation.Upsert(
                List.of(Values.encodeInt(leg)),
                true,
                List.of(
                        new RowOperation.Assignment(DEPOT, Values.encodeInt(depot)),
                        new RowOperation.Assignment(STATUS, Values.encodeInt(status)),
                        new RowOperation.Assignment(WEIGHT, weight.toByteArray())),
                List.of(),
                ttlSeconds);
    }

    public static RowOperation createFeeUpdate(int leg, int ttlSeconds) {
        var fee = new RowOperation.Assignment(FEE, Values.encodeInt(1));
        return new RowOperation.Upsert(List.of(Values.encodeInt(leg)), false, List.of(fee), List.of(), ttlSeconds);
    }

    /** Returns a read of the table or a view, for {@link #decodeGroups}. */
    public static ReadRequest createRead(
            Table table, long schemaVersion, KeyRange keys, boolean isReversed, int rowLimit, boolean isSerial) {
        Stream<Integer> columnIds = table.isView()
                ? Stream.of(DEPOT, STATUS, FIRST_AGGREGATE, FIRST_AGGREGATE + 1, FIRST_AGGREGATE + 2)
                : Stream.of(DEPOT, STATUS, LEG, WEIGHT, FEE);
        List<ReadRequest.Selector> selectors =
                columnIds.map(id -> new ReadRequest.Selector(id, false)).toList();
        return new ReadRequest(table.id(), schemaVersion, keys, isReversed, selectors, rowLimit, isSerial);
    }

    /** Omits the base rows that belong to no group. */
    public static List<Group> decodeGroups(Table table, ReadResult result) {
        ByteReader reader = new ByteReader(result.rows());
        List<Group> groups = new ArrayList<>();
        for (int rowIndex = 0; rowIndex < result.rowCount(); rowIndex++) {
            byte[][] values = new byte[5][];
            for (int index = 0; index < values.length; index++) {
                int length = reader.readInt();
                values[index] = length < 0 ? null : reader.readRaw(length);
            }
            if (table.isView() || (values[0] != null && values[1] != null)) {
                groups.add(new Group(
                        (int) Values.decodeInteger(values[0]),
                        (int) Values.decodeInteger(values[1]),
                        table.isView() ? Values.decodeInteger(values[2]) : 1,
                        values[3] == null && !table.isView() ? BigInteger.ZERO : new BigInteger(values[3]),
                        table.isView() ? Values.decodeInteger(values[4]) : values[4] == null ? 0 : 1));
            }
        }
        return groups;
    }

    private static Column createRegularColumn(int id, String name, ScalarType type) {
        return new Column(id, name, type, ColumnKind.REGULAR, false);
    }
}
