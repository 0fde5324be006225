package io.rangeview.table.apply;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.BatchRank;
import io.rangeview.request.ReadResult;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.table.migration.batchstate.LoggedBatch;

/** Ranks a logged batch as a coordinator of release 0.3.0 did. A check's result is null unless it has raised the rank. */
public final class Format4Ranks {
    /** Leaves room for raising. */
    private static final long MAX_INITIAL_POSITION = Long.MAX_VALUE / 2;

    private Format4Ranks() {}

    /** Returns null for a batch with {@code USING TIMESTAMP}, which needs no other order. */
    public static BatchRank createInitialRank(WriteTimestamp timestamp, long batchId, int logRange) {
        return timestamp.source() == WriteTimestamp.Source.EXPLICIT
                ? null
                : new BatchRank(
                        Math.min(timestamp.micros(), MAX_INITIAL_POSITION), timestamp.micros(), batchId, logRange);
    }

    public static BatchRank addCheckResult(BatchRank rank, ReadResult checkResult) {
        return checkResult == null ? rank : rank.raiseTo(new ByteReader(checkResult.rows()).readLong());
    }

    public static boolean exceedsCheckResult(BatchRank rank, ReadResult checkResult) {
        return checkResult != null
                && rank.position() > new ByteReader(checkResult.rows(), Long.BYTES, Long.BYTES).readLong();
    }

    public static LoggedBatch rankBatch(LoggedBatch batch, BatchRank rank) {
        return new LoggedBatch(
                batch.parts().stream().map(part -> part.withBatchRank(rank)).toList());
    }
}
