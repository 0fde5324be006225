package io.rangeview.metrics;

/** The latencies of the successful requests to one table or view. */
public record TableLatencies(LatencyHistogram writes, LatencyHistogram reads) {
    /** The mutable form. Not thread-safe. */
    static final class Recorder {
        private final LatencyHistogram.Recorder writes = new LatencyHistogram.Recorder();
        private final LatencyHistogram.Recorder reads = new LatencyHistogram.Recorder();

        void recordLatency(boolean isWrite, long latencyNanos) {
            (isWrite ? writes : reads).recordLatency(latencyNanos);
        }

        TableLatencies toLatencies() {
            return new TableLatencies(writes.toHistogram(), reads.toHistogram());
        }
    }

    public TableLatencies add(TableLatencies other) {
        return new TableLatencies(writes.add(other.writes), reads.add(other.reads));
    }
}
