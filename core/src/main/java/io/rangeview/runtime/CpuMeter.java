package io.rangeview.runtime;

/** The CPU capacity of a node. Thread-safe, and no method waits for the disk. */
public interface CpuMeter {
    /** Less idle time is what any bursty load leaves. */
    double SATURATED_IDLE_SHARE = 0.15;

    /** Returns the number of CPUs that the node may use at once. */
    int getCpuCount();

    /**
     * Returns the share of the node's CPU time that was recently idle, from 0 to 1. The kernel, other processes and other virtual machines
     * count as load. It is 0 while unknown, which it may be for a moment after a pause between calls.
     */
    double measureIdleShare();

    default boolean isSaturated() {
        return measureIdleShare() < SATURATED_IDLE_SHARE;
    }
}
