package io.rangeview.node;

import io.rangeview.codec.RowData;
import io.rangeview.metrics.Access;
import io.rangeview.metrics.PartitionSizeCollector;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/**
 * The busiest and the largest partitions of one node or of the cluster, each list in descending order. {@code table} is
 * the qualified name of a table or view, and {@code key} a restriction such as {@code depot = 7}.
 */
public record PartitionReport(List<Busy> busiest, List<Large> largest) {
    public static final PartitionReport EMPTY = new PartitionReport(List.of(), List.of());

    static final int MAX_LIST_LENGTH = 50;

    /** An estimate over the last 10 to 20 s. {@code token} distinguishes the buckets of a view partition. */
    public record Busy(
            String table, @RowData String key, @RowData long token, Access access, double ratePerSecond) {}

    /** A finding of the latest scrub. {@code token} distinguishes the buckets of a view partition. */
    public record Large(
            String table, @RowData String key, @RowData long token, long rowCount, long byteCount) {}

    /** Keeps the first few of each table and kind of access. */
    public static PartitionReport rankPartitions(Collection<Busy> busy, Collection<Large> large) {
        return new PartitionReport(
                selectFirst(
                        busy,
                        Comparator.comparingDouble(Busy::ratePerSecond).reversed(),
                        partition -> List.of(partition.table(), partition.access())),
                selectFirst(large, Comparator.comparingLong(Large::byteCount).reversed(), Large::table));
    }

    /** Combines the reports of several nodes: replicas count once, and the buckets of a partition are added. */
    public static PartitionReport mergeReports(Collection<PartitionReport> reports) {
        Collection<Busy> busyBuckets = mergeGroups(
                reports.stream().flatMap(report -> report.busiest.stream()).toList(),
                partition -> List.of(partition.table(), partition.token(), partition.access()),
                PartitionReport::mergeReplicas);
        Collection<Large> largeBuckets = mergeGroups(
                reports.stream().flatMap(report -> report.largest.stream()).toList(),
                partition -> List.of(partition.table(), partition.token()),
                BinaryOperator.maxBy(Comparator.comparingLong(Large::byteCount)));
        return rankPartitions(
                mergeGroups(
                        busyBuckets,
                        partition -> List.of(partition.table(), partition.key(), partition.access()),
                        PartitionReport::addRates),
                mergeGroups(
                        largeBuckets,
                        partition -> List.of(partition.table(), partition.key()),
                        PartitionReport::addSizes));
    }

    /** Every replica counts a view write, whereas only one counts a request. */
    private static Busy mergeReplicas(Busy first, Busy second) {
        if (first.access() == Access.VIEW_WRITE) {
            return first.ratePerSecond() >= second.ratePerSecond() ? first : second;
        }
        return addRates(first, second);
    }

    private static Busy addRates(Busy first, Busy second) {
        double ratePerSecond = first.ratePerSecond() + second.ratePerSecond();
        return new Busy(first.table(), first.key(), first.token(), first.access(), ratePerSecond);
    }

    private static Large addSizes(Large first, Large second) {
        return new Large(
                first.table(),
                first.key(),
                first.token(),
                first.rowCount() + second.rowCount(),
                first.byteCount() + second.byteCount());
    }

    private static <T> Collection<T> mergeGroups(
            Collection<T> partitions, Function<T, Object> groupFunction, BinaryOperator<T> mergeFunction) {
        Map<Object, T> partitionsByGroup = new LinkedHashMap<>();
        partitions.forEach(
                partition -> partitionsByGroup.merge(groupFunction.apply(partition), partition, mergeFunction));
        return partitionsByGroup.values();
    }

    private static <T> List<T> selectFirst(
            Collection<T> partitions, Comparator<T> order, Function<T, Object> groupFunction) {
        Map<Object, Integer> countsByGroup = new HashMap<>();
        List<T> selection = new ArrayList<>();
        for (T partition : partitions.stream().sorted(order).toList()) {
            int rank = countsByGroup.merge(groupFunction.apply(partition), 1, Integer::sum);
            if (rank <= PartitionSizeCollector.MAX_PARTITIONS_PER_TABLE && selection.size() < MAX_LIST_LENGTH) {
                selection.add(partition);
            }
        }
        return selection;
    }
}
