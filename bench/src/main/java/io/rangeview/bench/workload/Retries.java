package io.rangeview.bench.workload;

import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import io.rangeview.bench.history.WorkloadException;
import java.time.Duration;
import java.util.function.Supplier;

/** Repeats blocking, idempotent requests through node failures. */
public final class Retries {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);

    /** A node that has not yet received a schema change rejects valid statements for a short time. */
    private static final Duration VALIDATION_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private Retries() {}

    public static <T> T callWithRetries(String description, Supplier<T> request) {
        return callWithRetries(description, DEFAULT_TIMEOUT, request);
    }

    static <T> T callWithRetries(String description, Duration timeout, Supplier<T> request) {
        long startNanos = System.nanoTime();
        int validationErrorCount = 0;
        while (true) {
            try {
                return request.get();
            } catch (DriverException exception) {
                if (exception instanceof QueryValidationException) {
                    validationErrorCount++;
                }
                if (System.nanoTime() - startNanos > timeout.toNanos()
                        || validationErrorCount > VALIDATION_TIMEOUT.dividedBy(RETRY_DELAY)) {
                    throw new WorkloadException("cannot " + description, exception);
                }
            }
            sleepFor(RETRY_DELAY);
        }
    }

    /** Sleeps, and turns an interrupt into a {@link WorkloadException}. A negative duration returns at once. */
    public static void sleepFor(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException exception) {
            throw handleInterrupt();
        }
    }

    /** Restores the interrupt flag, and returns the exception to throw. */
    static WorkloadException handleInterrupt() {
        Thread.currentThread().interrupt();
        return new WorkloadException("the workload was interrupted");
    }
}
