package io.rangeview.cluster.job;

/** The work of a {@link Job}. */
public enum JobKind {
    /** Fills a new view. It starts by itself when the view is created. */
    BUILD(1),
    /** Rebuilds a view from its base table; each phase rebuilds one slot. */
    REBUILD(3),
    /** Phase 0 scrubs base replicas and phase 1 scrubs view replicas. */
    REPAIR(2);

    private final int phaseCount;

    JobKind(int phaseCount) {
        this.phaseCount = phaseCount;
    }

    int getPhaseCount() {
        return phaseCount;
    }
}
