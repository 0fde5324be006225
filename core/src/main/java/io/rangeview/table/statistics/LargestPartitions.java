package io.rangeview.table.statistics;

import io.rangeview.cluster.ClusterMetadata;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The findings of the latest scrub of each table's and view's range on one shard. Not thread-safe. */
public final class LargestPartitions {
    private final Map<TableRange, List<PartitionSize>> sizesByTableRange = new LinkedHashMap<>();

    private record TableRange(int tableId, int range) {}

    /** Replaces the findings in {@code range} of {@code scannedTableIds} with those of a complete scan. */
    public void recordScan(int range, Collection<Integer> scannedTableIds, PartitionSizeCollector collector) {
        Map<Integer, List<PartitionSize>> sizesByTableId = collector.finishScan();
        for (int tableId : scannedTableIds) {
            sizesByTableRange.put(new TableRange(tableId, range), sizesByTableId.getOrDefault(tableId, List.of()));
        }
    }

    /** Returns the findings, after it has discarded those of dropped tables and of ranges that left the node. */
    public List<PartitionSize> listPartitions(ClusterMetadata metadata, long nodeId) {
        sizesByTableRange
                .keySet()
                .removeIf(key -> metadata.schema().findTable(key.tableId()) == null
                        || !metadata.ranges().get(key.range()).isHeldBy(nodeId));
        return sizesByTableRange.values().stream().flatMap(List::stream).toList();
    }
}
