package io.rangeview.simulation.model;

import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.IndexDefinition;
import io.rangeview.schema.IndexDefinition.Target;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The table {@code parcels (id, piece, carrier, zone static, labels)} of the index workload. Rows are numbered {@code id * PIECE_COUNT + piece}. */
public final class Parcels {
    public static final int PIECE_COUNT = 2;
    public static final int ROW_COUNT = 24 * PIECE_COUNT;
    public static final int TERM_COUNT = 6;

    public static final Column ID = new Column(0, "id", ScalarType.INT, ColumnKind.PARTITION_KEY, false);
    public static final Column PIECE = new Column(1, "piece", ScalarType.INT, ColumnKind.CLUSTERING, false);
    public static final Column CARRIER = new Column(2, "carrier", ScalarType.INT, ColumnKind.REGULAR, false);
    public static final Column ZONE = new Column(3, "zone", ScalarType.INT, ColumnKind.STATIC, false);
    public static final Column LABELS =
            new Column(4, "labels", CollectionType.ofSet(ScalarType.INT), ColumnKind.REGULAR, false);
    public static final List<Column> INDEXED_COLUMNS = List.of(CARRIER, ZONE, LABELS);

    private static final String KEYSPACE = "catalog";
    private static final String TABLE_NAME = "parcels";

    private Parcels() {}

    /** Returns {@code schema} with the table, and one index for each of {@link #INDEXED_COLUMNS}. */
    public static Schema addTables(Schema schema) {
        Table table = new Table(
                        schema.nextTableId(), KEYSPACE, TABLE_NAME, List.of(ID), List.of(), List.of(), Map.of(), null)
                .withColumns(List.of(ID, PIECE, CARRIER, ZONE, LABELS));
        List<Table> tables = new ArrayList<>(schema.tables());
        tables.add(table);
        INDEXED_COLUMNS.forEach(
                column -> tables.add(createIndex(tables.getLast().id() + 1, table, column, 1)));
        List<Keyspace> keyspaces = new ArrayList<>(schema.keyspaces());
        keyspaces.add(new Keyspace(KEYSPACE, Map.of(), true));
        return schema.withContent(keyspaces, tables);
    }

    /** Creates a second index of {@code column}, and drops the oldest such index if there are two already. */
    public static Schema replaceIndex(Schema schema, Column column, int bucketCount) {
        Table table = findTable(schema);
        List<Table> indexes = schema.listIndexesOf(table.id());
        List<Table> tables = new ArrayList<>(schema.tables());
        if (indexes.size() == INDEXED_COLUMNS.size() + 2) {
            tables.remove(indexes.get(INDEXED_COLUMNS.size()));
        }
        tables.add(createIndex(schema.nextTableId(), table, column, bucketCount));
        return schema.withTables(tables);
    }

    public static Table findTable(Schema schema) {
        return schema.findTable(KEYSPACE, TABLE_NAME);
    }

    public static List<byte[]> encodePartitionKey(int rowNumber) {
        return List.of(Values.encodeInt(rowNumber / PIECE_COUNT));
    }

    /** Returns the clustering under which the row's value of {@code column} is stored. */
    public static List<byte[]> encodeClustering(int rowNumber, Column column) {
        return column.isStatic() ? List.of() : List.of(Values.encodeInt(rowNumber % PIECE_COUNT));
    }

    private static Table createIndex(int id, Table table, Column column, int bucketCount) {
        Target target = column.type().isMultiCell() ? Target.VALUES : Target.WHOLE_VALUE;
        return new IndexDefinition(column.name() + "_" + id, column.id(), target, null, Map.of())
                .createView(id, table, Schema.DEFAULT_MAX_STALENESS_MILLIS, bucketCount);
    }
}
