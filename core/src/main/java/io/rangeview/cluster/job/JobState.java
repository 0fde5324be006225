package io.rangeview.cluster.job;

/** The state of a {@link Job}. Nodes work on a job only while it is {@code RUNNING}. */
public enum JobState {
    /** Waits for other jobs of its kind, then runs. */
    QUEUED,
    RUNNING,
    PAUSED,
    CANCELLED,
    FAILED,
    DONE;

    public boolean isTerminal() {
        return this == CANCELLED || this == FAILED || this == DONE;
    }
}
