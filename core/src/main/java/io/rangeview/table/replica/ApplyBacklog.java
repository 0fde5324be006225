package io.rangeview.table.replica;

import io.rangeview.replication.RaftGroup;
import io.rangeview.runtime.ShardRuntime;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Measures how long committed entries wait to be applied by a shard's voters. Only its event loop calls it.
 *
 * <p>A voter that awaits a snapshot applies nothing and has no queue. If it did not count, its shard would look faster than
 * its peers, and attract their feeds.
 */
public final class ApplyBacklog {
    private record CommitSample(long commitIndex, long nanos) {}

    private final ShardRuntime runtime;
    private Map<BaseReplica, CommitSample> samples = Map.of();
    private Map<RangeMember, Long> restoreStartNanosByMember = Map.of();
    private long measuredNanos;
    private int replicaCount;

    public ApplyBacklog(ShardRuntime runtime) {
        this.runtime = runtime;
    }

    /** Returns the longest time for which the calls have seen a voter await one commit index or a snapshot, or 0. */
    public long measureBacklogNanos(List<RangeMember> members) {
        long nowNanos = runtime.getNowNanos();
        long backlogNanos = 0;
        Map<BaseReplica, CommitSample> newSamples = new HashMap<>();
        Map<RangeMember, Long> newRestoreStarts = new HashMap<>();
        replicaCount = 0;
        for (RangeMember member : members) {
            RaftGroup group = member.getRaftGroup();
            BaseReplica replica = member.getReplica();
            replicaCount += replica == null ? 0 : 1;
            if (!group.getMembership().isVoter(runtime.nodeId())) {
                continue;
            }
            if (replica == null) {
                long startNanos = restoreStartNanosByMember.getOrDefault(member, nowNanos);
                newRestoreStarts.put(member, startNanos);
                backlogNanos = Math.max(backlogNanos, nowNanos - startNanos);
            } else if (group.getCommitIndex() > replica.getAppliedIndex()) {
                CommitSample sample = samples.get(replica);
                if (sample == null || sample.commitIndex() <= replica.getAppliedIndex()) {
                    sample = new CommitSample(group.getCommitIndex(), nowNanos);
                }
                newSamples.put(replica, sample);
                backlogNanos = Math.max(backlogNanos, nowNanos - sample.nanos());
            }
        }
        samples = newSamples;
        restoreStartNanosByMember = newRestoreStarts;
        measuredNanos = nowNanos;
        return backlogNanos;
    }

    /**
     * Returns the backlog that over a quarter of the serving replicas had at the last measurement. One slow range does not raise
     * it, and neither does an awaited snapshot, since other nodes feed the views meanwhile.
     */
    public long getCommonBacklogNanos() {
        return samples.values().stream()
                .map(sample -> measuredNanos - sample.nanos())
                .sorted(Comparator.reverseOrder())
                .skip(replicaCount / 4)
                .findFirst()
                .orElse(0L);
    }
}
