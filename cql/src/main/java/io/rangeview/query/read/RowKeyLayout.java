package io.rangeview.query.read;

import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.PartitionKeys;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Tokens;
import io.rangeview.table.row.ViewFunction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds a decoded row's primary key, so that a scan can tell partitions and groups apart and resume at any row. A
 * partition that has only static values is one row with null clustering values.
 */
final class RowKeyLayout {
    private final Table table;
    private final int[] partitionIndexes;
    private final int[] clusteringIndexes;

    /** The base table if its partition prefix ends each key of the view, and otherwise null. */
    private final @Nullable Table suffixTable;

    private final int[] suffixIndexes;

    /**
     * Adds the partition key and the first {@code clusteringCount} clustering columns to {@code layout}.
     *
     * @param baseTable null unless {@code table} is a view and the layout has all its clustering columns
     */
    RowKeyLayout(@Nullable Table baseTable, Table table, int clusteringCount, RowLayout layout) {
        this.table = table;
        this.partitionIndexes = layout.addColumns(table.partitionKey());
        this.clusteringIndexes = layout.addColumns(table.clusteringKey().subList(0, clusteringCount));
        this.suffixTable = baseTable != null && ViewFunction.needsKeySuffix(baseTable, table) ? baseTable : null;
        this.suffixIndexes = layout.addColumns(suffixTable == null ? List.of() : suffixTable.partitionKey());
    }

    byte[] serializePartitionKey(List<byte @Nullable []> row) {
        return Tokens.serializePartitionKey(getPartitionKey(row));
    }

    /** Compares two rows of one partition. */
    boolean hasEqualClustering(List<byte @Nullable []> left, List<byte @Nullable []> right, int columnCount) {
        for (int index = 0; index < columnCount; index++) {
            Column column = table.clusteringKey().get(index);
            byte[] leftValue = toKeyValue(column, left.get(clusteringIndexes[index]));
            byte[] rightValue = toKeyValue(column, right.get(clusteringIndexes[index]));
            if (leftValue == null || rightValue == null || column.compareValues(leftValue, rightValue) != 0) {
                return false;
            }
        }
        return true;
    }

    /** Returns the keys that share the key values of {@code row}: its own, if the layout has all clustering columns. */
    KeyRange getRowKeys(List<byte @Nullable []> row) {
        ByteWriter key = new ByteWriter()
                .writeRaw(RowKeys.encodeRowKey(
                        table, getPartitionKey(row), getValues(row, clusteringIndexes, table.clusteringKey())));
        if (suffixTable != null) {
            key.writeRaw(RowKeys.encodePartitionPrefix(
                    suffixTable, getValues(row, suffixIndexes, suffixTable.partitionKey())));
        }

        return KeyRange.ofPrefix(key.toByteArray());
    }

    KeyRange getPartitionKeys(List<byte @Nullable []> row) {
        return KeyRange.ofPrefix(RowKeys.encodeRowKey(table, getPartitionKey(row), List.of()));
    }

    /** A view row has the values of its base row, which may omit fields. */
    private List<byte[]> getPartitionKey(List<byte @Nullable []> row) {
        return PartitionKeys.toCanonicalKey(table, getValues(row, partitionIndexes, table.partitionKey()));
    }

    /** Returns the key values of the first of {@code columns}, which are at {@code indexes}. It omits the nulls of a row that has only static values. */
    static List<byte[]> getValues(List<byte @Nullable []> row, int[] indexes, List<Column> columns) {
        List<byte[]> values = new ArrayList<>(indexes.length);
        for (int index = 0; index < indexes.length; index++) {
            byte[] value = toKeyValue(columns.get(index), row.get(indexes[index]));
            if (value != null) {
                values.add(value);
            }
        }
        return values;
    }

    /** Returns null only in a row that has only static values. */
    static byte @Nullable [] toKeyValue(Column column, byte @Nullable [] value) {
        return value == null && column.isNullableKey() ? RowKeys.getNullValue() : value;
    }
}
