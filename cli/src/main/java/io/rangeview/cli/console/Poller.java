package io.rangeview.cli.console;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Waits for a condition and prints what is still pending. */
public final class Poller {
    /** A timeout that never expires. */
    public static final Duration NO_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE);

    private static final Duration MIN_INTERVAL = Duration.ofMillis(50);
    private static final Duration MAX_INTERVAL = Duration.ofMillis(500);

    /** The condition did not hold within the timeout. */
    public static final class WaitTimeoutException extends RuntimeException {
        private static final long serialVersionUID = 1;

        WaitTimeoutException(String message) {
            super(message);
        }
    }

    private final PrintWriter progressOutput;

    public Poller(PrintWriter progressOutput) {
        this.progressOutput = progressOutput;
    }

    /**
     * Calls {@code findPendingReason} until it returns empty, at least once.
     *
     * @param condition completes the sentence "timed out waiting until ..."
     */
    public void waitUntil(String condition, Duration timeout, Supplier<Optional<String>> findPendingReason)
            throws InterruptedException {
        var progress = new ProgressPrinter(progressOutput);
        long startNanos = System.nanoTime();
        while (true) {
            Optional<String> pendingReason = findPendingReason.get();
            if (pendingReason.isEmpty()) {
                return;
            }
            long elapsedNanos = System.nanoTime() - startNanos;
            if (elapsedNanos >= timeout.toNanos()) {
                throw new WaitTimeoutException("timed out after " + timeout.toSeconds() + " s waiting until "
                        + condition + ": " + pendingReason.get());
            }
            progress.reportProgress(pendingReason.get());
            Thread.sleep(
                    Duration.ofNanos(Math.clamp(elapsedNanos / 20, MIN_INTERVAL.toNanos(), MAX_INTERVAL.toNanos())));
        }
    }
}
