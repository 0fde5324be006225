package io.rangeview.coordinator.admission;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.replication.RaftGroup;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.RangeMember;
import io.rangeview.table.replica.ReplicaHost;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Decides when a shard that has just started has applied its own log and the entries that it missed. Until then that
 * work takes all its CPU time, so the node accepts no clients, and its peers give it no reads, feeds or leadership.
 *
 * <p>Only latency depends on this, so every wait is bounded.
 */
public final class ReplayMonitor {
    /** A range without a majority has no leader, and says nothing about the others. */
    private static final long LEADER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long REPLAY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    /** One batch of apply. */
    private static final int MAX_UNAPPLIED_ENTRIES = 256;

    private final ShardRuntime runtime;
    private final Supplier<ClusterMetadata> metadataSupplier;
    private final ReplicaHost replicas;
    private final long startNanos;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private boolean hasRecovered;

    public ReplayMonitor(ShardRuntime runtime, Supplier<ClusterMetadata> metadataSupplier, ReplicaHost replicas) {
        this.runtime = runtime;
        this.metadataSupplier = metadataSupplier;
        this.replicas = replicas;
        this.startNanos = runtime.getNowNanos();
    }

    public CompletableFuture<Void> getCompletion() {
        return completion;
    }

    /** Returns whether the shard is still replaying. After the first false, it always returns false. */
    public boolean pollReplay() {
        if (!completion.isDone()
                && (runtime.getNowNanos() - startNanos >= REPLAY_TIMEOUT_NANOS
                        || !hasMatchingRange(this::isRangeBehind))) {
            completion.complete(null);
        }
        return !completion.isDone();
    }

    /**
     * Returns the time since the start while a replica copies the snapshot of what it missed, and otherwise 0. Such a replica has
     * no queues, so the shard would look faster than its peers, and attract their feeds.
     */
    public long measureRecoveryNanos() {
        if (hasRecovered) {
            return 0;
        }
        long elapsedNanos = runtime.getNowNanos() - startNanos;
        if (hasMatchingRange(this::isAwaitingSnapshot)) {
            return elapsedNanos;
        }
        hasRecovered = elapsedNanos >= REPLAY_TIMEOUT_NANOS;
        return 0;
    }

    private boolean isAwaitingSnapshot(int range) {
        RangeMember member = replicas.findMember(range);
        return member != null && member.getReplica() == null;
    }

    private boolean hasMatchingRange(IntPredicate predicate) {
        ClusterMetadata metadata = metadataSupplier.get();
        for (int range = 0; range < metadata.ranges().size(); range++) {
            if (runtime.ownsRange(range)
                    && metadata.ranges().get(range).replicas().contains(runtime.nodeId())
                    && predicate.test(range)) {
                return true;
            }
        }
        return false;
    }

    private boolean isRangeBehind(int range) {
        RangeMember member = replicas.findMember(range);
        if (member == null) {
            return true;
        }
        BaseReplica replica = member.getReplica();
        if (replica == null) {
            return false; // A snapshot may take minutes, and is copied below foreground priority.
        }
        RaftGroup group = member.getRaftGroup();
        if (group.getLeaderId() == ShardRuntime.NO_NODE) {
            return runtime.getNowNanos() - startNanos < LEADER_TIMEOUT_NANOS;
        }
        // A follower's commit index stops at the end of its log. It is verified once that has reached the leader's.
        return !group.isVerified() || group.getCommitIndex() - replica.getAppliedIndex() > MAX_UNAPPLIED_ENTRIES;
    }
}
