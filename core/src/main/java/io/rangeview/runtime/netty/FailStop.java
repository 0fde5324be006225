package io.rangeview.runtime.netty;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops all protocol logic of one node at its first escaped exception, because the state that the exception left is
 * unknown. Once stopped, no task starts and no message is sent or delivered. Thread-safe.
 */
public final class FailStop {
    private static final Logger LOGGER = LoggerFactory.getLogger(FailStop.class);

    private final AtomicBoolean isStopped = new AtomicBoolean();
    private final Consumer<Throwable> failureHandler;

    /** @param failureHandler called at most once, on the thread that failed; it must not block */
    public FailStop(Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
    }

    /** Runs {@code task} unless the node has stopped. */
    public void runTask(Runnable task) {
        if (isStopped()) {
            return;
        }
        try {
            task.run();
        } catch (Throwable failure) {
            reportFailure(failure);
        }
    }

    public void reportFailure(Throwable failure) {
        if (isStopped.compareAndSet(false, true)) {
            failureHandler.accept(failure);
        } else {
            LOGGER.debug("Failure after the node stopped", failure);
        }
    }

    /** Stops without a failure. */
    public void stopTasks() {
        isStopped.set(true);
    }

    public boolean isStopped() {
        return isStopped.get();
    }
}
