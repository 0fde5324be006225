package io.rangeview.view.source;

import io.rangeview.table.apply.AppliedBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The latest applied batches of one range: those that wait for verification, and those that carry a feed from its last
 * catch-up frame to its first live one.
 */
final class RecentBatches {
    private static final long MAX_BYTES = 2 << 20;
    private static final int OVERHEAD_BYTES_PER_ENTRY = 512;

    private final ArrayDeque<AppliedBatch> batches = new ArrayDeque<>();
    private long byteCount;

    /** Adds {@code batch}, and drops earlier ones beyond {@code shareBytes}, this range's part of the shard's limit. */
    void addBatch(AppliedBatch batch, long shareBytes) {
        batches.addLast(batch);
        byteCount += estimateBytes(batch);
        while (byteCount > Math.min(MAX_BYTES, shareBytes) && batches.size() > 1) {
            byteCount -= estimateBytes(batches.removeFirst());
        }
    }

    void removeBatchesUpTo(long index) {
        while (!batches.isEmpty() && batches.getFirst().position().index() <= index) {
            byteCount -= estimateBytes(batches.removeFirst());
        }
    }

    /** Returns whether the batches hold every applied entry after {@code cursor}, given that there is one. */
    boolean reachesBackTo(long cursor) {
        return !batches.isEmpty() && batches.getFirst().record().firstIndex() <= cursor + 1;
    }

    List<AppliedBatch> listBatchesAfter(long cursor) {
        List<AppliedBatch> laterBatches = new ArrayList<>(2);
        for (AppliedBatch batch : batches.reversed()) {
            if (batch.position().index() <= cursor) {
                break;
            }
            laterBatches.add(batch);
        }
        return laterBatches.reversed();
    }

    private static long estimateBytes(AppliedBatch batch) {
        return batch.deltaBytes()
                + (long) OVERHEAD_BYTES_PER_ENTRY * batch.record().entries().size();
    }
}
