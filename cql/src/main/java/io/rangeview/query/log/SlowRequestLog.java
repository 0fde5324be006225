package io.rangeview.query.log;

import io.rangeview.query.api.ClientState;
import io.rangeview.runtime.Clock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the CQL requests that take at least a threshold, at a bounded rate. Thread-safe. */
public final class SlowRequestLog {
    /** A compile-time constant, so that reading a configuration does not start the logging system. */
    public static final long DEFAULT_THRESHOLD_MILLIS = 500;

    private static final Logger LOGGER = LoggerFactory.getLogger(SlowRequestLog.class);
    private static final int BURST_LINE_COUNT = 20;
    private static final Duration LINE_INTERVAL = Duration.ofSeconds(1);

    private final long thresholdNanos;
    private final LogThrottle throttle;

    /** A {@code threshold} of zero disables the log. */
    public SlowRequestLog(Duration threshold, Clock clock) {
        this.thresholdNanos = threshold.isZero() ? Long.MAX_VALUE : TimeUnit.NANOSECONDS.convert(threshold);
        this.throttle = new LogThrottle(clock, BURST_LINE_COUNT, LINE_INTERVAL);
    }

    public boolean isSlow(long durationNanos) {
        return durationNanos >= thresholdNanos;
    }

    /** Calls {@code requestSupplier}, which returns the redacted statement, only if the line is logged. */
    public void logRequest(
            ClientState client, long durationNanos, @Nullable Throwable failure, Supplier<String> requestSupplier) {
        if (throttle.tryAcquirePermit()) {
            LOGGER.warn(
                    "event=slow_request duration_ms={} {} outcome={} request={}{}",
                    TimeUnit.NANOSECONDS.toMillis(durationNanos),
                    LogFields.formatClient(client.roleName(), client.address()),
                    LogFields.formatOutcome(failure),
                    LogFields.quoteText(requestSupplier.get()),
                    throttle.takeSuppressedField());
        }
    }
}
