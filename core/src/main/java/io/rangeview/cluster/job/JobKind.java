package io.rangeview.cluster.job;

/** The work of a {@link Job}. */
public enum JobKind {
    /** Fills a new view. It starts by itself when the view is created. */
    BUILD(1),
    /** Rebuilds a view from its base table; each phase rebuilds one slot. */
    REBUILD(3),
    /** Phase 0 scrubs base replicas and phase 1 scrubs view replicas. */
    REPAIR(2),
    /** Phase 0 copies the ranges, and phase 1 adds their changes up to one instant. */
    BACKUP(2),
    /**
     * Phase 0 checks a backup, and ends a dry run. Phase 1 loads its rows, phase 2 publishes its tables and roles, and phase
     * 3 waits for their views.
     */
    RESTORE(4),
    /** Copies the changes of all tables to the location of their backups, until it is cancelled. */
    ARCHIVE(1),
    /** Applies the archive of another cluster, until this one is promoted. Its {@link StandbyState} has its own phases. */
    STANDBY(1);

    private final int phaseCount;

    JobKind(int phaseCount) {
        this.phaseCount = phaseCount;
    }

    /** Returns whether the metadata leader alone runs and reports the job, so that it waits for no other member. */
    public boolean hasDriver() {
        return this == BACKUP || this == RESTORE || this == ARCHIVE || this == STANDBY;
    }

    int getPhaseCount() {
        return phaseCount;
    }
}
