package io.rangeview.metrics;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteSlice;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One shard's measurements. Only the shard's event loop calls it, so recording needs no atomic operation. */
public final class ShardStatistics {
    private final Map<Access, PartitionSampler> samplers = new EnumMap<>(Access.class);
    private final Map<Access, LatencyHistogram.Recorder> latencies = new EnumMap<>(Access.class);
    private final Int2ObjectHashMap<TableLatencies.Recorder> latenciesByTableId = new Int2ObjectHashMap<>();
    private final Map<Integer, Long> refusedReadCountsByViewId = new TreeMap<>();
    private final LargestPartitions largestPartitions = new LargestPartitions();
    private final ViewLags viewLags = new ViewLags();

    public ShardStatistics(ShardRuntime runtime) {
        for (Access access : Access.values()) {
            // The runtime's random source is left to protocol logic, so that sampling changes no simulated run.
            samplers.put(access, new PartitionSampler(runtime.clock(), runtime.nodeId() + runtime.shardIndex()));
            if (access != Access.VIEW_WRITE) {
                latencies.put(access, new LatencyHistogram.Recorder());
            }
        }
    }

    public PartitionSampler getSampler(Access access) {
        return requireNonNull(samplers.get(access));
    }

    public ViewLags getViewLags() {
        return viewLags;
    }

    public LargestPartitions getLargestPartitions() {
        return largestPartitions;
    }

    /** Records a successful request of this shard's coordinator. {@code table} is null if it names no existing one. */
    public void recordRequest(Schema schema, @Nullable Table table, boolean isWrite, long latencyNanos) {
        if (table != null) {
            Access readAccess = table.isView() ? Access.VIEW_READ : Access.TABLE_READ;
            requireNonNull(latencies.get(isWrite ? Access.TABLE_WRITE : readAccess))
                    .recordLatency(latencyNanos);
            getTableRecorder(schema, table.id()).recordLatency(isWrite, latencyNanos);
        }
    }

    /** Records a request that no replica would serve. */
    public void recordRefusal(@Nullable Table table) {
        if (table != null && table.isView()) {
            refusedReadCountsByViewId.merge(table.id(), 1L, Long::sum);
        }
    }

    /** Records the rows of a live frame. */
    public void recordViewWrite(ByteSlice key) {
        PartitionSampler sampler = getSampler(Access.VIEW_WRITE);
        if (sampler.countAccess()) {
            sampler.addSample(PartitionId.fromRowKey(key.toByteArray()));
        }
    }

    public Map<Access, LatencyHistogram> getLatencies() {
        Map<Access, LatencyHistogram> histograms = new EnumMap<>(Access.class);
        latencies.forEach((access, recorder) -> histograms.put(access, recorder.toHistogram()));
        return histograms;
    }

    public Map<Integer, TableLatencies> getLatenciesByTableId() {
        Map<Integer, TableLatencies> result = new TreeMap<>();
        latenciesByTableId.forEach((tableId, recorder) -> result.put(tableId, recorder.toLatencies()));
        return result;
    }

    public long getRefusedReadCount(int viewId) {
        return refusedReadCountsByViewId.getOrDefault(viewId, 0L);
    }

    /** A table's first request removes the recorders of dropped tables, so the size of the schema bounds their number. */
    private TableLatencies.Recorder getTableRecorder(Schema schema, int tableId) {
        TableLatencies.Recorder recorder = latenciesByTableId.get(tableId);
        if (recorder == null) {
            latenciesByTableId.keySet().removeIf(recordedId -> schema.findTable(recordedId) == null);
            recorder = new TableLatencies.Recorder();
            latenciesByTableId.put(tableId, recorder);
        }
        return recorder;
    }
}
