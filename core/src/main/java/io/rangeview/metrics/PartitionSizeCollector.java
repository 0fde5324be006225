package io.rangeview.metrics;

import io.rangeview.schema.RowKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the largest partitions of each table in one scan of rows in key order. It allocates only for a partition that
 * is among the largest so far. One thread uses it at a time.
 */
public final class PartitionSizeCollector {
    /** How many partitions a status lists for each table, view and kind of access. */
    public static final int MAX_PARTITIONS_PER_TABLE = 5;

    private final Map<Integer, List<PartitionSize>> sizesByTableId = new TreeMap<>();
    private List<PartitionSize> tableSizes = new ArrayList<>();
    private byte @Nullable [] firstKey;
    private long rowCount;
    private long byteCount;

    /** Adds the next row. It keeps a reference to {@code key}, so the caller must not reuse the array. */
    public void addRow(byte[] key, long rowBytes) {
        // Partitions with the same 64-bit token count as one.
        if (firstKey == null || !hasSamePrefix(firstKey, key, RowKeys.TOKEN_PREFIX_BYTES)) {
            startPartition(key);
        }
        rowCount++;
        byteCount += rowBytes;
    }

    /** Ends the scan, and returns the largest partitions by table id, largest first. */
    Map<Integer, List<PartitionSize>> finishScan() {
        finishPartition();
        firstKey = null;
        return sizesByTableId;
    }

    private void startPartition(byte[] key) {
        finishPartition();
        if (firstKey == null || !hasSamePrefix(firstKey, key, Integer.BYTES)) {
            tableSizes = sizesByTableId.computeIfAbsent(RowKeys.getTableId(key), _ -> new ArrayList<>());
        }
        firstKey = key;
        rowCount = 0;
        byteCount = 0;
    }

    private void finishPartition() {
        boolean isFull = tableSizes.size() == MAX_PARTITIONS_PER_TABLE;
        if (firstKey == null || (isFull && byteCount <= tableSizes.getLast().byteCount())) {
            return;
        }
        PartitionId partition = PartitionId.fromRowKey(firstKey);
        if (partition != null) {
            if (isFull) {
                tableSizes.removeLast();
            }
            tableSizes.add(new PartitionSize(partition, rowCount, byteCount));
            tableSizes.sort(PartitionSize.LARGEST_FIRST);
        }
    }

    private static boolean hasSamePrefix(byte[] first, byte[] second, int length) {
        return Math.min(first.length, second.length) >= length && Arrays.equals(first, 0, length, second, 0, length);
    }
}
