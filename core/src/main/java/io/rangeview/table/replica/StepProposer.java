package io.rangeview.table.replica;

import io.rangeview.table.command.Command;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/** Proposes the steps of a leader's range deletes, expiry and sweeps, each when its {@link StepScheduler} allows. */
final class StepProposer {
    private final StepScheduler deleteSteps;
    private final StepScheduler cleanupSteps;
    private final BaseReplica replica;
    private final StepScheduler.Step deleteStep = this::startDeleteStep;
    private final StepScheduler.Step cleanupStep = this::startCleanupStep;
    private boolean isSweepNext;

    StepProposer(StepScheduler deleteSteps, StepScheduler cleanupSteps, BaseReplica replica) {
        this.deleteSteps = deleteSteps;
        this.cleanupSteps = cleanupSteps;
        this.replica = replica;
    }

    void proposeSteps() {
        if (hasRunnableDelete()) {
            deleteSteps.requestStep(deleteStep);
        }
        if (!replica.isCleanupSuspended() && (replica.getPendingWork().hasSweeps() || isExpiryDue())) {
            cleanupSteps.requestStep(cleanupStep);
        }
    }

    private boolean startDeleteStep(Runnable completion) {
        return replica.getProposer().canPropose()
                && hasRunnableDelete()
                && proposeStep(
                        micros -> Command.encodeContinueDelete(micros, replica.listTablesWithSuspendedDeletes()),
                        completion);
    }

    private boolean hasRunnableDelete() {
        return replica.getPendingWork().hasDeletes()
                && !replica.listTablesWithSuspendedDeletes()
                        .containsAll(replica.getPendingWork().deleteTableIds());
    }

    /** Alternates between expiry and a sweep if both are due. */
    private boolean startCleanupStep(Runnable completion) {
        if (!replica.getProposer().canProposeCleanup()) {
            return false;
        }
        boolean isExpiryDue = isExpiryDue();
        isSweepNext = !isSweepNext;
        if (replica.getPendingWork().hasSweeps() && (isSweepNext || !isExpiryDue)) {
            return proposeStep(Command::encodeContinueSweep, completion);
        }
        return isExpiryDue && proposeStep(Command::encodeExpireRows, completion);
    }

    private boolean proposeStep(LongFunction<byte[]> encoder, Runnable completion) {
        WriteProposer proposer = replica.getProposer();
        long index = proposer.propose(encoder.apply(proposer.getLeaderTimeMicros()));
        if (index >= 0) {
            replica.getVerifier().awaitVerified(index, _ -> completion.run());
        }
        return index >= 0;
    }

    private boolean isExpiryDue() {
        return replica.getPendingWork().nextExpirySeconds()
                <= TimeUnit.MICROSECONDS.toSeconds(replica.getIntents()
                        .limitExpiryMicros(replica.getProposer().getLeaderTimeMicros()));
    }
}
