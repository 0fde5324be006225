package io.rangeview.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A member that the metadata leader cannot reach.
 *
 * @param remainingTimeoutMillis until it exceeds {@code node_down_timeout}; null if it is leaving or part of an outage
 */
public record NodeFailure(
        long nodeId, long downMillis, @Nullable Long remainingTimeoutMillis) {}
