package io.rangeview.simulation.model;

import java.util.ArrayList;
import java.util.List;

/** The acknowledged changes to the columns of the {@link Ledger}'s accounts, and the requests that ignored them. */
public final class AlterationHistory {
    private final List<Alteration> alterations = new ArrayList<>();

    private record Alteration(long schemaVersion, long acknowledgedNanos) {}

    public void addAlteration(long schemaVersion, long nowNanos) {
        alterations.add(new Alteration(schemaVersion, nowNanos));
    }

    /**
     * Throws an {@link AssertionError} if a successful request was planned without an alteration that was acknowledged
     * before {@code freshNanos}.
     */
    public void checkPlan(long plannedVersion, long freshNanos, String source) {
        for (Alteration alteration : alterations) {
            if (plannedVersion < alteration.schemaVersion() && alteration.acknowledgedNanos() < freshNanos) {
                throw new AssertionError(
                        source + " succeeded with schema version " + plannedVersion + " after " + alteration);
            }
        }
    }
}
