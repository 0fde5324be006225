package io.rangeview.table.apply;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.table.edit.ApplyBudget;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the view deltas of one batch of entries. It creates none beyond {@link AppliedBatch#MAX_DELTA_BYTES}, because the feeds
 * then catch up from the change log. So the number of views does not multiply the memory of an entry.
 */
final class DeltaCollector {
    private static final long DELTA_OVERHEAD_BYTES = 192;
    private static final int INITIAL_BUFFER_BYTES = 1 << 10;
    private static final int MAX_REUSED_BUFFER_BYTES = 64 << 10;
    /** Later rows stay objects, because growing and copying the buffer takes three times its size. */
    private static final int MAX_ENCODED_BYTES = 1 << 20;

    private final List<RowMutation> largeRows = new ArrayList<>();
    private final ByteSlice mutationKey = new ByteSlice();
    private final ByteSlice mutationRecord = new ByteSlice();
    private ApplyBudget budget;
    private ByteWriter buffer = new ByteWriter(0);
    private int deltaCount;
    private long byteCount;
    private int committedLength;
    private int committedDeltaCount;
    private int committedLargeRowCount;
    private long committedBytes;

    DeltaCollector(ApplyBudget budget) {
        this.budget = budget;
    }

    /** Removes all deltas, and starts a batch that counts them in {@code newBudget}. */
    void reset(ApplyBudget newBudget) {
        budget = newBudget;
        committedLength = 0;
        committedDeltaCount = 0;
        committedLargeRowCount = 0;
        committedBytes = 0;
        rollBackDeltas();
        if (buffer.getArray().length > MAX_REUSED_BUFFER_BYTES) {
            buffer = new ByteWriter(0);
        }
    }

    void addDelta(long index, int viewId, int viewRange, Supplier<RowMutation> mutationSupplier) {
        if (byteCount > AppliedBatch.MAX_DELTA_BYTES) {
            return;
        }
        RowMutation mutation = mutationSupplier.get();
        if (!FeedRow.isPlain(mutation) || buffer.getLength() >= MAX_ENCODED_BYTES) {
            addLargeRow(index, viewId, viewRange, mutation);
            return;
        }
        byte[] record = mutation.record();
        addRow(
                index,
                viewId,
                viewRange,
                mutationKey.setBytes(mutation.key(), 0, mutation.key().length),
                record == null ? null : mutationRecord.setBytes(record, 0, record.length),
                mutation.baseKeyHash());
    }

    /** Copies a row that changes no large cell. {@code record} is null for a delete. */
    void addRow(long index, int viewId, int viewRange, ByteSlice key, @Nullable ByteSlice record, long baseKeyHash) {
        if (byteCount > AppliedBatch.MAX_DELTA_BYTES) {
            return;
        }
        int rowBytes = key.getLength() + (record == null ? 0 : record.getLength());
        if (rowBytes > FeedRow.MAX_PLAIN_BYTES || buffer.getLength() >= MAX_ENCODED_BYTES) {
            addLargeRow(index, viewId, viewRange, FeedRow.createMutation(key, record, baseKeyHash));
            return;
        }
        if (deltaCount == 0) {
            buffer.ensureCapacity(INITIAL_BUFFER_BYTES);
        }
        ViewDeltas.writeHeader(
                index, viewId, viewRange, rowBytes, FeedRow.getPlainLength(key, record, baseKeyHash), buffer);
        FeedRow.writePlainRow(key, record, baseKeyHash, buffer);
        countDelta(rowBytes);
    }

    private void addLargeRow(long index, int viewId, int viewRange, RowMutation mutation) {
        ViewDeltas.writeHeader(index, viewId, viewRange, mutation.getByteCount(), 0, buffer);
        largeRows.add(mutation);
        countDelta(mutation.getByteCount());
    }

    private void countDelta(int rowBytes) {
        deltaCount++;
        byteCount += rowBytes;
        long heapBytes = byteCount + DELTA_OVERHEAD_BYTES * deltaCount;
        budget.reserveUnchargedBytes(heapBytes);
        if (heapBytes > AppliedBatch.MAX_DELTA_BYTES) {
            byteCount = heapBytes;
        }
    }

    void commitDeltas() {
        committedLength = buffer.getLength();
        committedDeltaCount = deltaCount;
        committedLargeRowCount = largeRows.size();
        committedBytes = byteCount;
    }

    /** Removes the deltas that were added since {@link #commitDeltas}. */
    void rollBackDeltas() {
        buffer.truncate(committedLength);
        deltaCount = committedDeltaCount;
        largeRows.subList(committedLargeRowCount, largeRows.size()).clear();
        byteCount = committedBytes;
    }

    /** Returns a copy that later calls do not change. */
    ViewDeltas getDeltas() {
        return deltaCount == 0
                ? ViewDeltas.EMPTY
                : new ViewDeltas(buffer.toByteArray(), deltaCount, List.copyOf(largeRows));
    }

    long getByteCount() {
        return byteCount;
    }
}
