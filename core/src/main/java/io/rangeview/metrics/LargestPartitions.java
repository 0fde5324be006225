package io.rangeview.metrics;

import io.rangeview.cluster.ClusterMetadata;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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

    /** Returns the largest of each table. It first discards the findings of dropped tables and of moved ranges. */
    public List<PartitionSize> listPartitions(ClusterMetadata metadata, long nodeId) {
        sizesByTableRange
                .keySet()
                .removeIf(key -> metadata.schema().findTable(key.tableId()) == null
                        || !metadata.ranges().get(key.range()).isHeldBy(nodeId));
        Map<Integer, List<PartitionSize>> sizesByTableId = new TreeMap<>();
        sizesByTableRange.forEach((key, sizes) -> sizesByTableId
                .computeIfAbsent(key.tableId(), _ -> new ArrayList<>())
                .addAll(sizes));
        return sizesByTableId.values().stream()
                .flatMap(sizes -> sizes.stream()
                        .sorted(PartitionSize.LARGEST_FIRST)
                        .limit(PartitionSizeCollector.MAX_PARTITIONS_PER_TABLE))
                .toList();
    }
}
