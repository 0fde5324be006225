package io.rangeview.view.source;

import io.rangeview.table.apply.AppliedBatch;
import java.util.ArrayDeque;
import java.util.List;

/** The latest applied batches of one range, which carry a feed from its last catch-up frame to its first live one. */
final class RecentBatches {
    private static final long MAX_BYTES = 8 << 20;
    private static final int OVERHEAD_BYTES_PER_ENTRY = 512;

    private final ArrayDeque<AppliedBatch> batches = new ArrayDeque<>();
    private long byteCount;

    void addBatch(AppliedBatch batch) {
        batches.addLast(batch);
        byteCount += estimateBytes(batch);
        while (byteCount > MAX_BYTES) {
            byteCount -= estimateBytes(batches.removeFirst());
        }
    }

    void clear() {
        batches.clear();
        byteCount = 0;
    }

    /** Returns whether the batches hold every applied entry after {@code cursor}, given that there is one. */
    boolean reachesBackTo(long cursor) {
        return !batches.isEmpty() && batches.getFirst().record().firstIndex() <= cursor + 1;
    }

    List<AppliedBatch> listBatchesAfter(long cursor) {
        return batches.stream()
                .filter(batch -> batch.position().index() > cursor)
                .toList();
    }

    private static long estimateBytes(AppliedBatch batch) {
        return batch.deltaBytes()
                + (long) OVERHEAD_BYTES_PER_ENTRY * batch.record().entries().size();
    }
}
