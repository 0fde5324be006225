package io.rangeview.cluster.metadata;

import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.schema.StagedTables;

/** The transitions by which a restore publishes a whole backup or nothing. */
record RestoreTransitions(MetadataDraft draft) {
    private static final int LOAD_PHASE = 1;

    /** Fails the restores that may have written rows which the override of {@code range} loses. */
    void failLoadedRestores(int range) {
        if (draft.formatVersion == 1) {
            return;
        }
        JobScheduler scheduler = new JobScheduler(draft);
        for (Job job : draft.jobs) {
            if (job.getKind() == JobKind.RESTORE && !job.state().isTerminal() && job.phase() >= LOAD_PHASE) {
                String remedy = job.phase() > LOAD_PHASE
                                && StagedTables.listTables(draft.schema, job.id())
                                        .isEmpty()
                        ? "drop the restored tables, and restore again"
                        : "restore again";
                scheduler.endJob(
                        job,
                        JobState.FAILED,
                        "recover-range may have lost restored rows of range " + range + "; " + remedy);
            }
        }
        scheduler.advanceJobs();
    }
}
