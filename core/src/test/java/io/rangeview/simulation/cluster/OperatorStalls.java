package io.rangeview.simulation.cluster;

import io.rangeview.simulation.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Counts the stalls that only an operator can end, and rejects those that docs/guarantees.md does not list for the injected faults. */
public final class OperatorStalls {
    /** After this long without a replica, the other two can restart freely. */
    private static final Duration EXCLUSION_DELAY = Duration.ofSeconds(4);

    private static final Set<Fault> DRIFT_FAULTS =
            EnumSet.of(Fault.SKIPPED_WRITE, Fault.STORED_DRIFT, Fault.DRIFT_OF_SURVIVOR);

    /** The faults that restart or silence a replica. */
    private static final Set<Fault> OUTAGES = EnumSet.of(
            Fault.CRASH,
            Fault.CRASH_ALL,
            Fault.PAUSE,
            Fault.PARTITION,
            Fault.ONE_WAY_PARTITION,
            Fault.CHANNEL_LOSS,
            Fault.SITE_LOSS,
            Fault.FAILURE_DURING_RESTART);

    private final Simulator simulator;
    private final List<InjectedFault> injectedFaults = new ArrayList<>();
    private final Map<Kind, Long> stallCounts = new EnumMap<>(Kind.class);
    private long lastNodeLossNanos;

    /** A stall, named for the command that ends it. */
    public enum Kind {
        /** A node is lost at about the time of another's outage. */
        CONFIRM_DISKS,
        /** Two replicas of a range are lost. */
        RECOVER_RANGE,
        /** A replica has drifted, and another needs a snapshot after an outage. */
        RECOVER_RANGE_KEEP
    }

    private record InjectedFault(Fault fault, long startNanos, long endNanos) {}

    OperatorStalls(Simulator simulator) {
        this.simulator = simulator;
    }

    /** Records a fault that starts now. */
    public void recordFault(Fault fault, long durationNanos) {
        injectedFaults.add(new InjectedFault(fault, simulator.getNowNanos(), simulator.getNowNanos() + durationNanos));
    }

    void recordNodeLoss() {
        lastNodeLossNanos = simulator.getNowNanos();
    }

    /** Throws an {@link AssertionError} unless the faults so far can require an operator for {@code kind}. */
    void recordStall(Kind kind, String description) {
        stallCounts.merge(kind, 1L, Long::sum);
        boolean isDocumented = switch (kind) {
            case CONFIRM_DISKS -> injectedFaults.stream().anyMatch(this::isOutageNearNodeLoss);
            case RECOVER_RANGE -> wasAnyInjected(Set.of(Fault.LOST_MAJORITY));
            case RECOVER_RANGE_KEEP -> wasAnyInjected(DRIFT_FAULTS) && wasAnyInjected(OUTAGES);
        };
        if (!isDocumented) {
            throw new AssertionError(
                    description + ", which requires " + kind + " without a documented cause among " + injectedFaults);
        }
    }

    public Map<Kind, Long> getStallCounts() {
        return stallCounts;
    }

    private boolean isOutageNearNodeLoss(InjectedFault injected) {
        return OUTAGES.contains(injected.fault())
                && injected.startNanos() <= lastNodeLossNanos + EXCLUSION_DELAY.toNanos()
                && injected.endNanos() >= lastNodeLossNanos - EXCLUSION_DELAY.toNanos();
    }

    private boolean wasAnyInjected(Set<Fault> faults) {
        return injectedFaults.stream().map(InjectedFault::fault).anyMatch(faults::contains);
    }
}
