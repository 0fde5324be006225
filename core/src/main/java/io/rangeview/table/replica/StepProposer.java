package io.rangeview.table.replica;

import io.rangeview.table.apply.Command;
import io.rangeview.table.apply.PendingWork;
import java.util.concurrent.TimeUnit;

/** Proposes the steps of a leader's range deletes, expiry and sweeps, one unapplied step of each kind at a time. */
final class StepProposer {
    /** A sweep rewrites a whole table on every range at once, and nothing waits for it. */
    private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private final ShardContext context;
    private final BaseReplica replica;
    private long deleteStepIndex;
    private long expiryStepIndex;
    private long sweepStepIndex;
    private long lastSweepNanos;

    StepProposer(ShardContext context, BaseReplica replica) {
        this.context = context;
        this.replica = replica;
        this.lastSweepNanos = context.getNowNanos();
    }

    void proposeSteps() {
        PendingWork.Summary work = replica.getPendingWork();
        WriteProposer proposer = replica.getProposer();
        long nowMicros = proposer.getLeaderTimeMicros();
        if (work.hasDeletes() && isApplied(deleteStepIndex)) {
            deleteStepIndex = proposer.propose(Command.encodeContinueDelete(nowMicros));
        }
        if (work.nextExpirySeconds() <= TimeUnit.MICROSECONDS.toSeconds(nowMicros) && isApplied(expiryStepIndex)) {
            expiryStepIndex = proposer.propose(Command.encodeExpireRows(nowMicros));
        }
        if (work.hasSweeps()
                && isApplied(sweepStepIndex)
                && context.getNowNanos() - lastSweepNanos >= SWEEP_INTERVAL_NANOS) {
            lastSweepNanos = context.getNowNanos();
            sweepStepIndex = proposer.propose(Command.encodeContinueSweep(nowMicros));
        }
    }

    void forgetProposals() {
        deleteStepIndex = 0;
        expiryStepIndex = 0;
        sweepStepIndex = 0;
    }

    private boolean isApplied(long index) {
        return index <= replica.getAppliedIndex();
    }
}
