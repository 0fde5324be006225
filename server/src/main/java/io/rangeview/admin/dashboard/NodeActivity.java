package io.rangeview.admin.dashboard;

import io.rangeview.metrics.Access;
import io.rangeview.metrics.LatencyHistogram;
import io.rangeview.metrics.RefusalCause;
import io.rangeview.node.NodeStatus;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The requests that some nodes coordinated in some interval, and the view rows that they stored. */
record NodeActivity(
        LatencyHistogram writes,
        LatencyHistogram reads,
        long refusalCount,
        Map<Integer, LatencyHistogram> lagsByViewId) {
    static final NodeActivity NONE = new NodeActivity(LatencyHistogram.EMPTY, LatencyHistogram.EMPTY, 0, Map.of());

    /** Returns the activity since the node started. */
    static NodeActivity fromStatus(NodeStatus status) {
        return new NodeActivity(
                status.getLatencies(Access.TABLE_WRITE),
                status.getLatencies(Access.TABLE_READ).add(status.getLatencies(Access.VIEW_READ)),
                Stream.of(RefusalCause.values())
                        .mapToLong(status::getRefusalCount)
                        .sum(),
                status.views().stream()
                        .collect(Collectors.toMap(
                                NodeStatus.View::viewId, view -> view.lag().total())));
    }

    long countRequests() {
        return writes.countRequests() + reads.countRequests();
    }

    NodeActivity add(NodeActivity other) {
        Map<Integer, LatencyHistogram> lags = new HashMap<>(lagsByViewId);
        other.lagsByViewId.forEach((viewId, otherLags) -> lags.merge(viewId, otherLags, LatencyHistogram::add));
        return new NodeActivity(
                writes.add(other.writes), reads.add(other.reads), refusalCount + other.refusalCount, lags);
    }

    /** Returns the activity since {@code earlier}. If a count has fallen, the node has restarted from zero. */
    NodeActivity subtract(NodeActivity earlier) {
        Map<Integer, LatencyHistogram> lags = new HashMap<>(lagsByViewId);
        lags.replaceAll(
                (viewId, total) -> total.subtract(earlier.lagsByViewId.getOrDefault(viewId, LatencyHistogram.EMPTY)));
        NodeActivity difference = new NodeActivity(
                writes.subtract(earlier.writes),
                reads.subtract(earlier.reads),
                refusalCount - earlier.refusalCount,
                lags);
        boolean hasRestarted = difference.refusalCount < 0
                || Stream.concat(Stream.of(difference.writes, difference.reads), lags.values().stream())
                        .anyMatch(latencies -> Collections.min(latencies.bucketCounts()) < 0);
        return hasRestarted ? this : difference;
    }
}
