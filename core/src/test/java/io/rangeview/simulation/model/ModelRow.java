package io.rangeview.simulation.model;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewBuckets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The non-null values of a base or view row by column id. A manifest is represented by its hash. */
public record ModelRow(Map<Integer, Integer> values) {
    /** Returns a request for all columns, in the order that {@link #decodeRows} expects. */
    public static ReadRequest createRequest(
            Table table, long schemaVersion, KeyRange keys, boolean isReversed, int rowLimit, boolean isSerial) {
        List<ReadRequest.Selector> selectors = table.getColumns().stream()
                .map(column -> new ReadRequest.Selector(column.id(), false))
                .toList();
        return new ReadRequest(table.id(), schemaVersion, keys, isReversed, selectors, rowLimit, isSerial);
    }

    public static List<ModelRow> decodeRows(Table table, ReadResult result) {
        List<ModelRow> rows = new ArrayList<>();
        List<Column> columns = table.getColumns();
        ByteReader reader = new ByteReader(result.rows());
        while (reader.hasRemaining()) {
            Map<Integer, Integer> values = new TreeMap<>();
            for (Column column : columns) {
                int length = reader.readInt();
                if (length >= 0) {
                    values.put(column.id(), decodeValue(column.id(), reader.readRaw(length)));
                }
            }
            rows.add(new ModelRow(values));
        }
        if (rows.size() != result.rowCount()) {
            throw new AssertionError("rowCount is " + result.rowCount() + " but the result holds " + rows);
        }
        return rows;
    }

    static int decodeValue(int columnId, byte[] value) {
        return columnId == Shipments.MANIFEST ? Arrays.hashCode(value) : (int) Values.decodeInteger(value);
    }

    int getRowNumber() {
        return values.get(Shipments.ID) * Shipments.STOP_COUNT + values.get(Shipments.STOP);
    }

    byte[] encodeKey(Table table) {
        return RowKeys.encodeRowKey(table, encodeValues(table.partitionKey()), encodeValues(table.clusteringKey()));
    }

    byte[] encodeStoredKey(Table table) {
        ViewBuckets buckets = ViewBuckets.findBuckets(table);
        return buckets == null
                ? encodeKey(table)
                : buckets.toStoredKey(encodeKey(table), Shipments.computeBucket(table, getRowNumber()));
    }

    private List<byte[]> encodeValues(List<Column> columns) {
        return columns.stream()
                .map(column -> Values.encodeInt(values.get(column.id())))
                .toList();
    }

    @Override
    public String toString() {
        List<String> parts = new ArrayList<>();
        values.forEach((id, value) -> parts.add(Shipments.TABLE.findColumn(id).name() + "=" + value));
        return "(" + String.join(", ", parts) + ")";
    }
}
