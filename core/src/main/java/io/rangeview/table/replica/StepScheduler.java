package io.rangeview.table.replica;

import io.rangeview.flow.LoadDirectory;
import io.rangeview.flow.MaintenanceBudget;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.flow.ServiceLimits;
import io.rangeview.runtime.EventLoop;
import java.util.LinkedHashSet;

/**
 * Runs one kind of step, such as those of large deletes, for all ranges that one shard leads: in turn, one at a time, and on the
 * node's {@link MaintenanceBudget}.
 *
 * <p>No client can be refused for these steps, and each changes hundreds of rows on nodes whose queues the budget does not
 * see. So a step ends only when a follower has applied it, and the next one waits for as long as any view range lags.
 */
public final class StepScheduler {
    /** A step's 512 rows are changed on three base replicas and in their views. Each costs as much as scanning 8 KiB. */
    private static final long STEP_COST_BYTES = 4 << 20;

    private final EventLoop loop;
    private final MaintenanceBudget budget;
    private final MaintenancePriority priority;
    private final LoadDirectory loads;
    private final LinkedHashSet<Step> waitingSteps = new LinkedHashSet<>();
    private boolean isBusy;

    /** The next step of one range. */
    @FunctionalInterface
    interface Step {
        /** Returns false if no step is due. Otherwise {@code completion} runs once, when the step has ended or failed. */
        boolean startStep(Runnable completion);
    }

    public StepScheduler(EventLoop loop, MaintenanceBudget budget, MaintenancePriority priority, LoadDirectory loads) {
        this.loop = loop;
        this.budget = budget;
        this.priority = priority;
        this.loads = loads;
    }

    /** Starts {@code step} when it is its turn, once however often it was requested until then. */
    void requestStep(Step step) {
        waitingSteps.add(step);
        startNextStep();
    }

    private void startNextStep() {
        while (!isBusy && !waitingSteps.isEmpty()) {
            isBusy = true;
            if (!waitingSteps.removeFirst().startStep(this::chargeStep)) {
                isBusy = false;
            }
        }
    }

    private void chargeStep() {
        budget.paceRead(priority, STEP_COST_BYTES, 0, () -> pauseForViews(loads.getMaxViewLagNanos()));
    }

    /** After a pause of the nodes or their disks, a lag of any length can end at once. So a long one is measured again. */
    private void pauseForViews(long remainingNanos) {
        long delayNanos = Math.min(remainingNanos, ServiceLimits.MAX_VIEW_LAG_NANOS);
        loop.schedule(delayNanos, () -> {
            if (delayNanos < remainingNanos) {
                pauseForViews(Math.min(remainingNanos - delayNanos, loads.getMaxViewLagNanos()));
            } else {
                isBusy = false;
                startNextStep();
            }
        });
    }
}
