package io.rangeview.repair;

import io.rangeview.flow.MaintenanceBudget;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.table.FaultInjector;

/** The chunk size and the rate of one shard's scrubs. */
public record ScrubPacer(MaintenanceBudget budget, FaultInjector faults) {
    public static final int CHUNK_BYTES = 4 << 20;

    int getChunkBytes() {
        return faults.getChunkSize(CHUNK_BYTES);
    }

    /** Charges a chunk that was read, and runs {@code next} once the node's maintenance budget allows. */
    void paceChunk(long byteCount, Runnable next) {
        budget.paceRead(MaintenancePriority.SCRUB, byteCount, 0, next);
    }
}
