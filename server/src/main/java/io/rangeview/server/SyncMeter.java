package io.rangeview.server;

import io.rangeview.metrics.LatencyHistogram;

/** The latencies of the log's syncs. Thread-safe. */
final class SyncMeter {
    private final LatencyHistogram.Recorder recorder = new LatencyHistogram.Recorder();

    synchronized void recordSync(long durationNanos) {
        recorder.recordLatency(durationNanos);
    }

    synchronized LatencyHistogram getHistogram() {
        return recorder.toHistogram();
    }
}
