package io.rangeview.runtime;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The scheduling priority of a thread. The JVM ignores {@link Thread#setPriority} on Linux. See journal/design/thread-priorities.md.
 *
 * <p>The time slices are short, because a thread of any priority may finish its slice before a waking one gets the CPU. Workers and background
 * threads use {@code SCHED_BATCH}, so their wake-ups preempt no event loop, which would lose its CPU until the kernel's next tick. See
 * journal/design/threads-of-a-node.md.
 */
public enum ThreadPriority {
    /** The event loops and the log writer, which every request passes several times. */
    HIGHEST(0, 100, false),

    /** Work that a request waits for. It weighs two fifths of an event loop. */
    FOREGROUND(4, 200, false),

    /** As {@link #FOREGROUND}, for threads that mostly compute, and so would keep the CPU that they take. */
    WORKER(4, 200, true),

    /** Flushes, compactions, builds and scrubs. It weighs a sixth of foreground work, so it never starves entirely. */
    BACKGROUND(12, 100, true);

    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriority.class);
    private final int niceIncrement;
    private final int sliceMicros;
    private final boolean isBatch;

    ThreadPriority(int niceIncrement, int sliceMicros, boolean isBatch) {
        this.isBatch = isBatch;
        this.sliceMicros = sliceMicros;
        this.niceIncrement = niceIncrement;
    }

    int getNiceIncrement() {
        return niceIncrement;
    }

    /**
     * Runs {@code action}, which takes a lock that requests wait for, with at least the priority {@link #FOREGROUND}. A background thread
     * would be preempted while it holds the lock. It keeps its priority without {@code CAP_SYS_NICE} or a sufficient {@code RLIMIT_NICE}.
     */
    public static void runInForeground(Runnable action) {
        boolean isRaised = Thread.currentThread().getPriority() == Thread.MIN_PRIORITY
                && OperatingSystem.isLinux()
                && KernelThreads.setNiceIncrement(KernelThreads.CURRENT_THREAD_ID, FOREGROUND.niceIncrement);
        try {
            action.run();
        } finally {
            if (isRaised) {
                KernelThreads.setNiceIncrement(KernelThreads.CURRENT_THREAD_ID, BACKGROUND.niceIncrement);
            }
        }
    }

    /** Applies this priority to the calling thread and those that it starts. Only Linux has a nice value per thread. */
    @SuppressWarnings("ThreadPriorityCheck")
    public void applyToCurrentThread() {
        if (!OperatingSystem.isLinux()) {
            return;
        }
        if (this == BACKGROUND) {
            Thread.currentThread().setPriority(Thread.MIN_PRIORITY); // Marks the thread for runInForeground.
        }
        try {
            boolean isNiceValueSet = KernelThreads.setNiceIncrement(KernelThreads.CURRENT_THREAD_ID, niceIncrement);
            boolean isSliceSet = KernelThreads.setScheduling(TimeUnit.MICROSECONDS.toNanos(sliceMicros), isBatch);
            LOGGER.debug(
                    "Thread {} has {} nice value and {} time slice",
                    Thread.currentThread().getName(),
                    isNiceValueSet ? "its own" : "the inherited",
                    isSliceSet ? "a short" : "the default");
        } catch (Throwable failure) {
            LOGGER.warn("A worker thread keeps the default priority: {}", failure.toString());
        }
    }
}
