package io.rangeview.query.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes the rows of a scan through a {@link RowProcessor}.
 *
 * <p>How many rows a page needs is unknown, so reads start at its size and double. When the rest of a partition is not
 * needed, the scan seeks past it, and the next read is sized by the rows that were needed.
 */
final class ProcessingSink implements RowSink {
    private static final int MIN_READ_LIMIT = 16;

    /** Bounds the time for which one result occupies an event loop. */
    private static final int MAX_READ_LIMIT = 8192;

    private final CompiledSelect select;
    private final RowProcessor processor;
    private final RowOutput output;
    private final ScanMemory memory;
    private int readLimit;

    ProcessingSink(CompiledSelect select, RowProcessor processor, RowOutput output, ScanMemory memory) {
        this.memory = memory;
        this.select = select;
        this.processor = processor;
        this.output = output;
        this.readLimit = select.limitsPartitions() ? MIN_READ_LIMIT : clampReadLimit(output.getRemainingRowCount());
    }

    @Override
    public int getReadLimit() {
        return readLimit;
    }

    @Override
    public Progress addResult(ReadResult result) {
        output.addWarnings(result.warnings());
        ByteReader reader = new ByteReader(result.rows());
        List<byte @Nullable []> lastRow = null;
        long oldSkippedRowCount = processor.getSkippedRowCount();
        for (int index = 0; index < result.rowCount(); index++) {
            List<byte @Nullable []> previousRow = lastRow;
            lastRow = select.layout.readRow(reader);
            if (!processor.addRow(lastRow)) {
                if (processor.isInFinishedPartition(lastRow)) {
                    return skipPartition(false, lastRow);
                }
                KeyRange rowKeys = getResumeKeys(previousRow, lastRow);
                return new Progress(false, select.order.isReversed() ? rowKeys.end() : rowKeys.start());
            }
        }
        memory.setGroupBytes(processor.countGroupBytes(), RangeScanner.isAdmittedAsLarge(select, result));
        boolean shouldContinue = shouldContinue();
        if (result.remainingKeys() == null) {
            return shouldContinue ? Progress.CONTINUE : Progress.STOP;
        }
        readLimit = clampReadLimit(2L * (result.rowCount() - (processor.getSkippedRowCount() - oldSkippedRowCount)));
        if (lastRow == null || !processor.isPartitionFinished()) {
            return new Progress(shouldContinue, null);
        }
        return skipPartition(shouldContinue, lastRow);
    }

    /** Returns whether the page needs further rows after a whole result. */
    boolean shouldContinue() {
        return processor.hasOpenGroup() || !(output.isFull() || output.isDue());
    }

    void addWarnings(List<String> warnings) {
        output.addWarnings(warnings);
    }

    /** Where rows move, a page ends before a partition of which it has no row, because a boundary within it could be crossed. */
    private KeyRange getResumeKeys(@Nullable List<byte @Nullable []> previousRow, List<byte @Nullable []> row) {
        RowKeyLayout keyLayout = processor.getKeyLayout();
        KeyRange partitionKeys = keyLayout.getPartitionKeys(row);
        boolean isFirstRow = previousRow == null || !partitionKeys.equals(keyLayout.getPartitionKeys(previousRow));
        return select.hasMutableClustering && isFirstRow ? partitionKeys : keyLayout.getRowKeys(row);
    }

    private Progress skipPartition(boolean shouldContinue, List<byte @Nullable []> row) {
        KeyRange partitionKeys = processor.getKeyLayout().getPartitionKeys(row);
        return new Progress(shouldContinue, select.order.isReversed() ? partitionKeys.start() : partitionKeys.end());
    }

    private static int clampReadLimit(long rowCount) {
        return Math.clamp(rowCount, MIN_READ_LIMIT, MAX_READ_LIMIT);
    }
}
