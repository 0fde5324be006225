package io.rangeview.runtime.netty;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import io.rangeview.runtime.CpuMeter;
import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.RealTimeScheduling;
import io.rangeview.runtime.Stage;
import io.rangeview.runtime.StageTimes;
import io.rangeview.runtime.ThreadPriority;
import io.rangeview.runtime.Urgency;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An {@link EventLoop} on the thread that also serves the shard's sockets. One turn reads the ready sockets, runs due
 * timers and queued tasks, then runs the end-of-turn tasks, which write to the sockets, and last the tasks of {@link
 * #executeAfterWrites}.
 *
 * <p>Tasks have their own queue because Netty runs its queue for up to a second without polling sockets or timers. This
 * one yields after {@link #MAX_TASK_NANOS_PER_TURN}.
 */
public final class NettyEventLoop implements EventLoop {
    private static final long MAX_TASK_NANOS_PER_TURN = MILLISECONDS.toNanos(2);
    private static final long MAX_DEFERRED_NANOS_PER_TURN = MICROSECONDS.toNanos(500);

    private final SingleThreadIoEventLoop nettyLoop;
    private final SocketProvider socketProvider;
    private final FailStop failStop;
    private final double cpuCount;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

    /** Tasks that the loop has queued while {@link #tasks} was empty, and that therefore precede those. They need no atomic operation. */
    private final Queue<Runnable> ownTasks = new ArrayDeque<>();

    private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
    private final StageTimes stageTimes = new StageTimes();
    private final UtilizationMeter utilizationMeter = new UtilizationMeter(System.nanoTime());
    private final AtomicBoolean isDrainQueued = new AtomicBoolean();
    private final TurnPacer pacer;
    private final LoadEstimator load;
    private final Runnable drainTask = this::drainTasks;
    private final RepeatingTasks repeatingTasks = new RepeatingTasks(this);

    /** @param cpuCount the CPUs for this loop and its workers */
    public NettyEventLoop(
            String threadName, double cpuCount, CpuMeter cpuMeter, SocketProvider socketProvider, FailStop failStop) {
        ThreadFactory threadFactory = task -> {
            Thread thread = new FastThreadLocalThread(
                    () -> {
                        ThreadPriority.HIGHEST.applyToCurrentThread();
                        task.run();
                    },
                    threadName);
            thread.setDaemon(true);
            return thread;
        };
        this.nettyLoop = new PacedLoop(threadFactory, socketProvider.ioHandlerFactory());
        this.socketProvider = socketProvider;
        this.failStop = failStop;
        this.cpuCount = cpuCount;
        this.pacer = new TurnPacer(cpuMeter.getCpuCount(), System.nanoTime());
        this.load = new LoadEstimator(cpuMeter, cpuCount);
    }

    @Override
    public void execute(Runnable task) {
        if (!failStop.isStopped()) {
            (nettyLoop.inEventLoop() && tasks.isEmpty() ? ownTasks : tasks).add(task);
            requestDrain();
        }
    }

    @Override
    public void executeAfterWrites(Runnable task) {
        deferredTasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        try {
            nettyLoop.schedule(() -> failStop.runTask(task), delayNanos, NANOSECONDS);
        } catch (RejectedExecutionException exception) {
            failStop.reportFailure(exception);
        }
    }

    @Override
    public void scheduleRepeatedly(long intervalNanos, Runnable task) {
        execute(() -> repeatingTasks.addTask(intervalNanos, task));
    }

    /** Runs {@code task} after all other tasks of the current turn. */
    public void executeAtEndOfTurn(Runnable task) {
        try {
            nettyLoop.executeAfterEventLoopIteration(() -> failStop.runTask(task));
        } catch (RejectedExecutionException exception) {
            failStop.reportFailure(exception);
        }
    }

    /** Counts an outgoing message toward the load by which turns are paced. Call it on the loop. */
    public void recordMessage() {
        pacer.recordMessage();
    }

    @Override
    public void recordEntries(int entryCount) {
        pacer.recordEntries(entryCount);
    }

    @Override
    public double getUtilization() {
        return utilizationMeter.getUtilization();
    }

    @Override
    public long getInlineBudgetNanos(Urgency urgency) {
        return InlineBudget.computeBudgetNanos(
                urgency, getUtilization(), utilizationMeter.getMeanTurnNanos(), cpuCount);
    }

    @Override
    public void recordStage(Stage stage, long durationNanos) {
        stageTimes.recordRun(stage, durationNanos);
    }

    StageTimes getStageTimes() {
        return stageTimes;
    }

    @Override
    public long getPacingIntervalNanos() {
        return pacer.getIntervalNanos();
    }

    /** Starts to pace the turns by the load of this loop and its foreground {@code workers}, and to report that load as their pressure. It also decides the scheduling policy. */
    void startPacing(ThreadWorkerPool workers, boolean schedulesLogWriter) {
        RealTimeScheduling scheduling = new RealTimeScheduling();
        scheduleRepeatedly(LoadEstimator.SAMPLE_INTERVAL_NANOS, () -> {
            load.addSample(getUtilization(), workers.getBusyWorkerCount(), pacer.hasBatchableRate());
            load.recordWorkerWaits(workers.pollOverdueTasks());
            workers.setMinPressure(load.getPressure());
            pacer.setLoad(load.getBusyShare(), load.getLoopUtilization(), workers.getPressure());
            scheduling.setLoopRealTime(load.needsRealTimeLoop());
            scheduling.setLogWriterRealTime(schedulesLogWriter && load.needsRealTimeLogWriter());
        });
    }

    /** Returns the loop on which to register this shard's channels. */
    public io.netty.channel.EventLoop getNettyLoop() {
        return nettyLoop;
    }

    public SocketProvider getSocketProvider() {
        return socketProvider;
    }

    public FailStop getFailStop() {
        return failStop;
    }

    /** Closes all channels of this loop and ends its thread. {@link FailStop} must have stopped. */
    Future<?> startShutdown() {
        return nettyLoop.shutdownGracefully(0, 0, NANOSECONDS);
    }

    private void requestDrain() {
        if (!isDrainQueued.get() && isDrainQueued.compareAndSet(false, true)) {
            try {
                nettyLoop.execute(drainTask);
            } catch (RejectedExecutionException exception) {
                failStop.reportFailure(exception);
            }
        }
    }

    private void drainTasks() {
        long deadlineNanos = System.nanoTime() + MAX_TASK_NANOS_PER_TURN;
        for (Runnable task = pollTask(); task != null; task = pollTask()) {
            failStop.runTask(task);
            if (System.nanoTime() - deadlineNanos > 0) {
                // Netty takes due timers only at the start of a turn, so this continues after the next socket poll.
                schedule(0, drainTask);
                return;
            }
        }
        isDrainQueued.set(false);
        if (!tasks.isEmpty()) {
            requestDrain();
        }
    }

    private @Nullable Runnable pollTask() {
        Runnable task = ownTasks.poll();
        return task != null ? task : tasks.poll();
    }

    /** Adds the deferred tasks, the pacing and the timers to Netty's cycle of {@link #runIo} and tasks. */
    private final class PacedLoop extends SingleThreadIoEventLoop {
        private long turnStartNanos = System.nanoTime();
        private long stageStartNanos = turnStartNanos;
        private long socketReadNanos;

        private final IoHandlerContext pollContext = new IoHandlerContext() {
            @Override
            public boolean canBlock() {
                return deferredTasks.isEmpty() && !hasTasks() && !hasScheduledTasks();
            }

            @Override
            public long delayNanos(long nowNanos) {
                return PacedLoop.this.delayNanos(nowNanos);
            }

            @Override
            public long deadlineNanos() {
                return PacedLoop.this.deadlineNanos();
            }

            @Override
            public boolean shouldReportActiveIoTime() {
                return true;
            }

            @Override
            public void reportActiveIoTime(long activeNanos) {
                socketReadNanos = activeNanos;
            }
        };

        PacedLoop(ThreadFactory threadFactory, IoHandlerFactory ioHandlerFactory) {
            super(null, threadFactory, ioHandlerFactory);
        }

        @Override
        protected int runIo() {
            runDeferredTasks();
            utilizationMeter.recordWork(stageStartNanos - turnStartNanos, stageStartNanos);
            long delayNanos = deferredTasks.isEmpty() ? pacer.getDelayNanos(stageStartNanos) : 0;
            if (delayNanos > 0) {
                // Unlike a wait in the poll, this one is not ended by arriving packets or tasks.
                LockSupport.parkNanos(delayNanos);
                finishStage(Stage.TURN_PACING);
            }
            socketReadNanos = 0;
            int eventCount = ioHandler().run(pollContext);
            stageStartNanos = System.nanoTime();
            turnStartNanos = stageStartNanos - socketReadNanos;
            stageTimes.recordRun(Stage.TURN_SOCKET_READS, socketReadNanos);
            pacer.recordTurnStart(turnStartNanos);
            return eventCount;
        }

        @Override
        protected void afterRunningAllTasks() {
            finishStage(Stage.TURN_TASKS);
            super.afterRunningAllTasks();
            finishStage(Stage.TURN_PEER_WRITES);
        }

        private void runDeferredTasks() {
            if (deferredTasks.isEmpty()) {
                return;
            }
            long deadlineNanos = stageStartNanos + MAX_DEFERRED_NANOS_PER_TURN;
            do {
                failStop.runTask(deferredTasks.remove());
            } while (!deferredTasks.isEmpty() && System.nanoTime() - deadlineNanos < 0);
            finishStage(Stage.TURN_DEFERRED_TASKS);
        }

        private void finishStage(Stage stage) {
            long nowNanos = System.nanoTime();
            stageTimes.recordRun(stage, nowNanos - stageStartNanos);
            stageStartNanos = nowNanos;
        }
    }
}
