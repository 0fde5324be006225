package io.rangeview.runtime;

/** The optimizing compiler of a node's JVM. Thread-safe, and no method blocks. */
public interface JitCompiler {
    /** Returns whether the compiler still has much to do. */
    boolean isBusy();

    /** Does nothing in a process that could not raise the priority again. */
    void setPriority(ThreadPriority priority);
}
