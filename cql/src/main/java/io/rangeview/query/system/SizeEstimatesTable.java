package io.rangeview.query.system;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.coordinator.Database;
import io.rangeview.metrics.SizeEstimate;
import io.rangeview.query.api.VirtualTable;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The table {@code system.size_estimates}, by which bulk readers choose their splits. As in Cassandra, one replica reports each range. */
public final class SizeEstimatesTable {
    private static final Duration ESTIMATE_LIFETIME = Duration.ofSeconds(1);

    private final Database database;
    private final AsyncLoadingCache<Integer, SizeEstimate> estimatesByTableId;

    /** @param estimator returns the mean size of a range, given the id of a base table */
    public SizeEstimatesTable(Database database, IntFunction<CompletableFuture<SizeEstimate>> estimator) {
        this.database = database;
        this.estimatesByTableId = Caffeine.newBuilder()
                .executor(Runnable::run)
                .expireAfterWrite(ESTIMATE_LIFETIME)
                .buildAsync((tableId, _) -> estimator.apply(tableId));
    }

    public VirtualTable createTable() {
        return new SystemTableBuilder("system", "size_estimates")
                .addPartitionKey("text", "keyspace_name")
                .addClustering("text", "table_name", "range_start", "range_end")
                .addRegular("bigint", "mean_partition_size", "partitions_count")
                .buildFetchedTable(this::fetchRows);
    }

    private CompletableFuture<List<SystemRow>> fetchRows(Map<String, byte[]> equalities) {
        ClusterMetadata metadata = database.getMetadata();
        List<Integer> ranges = IntStream.range(0, metadata.ranges().size())
                .filter(range -> isReporter(metadata.getReplicas(range), range))
                .boxed()
                .toList();
        List<SystemRow> rows = new ArrayList<>();
        CompletableFuture<Void> progress = CompletableFuture.completedFuture(null);
        for (Table table : metadata.schema().tables()) {
            if (!table.isView()
                    && matchesName(equalities.get("keyspace_name"), table.keyspace())
                    && matchesName(equalities.get("table_name"), table.name())) {
                progress = progress.thenCompose(_ -> estimatesByTableId.get(table.id()))
                        .thenAccept(estimate -> ranges.forEach(
                                range -> rows.add(describeRange(table, metadata.getLayout(), range, estimate))));
            }
        }
        return progress.thenApply(_ -> rows);
    }

    private boolean isReporter(List<Long> replicas, int range) {
        return replicas.get(range % replicas.size()) == database.getLocalNodeId();
    }

    private static boolean matchesName(byte @Nullable [] expectedName, String name) {
        return expectedName == null || Arrays.equals(expectedName, Values.encodeText(name));
    }

    /** {@code range_start} is exclusive, and no partition has the lowest token. */
    private static SystemRow describeRange(Table table, RangeLayout layout, int range, SizeEstimate estimate) {
        long partitionCount = (long) Math.ceil(estimate.partitionCount());
        return new SystemRow()
                .putText("keyspace_name", table.keyspace())
                .putText("table_name", table.name())
                .putText("range_start", Long.toString(range == 0 ? Long.MIN_VALUE : layout.getLastToken(range - 1)))
                .putText("range_end", Long.toString(layout.getLastToken(range)))
                .putBytes("partitions_count", Values.encodeBigint(partitionCount))
                .putBytes(
                        "mean_partition_size",
                        Values.encodeBigint((long) estimate.byteCount() / Math.max(1, partitionCount)));
    }
}
