package io.rangeview.runtime;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the priority of a group of running threads, which may be those of the JVM or of RocksDB. Without {@code CAP_SYS_NICE} or a
 * sufficient {@code RLIMIT_NICE}, the kernel refuses to raise a priority, and the threads keep theirs. Not thread-safe.
 */
public final class ThreadGroupPriority {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadGroupPriority.class);

    private final List<String> threadNamePrefixes;
    private ThreadPriority priority;

    public ThreadGroupPriority(List<String> threadNamePrefixes, ThreadPriority initialPriority) {
        this.threadNamePrefixes = threadNamePrefixes;
        this.priority = initialPriority;
    }

    /** Returns whether a lowered priority can be restored. Blocks while a new thread tries that. */
    public static boolean canRaisePriority() {
        return OperatingSystem.isLinux()
                && CompletableFuture.supplyAsync(
                                () -> KernelThreads.setNiceIncrement(KernelThreads.CURRENT_THREAD_ID, 1)
                                        && KernelThreads.setNiceIncrement(KernelThreads.CURRENT_THREAD_ID, 0),
                                Thread.ofPlatform().daemon()::start)
                        .join();
    }

    /** Applies {@code newPriority} to the threads that exist now, unless the group already has it. */
    public void setPriority(ThreadPriority newPriority) {
        if (newPriority == priority || !OperatingSystem.isLinux()) {
            return;
        }
        try {
            for (String prefix : threadNamePrefixes) {
                for (int threadId : KernelThreads.listThreadIds(prefix)) {
                    KernelThreads.setNiceIncrement(threadId, newPriority.getNiceIncrement());
                }
            }
            priority = newPriority;
        } catch (IOException exception) {
            LOGGER.warn("Cannot list the threads named {}: {}", threadNamePrefixes, exception.toString());
        }
    }
}
