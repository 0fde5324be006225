package io.rangeview.table.replica;

import io.rangeview.flow.ServiceLimits;
import io.rangeview.runtime.ShardRuntime;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Lets the committed entries of followers accumulate while the workers are under pressure. A batch costs a change log record,
 * a chain report and feed frames whatever its size. The delay adds only to the view lag: entries that a request or a proof
 * waits for are {@link BaseReplica#requestApply requested}, and applied at once. See journal/design/apply-pacing.md.
 *
 * <p>A delay has several steps, each of which releases an equal share of the replicas. The batches of all replicas together would occupy the
 * workers and then the loop for several milliseconds.
 */
final class ApplyPacer {
    private static final long MAX_DELAY_NANOS = ServiceLimits.VIEW_LAG_NANOS * 3 / 100;
    private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** So few batches are no burst. */
    private static final int MAX_UNDIVIDED_REPLICA_COUNT = 8;

    private record DeferredReplica(BaseReplica replica, long deadlineNanos) {}

    private final ShardRuntime runtime;
    private final ArrayDeque<DeferredReplica> deferredReplicas = new ArrayDeque<>();
    private long delayNanos;
    private boolean isStepScheduled;

    ApplyPacer(ShardRuntime runtime) {
        this.runtime = runtime;
    }

    /** Returns whether the replica's committed entries may wait. If so, they are requested within about the delay. */
    boolean deferApply(BaseReplica replica) {
        if (replica.getRaftGroup().isLeader() || replica.isApplyRequested()) {
            return false;
        }
        if (replica.isApplyDeferred()) {
            return true;
        }
        if (!isStepScheduled) {
            updateDelay();
        }
        if (delayNanos == 0) {
            return false;
        }
        replica.setApplyDeferred(true);
        deferredReplicas.addLast(new DeferredReplica(replica, runtime.getNowNanos() + delayNanos));
        scheduleStep();
        return true;
    }

    private void updateDelay() {
        delayNanos = (long) (runtime.foregroundWorkers().getPressure() * MAX_DELAY_NANOS);
    }

    private void scheduleStep() {
        if (!isStepScheduled && !deferredReplicas.isEmpty()) {
            isStepScheduled = true;
            runtime.loop().schedule(Math.min(delayNanos, MAX_STEP_NANOS), this::runStep);
        }
    }

    private void runStep() {
        updateDelay();
        int replicaCount = deferredReplicas.size();
        long dueCount = delayNanos <= MAX_STEP_NANOS
                ? replicaCount
                : replicaCount <= MAX_UNDIVIDED_REPLICA_COUNT ? 0 : replicaCount * MAX_STEP_NANOS / delayNanos;
        long nextStepNanos = runtime.getNowNanos() + MAX_STEP_NANOS;
        for (int index = 0; index < replicaCount; index++) {
            if (index >= dueCount && deferredReplicas.getFirst().deadlineNanos() - nextStepNanos >= 0) {
                break;
            }
            BaseReplica replica = deferredReplicas.removeFirst().replica();
            replica.setApplyDeferred(false);
            if (!replica.isClosed()) {
                replica.requestApply(replica.getRaftGroup().getCommitIndex());
            }
        }
        isStepScheduled = false;
        scheduleStep();
    }
}
