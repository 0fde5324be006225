package io.rangeview.simulation.cluster;

import io.rangeview.runtime.ClusterClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Steps the machines' wall clocks, and tracks how wrong that may have made the cluster time. */
final class ClockFaults {
    /** A round of the clock synchronization still uses a sample for this long. */
    private static final Duration SAMPLE_LIFETIME = Duration.ofSeconds(2);

    /** An offset is the difference of two clocks that are each rounded to a microsecond. */
    private static final long ROUNDING_MICROS = 2;

    private final SimulatedCluster cluster;

    /** One element for each fault that is active or ended within {@link #SAMPLE_LIFETIME}. */
    private final List<Machine> wrongMachines = new ArrayList<>();

    private long maxOffsetMicros;
    private boolean wasHalfWrong;

    ClockFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Makes the clock of {@code machine} wrong by {@code offsetMicros}, also across restarts. */
    void stepClock(Machine machine, long offsetMicros) {
        machine.setWallClockOffsetMicros(offsetMicros);
        maxOffsetMicros = Math.max(maxOffsetMicros, Math.abs(offsetMicros));
        wrongMachines.add(machine);
        checkMinority();
    }

    void correctClock(Machine machine) {
        machine.setWallClockOffsetMicros(0);
        checkMinority();
        cluster.getSimulator().schedule(SAMPLE_LIFETIME.toNanos(), () -> wrongMachines.remove(machine));
    }

    /** Returns the most by which a node's cluster time may have been wrong. */
    long getAllowedErrorMicros() {
        return ROUNDING_MICROS
                + (wasHalfWrong ? maxOffsetMicros : Math.min(maxOffsetMicros, ClusterClock.TOLERANCE_MICROS));
    }

    private void checkMinority() {
        long wrongCount = wrongMachines.stream().distinct().count();
        wasHalfWrong |= 2 * wrongCount >= cluster.getLatestMetadata().countActiveMembers();
    }
}
