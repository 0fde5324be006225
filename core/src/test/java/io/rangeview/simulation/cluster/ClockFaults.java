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
    private long maxStartOffsetMicros;
    private boolean wasHalfWrong;

    ClockFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Makes the clock of {@code machine} wrong by {@code offsetMicros}, also across restarts. */
    void stepClock(Machine machine, long offsetMicros) {
        machine.setWallClockOffsetMicros(offsetMicros);
        maxOffsetMicros = Math.max(maxOffsetMicros, Math.abs(offsetMicros));
        if (machine.isAlive()
                && !machine.getProcess().getShard(0).clusterClock().hasAgreement()) {
            recordStart(offsetMicros);
        }
        wrongMachines.add(machine);
        checkMinority();
    }

    /** Records that a node without a cluster time has a wall clock that is wrong by {@code offsetMicros}. */
    void recordStart(long offsetMicros) {
        maxStartOffsetMicros = Math.max(maxStartOffsetMicros, Math.abs(offsetMicros));
    }

    void correctClock(Machine machine) {
        machine.setWallClockOffsetMicros(0);
        checkMinority();
        cluster.getSimulator().schedule(SAMPLE_LIFETIME.toNanos(), () -> wrongMachines.remove(machine));
    }

    /**
     * Returns the most by which a node's cluster time may have been wrong so far. A minority of wrong clocks must not move it. Only a node that
     * starts with a wrong clock can take a wrong time, because it knows the other clocks only within a round trip, and not which is right.
     */
    long getAllowedErrorMicros() {
        return ROUNDING_MICROS
                + (wasHalfWrong ? maxOffsetMicros : Math.min(maxStartOffsetMicros, ClusterClock.TOLERANCE_MICROS));
    }

    boolean hasSteppedClock() {
        return maxOffsetMicros != 0;
    }

    private void checkMinority() {
        long wrongCount = wrongMachines.stream().distinct().count();
        wasHalfWrong |= 2 * wrongCount >= cluster.getLatestMetadata().countActiveMembers();
    }
}
