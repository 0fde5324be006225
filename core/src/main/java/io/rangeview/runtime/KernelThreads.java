package io.rangeview.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The threads of this process as Linux sees them, which include those of the JVM and of RocksDB. */
final class KernelThreads {
    static final int CURRENT_THREAD_ID = 0;

    private static final int SCHED_OTHER = 0;
    private static final int SCHED_IDLE = 5;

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
        MethodHandle setScheduler = OperatingSystem.findFunction("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS);
        int policy = isIdle ? SCHED_IDLE : SCHED_OTHER;
        try (Arena arena = Arena.ofConfined()) {
            return (int) setScheduler.invokeExact(threadId, policy, arena.allocate(JAVA_INT)) == 0;
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call sched_setscheduler", failure);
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
