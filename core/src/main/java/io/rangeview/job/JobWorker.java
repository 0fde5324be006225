package io.rangeview.job;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobProgress;
import java.util.function.Consumer;

/** This node's part of one phase of one job. */
public interface JobWorker {
    /** Starts whatever work is due, and passes the progress that is safe to report to {@code callback}, once. */
    void advance(ClusterMetadata metadata, Consumer<JobProgress> callback);

    /** Starts no further work until the next {@link #advance}. */
    void suspend();

    /**
     * Tells a worker that started {@linkplain Job#canStartNextPhaseEarly early} that its phase of {@code job} has begun. Returns whether its results
     * are still valid. If not, a new worker replaces it.
     */
    default boolean confirmEarlyWork(Job job, ClusterMetadata metadata) {
        return false;
    }
}
