package io.rangeview.admin;

import io.rangeview.metrics.LatencyHistogram;
import io.rangeview.storage.StoreStatistics;

/** What one node's log and stores do with its disk. {@code logSyncs} has the time to write and sync each frame. */
public record DiskStatistics(LatencyHistogram logSyncs, StoreStatistics stores) {}
