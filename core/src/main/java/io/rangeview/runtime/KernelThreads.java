package io.rangeview.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The threads of this process as Linux sees them, which include those of the JVM and of RocksDB. */
final class KernelThreads {
    static final int CURRENT_THREAD_ID = 0;

    private static final int SCHED_OTHER = 0;
    private static final int SCHED_FIFO = 1;
    private static final int SCHED_BATCH = 3;
    private static final int SCHED_IDLE = 5;
    private static final int SCHED_RESET_ON_FORK = 0x4000_0000;
    private static final int PRIO_PROCESS = 0;

    /** By {@code os.arch}; {@code sched_getattr} has the next number. glibc has functions for them only since 2.41. */
    private static final Map<String, Long> SCHED_SETATTR_NUMBERS = Map.of("amd64", 314L, "aarch64", 274L);

    private static final long SCHED_ATTR_BYTES = 48;
    private static final long SCHED_POLICY_OFFSET = 4;
    private static final long SCHED_RUNTIME_OFFSET = 24;

    /** Linked at their first use, which is only on Linux. */
    private static final class PriorityFunctions {
        static final MethodHandle GET_PRIORITY = OperatingSystem.findFunction("getpriority", JAVA_INT, JAVA_INT);
        static final MethodHandle SET_SCHEDULER =
                OperatingSystem.findFunction("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);
        static final MethodHandle SET_PRIORITY =
                OperatingSystem.findFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
    }

    private KernelThreads() {}

    static List<Integer> listThreadIds(String namePrefix) throws IOException {
        try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
            return tasks.filter(task -> hasNamePrefix(task, namePrefix))
                    .map(task -> Integer.parseInt(task.getFileName().toString()))
                    .toList();
        }
    }

    /** Moves a thread into {@code SCHED_IDLE} or out of it, and returns whether the kernel allowed that. */
    static boolean setIdlePolicy(int threadId, boolean isIdle) {
        return setPolicy(threadId, isIdle ? SCHED_IDLE : SCHED_OTHER, 0);
    }

    /**
     * Moves a thread into {@code SCHED_FIFO}, or out of it for a {@code priority} of 0, and returns whether the kernel allowed that. The threads that it
     * starts get the default policy.
     */
    static boolean setRealTimePriority(int threadId, int priority) {
        return setPolicy(threadId, (priority == 0 ? SCHED_OTHER : SCHED_FIFO) | SCHED_RESET_ON_FORK, priority);
    }

    private static boolean setPolicy(int threadId, int policy, int priority) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment parameters = arena.allocateFrom(JAVA_INT, priority);
            return (int) PriorityFunctions.SET_SCHEDULER.invokeExact(threadId, policy, parameters) == 0;
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call sched_setscheduler", failure);
        }
    }

    /** Sets the nice value of a thread relative to that of the process, and returns whether the kernel allowed that. */
    static boolean setNiceIncrement(int threadId, int increment) {
        int processId = (int) ProcessHandle.current().pid();
        try {
            int processNiceValue = (int) PriorityFunctions.GET_PRIORITY.invokeExact(PRIO_PROCESS, processId);
            return (int) PriorityFunctions.SET_PRIORITY.invokeExact(
                            PRIO_PROCESS, threadId, processNiceValue + increment)
                    == 0;
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call setpriority", failure);
        }
    }

    /**
     * Requests a time slice for the calling thread, which Linux before 6.12 ignores, and {@code SCHED_BATCH} or {@code SCHED_OTHER}. A thread with any
     * other policy keeps that. Returns whether the call succeeded.
     */
    static boolean setScheduling(long sliceNanos, boolean isBatch) {
        Long callNumber = SCHED_SETATTR_NUMBERS.get(System.getProperty("os.arch"));
        if (callNumber == null) {
            return false;
        }
        MethodHandle syscall =
                OperatingSystem.findFunction("syscall", JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG);
        long threadId = CURRENT_THREAD_ID;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
            if ((int) syscall.invokeExact(callNumber + 1, threadId, attributes, SCHED_ATTR_BYTES, 0L) != 0) {
                return false;
            }
            int policy = attributes.get(JAVA_INT, SCHED_POLICY_OFFSET);
            if (policy == SCHED_OTHER || policy == SCHED_BATCH) {
                attributes.set(JAVA_INT, SCHED_POLICY_OFFSET, isBatch ? SCHED_BATCH : SCHED_OTHER);
            }
            attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, sliceNanos);
            return (int) syscall.invokeExact(callNumber.longValue(), threadId, attributes, 0L, 0L) == 0;
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call sched_setattr", failure);
        }
    }

    private static boolean hasNamePrefix(Path task, String namePrefix) {
        try {
            return Files.readString(task.resolve("comm")).startsWith(namePrefix);
        } catch (IOException _) {
            return false; // The thread has ended since the listing.
        }
    }
}
