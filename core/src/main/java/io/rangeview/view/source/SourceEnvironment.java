package io.rangeview.view.source;

import io.rangeview.flow.MaintenanceBudget;
import io.rangeview.metrics.Counters;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.FaultInjector;
import java.util.function.LongPredicate;

/** What the copies and catch-ups of one shard need to read their chunks. */
public record SourceEnvironment(
        ShardRuntime runtime,
        MaintenanceBudget budget,
        FaultInjector faults,
        Counters counters,
        OversizedChunkPermits chunkPermits,
        LongPredicate isSlow) {}
