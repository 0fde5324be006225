package io.rangeview.table.apply;

import static io.rangeview.table.apply.ExtendedRange.createWrite;
import static io.rangeview.table.apply.ExtendedRange.insert;
import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.NOTE;
import static io.rangeview.table.apply.TestRange.NOW_MICROS;
import static io.rangeview.table.apply.TestRange.deleteRow;
import static io.rangeview.table.apply.TestRange.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.BatchRank;
import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client's conditional write reaches the log between the check and the part of its earlier logged batch. */
class BatchBeforeConditionTest {
    private final ExtendedRange range = new ExtendedRange();

    @Test
    void partKeepsTheConditionalWrite() {
        applyOvertakenBatch(update(1, NOTE, "new"), 0);

        assertThat(range.readRows(DEPOT, NOTE)).containsExactly("south new");
    }

    @Test
    @ExpectedFailure(message = "[depot after a part with a null]")
    void partWithANullKeepsTheConditionalWrite() {
        applyOvertakenBatch(update(1, NOTE, null), 0);

        assertThat(range.readRows(DEPOT)).as("depot after a part with a null").containsExactly("south");
    }

    @Test
    @ExpectedFailure(message = "[depot after the eviction]")
    void partKeepsAnEvictedConditionalWrite() {
        applyOvertakenBatch(update(1, NOTE, "new"), RecentWrites.MAX_ROW_COUNT);

        assertThat(range.readRows(DEPOT)).as("depot after the eviction").containsExactly("south");
    }

    private void applyOvertakenBatch(RowOperation secondOperation, int interveningWriteCount) {
        PartitionWrite part = createWrite(createTimestamp(1), update(1, DEPOT, "north"), secondOperation)
                .withBatchRank(BatchRank.createInitial(createTimestamp(1), 1));
        Conditions ifExists =
                new Conditions(List.of(new Condition.RowExists(List.of(Values.encodeInt(1)), true)), List.of());
        applyWrite(WriteKind.PLAIN, createWrite(createTimestamp(0), insert(1)));
        applyWrite(WriteKind.BATCH_CHECK, part);
        applyWrite(
                WriteKind.CONDITIONAL,
                createWrite(createTimestamp(2), update(1, DEPOT, "south")).withConditions(ifExists));
        assertThat(range.readRows(DEPOT)).containsExactly("south");
        for (int count = 0; count < interveningWriteCount; count++) {
            range.write(deleteRow(2));
        }
        applyWrite(WriteKind.BATCH_PART, part);
    }

    private static WriteTimestamp createTimestamp(int sequence) {
        return WriteTimestamp.ofDriver(NOW_MICROS + sequence, 11);
    }

    private void applyWrite(WriteKind kind, PartitionWrite write) {
        range.advanceTime(Duration.ofMillis(1));
        assertThat(range.write(kind, write).failure()).isNull();
    }
}
