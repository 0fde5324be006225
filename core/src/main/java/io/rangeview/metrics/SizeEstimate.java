package io.rangeview.metrics;

import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import java.util.Arrays;
import java.util.List;

/** The approximate size of one range of a table. */
public record SizeEstimate(double partitionCount, double byteCount) {
    private static final int SAMPLED_PARTITION_COUNT = 256;
    private static final int SAMPLED_ROWS_PER_PARTITION = 64;

    /** Tokens are uniform, so the span of a range's first partitions gives their number. It blocks. */
    public static SizeEstimate sampleRange(Store store, int tableId, RangeLayout layout, int range) {
        KeyRange rangeKeys = RowKeys.getKeyRange(tableId, layout, range);
        byte[] start = rangeKeys.start();
        int partitionCount = 0;
        long sampledBytes = 0;
        double sampledFraction = 1;
        while (Arrays.compareUnsigned(start, rangeKeys.end()) < 0) {
            try (StoreIterator rows = store.openIterator(Family.ROWS, start, rangeKeys.end(), false, false)) {
                if (!rows.next()) {
                    break;
                }
                if (partitionCount == SAMPLED_PARTITION_COUNT) {
                    double firstToken = (double) layout.getFirstToken(range);
                    sampledFraction =
                            (RowKeys.getToken(rows.getKey()) - firstToken) / (layout.getLastToken(range) - firstToken);
                    break;
                }
                KeyRange partitionKeys = KeyRange.ofPrefix(RowKeys.getPartitionPrefix(rows.getKey()));
                sampledBytes += countFirstRowBytes(rows, partitionKeys);
                partitionCount++;
                start = partitionKeys.end();
            }
        }
        // The sample omits large cells and the later rows of a partition, and the store omits unflushed rows.
        return new SizeEstimate(partitionCount / sampledFraction, Math.max(sampledBytes / sampledFraction, (double)
                store.estimateRowBytes(rangeKeys)));
    }

    public static SizeEstimate computeMean(List<SizeEstimate> estimates) {
        return new SizeEstimate(
                estimates.stream()
                        .mapToDouble(SizeEstimate::partitionCount)
                        .average()
                        .orElse(0),
                estimates.stream()
                        .mapToDouble(SizeEstimate::byteCount)
                        .average()
                        .orElse(0));
    }

    private static long countFirstRowBytes(StoreIterator rows, KeyRange partitionKeys) {
        long byteCount = 0;
        int rowCount = 0;
        do {
            byteCount += rows.getKey().length + rows.borrowValue().getRemaining();
        } while (++rowCount < SAMPLED_ROWS_PER_PARTITION && rows.next() && partitionKeys.contains(rows.getKey()));
        return byteCount;
    }
}
