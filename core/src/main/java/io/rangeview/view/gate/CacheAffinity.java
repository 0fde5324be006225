package io.rangeview.view.gate;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.request.ReadRequest;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.RowKeys;
import java.util.List;

/**
 * Gives each replica of a view range an equal part of its tokens to cache, so that the cluster's caches hold each row once. It
 * applies to the nodes whose views exceed their cache. See journal/interval-cache.md.
 */
public final class CacheAffinity {
    private CacheAffinity() {}

    /** Returns the replica of {@code range} that caches the partition of {@code request}, or 0 for a scan of several. */
    public static long findCachingReplica(ClusterMetadata metadata, int range, ReadRequest request) {
        if (request.isScan() || metadata.ranges().isEmpty()) {
            return ShardRuntime.NO_NODE;
        }
        List<Long> replicaIds = metadata.ranges().get(range).replicas();
        // The range count is a power of two, so the overflow leaves the token's position within its range.
        long position =
                RowKeys.getToken(request.keys().start()) * metadata.ranges().size();
        return replicaIds.get((int) Math.unsignedMultiplyHigh(position, replicaIds.size()));
    }
}
