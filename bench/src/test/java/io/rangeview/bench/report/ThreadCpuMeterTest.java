package io.rangeview.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ThreadCpuMeterTest {
    @Test
    void sumsTimeSinceItsCreationOverThreadsWithEqualNames() throws Exception {
        var threadFactory = Thread.ofPlatform().name("a) busy-", 1).factory();
        try (var first = Executors.newSingleThreadExecutor(threadFactory);
                var second = Executors.newSingleThreadExecutor(threadFactory)) {
            first.submit(() -> consumeCpuTime(Duration.ofMillis(400))).get();
            var meter = new ThreadCpuMeter(List.of(ProcessHandle.current()));
            first.submit(() -> consumeCpuTime(Duration.ofMillis(200))).get();
            second.submit(() -> consumeCpuTime(Duration.ofMillis(300))).get();

            assertThat(meter.measureTimes())
                    .filteredOn(time -> time.name().equals("a) busy"))
                    .singleElement()
                    .satisfies(time -> assertThat(time.cpuSeconds()).isCloseTo(0.5, within(0.15)));
        }
    }

    private static void consumeCpuTime(Duration duration) {
        var threads = ManagementFactory.getThreadMXBean();
        long endNanos = threads.getCurrentThreadCpuTime() + duration.toNanos();
        while (threads.getCurrentThreadCpuTime() < endNanos) {
            Thread.onSpinWait();
        }
    }
}
