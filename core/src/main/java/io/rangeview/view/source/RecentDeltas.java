package io.rangeview.view.source;

import io.rangeview.runtime.Clock;
import io.rangeview.table.apply.AppliedBatch;
import io.rangeview.table.apply.ViewDelta;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.StreamEvent;
import io.rangeview.view.stream.StreamTiming;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The view deltas that one shard's base replicas have derived in the last seconds. They wait here for verification, and then
 * let a feed that comes from another source, or from a catch-up, continue with live frames. All ranges share one size limit,
 * and the oldest deltas are dropped first.
 */
final class RecentDeltas {
    /** A live frame holds the deltas of one batch, and only a catch-up can divide them. */
    private static final long MAX_BATCH_BYTES = 16 << 20;

    private final Clock clock;
    private final long maxBytes;
    /** One element for each batch of all ranges, in the order in which they were added. */
    private final ArrayDeque<RangeDeltas> owners = new ArrayDeque<>();

    private long byteCount;

    /** The deltas of one applied batch, which ends at {@code end}. */
    record Batch(List<ViewDelta> deltas, FeedPosition end, long byteCount, long addedNanos) {}

    /** The batches of one replica. */
    static final class RangeDeltas {
        private final ArrayDeque<Batch> batches = new ArrayDeque<>();
        private long startIndex;

        RangeDeltas(long startIndex) {
            this.startIndex = startIndex;
        }

        /** Returns whether every applied delta after {@code cursor} is here. */
        boolean reachesBackTo(long cursor) {
            return startIndex <= cursor;
        }

        List<Batch> listBatchesAfter(long cursor) {
            List<Batch> laterBatches = new ArrayList<>(2);
            for (Batch batch : batches.reversed()) {
                if (batch.end().cursor() <= cursor) {
                    break;
                }
                laterBatches.add(batch);
            }
            return laterBatches.reversed();
        }
    }

    RecentDeltas(Clock clock, long maxBytes) {
        this.clock = clock;
        this.maxBytes = maxBytes;
    }

    void addBatch(RangeDeltas range, AppliedBatch batch) {
        long lastIndex = batch.record().getLastIndex();
        long batchBytes = batch.deltaBytes()
                + 2L * StreamEvent.OVERHEAD_BYTES * (batch.deltas().size() + 1);
        if (batchBytes > Math.min(maxBytes, MAX_BATCH_BYTES)) {
            range.startIndex = lastIndex;
            return;
        }
        FeedPosition end = FeedPosition.createExact(lastIndex, batch.record().getLastChain());
        range.batches.addLast(new Batch(batch.deltas(), end, batchBytes, clock.getMonotonicNanos()));
        owners.addLast(range);
        byteCount += batchBytes;
        while (byteCount > maxBytes) {
            removeOldestBatch();
        }
    }

    void removeExpiredBatches() {
        long oldestNanos = clock.getMonotonicNanos() - StreamTiming.DELTA_RETENTION_NANOS;
        while (!owners.isEmpty() && owners.getFirst().batches.getFirst().addedNanos() - oldestNanos < 0) {
            removeOldestBatch();
        }
    }

    private void removeOldestBatch() {
        RangeDeltas range = owners.removeFirst();
        Batch batch = range.batches.removeFirst();
        range.startIndex = Math.max(range.startIndex, batch.end().cursor());
        byteCount -= batch.byteCount();
    }
}
