package io.rangeview.job;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.job.JobProgress;
import java.util.function.Consumer;

/** This node's part of one phase of one job. */
public interface JobWorker {
    /** Starts whatever work is due, and passes the progress that is safe to report to {@code callback}, once. */
    void advance(ClusterMetadata metadata, Consumer<JobProgress> callback);

    /** Starts no further work until the next {@link #advance}. */
    void suspend();
}
