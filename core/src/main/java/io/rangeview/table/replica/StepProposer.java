package io.rangeview.table.replica;

import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.command.Command;
import io.rangeview.table.state.PendingWork;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/** Proposes the steps of a leader's range deletes, expiry and sweeps, each when its {@link StepScheduler} or the {@link ExpiryCredit} allows. */
final class StepProposer {
    private final StepScheduler deleteSteps;
    private final StepScheduler cleanupSteps;
    private final BaseReplica replica;
    private final StepScheduler.Step deleteStep = this::startDeleteStep;
    private final StepScheduler.Step cleanupStep = this::startCleanupStep;
    private final ExpiryCredit expiryCredit = new ExpiryCredit();
    private boolean isSweepNext;

    StepProposer(StepScheduler deleteSteps, StepScheduler cleanupSteps, BaseReplica replica) {
        this.deleteSteps = deleteSteps;
        this.cleanupSteps = cleanupSteps;
        this.replica = replica;
    }

    /** Takes a record that this leader has applied, and proposes the expiry steps that its writes have paid for. */
    void handleRecord(ChangeLogRecord record) {
        PendingWork.Summary work = replica.getPendingWork();
        if (work.nextExpirySeconds() == PendingWork.NO_EXPIRY) {
            return;
        }
        WriteProposer proposer = replica.getProposer();
        expiryCredit.addRecord(record, work.computeExpiryLagMicros(proposer.getLeaderTimeMicros()));
        while (expiryCredit.coversStep()
                && proposer.canProposeCleanup()
                && !replica.isCleanupSuspended()
                && isExpiryDue()) {
            long index = proposer.propose(Command.encodeExpireRows(proposer.getLeaderTimeMicros()));
            if (index < 0) {
                return;
            }
            expiryCredit.addStep(index);
        }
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
        return !replica.getSchema().getSchema().isStandby()
                && replica.getPendingWork().nextExpirySeconds()
                        <= TimeUnit.MICROSECONDS.toSeconds(replica.getIntents()
                                .limitExpiryMicros(replica.getProposer().getLeaderTimeMicros()));
    }
}
