package io.rangeview.runtime.netty;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.PressureMeter;
import io.rangeview.runtime.ThreadPriority;
import io.rangeview.runtime.Urgency;
import io.rangeview.runtime.WorkerPool;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link WorkerPool} that wakes as few threads as the queued work needs, because a wake-up costs more than a cached
 * read. Thread-safe.
 *
 * <ul>
 *   <li>Submitting wakes nobody. The event loop dispatches once, after its pending tasks.
 *   <li>A dispatch activates one thread, plus one per {@link #WORK_NANOS_PER_THREAD} of queued work as estimated from
 *       recent task durations.
 *   <li>More threads than CPUs would only delay each other and the event loop. So the limit on active threads exceeds
 *       the CPU count only while they block: if a task has waited for {@link #STALL_NANOS} and a CPU has no runnable
 *       worker, the active threads double.
 * </ul>
 *
 * <p>Invariant: while the queue holds a task, a dispatch or stall check is pending, or all threads are active, or a
 * thread has been activated for that task.
 */
final class ThreadWorkerPool implements WorkerPool {
    private static final long WORK_NANOS_PER_THREAD = MICROSECONDS.toNanos(500);
    private static final long STALL_NANOS = MILLISECONDS.toNanos(1);

    private static final long BUSY_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(8);

    /** Limits the effect of one slow task on the average. */
    private static final long MAX_SAMPLE_NANOS = MILLISECONDS.toNanos(2);

    /** Tasks run in the order of their deadlines. */
    private record QueuedTask(Runnable action, long submitNanos, long deadlineNanos) implements Comparable<QueuedTask> {
        @Override
        public int compareTo(QueuedTask other) {
            return Long.signum(deadlineNanos - other.deadlineNanos);
        }
    }

    private final String name;
    private final int maxThreadCount;
    private final int cpuCount;
    private final ThreadPriority priority;
    private final EventLoop loop;
    private final FailStop failStop;
    private final PressureMeter pressureMeter;
    private final AtomicBoolean hasRunOverdueTask = new AtomicBoolean();
    private volatile double minPressure;

    // The lock guards all further mutable fields.
    private final Object lock = new Object();
    private final PriorityQueue<QueuedTask> queue = new PriorityQueue<>();
    private final List<Worker> workers = new ArrayList<>();

    /** A stack, so that the thread with the warmest cache runs next. */
    private final ArrayDeque<Worker> idleWorkers = new ArrayDeque<>();

    private int activeLimit;
    private long averageTaskNanos;
    private boolean areCpusBusy;
    private boolean isDispatchPending;
    private boolean isStallCheckPending;

    ThreadWorkerPool(
            String name, int maxThreadCount, int cpuCount, ThreadPriority priority, EventLoop loop, FailStop failStop) {
        this.name = name;
        this.maxThreadCount = maxThreadCount;
        this.cpuCount = Math.min(cpuCount, maxThreadCount);
        this.activeLimit = this.cpuCount;
        this.priority = priority;
        this.loop = loop;
        this.failStop = failStop;
        this.pressureMeter = new PressureMeter(this.cpuCount, System.nanoTime());
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> callback) {
        enqueueTask(Urgency.NORMAL, task, callback);
    }

    @Override
    public WorkerPool withUrgency(Urgency urgency) {
        return new WorkerPool() {
            @Override
            public <T> void submit(Supplier<T> task, Consumer<T> callback) {
                enqueueTask(urgency, task, callback);
            }
        };
    }

    @Override
    public double getPressure() {
        return Math.max(minPressure, pressureMeter.getPressure(System.nanoTime()));
    }

    /** Accounts for the work that the loop does in the workers' stead. */
    void setMinPressure(double pressure) {
        minPressure = pressure;
    }

    /** Returns whether, since the previous call, a task has waited for longer than any {@link Urgency} lets others overtake it. */
    boolean pollOverdueTasks() {
        return hasRunOverdueTask.getAndSet(false);
    }

    /** Returns the recent mean number of workers that run a task. */
    double getBusyWorkerCount() {
        return cpuCount * pressureMeter.getUtilization(System.nanoTime());
    }

    private <T> void enqueueTask(Urgency urgency, Supplier<T> task, Consumer<T> callback) {
        Runnable action = () -> {
            T result = task.get();
            loop.execute(() -> callback.accept(result));
        };
        long nowNanos = System.nanoTime();
        QueuedTask queuedTask = new QueuedTask(action, nowNanos, nowNanos + urgency.getSlackNanos());
        synchronized (lock) {
            queue.add(queuedTask);
            if (isDispatchPending) {
                return;
            }
            isDispatchPending = true;
        }
        loop.execute(this::dispatchTasks);
    }

    /** Waits for the running tasks, and returns whether they all ended. {@link FailStop} must have stopped. */
    boolean awaitTermination(Duration timeout) throws InterruptedException {
        List<Worker> startedWorkers;
        synchronized (lock) {
            startedWorkers = List.copyOf(workers);
        }
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (Worker worker : startedWorkers) {
            LockSupport.unpark(worker.thread);
            if (!worker.thread.join(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
                return false;
            }
        }
        return true;
    }

    private void dispatchTasks() {
        List<Worker> activatedWorkers;
        synchronized (lock) {
            isDispatchPending = false;
            long neededCount = 1 + queue.size() * averageTaskNanos / WORK_NANOS_PER_THREAD;
            activatedWorkers = activateWorkers(neededCount - getActiveCount());
        }
        activatedWorkers.forEach(Worker::wakeThread);
    }

    private void checkForStall() {
        List<Worker> stalledWorkers = listStalledWorkers();
        long runnableCount = stalledWorkers.stream()
                .filter(Worker::isRunnable)
                .limit(cpuCount)
                .count();
        List<Worker> activatedWorkers;
        synchronized (lock) {
            isStallCheckPending = false;
            int neededCount = getActiveCount() == 0 ? 1 : 0;
            areCpusBusy = runnableCount == cpuCount;
            if (areCpusBusy) {
                activeLimit = Math.max(cpuCount, activeLimit - 1);
            } else if (!stalledWorkers.isEmpty()) {
                neededCount = stalledWorkers.size();
                activeLimit = Math.clamp(2L * neededCount, activeLimit, maxThreadCount);
            }
            activatedWorkers = activateWorkers(neededCount);
        }
        activatedWorkers.forEach(Worker::wakeThread);
    }

    /** Returns the active workers if a task has waited for them too long, and otherwise none. */
    private List<Worker> listStalledWorkers() {
        synchronized (lock) {
            QueuedTask nextTask = queue.peek();
            boolean isStalled = nextTask != null && System.nanoTime() - nextTask.submitNanos() >= STALL_NANOS;
            return isStalled
                    ? workers.stream().filter(worker -> worker.isActive).toList()
                    : List.of();
        }
    }

    /** Marks workers as active. The caller wakes them after it releases the lock, which they need at once. */
    private List<Worker> activateWorkers(long requestedCount) {
        int count = Math.clamp(requestedCount, 0, Math.clamp(activeLimit - getActiveCount(), 0, queue.size()));
        List<Worker> activatedWorkers = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            Worker worker = idleWorkers.poll();
            if (worker == null) {
                worker = new Worker(name + "-" + workers.size());
                workers.add(worker);
                worker.thread.start();
            }
            worker.isActive = true;
            activatedWorkers.add(worker);
        }
        if (queue.size() > count && getActiveCount() < maxThreadCount && !isStallCheckPending) {
            isStallCheckPending = true;
            loop.schedule(areCpusBusy ? BUSY_CHECK_INTERVAL_NANOS : STALL_NANOS, this::checkForStall);
        }
        return activatedWorkers;
    }

    private int getActiveCount() {
        return workers.size() - idleWorkers.size();
    }

    /** Returns the next task, or marks {@code worker} as idle and returns null. */
    private @Nullable QueuedTask takeTask(Worker worker, long previousTaskNanos) {
        synchronized (lock) {
            if (previousTaskNanos > 0) {
                averageTaskNanos += (Math.min(previousTaskNanos, MAX_SAMPLE_NANOS) - averageTaskNanos) / 16;
                pressureMeter.recordTask(previousTaskNanos, System.nanoTime());
            }
            QueuedTask task = getActiveCount() > activeLimit ? null : queue.poll();
            if (task == null) {
                worker.isActive = false;
                idleWorkers.push(worker);
            }
            return task;
        }
    }

    private final class Worker {
        private final Thread thread;
        private final ThreadStateProbe stateProbe = new ThreadStateProbe();
        private volatile boolean isActive;

        Worker(String threadName) {
            thread = Thread.ofPlatform().name(threadName).daemon().unstarted(this::runUntilStopped);
        }

        boolean isRunnable() {
            return stateProbe.isRunnable();
        }

        void wakeThread() {
            LockSupport.unpark(thread);
        }

        private void runUntilStopped() {
            priority.applyToCurrentThread();
            stateProbe.attachToCurrentThread();
            while (!failStop.isStopped()) {
                if (isActive) {
                    runQueuedTasks();
                } else {
                    LockSupport.park(this);
                }
            }
            stateProbe.detachFromThread();
        }

        private void runQueuedTasks() {
            QueuedTask task = takeTask(this, 0);
            while (task != null) {
                long startNanos = System.nanoTime();
                if (startNanos - task.submitNanos() > Urgency.LOW.getSlackNanos()) {
                    hasRunOverdueTask.set(true);
                }
                failStop.runTask(task.action());
                task = takeTask(this, System.nanoTime() - startNanos);
            }
        }
    }
}
