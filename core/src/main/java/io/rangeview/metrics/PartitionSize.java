package io.rangeview.metrics;

import java.util.Comparator;

/** The size of one partition in a scan. {@code byteCount} covers keys, records and large cells. */
public record PartitionSize(PartitionId partition, long rowCount, long byteCount) {
    public static final Comparator<PartitionSize> LARGEST_FIRST =
            Comparator.comparingLong(PartitionSize::byteCount).reversed();
}
