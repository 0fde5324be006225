package io.rangeview.table.edit;

import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.entry.BaseTable;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a committed part that one entry applies. The steps of a part cover consecutive key intervals, so each row gets all its
 * operations in one entry.
 *
 * @param write the operations on the named rows in {@code keys}, and all range deletes
 * @param keys the interval to which the range deletes are restricted
 * @param rowKeys of the named rows, ascending
 */
public record PartStep(PartitionWrite write, KeyRange keys, List<byte[]> rowKeys, boolean isLast) {
    /** Selects up to {@code maxRowCount} of the rows that {@code part} names, after the first {@code appliedRowCount}. */
    public static PartStep selectRows(BaseTable table, PartitionWrite part, int appliedRowCount, int maxRowCount) {
        byte[] partitionPrefix = RowKeys.encodePartitionPrefix(table.getTable(), part.partitionKey());
        NavigableSet<byte[]> sortedKeys = new TreeSet<>(Arrays::compareUnsigned);
        for (RowOperation operation : part.operations()) {
            byte[] key = findRowKey(table, partitionPrefix, operation);
            if (key != null) {
                sortedKeys.add(key);
            }
        }
        List<byte[]> allKeys = List.copyOf(sortedKeys);
        int endIndex = appliedRowCount + Math.min(maxRowCount, allKeys.size() - appliedRowCount);
        boolean isLast = endIndex == allKeys.size();
        KeyRange partitionKeys = KeyRange.ofPrefix(partitionPrefix);
        KeyRange keys = new KeyRange(
                appliedRowCount == 0 ? partitionKeys.start() : allKeys.get(appliedRowCount),
                isLast ? partitionKeys.end() : allKeys.get(endIndex));
        PartitionWrite write = appliedRowCount == 0 && isLast
                ? part
                : part.withOperations(part.operations().stream()
                        .filter(operation -> {
                            byte[] key = findRowKey(table, partitionPrefix, operation);
                            return key == null || keys.contains(key);
                        })
                        .toList());
        return new PartStep(write, keys, allKeys.subList(appliedRowCount, endIndex), isLast);
    }

    /** Returns whether a step of fewer rows can replace this one. Otherwise the limits of a row and of a delete's step bound it. */
    public boolean isDivisible() {
        return rowKeys.size() > 1;
    }

    /** Returns null for the delete of a range or partition. */
    private static byte @Nullable [] findRowKey(BaseTable table, byte[] partitionPrefix, RowOperation operation) {
        List<byte[]> clustering = switch (MemoryCosts.unwrapOperation(operation)) {
            case RowOperation.Upsert upsert -> upsert.clustering();
            case RowOperation.DeleteRow deletion
            when !table.isStaticClustering(deletion.clustering()) -> deletion.clustering();
            default -> null;
        };
        return clustering == null ? null : RowKeys.encodeRowKey(table.getTable(), partitionPrefix, clustering);
    }
}
