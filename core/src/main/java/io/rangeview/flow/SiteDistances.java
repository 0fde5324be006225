package io.rangeview.flow;

import io.rangeview.cluster.LocalSite;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Measures the distance of each other site: its shortest recent round trip, less that within this site. The minimum leaves out queues and
 * slow peers, and the difference leaves out this node's own link. Not thread-safe. See journal/design/sites.md.
 */
public final class SiteDistances {
    static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(15);

    private final LocalSite localSite;
    private final RecentMinimum localRoundTrip = new RecentMinimum();
    private final Map<String, RecentMinimum> roundTripsBySite = new HashMap<>();

    public SiteDistances(LocalSite localSite) {
        this.localSite = localSite;
    }

    /** Returns 0 for a node of this site, and for a site without a sample. */
    public long getDistanceNanos(long nodeId) {
        return Math.max(0, getRoundTrip(nodeId).minNanos - localRoundTrip.minNanos);
    }

    /** Returns the distance of the farthest of {@code nodeIds}. */
    public long getMaxDistanceNanos(List<Long> nodeIds) {
        return nodeIds.stream().mapToLong(this::getDistanceNanos).max().orElse(0);
    }

    void recordRoundTrip(long nodeId, long roundTripNanos, long nowNanos) {
        // An unknown node counts as local, and a site of one node would keep that sample for good.
        if (localSite.isSiteKnown(nodeId)) {
            getRoundTrip(nodeId).addSample(roundTripNanos, nowNanos);
        }
    }

    private RecentMinimum getRoundTrip(long nodeId) {
        String site = localSite.findRemoteSite(nodeId);
        return site == null ? localRoundTrip : roundTripsBySite.computeIfAbsent(site, _ -> new RecentMinimum());
    }

    /** The minimum of the samples of the current window and the previous one, or 0 before the first sample. */
    private static final class RecentMinimum {
        private long minNanos;
        private long windowMinNanos = Long.MAX_VALUE;
        private long windowStartNanos;

        void addSample(long sampleNanos, long nowNanos) {
            if (windowMinNanos == Long.MAX_VALUE || nowNanos - windowStartNanos >= WINDOW_NANOS) {
                minNanos = windowMinNanos;
                windowMinNanos = sampleNanos;
                windowStartNanos = nowNanos;
            }
            windowMinNanos = Math.min(windowMinNanos, sampleNanos);
            minNanos = Math.min(minNanos, sampleNanos);
        }
    }
}
