package io.rangeview.query.read;

import io.rangeview.request.ReadResult;
import io.rangeview.request.SnapshotRetention;

/** Passes on whole results, for a statement that keeps every row. Its reads have exact limits. */
record CopyingSink(RowLayout layout, RowOutput output) implements RowSink {
    @Override
    public int getReadLimit() {
        return (int) Math.min(output.getRemainingRowCount(), Integer.MAX_VALUE);
    }

    @Override
    public SnapshotRetention getRetention() {
        return SnapshotRetention.IF_BELOW_ROW_LIMIT;
    }

    /** The rows have no keys, so a result cannot be cut. */
    @Override
    public boolean canAccept(ReadResult result) {
        return result.rowCount() <= output.getRemainingRowCount();
    }

    @Override
    public Progress addResult(ReadResult result) {
        output.addWarnings(result.warnings());
        output.addResult(result, layout);
        return output.isFull() ? Progress.STOP : Progress.CONTINUE;
    }
}
