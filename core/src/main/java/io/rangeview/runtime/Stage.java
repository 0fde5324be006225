package io.rangeview.runtime;

/** A part of a loop's turn or of a write, whose time the loop adds up. The lower-case name is a label of the node's metrics. */
public enum Stage {
    /** The wait for the end of the pacing interval. */
    TURN_PACING,
    /** Socket reads and the handlers of their messages. It runs once in each turn. */
    TURN_SOCKET_READS,
    /** Timers, queued tasks, and the responses to clients. */
    TURN_TASKS,
    TURN_PEER_WRITES,
    /** The tasks of {@link EventLoop#executeAfterWrites}. */
    TURN_DEFERRED_TASKS,
    /** From a turn's request of a log sync until the loop learns of its end. */
    LOG_SYNC,
    /** From the proposal of a sampled write until its leader has committed it. */
    WRITE_COMMIT,
    /** From that commit until the leader has applied the write. */
    WRITE_APPLY
}
