package io.rangeview.repair.digest;

import io.rangeview.table.replica.BaseReplica;
import org.jspecify.annotations.Nullable;

/** Where a {@link DigestServer} finds the digests of its shard's replicas. */
public interface DigestProvider {
    @Nullable
    ReplicaDigests findDigests(BaseReplica replica);

    /** Asks for a scrub of a replica that lacks digests, and returns whether that is expected to yield them. */
    boolean requestScrub(BaseReplica replica, boolean isDryRun);
}
