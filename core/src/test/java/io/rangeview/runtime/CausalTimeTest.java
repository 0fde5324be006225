package io.rangeview.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.SimulatedClock;
import io.rangeview.simulation.Simulator;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class CausalTimeTest {
    private static final long START_SECONDS = 1000;

    private final Simulator simulator = new Simulator(1);
    private final SimulatedClock localClock = new SimulatedClock(simulator);
    private final ClusterClock clock = new ClusterClock(localClock);

    @Test
    void followsAPeerOnlyWithinTheTolerance() {
        setTimeMillis(500);

        clock.addPeerSeconds(START_SECONDS + 3);
        assertThat(clock.getCausalTimeMicros()).isEqualTo(clock.getTimeMicros());

        clock.addPeerSeconds(START_SECONDS + 2);
        assertThat(clock.getCausalTimeMicros()).isEqualTo(TimeUnit.SECONDS.toMicros(START_SECONDS + 2));
    }

    @Test
    void returnsToAnEarlierSecondOnlyAfterALargeCorrection() {
        setTimeMillis(100);
        clock.reachCurrentSecond();

        setTimeMillis(-500);
        assertThat(clock.getCausalSeconds()).isEqualTo(START_SECONDS);

        setTimeMillis(-5000);
        assertThat(clock.getCausalSeconds()).isEqualTo(START_SECONDS - 5);
        simulator.runFor(Duration.ofSeconds(4));
        assertThat(clock.getCausalSeconds()).isEqualTo(START_SECONDS - 1);
    }

    @Test
    void forwardCorrectionDoesNotRaiseTheSecondOfAnEarlierMessage() {
        setTimeMillis(900);
        clock.reachCurrentSecond();
        long sendNanos = localClock.getMonotonicNanos();
        simulator.runFor(Duration.ofMillis(10));

        setTimeMillis(1400);

        assertThat(clock.getCausalSeconds()).isEqualTo(START_SECONDS + 1);
        assertThat(clock.findReachedSecondsAt(sendNanos)).hasValue(START_SECONDS);
    }

    @Test
    void sendsNoSecondBeforeTheFirstAgreement() {
        clock.reachCurrentSecond();

        assertThat(clock.getReachedSeconds()).isZero();
    }

    private void setTimeMillis(long millisAfterStart) {
        long timeMicros = TimeUnit.SECONDS.toMicros(START_SECONDS) + TimeUnit.MILLISECONDS.toMicros(millisAfterStart);
        clock.setAgreement(timeMicros - clock.getMonotonicMicros(), 0, clock.getWallOffsetMicros());
    }
}
