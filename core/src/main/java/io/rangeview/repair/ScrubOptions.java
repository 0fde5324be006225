package io.rangeview.repair;

import io.rangeview.flow.MaintenancePriority;
import io.rangeview.table.replica.ShardContext;

/**
 * How a scrub runs.
 *
 * @param isDryRun whether drift is only reported
 * @param isRateLimited whether the cluster started it
 */
public record ScrubOptions(boolean isDryRun, boolean isRateLimited) {
    public static final int CHUNK_BYTES = 4 << 20;

    void scheduleNextChunk(ShardContext context, Runnable readChunk) {
        context.getMaintenanceBudget().paceRead(MaintenancePriority.SCRUB, CHUNK_BYTES, 0, readChunk);
    }
}
