package io.rangeview.simulation.model;

import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnFilter;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.Operator;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewBuckets;
import io.rangeview.schema.ViewDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * The simulated table {@code (id, stop, driver, depot, version, manifest)} with primary key {@code (id, stop)}, and its
 * views. Every upsert sets {@code version} to its own id. Rows are numbered {@code id * STOP_COUNT + stop}.
 */
public final class Shipments {
    public static final String KEYSPACE = "freight";
    public static final int PARTITION_COUNT = 32;
    public static final int STOP_COUNT = 2;
    public static final int ROW_COUNT = PARTITION_COUNT * STOP_COUNT;

    /** The number of distinct drivers and of distinct depots. */
    public static final int KEY_VALUE_COUNT = 6;

    public static final int ID = 0;
    public static final int STOP = 1;
    public static final int DRIVER = 2;
    public static final int DEPOT = 3;
    public static final int VERSION = 4;
    public static final int MANIFEST = 5;

    private static final List<String> COLUMN_NAMES = List.of("id", "stop", "driver", "depot", "version", "manifest");
    private static final long MAX_STALENESS_MILLIS = 8_000;

    public static final Table TABLE = new Table(
            1,
            KEYSPACE,
            "shipments",
            createColumns(ColumnKind.PARTITION_KEY, ID),
            createColumns(ColumnKind.CLUSTERING, STOP),
            createColumns(ColumnKind.REGULAR, DEPOT, DRIVER, MANIFEST, VERSION),
            Map.of(),
            null);

    private Shipments() {}

    /** Returns the tables and views of {@code schema} that this model describes. */
    public static List<Table> listTables(Schema schema) {
        return schema.tables().stream()
                .filter(table -> table.keyspace().equals(KEYSPACE))
                .toList();
    }

    /** Returns a view of all columns. */
    public static Table createDriverView(int tableId) {
        return createView(
                tableId,
                createColumns(ColumnKind.PARTITION_KEY, DRIVER),
                createColumns(ColumnKind.CLUSTERING, ID, STOP),
                createColumns(ColumnKind.REGULAR, DEPOT, MANIFEST, VERSION),
                List.of());
    }

    /** Returns a projected view with a filter and two regular columns in its key, one of them descending. */
    public static Table createDepotView(int tableId) {
        List<Column> clustering = new ArrayList<>(createColumns(ColumnKind.CLUSTERING, ID, STOP));
        clustering.addFirst(new Column(DRIVER, "driver", ScalarType.INT, ColumnKind.CLUSTERING, true));
        return createView(
                tableId,
                createColumns(ColumnKind.PARTITION_KEY, DEPOT),
                clustering,
                createColumns(ColumnKind.REGULAR, VERSION),
                List.of(new ColumnFilter(DRIVER, ScalarType.INT, Operator.GREATER, List.of(Values.encodeInt(0)))));
    }

    /** Returns a view whose rows never move. */
    public static Table createStopView(int tableId) {
        return createView(
                tableId,
                createColumns(ColumnKind.PARTITION_KEY, STOP),
                createColumns(ColumnKind.CLUSTERING, ID),
                createColumns(ColumnKind.REGULAR, MANIFEST),
                List.of());
    }

    /** Returns a view whose key changes with every write. */
    public static Table createVersionView(int tableId) {
        return createView(
                tableId,
                createColumns(ColumnKind.PARTITION_KEY, VERSION),
                createColumns(ColumnKind.CLUSTERING, ID, STOP),
                createColumns(ColumnKind.REGULAR, MANIFEST),
                List.of());
    }

    /** Returns {@code view} with {@code bucketCount} buckets. */
    public static Table withBuckets(Table view, int bucketCount) {
        return withLayout(view, bucketCount, view.view().referencesLargeCells());
    }

    /** Returns {@code view} with references to large manifests instead of copies. */
    public static Table withReferences(Table view) {
        return withLayout(view, view.view().bucketCount(), true);
    }

    private static Table withLayout(Table view, int bucketCount, boolean referencesLargeCells) {
        ViewDefinition definition = view.view();
        return view.withView(new ViewDefinition(
                definition.baseTableId(),
                definition.filters(),
                "",
                false,
                definition.maxStalenessMillis(),
                bucketCount,
                referencesLargeCells));
    }

    /** Returns the bucket in which {@code table} keeps the row: 0 unless it is a view with buckets. */
    static int computeBucket(Table table, int rowNumber) {
        ViewBuckets buckets = ViewBuckets.findBuckets(table);
        return buckets == null ? 0 : buckets.computeBucket(encodeRowKey(TABLE, rowNumber));
    }

    /** Returns a copy of {@link #TABLE} under another id. */
    public static Table createTable(int tableId) {
        return new Table(
                tableId,
                KEYSPACE,
                "shipments_" + tableId,
                TABLE.partitionKey(),
                TABLE.clusteringKey(),
                TABLE.regularColumns(),
                Map.of(),
                null);
    }

    static byte[] encodeRowKey(Table baseTable, int rowNumber) {
        return RowKeys.encodeRowKey(
                baseTable,
                List.of(Values.encodeInt(rowNumber / STOP_COUNT)),
                List.of(Values.encodeInt(rowNumber % STOP_COUNT)));
    }

    private static Table createView(
            int tableId,
            List<Column> partitionKey,
            List<Column> clustering,
            List<Column> regular,
            List<ColumnFilter> filters) {
        ViewDefinition view = new ViewDefinition(TABLE.id(), filters, "", false, MAX_STALENESS_MILLIS);
        String name = "by_" + partitionKey.getFirst().name() + "_" + tableId;
        return new Table(tableId, KEYSPACE, name, partitionKey, clustering, regular, Map.of(), view);
    }

    private static List<Column> createColumns(ColumnKind kind, int... columnIds) {
        return Arrays.stream(columnIds)
                .mapToObj(id -> new Column(
                        id, COLUMN_NAMES.get(id), id == MANIFEST ? ScalarType.BLOB : ScalarType.INT, kind, false))
                .toList();
    }
}
