package io.rangeview.table.replica;

import io.rangeview.table.apply.Command;
import java.util.concurrent.TimeUnit;

/** Proposes the steps of a leader's range deletes, expiry and sweeps. */
final class StepProposer {
    private final ShardContext context;
    private final BaseReplica replica;
    private long deleteStepIndex;
    private boolean isSweepNext;

    StepProposer(ShardContext context, BaseReplica replica) {
        this.context = context;
        this.replica = replica;
    }

    /** A client waits for a delete, so its next step follows at once. The others wait for the {@link CleanupPacer}. */
    void proposeSteps() {
        WriteProposer proposer = replica.getProposer();
        if (replica.getPendingWork().hasDeletes() && deleteStepIndex <= replica.getAppliedIndex()) {
            deleteStepIndex = proposer.propose(Command.encodeContinueDelete(proposer.getLeaderTimeMicros()));
        }
        if (replica.getPendingWork().hasSweeps() || isExpiryDue()) {
            context.getCleanupPacer().requestStep(replica);
        }
    }

    /** Proposes a step of expiry or of a sweep, alternately if both are due, and returns its index or -1. */
    long proposeCleanup() {
        WriteProposer proposer = replica.getProposer();
        boolean isExpiryDue = isExpiryDue();
        isSweepNext = !isSweepNext;
        if (replica.getPendingWork().hasSweeps() && (isSweepNext || !isExpiryDue)) {
            return proposer.propose(Command.encodeContinueSweep(proposer.getLeaderTimeMicros()));
        }
        return isExpiryDue ? proposer.propose(Command.encodeExpireRows(proposer.getLeaderTimeMicros())) : -1;
    }

    void forgetProposals() {
        deleteStepIndex = 0;
    }

    private boolean isExpiryDue() {
        return replica.getPendingWork().nextExpirySeconds()
                <= TimeUnit.MICROSECONDS.toSeconds(replica.getProposer().getLeaderTimeMicros());
    }
}
