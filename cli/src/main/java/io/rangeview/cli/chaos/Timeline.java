package io.rangeview.cli.chaos;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * Prints what a run does, and adds it to the history as notes, which {@link PromiseReport} reads:
 *
 * <pre>
 * round N: FAULT during ACTIVITY
 * event TEXT
 * begin PROMISE, end PROMISE     the view reads in between also count for this promise
 * passed PROMISE TEXT, failed PROMISE TEXT
 * finished                       the final check has run
 * </pre>
 */
final class Timeline {
    private final Consumer<String> history;
    private final PrintWriter output;
    private final long startNanos = System.nanoTime();

    Timeline(Consumer<String> history, PrintWriter output) {
        this.history = history;
        this.output = output;
    }

    void beginRound(Round round) {
        history.accept(round.formatName());
        printLine(round.formatName());
    }

    void recordEvent(String text) {
        history.accept("event " + text);
        printLine("  " + text);
    }

    void beginInterval(Promise promise) {
        history.accept("begin " + promise);
    }

    void endInterval(Promise promise) {
        history.accept("end " + promise);
    }

    /** Records the outcome of one check, and throws if it failed. */
    void checkPromise(Promise promise, boolean isKept, String description) {
        if (!isKept) {
            throw recordFailure(promise, description);
        }
        history.accept("passed " + promise + " " + description);
        printLine("  " + description);
    }

    /** Returns the exception that ends the run. */
    ChaosException recordFailure(Promise promise, String description) {
        history.accept("failed " + promise + " " + description);
        return new ChaosException(promise + " failed: " + description);
    }

    void recordFinish() {
        history.accept("finished");
    }

    private void printLine(String text) {
        output.printf(Locale.ROOT, "%6.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, text);
    }
}
