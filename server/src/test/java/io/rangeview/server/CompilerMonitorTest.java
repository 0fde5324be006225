package io.rangeview.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CompilerMonitorTest {
    private long nowMillis;
    private long compilationMillis;
    private final CompilerMonitor monitor =
            new CompilerMonitor(() -> MILLISECONDS.toNanos(nowMillis), () -> MILLISECONDS.toNanos(compilationMillis));

    @Test
    void isBusyUntilAnIntervalHasFewCompilations() {
        assertThat(monitor.isBusy()).isTrue();

        nowMillis += 2_000;
        compilationMillis += 1_500;
        assertThat(monitor.isBusy()).isTrue();

        nowMillis += 2_000;
        compilationMillis += 100;
        assertThat(monitor.isBusy()).isFalse();
    }
}
