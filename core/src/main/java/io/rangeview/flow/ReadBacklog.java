package io.rangeview.flow;

/** Whether further reads would only wait in a node's queues, where they cost more than in their connections. */
public enum ReadBacklog {
    NONE,
    /** The workers, or the reads' share of them, are in full use. */
    BUSY,
    /** Writes are refused too. */
    OVERLOAD
}
