package io.rangeview.simulation.cluster;

/** A failure or an operator's action that {@link FaultSchedule} can cause. */
public enum Fault {
    /** SIGKILL or power loss of one node, which restarts later. */
    CRASH,
    CRASH_ALL,
    PAUSE,
    CLOCK_JUMP,
    SLOW_DISK,
    SLOW_CPU,
    /** All that one node sends is delayed, and some of it is retransmitted. */
    SLOW_LINK,
    WRITE_STALL,
    PARTITION,
    ONE_WAY_PARTITION,
    MESSAGE_LOSS,
    /** One node receives nothing on one channel. */
    CHANNEL_LOSS,
    DUPLICATION,
    DELAY,
    CONNECTION_RESET,
    /** A view is created on existing rows, or such a view is dropped. */
    SCHEMA_CHANGE,
    /** A second base table and its view are created, truncated or dropped. */
    TABLE_CHANGE,
    /** One node serves rebuild tasks slowly, so that other faults hit them midway. */
    SLOW_COPY,
    REBUILD,
    REPAIR,
    ADD_NODE,
    REMOVE_NODE,
    /** A node never returns, and a new machine joins. */
    DEAD_NODE,
    EMPTY_DISK,
    OLD_DISK,
    /** One replica silently applies a write as if it changed nothing. */
    SKIPPED_WRITE,
    /** Stored base or view rows of a stopped node are damaged, and a repair follows. */
    STORED_DRIFT,
    /** Two replicas of a range never return, and the operator overrides it. It overlaps with no other failure. */
    LOST_MAJORITY,
    /** One node hears that all others lag, so that it refuses writes at apply which its successors accept. */
    VIEW_LAG,
    /** As {@link #DEAD_NODE}, for two nodes at once while the ranges have five replicas. */
    TWO_DEAD_NODES,
    /** Two nodes restart at once, each with an empty disk or an old copy, while the ranges have five replicas. */
    TWO_LOST_DISKS,
    /** The operator changes between three and five replicas, also before the previous change has ended. */
    LAYOUT_CHANGE,
    /** All nodes of a site crash, or are cut off from the other sites. */
    SITE_LOSS,
    /** The operator sets or clears the preferred site. */
    PREFERRED_SITE_CHANGE,

    /** One disk or all are nearly full, full or without any space. */
    FULL_DISK,
    /** One node or a rack stops, a further node crashes or is cut off from the running ones, and the stopped ones return long before it. */
    FAILURE_DURING_RESTART,
    /** As {@link #TWO_DEAD_NODES}, and no snapshot arrives for a long time afterwards. */
    TWO_DEAD_NODES_WITHOUT_SNAPSHOTS,
    /** As {@link #FAILURE_DURING_RESTART}, and the range's third replica restarts from an old disk. */
    OLD_DISK_OF_SURVIVOR,
    /** A running replica's rows are damaged, and both other replicas of one of its ranges crash. */
    DRIFT_OF_SURVIVOR,
    /** One node's worker tasks take seconds, so that its replicas fall behind while its event loop answers. */
    SLOW_WORKERS,

    // FenceFaults describes the following ones.
    OLD_DISK_BESIDE_LAGGING_REPLICA,
    EXCUSED_SURVIVOR,
    UNANNOUNCED_COMMIT,
    UNSYNCED_LEADER,
    STALLED_REPLACEMENT,
    INTERRUPTED_BATCHES
}
