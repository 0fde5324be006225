package io.rangeview.table.apply;

import io.rangeview.raft.AppliedPosition;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.WriteOutcome;
import java.util.List;

/**
 * The result of applying consecutive entries to one range.
 *
 * @param outcomes the writes to answer, retries of earlier writes included
 * @param deltas in index order
 */
public record AppliedBatch(
        ChangeLogRecord record,
        AppliedPosition position,
        List<WriteOutcome> outcomes,
        List<ViewDelta> deltas,
        long deltaBytes) {}
