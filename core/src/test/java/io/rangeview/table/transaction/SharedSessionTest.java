package io.rangeview.table.transaction;

import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.NOTE;
import static io.rangeview.table.apply.TestRange.update;
import static io.rangeview.table.transaction.TestWrites.STOP;
import static io.rangeview.table.transaction.TestWrites.createWrite;
import static io.rangeview.table.transaction.TestWrites.setDepot;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.Attempt;
import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import io.rangeview.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two threads share a session with the client jar. Each awaits one write with {@code IF EXISTS}, so either order is valid. */
final class SharedSessionTest {
    private static final long CLIENT = 5;

    private final ScriptedRanges ranges = new ScriptedRanges();

    @Test
    void conditionalWritesAreAppliedInTheOrderOfTheirTimestamps() {
        assertBothAreApplied(false);
    }

    @Test
    @ExpectedFailure(message = "[result of the second arrival]")
    void conditionalWritesAreAppliedInReverseOrder() {
        assertBothAreApplied(true);
    }

    private void assertBothAreApplied(boolean isReversed) {
        ranges.write(setDepot(0, "old"));
        List<PartitionWrite> writes = List.of(
                issueWrite(update(STOP, DEPOT, "first"), update(STOP, NOTE, "first")),
                issueWrite(update(STOP, DEPOT, "second")));
        List<PartitionWrite> arrivals = isReversed ? writes.reversed() : writes;

        assertThat(ranges.write(arrivals.getFirst())).isCompletedWithValue(null);
        assertThat(ranges.write(arrivals.getLast()))
                .as("result of the second arrival")
                .isCompletedWithValue(null);
        assertThat(ranges.readValue(0, STOP, NOTE)).isEqualTo("first");
    }

    private PartitionWrite issueWrite(RowOperation... operations) {
        ranges.advanceTime(10);
        long micros = ranges.getNowMicros();
        WriteTimestamp timestamp = WriteTimestamp.ofDriver(micros, CLIENT)
                .withIssueTime(IssueTime.createMonotonic(micros))
                .withAttempt(
                        new Attempt(CLIENT, micros, Attempt.Declaration.MONOTONIC, false, Attempt.Confirmation.NONE));
        Condition condition = new Condition.RowExists(List.of(Values.encodeInt(STOP)), true);
        return createWrite(0, timestamp, operations).withConditions(new Conditions(List.of(condition), List.of()));
    }
}
