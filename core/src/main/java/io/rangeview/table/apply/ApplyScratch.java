package io.rangeview.table.apply;

import io.rangeview.storage.WriteSet;
import io.rangeview.table.edit.ApplyBudget;
import io.rangeview.table.row.RowScratch;

/**
 * The buffers that consecutive {@link BatchApplier}s reuse, for any ranges. One thread uses it at a time, and no result of a batch refers
 * to it. The appliers themselves are not reused: they consist of references, and storing those into old objects costs the garbage collector. See journal/design/row-image.md.
 */
public final class ApplyScratch {
    private final ApplyBudget idleBudget = new ApplyBudget(_ -> {});

    final RowScratch rows;
    final ReadSet reads = new ReadSet();
    final WriteSet writes = new WriteSet();
    private final WriteSet outputWrites = new WriteSet();
    final DeltaCollector deltas = new DeltaCollector(idleBudget);

    private ApplyScratch(RowScratch rows) {
        this.rows = rows;
    }

    public static ApplyScratch createReusable() {
        return new ApplyScratch(RowScratch.createReusable());
    }

    /** Returns a scratch for one batch, which allocates its buffers on demand. */
    static ApplyScratch createEmpty() {
        return new ApplyScratch(RowScratch.createEmpty());
    }

    /** Returns a read set whose decoded entries the next batch reuses. The end of that batch clears it. */
    public ReadSet getReadSet() {
        return reads;
    }

    /** Returns a write set in which the caller may collect the writes of its batches. The caller also clears it. */
    public WriteSet getOutputWrites() {
        return outputWrites;
    }

    /** Releases what the last batch has left, also if that has failed. */
    void clearBuffers() {
        rows.releaseTables();
        reads.clearKeys();
        writes.clearOperations();
        deltas.reset(idleBudget);
    }
}
