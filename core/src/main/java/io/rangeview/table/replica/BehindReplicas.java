package io.rangeview.table.replica;

import io.rangeview.flow.ServiceLimits;
import io.rangeview.runtime.ShardRuntime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the voters of one shard that are many seconds behind their range. Only its event loop calls it.
 *
 * <pre>
 * current -> behind   it has not applied an index that was committed 5 s ago, or has awaited a snapshot for as long
 * behind -> current   it applies a committed index within 1 s
 * </pre>
 */
public final class BehindReplicas {
    private static final long MIN_BEHIND_NANOS = ServiceLimits.MAX_VIEW_LAG_NANOS / 2;
    private static final long MAX_CURRENT_NANOS = ServiceLimits.VIEW_LAG_NANOS;

    private record Sample(long commitIndex, long nanos, boolean wasBehind) {}

    private final ShardRuntime runtime;
    private Map<RangeMember, Sample> samples = Map.of();

    public BehindReplicas(ShardRuntime runtime) {
        this.runtime = runtime;
    }

    /** Takes a sample of {@code members}, and returns the ranges that are behind, in ascending order. Call it several times a second. */
    public List<Integer> listRanges(List<RangeMember> members) {
        long nowNanos = runtime.getNowNanos();
        Map<RangeMember, Sample> newSamples = new HashMap<>();
        List<Integer> ranges = new ArrayList<>();
        for (RangeMember member : members) {
            if (member.getRaftGroup().getMembership().isVoter(runtime.nodeId())) {
                Sample sample = updateSample(member, nowNanos);
                newSamples.put(member, sample);
                if (sample.wasBehind() || nowNanos - sample.nanos() >= MIN_BEHIND_NANOS) {
                    ranges.add(member.getRange());
                }
            }
        }
        samples = newSamples;
        ranges.sort(null);
        return ranges;
    }

    private Sample updateSample(RangeMember member, long nowNanos) {
        BaseReplica replica = member.getReplica();
        Sample sample = samples.get(member);
        if (sample != null && (replica == null || replica.getAppliedIndex() < sample.commitIndex())) {
            return sample;
        }
        boolean isBehind = sample != null
                && nowNanos - sample.nanos() >= (sample.wasBehind() ? MAX_CURRENT_NANOS : MIN_BEHIND_NANOS);
        return new Sample(replica == null ? 0 : replica.getKnownCommitIndex(), nowNanos, isBehind);
    }
}
