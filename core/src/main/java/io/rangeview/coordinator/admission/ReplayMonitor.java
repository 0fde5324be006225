package io.rangeview.coordinator.admission;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.replication.RaftGroup;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.RangeMember;
import io.rangeview.table.replica.ReplicaHost;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.collections.Long2LongHashMap;

/**
 * Decides when a shard that has just started or returned has applied its own log, and the entries or the snapshots of what it missed. Until
 * then that work takes all its CPU time, so the node accepts no clients, and its peers give it no reads, feeds or leadership.
 *
 * <p>Only latency depends on this, so every wait is bounded.
 */
public final class ReplayMonitor {
    /** A range without a majority has no leader, and says nothing about the others. */
    private static final long LEADER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /**
     * For a range with a long replay ahead. When all nodes restart, the first would otherwise take all clients before its peers have
     * started, and replay under their load.
     */
    private static final long LONG_LOG_LEADER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long REPLAY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    /** The limit for entries that were committed during the replay: one batch of apply. */
    private static final int MAX_UNAPPLIED_ENTRIES = 256;

    private final ShardRuntime runtime;
    private final Supplier<ClusterMetadata> metadataSupplier;
    private final ReplicaHost replicas;
    private long startNanos;
    private boolean isReplaying = true;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();

    /** The commit index of each range at the first poll that found it verified. */
    private final Long2LongHashMap replayEndIndexByRange = new Long2LongHashMap(Long.MIN_VALUE);

    public ReplayMonitor(ShardRuntime runtime, Supplier<ClusterMetadata> metadataSupplier, ReplicaHost replicas) {
        this.runtime = runtime;
        this.metadataSupplier = metadataSupplier;
        this.replicas = replicas;
        this.startNanos = runtime.getNowNanos();
    }

    /** Returns a future that completes at the end of the first replay. */
    public CompletableFuture<Void> getCompletion() {
        return completion;
    }

    /** Starts another replay, because the shard has been absent. */
    public void restart() {
        isReplaying = true;
        startNanos = runtime.getNowNanos();
        replayEndIndexByRange.clear();
    }

    /** Returns whether the shard is still replaying. After a false, it returns false until {@link #restart}. */
    public boolean pollReplay() {
        if (isReplaying && (runtime.getNowNanos() - startNanos >= REPLAY_TIMEOUT_NANOS || !isAnyRangeBehind())) {
            isReplaying = false;
            completion.complete(null);
        }
        return isReplaying;
    }

    private boolean isAnyRangeBehind() {
        ClusterMetadata metadata = metadataSupplier.get();
        for (int range = 0; range < metadata.ranges().size(); range++) {
            if (runtime.ownsRange(range)
                    && metadata.ranges().get(range).replicas().contains(runtime.nodeId())
                    && isRangeBehind(range)) {
                return true;
            }
        }
        return false;
    }

    private boolean isRangeBehind(int range) {
        RangeMember member = replicas.findMember(range);
        if (member == null) {
            return !replicas.isQuarantined(range);
        }
        RaftGroup group = member.getRaftGroup();
        BaseReplica replica = member.getReplica();
        if (group.getLeaderId() == ShardRuntime.NO_NODE) {
            boolean hasLongLog =
                    replica != null && group.getLastIndex() - replica.getAppliedIndex() > MAX_UNAPPLIED_ENTRIES;
            return runtime.getNowNanos() - startNanos
                    < (hasLongLog ? LONG_LOG_LEADER_TIMEOUT_NANOS : LEADER_TIMEOUT_NANOS);
        }
        if (replica == null) {
            return !member.isAwaitingSpace() && !member.isSuspect();
        }
        // A follower's commit index stops at the end of its log. It has caught up once that has reached the leader's.
        if (!group.hasCaughtUp()) {
            return true;
        }
        long replayEndIndex = replayEndIndexByRange.computeIfAbsent(range, (long _) -> group.getCommitIndex());
        return replica.getAppliedIndex() < Math.max(replayEndIndex, group.getCommitIndex() - MAX_UNAPPLIED_ENTRIES);
    }
}
