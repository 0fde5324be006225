package io.rangeview.cli.console;

import java.io.PrintWriter;
import java.time.Duration;

/** Prints the progress of long work: at most one line a second when it changes, and one in ten seconds otherwise. */
public final class ProgressPrinter {
    private static final Duration CHANGED_INTERVAL = Duration.ofSeconds(1);
    private static final Duration UNCHANGED_INTERVAL = Duration.ofSeconds(10);

    private final PrintWriter output;
    private final long startNanos = System.nanoTime();
    private long lastPrintNanos = startNanos;
    private String lastMessage = "";

    public ProgressPrinter(PrintWriter output) {
        this.output = output;
    }

    /** Returns whether a changed message would be printed now, so that a hot loop need not format one. */
    public boolean isReportDue() {
        return System.nanoTime() - lastPrintNanos >= CHANGED_INTERVAL.toNanos();
    }

    public void reportProgress(String message) {
        long nowNanos = System.nanoTime();
        Duration interval = message.equals(lastMessage) ? UNCHANGED_INTERVAL : CHANGED_INTERVAL;
        if (nowNanos - lastPrintNanos < interval.toNanos()) {
            return;
        }
        output.printf("  [%3d s] %s%n", Duration.ofNanos(nowNanos - startNanos).toSeconds(), message);
        output.flush();
        lastPrintNanos = nowNanos;
        lastMessage = message;
    }
}
