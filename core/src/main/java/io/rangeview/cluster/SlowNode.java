package io.rangeview.cluster;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a node reports while it is much slower than its peers. It is not replicated, and no quorum or proof depends on it.
 *
 * @param hasClientQueue whether its clients' requests have queued up since it became slow, so that drivers should leave it
 * @param behindRanges in ascending order, the ranges whose replicas on it are many seconds behind, and so count as failed
 */
public record SlowNode(boolean hasClientQueue, List<Integer> behindRanges) {
    /** Combines the reports of two shards. */
    public SlowNode merge(SlowNode other) {
        return new SlowNode(
                hasClientQueue || other.hasClientQueue,
                Stream.concat(behindRanges.stream(), other.behindRanges.stream())
                        .sorted()
                        .toList());
    }
}
