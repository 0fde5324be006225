package io.rangeview.table.replica;

import io.rangeview.replication.RaftGroup;
import io.rangeview.runtime.ShardRuntime;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Measures how long committed entries wait to be applied by a shard's voting replicas. Only its event loop calls it. */
public final class ApplyBacklog {
    private record CommitSample(long commitIndex, long nanos) {}

    private final ShardRuntime runtime;
    private Map<BaseReplica, CommitSample> samples = Map.of();
    private long measuredNanos;
    private int replicaCount;

    public ApplyBacklog(ShardRuntime runtime) {
        this.runtime = runtime;
    }

    /** Returns the age of the oldest commit index that an earlier call saw and that is still not applied, or 0. */
    public long measureBacklogNanos(List<BaseReplica> replicas) {
        long nowNanos = runtime.getNowNanos();
        long backlogNanos = 0;
        Map<BaseReplica, CommitSample> newSamples = new HashMap<>();
        for (BaseReplica replica : replicas) {
            RaftGroup group = replica.getRaftGroup();
            if (group.getCommitIndex() > replica.getAppliedIndex()
                    && group.getMembership().isVoter(runtime.nodeId())) {
                CommitSample sample = samples.get(replica);
                if (sample == null || sample.commitIndex() <= replica.getAppliedIndex()) {
                    sample = new CommitSample(group.getCommitIndex(), nowNanos);
                }
                newSamples.put(replica, sample);
                backlogNanos = Math.max(backlogNanos, nowNanos - sample.nanos());
            }
        }
        samples = newSamples;
        measuredNanos = nowNanos;
        replicaCount = replicas.size();
        return backlogNanos;
    }

    /** Returns the backlog that over a quarter of the replicas had at the last measurement. One slow range does not raise it. */
    public long getCommonBacklogNanos() {
        return samples.values().stream()
                .map(sample -> measuredNanos - sample.nanos())
                .sorted(Comparator.reverseOrder())
                .skip(replicaCount / 4)
                .findFirst()
                .orElse(0L);
    }
}
