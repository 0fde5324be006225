package io.rangeview.runtime.netty;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The scheduling priority of a worker thread. The JVM ignores {@link Thread#setPriority} on Linux. */
enum ThreadPriority {
    NORMAL,

    /** About a third of a normal thread's CPU share. With less, a preempted thread holds RocksDB locks for too long. */
    LOW;

    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriority.class);
    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD = 0;
    private static final int LOW_NICE_VALUE = 5;

    /** Applies this priority to the calling thread. Only Linux has a nice value per thread. */
    @SuppressWarnings("restricted")
    void applyToCurrentThread() {
        if (this == NORMAL || !"Linux".equals(System.getProperty("os.name"))) {
            return;
        }
        try {
            Linker linker = Linker.nativeLinker();
            MethodHandle setPriority = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("setpriority"),
                    FunctionDescriptor.of(
                            ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
            int result = (int) setPriority.invokeExact(PRIO_PROCESS, CALLING_THREAD, LOW_NICE_VALUE);
            if (result != 0) {
                LOGGER.debug("setpriority refused the nice value {}", LOW_NICE_VALUE);
            }
        } catch (Throwable failure) {
            LOGGER.warn("Background work runs at normal priority: {}", failure.toString());
        }
    }
}
