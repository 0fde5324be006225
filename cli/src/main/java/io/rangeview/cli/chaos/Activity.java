package io.rangeview.cli.chaos;

/** The work that the cluster is doing, besides serving the traffic, when a fault begins. */
public enum Activity {
    TRAFFIC,
    /** One view is dropped and created again. */
    BUILD,
    REBUILD,
    REPAIR,
    /** One node has come back with an empty disk, and its share is being copied. */
    RESTORE,
    /** The ranges change to one of the other two layouts. They change back after the fault. */
    LAYOUT_CHANGE;

    /** Returns whether a range may tolerate fewer failures than the cluster's layout states. */
    boolean reducesRedundancy() {
        return this == RESTORE || this == LAYOUT_CHANGE;
    }
}
