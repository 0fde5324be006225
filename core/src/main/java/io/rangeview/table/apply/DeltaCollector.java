package io.rangeview.table.apply;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.ScratchBuffer;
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

    /** Later rows stay objects, because growing and copying the buffer takes three times its size. */
    private static final int MAX_ENCODED_BYTES = 1 << 20;

    private final ApplyBudget budget;
    private final ByteWriter buffer;

    /** Immutable while it is empty. */
    private List<RowMutation> largeRows = List.of();

    private int deltaCount;
    private long byteCount;
    private int committedLength;
    private int committedDeltaCount;
    private int committedLargeRowCount;
    private long committedBytes;

    DeltaCollector(ApplyBudget budget, ScratchBuffer scratch) {
        this.budget = budget;
        this.buffer = scratch.createWriter();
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
                new ByteSlice(mutation.key()),
                record == null ? null : new ByteSlice(record),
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
        int rowOffset = ViewDeltas.writeHeader(index, viewId, viewRange, rowBytes, buffer);
        FeedRow.writePlainRow(key, record, baseKeyHash, buffer);
        ViewDeltas.finishRow(rowOffset, buffer);
        countDelta(rowBytes);
    }

    private void addLargeRow(long index, int viewId, int viewRange, RowMutation mutation) {
        ViewDeltas.writeHeader(index, viewId, viewRange, mutation.getByteCount(), buffer);
        largeRows = largeRows.isEmpty() ? new ArrayList<>() : largeRows;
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
        if (largeRows.size() > committedLargeRowCount) {
            largeRows.subList(committedLargeRowCount, largeRows.size()).clear();
        }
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
