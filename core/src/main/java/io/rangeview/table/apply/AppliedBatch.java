package io.rangeview.table.apply;

import io.rangeview.raft.AppliedPosition;
import io.rangeview.request.PartitionWrite;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.edit.ReadPartitions;
import java.util.List;
import java.util.Set;

/**
 * The result of applying consecutive entries to one range.
 *
 * @param outcomes the writes to answer, retries of earlier writes included
 * @param deltas in index order; incomplete if {@code deltaBytes} exceeds {@link #MAX_DELTA_BYTES} or the limit of {@link #limitDeltas}
 * @param firstDeltaTimeMicros the cluster time of the first entry that has a delta
 * @param cancellations a part without operations for each overdue batch that a write waits for
 * @param rowDependentIds the writes that these entries could refuse on a replica with other rows
 * @param conditionTableIds the tables on whose rows these entries have evaluated a condition
 */
public record AppliedBatch(
        ChangeLogRecord record,
        AppliedPosition position,
        List<WriteOutcome> outcomes,
        ViewDeltas deltas,
        long deltaBytes,
        long firstDeltaTimeMicros,
        List<PartitionWrite> cancellations,
        List<WriteId> rowDependentIds,
        Set<Integer> conditionTableIds,
        ReadPartitions readPartitions) {
    /** A live frame holds the deltas of one batch, and only a catch-up can divide them. */
    public static final long MAX_DELTA_BYTES = 16 << 20;

    /** Returns the size of the deltas and of the rows of failed conditions. */
    public long countResultBytes() {
        long byteCount = deltaBytes;
        for (WriteOutcome outcome : outcomes) {
            byteCount += outcome.countRowBytes();
        }
        return byteCount;
    }

    /** Returns this batch without its deltas if they exceed {@code maxBytes}. Its {@link #deltaBytes} then make the feeds catch up. */
    public AppliedBatch limitDeltas(long maxBytes) {
        return deltaBytes <= Math.min(maxBytes, MAX_DELTA_BYTES)
                ? this
                : new AppliedBatch(
                        record,
                        position,
                        outcomes,
                        ViewDeltas.EMPTY,
                        deltaBytes,
                        firstDeltaTimeMicros,
                        cancellations,
                        rowDependentIds,
                        conditionTableIds,
                        readPartitions);
    }
}
