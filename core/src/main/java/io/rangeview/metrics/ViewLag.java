package io.rangeview.metrics;

/**
 * The rows that live frames have changed in a view, by the time from their write's proposal until the replica had stored them.
 *
 * @param total since the node started
 * @param recent of the last 10 to 20 s
 */
public record ViewLag(LatencyHistogram total, LatencyHistogram recent) {
    public static final ViewLag EMPTY = new ViewLag(LatencyHistogram.EMPTY, LatencyHistogram.EMPTY);

    public ViewLag add(ViewLag other) {
        return new ViewLag(total.add(other.total), recent.add(other.recent));
    }
}
