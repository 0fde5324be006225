package io.rangeview.simulation;

import io.rangeview.runtime.CpuMeter;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The one CPU core of a simulated process. Its tasks run in the order in which they became ready, each after the CPU
 * time of the one before it has passed. All work is free until {@link #setCostFactor} is called.
 */
public final class SimulatedProcessor implements CpuMeter {
    private static final long IDLE_SAMPLE_NANOS = 80_000_000;
    private static final long TASK_NANOS = 3_000;
    private static final long MESSAGE_NANOS = 3_000;
    private static final long PACKET_NANOS = 15_000;
    private static final long NANOS_PER_BYTE = 2;

    private final Simulator simulator;
    private final Consumer<Runnable> taskRunner;
    private final ArrayDeque<Runnable> readyTasks = new ArrayDeque<>();
    private double costFactor;
    private long idleAtNanos;
    private long usedNanos;
    private long busyNanos;
    private long sampledBusyNanos;
    private long sampleNanos;
    private double idleShare;
    private @Nullable LongConsumer taskTimeListener;

    SimulatedProcessor(Simulator simulator, Consumer<Runnable> taskRunner) {
        this.simulator = simulator;
        this.taskRunner = taskRunner;
    }

    /** Multiplies all costs by {@code factor}: 0 makes work free, 1 is about a real core, and 100 is a starved node. */
    public void setCostFactor(double factor) {
        costFactor = factor;
    }

    /** Returns the CPU time of all work so far, as it would be at a cost factor of 1. */
    public long getUsedNanos() {
        return usedNanos;
    }

    @Override
    public int getCpuCount() {
        return 1;
    }

    @Override
    public double measureIdleShare() {
        long elapsedNanos = simulator.getNowNanos() - sampleNanos;
        if (elapsedNanos >= IDLE_SAMPLE_NANOS) {
            idleShare = Math.max(0, 1 - (double) (busyNanos - sampledBusyNanos) / elapsedNanos);
            sampledBusyNanos = busyNanos;
            sampleNanos += elapsedNanos;
        }
        return idleShare;
    }

    /** Passes the real duration of each task to {@code listener}. That is for profiling, and does not affect the run. */
    public void setTaskTimeListener(LongConsumer listener) {
        taskTimeListener = listener;
    }

    /** Runs {@code task} now if the core is idle, and otherwise after the tasks that are ready. */
    void execute(Runnable task) {
        long busyNanos = idleAtNanos - simulator.getNowNanos();
        if (readyTasks.isEmpty() && busyNanos <= 0) {
            runTask(task);
            return;
        }
        readyTasks.add(task);
        if (readyTasks.size() == 1) {
            simulator.schedule(busyNanos, this::runNextTask);
        }
    }

    /** Charges the running task for sending or receiving one socket write. */
    void chargePacket(int messageCount, long byteCount) {
        chargeTime(PACKET_NANOS + messageCount * MESSAGE_NANOS + byteCount * NANOS_PER_BYTE);
    }

    private void runNextTask() {
        runTask(readyTasks.element());
        readyTasks.remove();
        if (!readyTasks.isEmpty()) {
            simulator.schedule(idleAtNanos - simulator.getNowNanos(), this::runNextTask);
        }
    }

    private void runTask(Runnable task) {
        chargeTime(TASK_NANOS);
        if (taskTimeListener == null) {
            taskRunner.accept(task);
            return;
        }
        long startNanos = System.nanoTime();
        taskRunner.accept(task);
        taskTimeListener.accept(System.nanoTime() - startNanos);
    }

    private void chargeTime(long nanos) {
        usedNanos += nanos;
        busyNanos += (long) (nanos * costFactor);
        idleAtNanos = Math.max(idleAtNanos, simulator.getNowNanos()) + (long) (nanos * costFactor);
    }
}
