package io.rangeview.flow;

/** What has held back a node's maintenance in the last second. */
public enum MaintenanceLimit {
    /** The node has no maintenance, or does it as fast as its threads and its peers allow. */
    NONE,
    /** Its CPUs have no idle time. */
    CPU,
    /** Its event loop, workers or log delay clients' requests, although CPUs are idle. */
    LATENCY,
    /** Its store flushes more slowly than rows arrive. */
    STORE_BACKLOG,
    /** Live writes wait to be applied, or to be stored in their views. */
    WRITE_LAG
}
