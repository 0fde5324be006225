package io.rangeview.runtime;

import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves an event loop and the log writer into {@code SCHED_FIFO} and out of it. Under the default policy, a thread of any nice value now and then takes
 * the CPU of a busy loop until the kernel's next tick. See journal/design/real-time-scheduling.md.
 *
 * <p>It needs {@code CAP_SYS_NICE} or an {@code RLIMIT_RTPRIO} of 2, and does nothing after a refusal. Only the loop's thread may call it.
 */
public final class RealTimeScheduling {
    public static final String LOG_WRITER_THREAD_NAME = "raft-log";

    private static final Logger LOGGER = LoggerFactory.getLogger(RealTimeScheduling.class);
    private static final int LOOP_PRIORITY = 1;

    /** The writer runs for microseconds, and would otherwise wait for the end of a turn. */
    private static final int LOG_WRITER_PRIORITY = 2;

    private boolean isPermitted = OperatingSystem.isLinux();
    private boolean isLoopRealTime;
    private boolean isLogWriterRealTime;

    public void setLoopRealTime(boolean isRealTime) {
        if (isRealTime != isLoopRealTime) {
            isLoopRealTime = isRealTime;
            setPriority(KernelThreads.CURRENT_THREAD_ID, isRealTime ? LOOP_PRIORITY : 0);
        }
    }

    public void setLogWriterRealTime(boolean isRealTime) {
        if (isRealTime == isLogWriterRealTime || (isRealTime && !isPermitted)) {
            return;
        }
        try {
            for (int threadId : KernelThreads.listThreadIds(LOG_WRITER_THREAD_NAME)) {
                setPriority(threadId, isRealTime ? LOG_WRITER_PRIORITY : 0);
            }
            isLogWriterRealTime = isRealTime;
        } catch (IOException exception) {
            LOGGER.debug("Cannot list the threads named {}: {}", LOG_WRITER_THREAD_NAME, exception.toString());
        }
    }

    /** Returns false once the kernel has refused a request. */
    boolean isPermitted() {
        return isPermitted;
    }

    private void setPriority(int threadId, int priority) {
        if (priority == 0 && OperatingSystem.isLinux()) {
            KernelThreads.setRealTimePriority(threadId, 0);
        } else if (isPermitted && !KernelThreads.setRealTimePriority(threadId, priority)) {
            isPermitted = false;
            LOGGER.info(
                    "The kernel refuses real-time scheduling, so the write p99 of a busy node is higher. It needs CAP_SYS_NICE, or LimitRTPRIO={}",
                    LOG_WRITER_PRIORITY);
        }
    }
}
