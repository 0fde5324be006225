package io.rangeview.node;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.replica.RangeMember;
import io.rangeview.table.replica.ReplicaHost;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Decides whether a shard's ranges commit more writes than it could lead at once after a return. Not thread-safe. */
final class WriteLoadMeter {
    private static final double MIN_HIGH_ENTRIES_PER_SECOND = 500;
    private static final long MIN_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(90);
    private static final long SAMPLE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A single sample, or one during a replay, may count old entries. It holds only until later samples can confirm it. */
    private static final long UNCONFIRMED_SAMPLE_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ShardRuntime runtime;
    private final ReplicaHost replicas;
    private long sampleNanos;
    private long commitIndexSum;
    private int memberCount = -1;
    private long highLoadEndNanos;
    private boolean wasSampleHigh;

    WriteLoadMeter(ShardRuntime runtime, ReplicaHost replicas) {
        this.runtime = runtime;
        this.replicas = replicas;
        this.sampleNanos = runtime.getNowNanos();
        this.highLoadEndNanos = sampleNanos;
    }

    /** Discards the previous sample. */
    void reset() {
        memberCount = -1;
    }

    void takeSample(boolean isReplaying) {
        long nowNanos = runtime.getNowNanos();
        if (nowNanos - sampleNanos < MIN_SAMPLE_NANOS) {
            return;
        }
        List<RangeMember> members = replicas.listMembers();
        long newSum = members.stream()
                .mapToLong(member -> member.getRaftGroup().getCommitIndex())
                .sum();
        boolean isSampleHigh = members.size() == memberCount
                && (newSum - commitIndexSum) * 1e9 / (nowNanos - sampleNanos) >= MIN_HIGH_ENTRIES_PER_SECOND;
        long endNanos = nowNanos + (wasSampleHigh ? SAMPLE_LIFETIME_NANOS : UNCONFIRMED_SAMPLE_LIFETIME_NANOS);
        if (isSampleHigh && endNanos - highLoadEndNanos > 0) {
            highLoadEndNanos = endNanos;
        }
        wasSampleHigh = isSampleHigh && !isReplaying;
        sampleNanos = nowNanos;
        commitIndexSum = newSum;
        memberCount = members.size();
    }

    boolean isHigh() {
        return highLoadEndNanos - runtime.getNowNanos() > 0;
    }
}
