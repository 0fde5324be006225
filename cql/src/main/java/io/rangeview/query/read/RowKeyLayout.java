package io.rangeview.query.read;

import io.rangeview.schema.KeyRange;
import io.rangeview.schema.PartitionKeys;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Tokens;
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

    /** Adds the partition key and the first {@code clusteringCount} clustering columns to {@code layout}. */
    RowKeyLayout(Table table, int clusteringCount, RowLayout layout) {
        this.table = table;
        this.partitionIndexes = layout.addColumns(table.partitionKey());
        this.clusteringIndexes = layout.addColumns(table.clusteringKey().subList(0, clusteringCount));
    }

    byte[] serializePartitionKey(List<byte @Nullable []> row) {
        return Tokens.serializePartitionKey(getPartitionKey(row));
    }

    /** Compares two rows of one partition. */
    boolean hasEqualClustering(List<byte @Nullable []> left, List<byte @Nullable []> right, int columnCount) {
        for (int index = 0; index < columnCount; index++) {
            byte[] leftValue = left.get(clusteringIndexes[index]);
            byte[] rightValue = right.get(clusteringIndexes[index]);
            if (leftValue == null
                    || rightValue == null
                    || table.clusteringKey().get(index).type().compare(leftValue, rightValue) != 0) {
                return false;
            }
        }
        return true;
    }

    /** Returns the keys that share the key values of {@code row}: its own, if the layout has all clustering columns. */
    KeyRange getRowKeys(List<byte @Nullable []> row) {
        return KeyRange.ofPrefix(RowKeys.encodeRowKey(table, getPartitionKey(row), getValues(row, clusteringIndexes)));
    }

    KeyRange getPartitionKeys(List<byte @Nullable []> row) {
        return KeyRange.ofPrefix(RowKeys.encodeRowKey(table, getPartitionKey(row), List.of()));
    }

    /** A view row has the values of its base row, which may omit fields. */
    private List<byte[]> getPartitionKey(List<byte @Nullable []> row) {
        return PartitionKeys.toCanonicalKey(table, getValues(row, partitionIndexes));
    }

    /** Omits nulls. */
    private static List<byte[]> getValues(List<byte @Nullable []> row, int[] indexes) {
        List<byte[]> values = new ArrayList<>(indexes.length);
        for (int index : indexes) {
            byte[] value = row.get(index);
            if (value != null) {
                values.add(value);
            }
        }
        return values;
    }
}
