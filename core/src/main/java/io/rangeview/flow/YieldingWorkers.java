package io.rangeview.flow;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.Urgency;
import io.rangeview.runtime.WorkerPool;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The foreground workers of one shard's replicas. While the node is slow, it can delay the tasks of {@link Urgency#LOW}, which apply the entries of
 * followers. Thread priorities cannot do that under a CPU quota, where all threads run until it is used up. Only the shard's event loop
 * calls it. See journal/design/slow-nodes.md.
 *
 * <p>Invariant: a {@link MaintenancePause} bounds the time in which tasks are delayed, so a node that could catch up does.
 */
public final class YieldingWorkers implements WorkerPool {
    /** Callers keep a few short tasks in flight, which then take a few percent of a CPU. */
    private static final long DELAY_NANOS = ServiceLimits.VIEW_LAG_NANOS / 2;

    private final ShardRuntime runtime;
    private final MaintenancePause pause;
    private final WorkerPool lowWorkers;

    public YieldingWorkers(ShardRuntime runtime) {
        this.runtime = runtime;
        this.pause = new MaintenancePause(runtime.getNowNanos());
        this.lowWorkers = new LowWorkers(runtime.foregroundWorkers().withUrgency(Urgency.LOW));
    }

    /** Call it periodically. {@code shouldYield} is whether other work needs the CPU time of those tasks. */
    public void addSample(boolean shouldYield) {
        pause.addSample(runtime.getNowNanos(), shouldYield);
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> callback) {
        runtime.foregroundWorkers().submit(task, callback);
    }

    @Override
    public WorkerPool withUrgency(Urgency urgency) {
        return urgency == Urgency.LOW ? lowWorkers : runtime.foregroundWorkers().withUrgency(urgency);
    }

    @Override
    public double getPressure() {
        return runtime.foregroundWorkers().getPressure();
    }

    private final class LowWorkers implements WorkerPool {
        private final WorkerPool workers;

        LowWorkers(WorkerPool workers) {
            this.workers = workers;
        }

        @Override
        public <T> void submit(Supplier<T> task, Consumer<T> callback) {
            if (pause.isPaused()) {
                runtime.loop().schedule(DELAY_NANOS, () -> workers.submit(task, callback));
            } else {
                workers.submit(task, callback);
            }
        }
    }
}
