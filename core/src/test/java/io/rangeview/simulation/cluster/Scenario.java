package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ReplicaLayout;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** The faults of a run. */
@SuppressWarnings("ImmutableEnumChecker") // Only the constructor changes the set.
enum Scenario {
    /** No request may fail. */
    FAULT_FREE(),
    /** Views are built, rebuilt and repaired, and nodes come and go. No request may fail. */
    OPERATIONS(Fault.SCHEMA_CHANGE, Fault.TABLE_CHANGE, Fault.REBUILD, Fault.REPAIR, Fault.ADD_NODE, Fault.REMOVE_NODE),
    /** One node dies for good and its share is restored. No request to another node may fail (P6). */
    DEAD_NODE(Fault.DEAD_NODE),
    CRASHES(Fault.CRASH, Fault.CRASH_ALL, Fault.SCHEMA_CHANGE, Fault.SLOW_COPY, Fault.REBUILD, Fault.REPAIR),
    NETWORK(
            Fault.PARTITION,
            Fault.ONE_WAY_PARTITION,
            Fault.MESSAGE_LOSS,
            Fault.CHANNEL_LOSS,
            Fault.DUPLICATION,
            Fault.DELAY,
            Fault.CONNECTION_RESET,
            Fault.SLOW_COPY,
            Fault.SCHEMA_CHANGE,
            Fault.REBUILD),
    TIMING(
            Fault.PAUSE,
            Fault.CLOCK_JUMP,
            Fault.SLOW_DISK,
            Fault.WRITE_STALL,
            Fault.SCHEMA_CHANGE,
            Fault.REPAIR,
            Fault.REBUILD,
            Fault.SLOW_COPY),
    MEMBERSHIP(Fault.ADD_NODE, Fault.REMOVE_NODE, Fault.DEAD_NODE, Fault.CRASH, Fault.SCHEMA_CHANGE),
    DISK_LOSS(Fault.EMPTY_DISK, Fault.OLD_DISK, Fault.CRASH),
    DRIFT(Fault.SKIPPED_WRITE, Fault.STORED_DRIFT, Fault.CRASH),
    TRUNCATION(Fault.TABLE_CHANGE, Fault.CRASH, Fault.PARTITION, Fault.CHANNEL_LOSS, Fault.SLOW_COPY, Fault.REPAIR),
    OVERRIDE(Fault.LOST_MAJORITY, Fault.SCHEMA_CHANGE, Fault.SLOW_COPY, Fault.REBUILD, Fault.REPAIR),
    /** A random subset of all other faults, because some bugs need the absence of a fault. */
    MIXED(Fault.values()),
    /** Slow peer copies are interrupted, and resume from later snapshots. */
    PEER_COPY(
            Fault.ADD_NODE,
            Fault.REMOVE_NODE,
            Fault.EMPTY_DISK,
            Fault.SLOW_COPY,
            Fault.CRASH,
            Fault.CONNECTION_RESET,
            Fault.CHANNEL_LOSS,
            Fault.MESSAGE_LOSS,
            Fault.PAUSE,
            Fault.REBUILD),
    SLOW_NODES(Fault.SLOW_CPU, Fault.SLOW_LINK, Fault.SLOW_DISK, Fault.CRASH, Fault.SCHEMA_CHANGE, Fault.REPAIR),
    /** As {@link #MIXED}, on 16 to 24 nodes, where messages are deferred and most pairs of nodes share no range. */
    LARGE_MIXED(Fault.values()),
    /** As {@link #DEAD_NODE}, on 16 to 24 nodes. */
    LARGE_DEAD_NODE(Fault.DEAD_NODE),
    /** Disks are copied and restored while other nodes are down or cut off, and replicas move. */
    OLD_DISKS(Fault.OLD_DISK, Fault.CRASH, Fault.PARTITION, Fault.ADD_NODE),
    /** Leaders change while writes that they have restricted are in the log. */
    VIEW_LAG(Fault.VIEW_LAG, Fault.SLOW_DISK, Fault.SLOW_CPU, Fault.CRASH, Fault.CONNECTION_RESET),
    /** Two nodes die at once, also while views are built. With five replicas no request to another node may fail. */
    TWO_DEAD_NODES(Fault.TWO_DEAD_NODES, Fault.SCHEMA_CHANGE),
    /** Two disks of five replicas are emptied or replaced by old copies at once, while other nodes crash or are cut off. */
    TWO_LOST_DISKS(Fault.TWO_LOST_DISKS, Fault.OLD_DISK, Fault.CRASH, Fault.PARTITION),
    /** As {@link #DRIFT}, with five replicas. */
    DRIFT_OF_FIVE(Fault.SKIPPED_WRITE, Fault.STORED_DRIFT, Fault.CRASH),
    /** The replica count changes during {@link #OPERATIONS}. No request may fail. */
    LAYOUT_CHANGES(
            Fault.LAYOUT_CHANGE, Fault.SCHEMA_CHANGE, Fault.REBUILD, Fault.REPAIR, Fault.ADD_NODE, Fault.REMOVE_NODE),
    /** As {@link #MIXED}, from five replicas, and with their faults. */
    MIXED_LAYOUTS(Fault.values()),
    /** Three distant sites, which are lost and preferred in turn while nodes come and go. */
    SITES(Fault.SITE_LOSS, Fault.PREFERRED_SITE_CHANGE, Fault.ADD_NODE, Fault.REMOVE_NODE, Fault.SCHEMA_CHANGE),
    /** As {@link #MIXED}, in three distant sites, and with their faults. */
    MIXED_SITES(Fault.values()),

    /** Disks fill while nodes crash, views are built and replicas move. */
    FULL_DISKS(Fault.FULL_DISK, Fault.CRASH, Fault.PARTITION, Fault.SCHEMA_CHANGE, Fault.TABLE_CHANGE, Fault.ADD_NODE),
    /** As {@link #DEAD_NODE}, with witnesses. */
    WITNESS_DEAD_NODE(Fault.DEAD_NODE),
    /** As {@link #TWO_DEAD_NODES}, with witnesses. No read from another node may fail. */
    WITNESS_TWO_DEAD_NODES(Fault.TWO_DEAD_NODES, Fault.SCHEMA_CHANGE),
    WITNESS_TWO_LOST_DISKS(Fault.TWO_LOST_DISKS, Fault.OLD_DISK, Fault.CRASH, Fault.PARTITION),
    WITNESS_DRIFT(Fault.SKIPPED_WRITE, Fault.STORED_DRIFT, Fault.CRASH),
    /** As {@link #LAYOUT_CHANGES}, between all three layouts. */
    WITNESS_LAYOUT_CHANGES(
            Fault.LAYOUT_CHANGE, Fault.SCHEMA_CHANGE, Fault.REBUILD, Fault.REPAIR, Fault.ADD_NODE, Fault.REMOVE_NODE),
    WITNESS_MIXED(Fault.values()),
    /** As {@link #MIXED_SITES}, with witnesses. */
    WITNESS_MIXED_SITES(Fault.values()),
    /** Fenced survivors serve reads, in any layout, while disks are restored and replicas move. */
    FENCED_SURVIVORS(Fault.FAILURE_DURING_RESTART, Fault.OLD_DISK, Fault.ADD_NODE, Fault.SCHEMA_CHANGE),
    /** Sole survivors accept writes that their replacements log, while nodes crash. */
    REPLACEMENT_LOGS(Fault.TWO_DEAD_NODES_WITHOUT_SNAPSHOTS, Fault.CRASH, Fault.CONNECTION_RESET, Fault.SCHEMA_CHANGE),
    /** Replicas that would be fenced survivors restart from old disks. */
    OLD_SURVIVORS(Fault.OLD_DISK_OF_SURVIVOR),
    /** Sole survivors beside witnesses apply writes to damaged rows. */
    DRIFTED_SURVIVORS(Fault.DRIFT_OF_SURVIVOR),
    /** Replicas fall behind, with or without witnesses, while their partners crash and replicas move. */
    SLOW_REPLICAS(
            Fault.SLOW_WORKERS,
            Fault.SLOW_CPU,
            Fault.SLOW_LINK,
            Fault.CRASH,
            Fault.ADD_NODE,
            Fault.REMOVE_NODE,
            Fault.REPAIR),
    /** Replicas that lack committed entries are left without a leader, so that only the rules of a fenced survivor keep them from serving. */
    OUTDATED_SURVIVORS(Fault.OLD_DISK_BESIDE_LAGGING_REPLICA, Fault.EXCUSED_SURVIVOR),
    /** Leaders of a bare majority fail while their logs or commit indexes differ from the survivor's. */
    INTERRUPTED_LEADERS(Fault.UNANNOUNCED_COMMIT, Fault.UNSYNCED_LEADER),
    STALLED_REPLACEMENTS(Fault.STALLED_REPLACEMENT),
    UNFINISHED_BATCHES(Fault.INTERRUPTED_BATCHES);

    /** Mixed scenarios omit these, which compose other faults or have a scenario of their own. */
    private static final Set<Fault> COMPOSED_FAULTS = Set.of(
            Fault.FAILURE_DURING_RESTART,
            Fault.TWO_DEAD_NODES_WITHOUT_SNAPSHOTS,
            Fault.OLD_DISK_OF_SURVIVOR,
            Fault.DRIFT_OF_SURVIVOR,
            Fault.SLOW_WORKERS,
            Fault.OLD_DISK_BESIDE_LAGGING_REPLICA,
            Fault.EXCUSED_SURVIVOR,
            Fault.UNANNOUNCED_COMMIT,
            Fault.UNSYNCED_LEADER,
            Fault.STALLED_REPLACEMENT,
            Fault.INTERRUPTED_BATCHES);

    private static final Set<Fault> SITE_FAULTS = Set.of(Fault.SITE_LOSS, Fault.PREFERRED_SITE_CHANGE);
    private static final Set<Fault> FIVE_VOTER_FAULTS =
            Set.of(Fault.TWO_DEAD_NODES, Fault.TWO_LOST_DISKS, Fault.LAYOUT_CHANGE);

    private final Set<Fault> faults = EnumSet.noneOf(Fault.class);

    Scenario(Fault... faults) {
        this.faults.addAll(List.of(faults));
    }

    List<Fault> drawFaults(SplittableRandom random) {
        boolean isMixed = this == MIXED
                || this == MIXED_SITES
                || this == LARGE_MIXED
                || this == MIXED_LAYOUTS
                || this == WITNESS_MIXED
                || this == WITNESS_MIXED_SITES;
        return faults.stream()
                .filter(fault -> hasFiveReplicas() || hasWitnesses() || !FIVE_VOTER_FAULTS.contains(fault))
                .filter(fault -> !isMixed || !COMPOSED_FAULTS.contains(fault))
                .filter(fault -> hasSites() || !SITE_FAULTS.contains(fault))
                .filter(fault -> !isMixed || (fault != Fault.LOST_MAJORITY && random.nextInt(3) == 0))
                .toList();
    }

    boolean isFullyAvailable() {
        return this == FAULT_FREE
                || this == OPERATIONS
                || this == DEAD_NODE
                || this == LARGE_DEAD_NODE
                || this == TWO_DEAD_NODES
                || this == LAYOUT_CHANGES
                || this == WITNESS_DEAD_NODE
                || this == WITNESS_LAYOUT_CHANGES;
    }

    private boolean hasSites() {
        return this == SITES || this == MIXED_SITES || this == WITNESS_MIXED_SITES;
    }

    ClusterShape drawShape(SplittableRandom random) {
        if (this == FENCED_SURVIVORS && random.nextBoolean()) {
            return ClusterShape.drawWithLayout(
                    random, random.nextInt(3) == 0 ? ReplicaLayout.FIVE_REPLICAS : ReplicaLayout.TWO_WITNESSES);
        }
        if (this == SLOW_REPLICAS && random.nextBoolean()) {
            return ClusterShape.drawWithLayout(random, ReplicaLayout.TWO_WITNESSES);
        }
        if (this == OLD_SURVIVORS || this == OUTDATED_SURVIVORS || this == INTERRUPTED_LEADERS) {
            // Any further node would reveal the old disk, or be outside a range.
            return ClusterShape.draw(random).withNodeCount(3);
        }
        if (hasSites()) {
            ClusterShape shape = this == SITES && random.nextBoolean()
                    ? ClusterShape.drawWithLayout(random, ReplicaLayout.FIVE_REPLICAS)
                    : ClusterShape.draw(random);
            return shape.withSites(SiteLayout.draw(random));
        }
        if (hasFiveReplicas() || hasWitnesses()) {
            return ClusterShape.drawWithLayout(
                    random, hasWitnesses() ? ReplicaLayout.TWO_WITNESSES : ReplicaLayout.FIVE_REPLICAS);
        }
        return isLarge() ? ClusterShape.drawLarge(random) : ClusterShape.draw(random);
    }

    private boolean hasWitnesses() {
        return this == REPLACEMENT_LOGS
                || this == DRIFTED_SURVIVORS
                || this == STALLED_REPLACEMENTS
                || EnumSet.range(WITNESS_DEAD_NODE, WITNESS_MIXED_SITES).contains(this);
    }

    private boolean hasFiveReplicas() {
        return EnumSet.of(TWO_DEAD_NODES, TWO_LOST_DISKS, DRIFT_OF_FIVE, LAYOUT_CHANGES, MIXED_LAYOUTS)
                .contains(this);
    }

    boolean isLarge() {
        return this == LARGE_MIXED || this == LARGE_DEAD_NODE;
    }
}
