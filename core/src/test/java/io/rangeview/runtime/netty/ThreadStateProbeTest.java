package io.rangeview.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
@EnabledOnOs(OS.LINUX)
class ThreadStateProbeTest {
    @Test
    void followsTheStateOfTheAttachedThread() throws Exception {
        ThreadStateProbe probe = new ThreadStateProbe();
        probe.attachToCurrentThread();
        assertThat(probe.isRunnable()).isTrue();

        CompletableFuture.runAsync(
                        () -> waitUntilBlocked(probe), Thread.ofPlatform().daemon()::start)
                .get();
        assertThat(probe.isRunnable()).isTrue();

        probe.detachFromThread();
        assertThat(probe.isRunnable()).isFalse();
    }

    private static void waitUntilBlocked(ThreadStateProbe probe) {
        while (probe.isRunnable()) {
            Thread.onSpinWait();
        }
    }
}
