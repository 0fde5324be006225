package io.rangeview.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Ends processes and waits for them, whether or not they are children of this one. */
public final class Processes {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);

    private Processes() {}

    /** Sends SIGKILL, and returns when the processes have released their files and sockets. */
    public static void killProcesses(List<ProcessHandle> processes) throws InterruptedException {
        processes.forEach(ProcessHandle::destroyForcibly);
        if (!waitForExit(processes, KILL_TIMEOUT)) {
            throw new LocalClusterException("processes " + processes + " did not all exit within "
                    + KILL_TIMEOUT.toSeconds() + " s of SIGKILL");
        }
    }

    /** Returns whether all processes exited within {@code timeout}. */
    private static boolean waitForExit(List<ProcessHandle> processes, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!processes.stream().allMatch(Processes::hasExited)) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return true;
    }

    /** A zombie has exited. It stays listed for good in a container whose first process reaps no orphans. */
    static boolean hasExited(ProcessHandle process) {
        try {
            String status = Files.readString(Path.of("/proc", Long.toString(process.pid()), "status"));
            return (status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n")) || !process.isAlive();
        } catch (IOException _) {
            return !process.isAlive();
        }
    }
}
