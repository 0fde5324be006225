package io.rangeview.flow;

import static io.rangeview.flow.MaintenancePacer.INITIAL_BYTES_PER_SECOND;
import static io.rangeview.flow.MaintenancePacer.MIN_BYTES_PER_SECOND;
import static io.rangeview.flow.MaintenancePacer.SLOW_WRITE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.runtime.EventLoop;
import io.rangeview.simulation.SimulatedClock;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.simulation.Simulator;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class MaintenancePacerTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int CHUNK_BYTES = 1 << 20;

    private final Simulator simulator = new Simulator(1);
    private final SimulatedStore store = new SimulatedStore(new SplittableRandom(1));
    private final SimulatedClock clock = new SimulatedClock(simulator);
    private final MaintenancePacer pacer = new MaintenancePacer(clock, new DirectLoop());
    private long writeLatencyNanos = MILLISECOND;
    private long copiedBytes;

    @Test
    void doesNotLimitCopyWithoutClientWrites() {
        copyChunks();

        assertThat(measureBytesPerSecond()).isGreaterThan(7 * INITIAL_BYTES_PER_SECOND);
    }

    @Test
    void fallsToTheFloorWhileWritesAreSlowAndRecovers() {
        recordWrites();
        copyChunks();
        writeLatencyNanos = SLOW_WRITE_NANOS;
        assertThat(measureBytesPerSecond())
                .isBetween(MIN_BYTES_PER_SECOND - 2 * CHUNK_BYTES, MIN_BYTES_PER_SECOND + 2 * CHUNK_BYTES);

        writeLatencyNanos = MILLISECOND;
        assertThat(measureBytesPerSecond()).isGreaterThan(4 * INITIAL_BYTES_PER_SECOND);
    }

    @Test
    void ignoresWritesThatWereAlreadySlowWithoutMaintenance() {
        writeLatencyNanos = SLOW_WRITE_NANOS;
        recordWrites();
        simulator.runFor(Duration.ofSeconds(10));
        copyChunks();

        assertThat(measureBytesPerSecond()).isGreaterThan(INITIAL_BYTES_PER_SECOND);
    }

    @Test
    void waitsWhileTheStoreIsNearWriteStall() {
        recordWrites();
        copyChunks();
        store.setNearWriteStall(true);
        assertThat(measureBytesPerSecond()).isZero();

        store.setNearWriteStall(false);
        assertThat(measureBytesPerSecond()).isPositive();
    }

    private void recordWrites() {
        long nowNanos = clock.getMonotonicNanos();
        pacer.recordWrite(nowNanos - writeLatencyNanos, nowNanos);
        simulator.schedule(MILLISECOND, this::recordWrites);
    }

    /** Copies at up to 2,000 MiB/s. */
    private void copyChunks() {
        copiedBytes += CHUNK_BYTES;
        simulator.schedule(MILLISECOND / 2, () -> pacer.paceWrite(store, CHUNK_BYTES, 0, this::copyChunks));
    }

    private long measureBytesPerSecond() {
        simulator.runFor(Duration.ofSeconds(5));
        copiedBytes = 0;
        simulator.runFor(Duration.ofSeconds(1));
        return copiedBytes;
    }

    private final class DirectLoop implements EventLoop {
        @Override
        public void execute(Runnable task) {
            simulator.schedule(0, task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            simulator.schedule(delayNanos, task);
        }

        @Override
        public void scheduleRepeatedly(long intervalNanos, Runnable task) {
            throw new UnsupportedOperationException("the pacer has no timer");
        }
    }
}
