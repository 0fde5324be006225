package io.rangeview.server;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Decides whether the JIT compiler still has much to do. Thread-safe. */
final class CompilerMonitor {
    /** A compilation is counted when it ends, and a large one takes about a second. */
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final double MIN_BUSY_SHARE = 0.4;

    private final LongSupplier clockNanos;
    private final LongSupplier compilationNanos;
    private long sampleNanos;
    private long sampledCompilationNanos;
    private boolean isBusy = true;

    /** @param compilationNanos returns the elapsed time of all finished compilations */
    CompilerMonitor(LongSupplier clockNanos, LongSupplier compilationNanos) {
        this.clockNanos = clockNanos;
        this.compilationNanos = compilationNanos;
        this.sampleNanos = clockNanos.getAsLong();
    }

    static CompilerMonitor createForProcess() {
        return new CompilerMonitor(System::nanoTime, () -> {
            CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
            return compiler == null ? 0 : TimeUnit.MILLISECONDS.toNanos(compiler.getTotalCompilationTime());
        });
    }

    synchronized boolean isBusy() {
        long elapsedNanos = clockNanos.getAsLong() - sampleNanos;
        if (elapsedNanos >= INTERVAL_NANOS) {
            long totalNanos = compilationNanos.getAsLong();
            isBusy = totalNanos - sampledCompilationNanos >= MIN_BUSY_SHARE * elapsedNanos;
            sampledCompilationNanos = totalNanos;
            sampleNanos += elapsedNanos;
        }
        return isBusy;
    }
}
