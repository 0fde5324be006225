package io.rangeview.cluster;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The voters that each range has in a cluster with enough nodes. It is stored as JSON, so a further component needs only a default.
 *
 * <p>A range's first {@link #VIEW_SLOT_COUNT} slots hold its base rows and its view rows in every layout, and one of them is its preferred
 * leader. A layout only adds slots behind those, so a change of layout moves no view. Views need no majority: one copy answers.
 *
 * <p>Placement, quorums and failure detection use {@link #getVoterCount}, which does not ask what a further slot stores.
 *
 * @param replicaCount the copies of the base rows
 * @param witnessCount the further voters, which store only the log
 */
public record ReplicaLayout(int replicaCount, int witnessCount) {
    public static final int VIEW_SLOT_COUNT = 3;
    public static final ReplicaLayout THREE_REPLICAS = new ReplicaLayout(3, 0);

    /**
     * Keeps all reads and writes going through any two failures. It is never the default: it stores each base row five times, and took 16
     * to 29% more CPU time for a write. Choose it if no range may refuse writes while its second replica is copied. See
     * journal/design/five-replicas.md.
     */
    public static final ReplicaLayout FIVE_REPLICAS = new ReplicaLayout(5, 0);

    /**
     * Keeps all data and all reads through any two failures, without further copies of the rows. It is the default only for new clusters of nine or
     * more nodes: it needs five nodes for good, and a small cluster seldom has two failures at once. Choose it from five nodes on if view
     * reads must survive those. See journal/design/witnesses.md.
     */
    public static final ReplicaLayout TWO_WITNESSES = new ReplicaLayout(3, 2);

    public static final int MIN_NODE_COUNT_FOR_DEFAULT_WITNESSES = 9;

    public ReplicaLayout {
        if (replicaCount != 3 && replicaCount != 5) {
            throw new IllegalArgumentException("the replica count must be 3 or 5, got " + replicaCount);
        }
        if (witnessCount != 0 && witnessCount != 2) {
            throw new IllegalArgumentException("the witness count must be 0 or 2, got " + witnessCount);
        }
        if (witnessCount > 0 && replicaCount != 3) {
            throw new IllegalArgumentException("with witnesses, the replica count must be 3, got " + replicaCount);
        }
    }

    /** Returns the layout with the given counts. A null count keeps its value if the other allows that. */
    public ReplicaLayout withCounts(@Nullable Integer newReplicaCount, @Nullable Integer newWitnessCount) {
        int replicas = Objects.requireNonNullElse(
                newReplicaCount,
                newWitnessCount == null || newWitnessCount == 0 ? replicaCount : TWO_WITNESSES.replicaCount);
        return new ReplicaLayout(
                replicas, Objects.requireNonNullElse(newWitnessCount, replicas == replicaCount ? witnessCount : 0));
    }

    /** Returns a phrase such as "3 replicas and 2 witnesses". */
    public String describeCounts() {
        return replicaCount + " replicas" + (witnessCount == 0 ? "" : " and " + witnessCount + " witnesses");
    }

    public static boolean isViewSlot(int slot) {
        return slot >= 0 && slot < VIEW_SLOT_COUNT;
    }

    public int getVoterCount() {
        return replicaCount + witnessCount;
    }

    /** Returns how many nodes may fail at once. */
    public int getToleratedFailureCount() {
        return getVoterCount() / 2;
    }

    /** Returns the fewest nodes of a cluster with this layout. Only one of three voters starts smaller, and grows with its nodes. */
    public int getMinNodeCount() {
        return getVoterCount() > VIEW_SLOT_COUNT ? getVoterCount() : 1;
    }
}
