package io.rangeview.runtime;

/** The CPU capacity of a node. Thread-safe, and no method waits for the disk. */
public interface CpuMeter {
    /** Returns the number of CPUs that the node may use at once. */
    int getCpuCount();

    /**
     * Returns the share of the node's CPU time that was recently idle, from 0 to 1. The kernel, other processes and other virtual machines
     * count as load. It is 0 while unknown, which it may be for a moment after a pause between calls.
     */
    double measureIdleShare();
}
