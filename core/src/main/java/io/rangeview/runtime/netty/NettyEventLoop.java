package io.rangeview.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.ThreadPriority;
import io.rangeview.runtime.WorkerPool;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * An {@link EventLoop} on the thread that also serves the shard's sockets. One turn reads the ready sockets, runs due
 * timers and queued tasks, then runs the end-of-turn tasks, which write to the sockets.
 *
 * <p>Tasks have their own queue because Netty runs its queue for up to a second without polling sockets or timers. This
 * one yields after {@link #MAX_TASK_NANOS_PER_TURN}.
 */
public final class NettyEventLoop implements EventLoop {
    private static final long MAX_TASK_NANOS_PER_TURN = MILLISECONDS.toNanos(2);

    private final SingleThreadIoEventLoop nettyLoop;
    private final SocketProvider socketProvider;
    private final FailStop failStop;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isDrainQueued = new AtomicBoolean();
    private final TurnPacer pacer = new TurnPacer(System.nanoTime());
    private final Runnable drainTask = this::drainTasks;
    private final RepeatingTasks repeatingTasks = new RepeatingTasks(this);

    public NettyEventLoop(String threadName, SocketProvider socketProvider, FailStop failStop) {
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
        this.nettyLoop = new SingleThreadIoEventLoop(null, threadFactory, socketProvider.ioHandlerFactory()) {
            @Override
            protected int runIo() {
                // Unlike a wait in the poll, this one is not ended by arriving packets or tasks.
                LockSupport.parkNanos(pacer.getDelayNanos(System.nanoTime()));
                pacer.recordTurnStart(System.nanoTime());
                return super.runIo();
            }
        };
        this.socketProvider = socketProvider;
        this.failStop = failStop;
    }

    @Override
    public void execute(Runnable task) {
        if (!failStop.isStopped()) {
            tasks.add(task);
            requestDrain();
        }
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

    /** Sets the size of the cluster by which turns are paced. Call it on the loop. */
    public void setNodeCount(int nodeCount) {
        pacer.setNodeCount(nodeCount);
    }

    /** Makes the pressure on {@code workers} count toward the load by which turns are paced. */
    void setPacingWorkers(WorkerPool workers) {
        execute(() -> pacer.setWorkerPressure(workers::getPressure));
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
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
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
}
