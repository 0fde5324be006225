package io.rangeview.admin.dashboard;

import io.rangeview.metrics.Access;
import io.rangeview.metrics.LatencyHistogram;
import io.rangeview.metrics.RefusalCause;
import io.rangeview.node.NodeStatus;
import java.util.Collections;
import java.util.stream.Stream;

/** The requests that some nodes coordinated in some interval. */
record NodeActivity(LatencyHistogram writes, LatencyHistogram reads, long refusalCount) {
    static final NodeActivity NONE = new NodeActivity(LatencyHistogram.EMPTY, LatencyHistogram.EMPTY, 0);

    /** Returns the activity since the node started. */
    static NodeActivity fromStatus(NodeStatus status) {
        return new NodeActivity(
                status.getLatencies(Access.TABLE_WRITE),
                status.getLatencies(Access.TABLE_READ).add(status.getLatencies(Access.VIEW_READ)),
                Stream.of(RefusalCause.values())
                        .mapToLong(status::getRefusalCount)
                        .sum());
    }

    long countRequests() {
        return writes.countRequests() + reads.countRequests();
    }

    NodeActivity add(NodeActivity other) {
        return new NodeActivity(writes.add(other.writes), reads.add(other.reads), refusalCount + other.refusalCount);
    }

    /** Returns the activity since {@code earlier}. If a count has fallen, the node has restarted from zero. */
    NodeActivity subtract(NodeActivity earlier) {
        NodeActivity difference = new NodeActivity(
                writes.subtract(earlier.writes), reads.subtract(earlier.reads), refusalCount - earlier.refusalCount);
        boolean hasRestarted = difference.refusalCount < 0
                || Stream.of(difference.writes, difference.reads)
                        .anyMatch(latencies -> Collections.min(latencies.bucketCounts()) < 0);
        return hasRestarted ? this : difference;
    }
}
