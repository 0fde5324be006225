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

    /**
     * Returns the share of the node's CPU time that other processes and the kernel had in the last {@link #measureIdleShare}. It is 1 while unknown, and
     * under a CPU quota, where the node has no CPU of its own.
     */
    default double getForeignShare() {
        return 1;
    }

    default boolean isSaturated() {
        return measureIdleShare() < SATURATED_IDLE_SHARE;
    }
}
