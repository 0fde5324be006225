package io.rangeview.table.apply;

import io.rangeview.codec.ScratchBuffer;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.RowScratch;

/**
 * The buffers that consecutive {@link BatchApplier}s reuse, for any ranges. One thread uses it at a time, and no result of a batch refers
 * to it. The appliers themselves are not reused: they consist of references, and storing those into old objects costs the garbage collector. See journal/design/row-image.md.
 */
public final class ApplyScratch {
    private static final int BUFFER_BYTES = 32 << 10;

    final RowScratch rows;
    final ScratchBuffer changeLog;
    final ScratchBuffer deltas;
    final ReadSet reads = new ReadSet();

    private final WriteSet outputWrites = new WriteSet();

    private ApplyScratch(RowScratch rows, int bufferBytes) {
        this.changeLog = new ScratchBuffer(bufferBytes);
        this.deltas = new ScratchBuffer(bufferBytes);
        this.rows = rows;
    }

    public static ApplyScratch createReusable() {
        return new ApplyScratch(RowScratch.createReusable(), BUFFER_BYTES);
    }

    /** Returns a scratch for one batch, which allocates its buffers on demand. */
    static ApplyScratch createEmpty() {
        return new ApplyScratch(RowScratch.createEmpty(), 0);
    }

    /** Returns a read set whose decoded entries the next batches reuse. The caller clears it. */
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
    }
}
