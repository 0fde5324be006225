package io.rangeview.table.apply;

import static io.rangeview.table.apply.ExtendedRange.createWrite;
import static io.rangeview.table.apply.ExtendedRange.insert;
import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.NOTE;
import static io.rangeview.table.apply.TestRange.NOW_MICROS;
import static io.rangeview.table.apply.TestRange.deleteRow;
import static io.rangeview.table.apply.TestRange.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import io.rangeview.table.recent.RecentWrites;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's conditional write reaches the log before the part of its earlier logged batch. */
class BatchBeforeConditionTest {
    private final ExtendedRange range = new ExtendedRange();

    @ParameterizedTest
    @CsvSource({"new, 0", ", 0", "new, 2048"})
    void conditionalWriteWaitsForACheckedPart(String note, int interveningWriteCount) {
        applyWrite(WriteKind.PLAIN, createWrite(createTimestamp(0), insert(1)));
        applyWrite(WriteKind.BATCH_CHECK, createPart(note));
        writeOtherRows(interveningWriteCount);

        assertThat(range.write(WriteKind.CONDITIONAL, createConditionalWrite()).refusedIndex())
                .isPositive();
        applyWrite(WriteKind.BATCH_PART, createPart(note));
        applyWrite(WriteKind.CONDITIONAL, createConditionalWrite());
        assertThat(range.readRows(DEPOT, NOTE)).containsExactly("south " + note);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, RecentWrites.MAX_ROW_COUNT})
    void partKeepsAConditionalWriteThatPrecededItsCheck(int interveningWriteCount) {
        applyWrite(WriteKind.PLAIN, createWrite(createTimestamp(0), insert(1)));
        applyWrite(WriteKind.CONDITIONAL, createConditionalWrite());
        applyWrite(WriteKind.BATCH_CHECK, createPart("new"));
        writeOtherRows(interveningWriteCount);
        applyWrite(WriteKind.BATCH_PART, createPart("new"));

        assertThat(range.readRows(DEPOT, NOTE)).containsExactly("south new");
    }

    @Test
    void conditionalWriteDoesNotWaitForAStalledPart() {
        applyWrite(WriteKind.PLAIN, createWrite(createTimestamp(0), insert(1)));
        applyWrite(WriteKind.BATCH_CHECK, createPart("new"));
        range.advanceTime(Duration.ofSeconds(5));

        applyWrite(WriteKind.CONDITIONAL, createConditionalWrite());
        assertThat(range.readRows(DEPOT)).containsExactly("south");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherClientsConditionalWriteWaitsOnlyForAnOvertakenPart(boolean isOvertaken) {
        applyWrite(WriteKind.PLAIN, createWrite(createTimestamp(0), insert(1)));
        applyWrite(WriteKind.BATCH_CHECK, createPart("new"));
        if (isOvertaken) {
            applyWrite(WriteKind.PLAIN, createWrite(createTimestamp(2), update(1, NOTE, "later")));
        }
        WriteTimestamp timestamp =
                WriteTimestamp.ofDriver(NOW_MICROS, 22).withIssueTime(new IssueTime(range.getNowMicros(), 500));
        PartitionWrite write = createWrite(timestamp, update(1, DEPOT, "south"))
                .withConditions(createConditionalWrite().conditions());

        assertThat(range.write(WriteKind.CONDITIONAL, write).refusedIndex() > 0).isEqualTo(isOvertaken);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void conditionalWriteWithoutATimestampWaitsForAnOvertakenPart(int delaySeconds) {
        applyWrite(WriteKind.BATCH_CHECK, createPart("new"));
        applyWrite(WriteKind.PLAIN, createWrite(createTimestamp(2), update(1, NOTE, "later")));
        range.advanceTime(Duration.ofSeconds(delaySeconds));
        PartitionWrite write = createWrite(WriteTimestamp.NONE, update(1, DEPOT, "south"))
                .withConditions(createConditionalWrite().conditions());

        assertThat(range.write(WriteKind.CONDITIONAL, write).refusedIndex()).isPositive();
    }

    @Test
    void conditionalWriteDoesNotWaitForALaterBatchOfASlowerClockAtItsAddress() {
        applyWrite(WriteKind.PLAIN, createWrite(createTimestamp(0), insert(1)));
        WriteTimestamp timestamp = createTimestamp(3_000_000).withIssueTime(new IssueTime(range.getNowMicros(), 500));
        applyWrite(WriteKind.BATCH_CHECK, createPart("new"));

        applyWrite(
                WriteKind.CONDITIONAL,
                createWrite(timestamp, update(1, DEPOT, "south"))
                        .withConditions(createConditionalWrite().conditions()));
        assertThat(range.readRows(DEPOT)).containsExactly("south");
    }

    @Test
    void conditionalWriteWaitsForAPartThatAnotherBatchHasOvertaken() {
        applyWrite(
                WriteKind.BATCH_PART,
                createWrite(createTimestamp(2), update(1, NOTE, "later"))
                        .withBatchRank(Format4Ranks.createInitialRank(createTimestamp(2), 2, 0)));
        applyWrite(WriteKind.BATCH_CHECK, createPart("new"));
        PartitionWrite write = createWrite(WriteTimestamp.NONE, update(1, DEPOT, "south"))
                .withConditions(createConditionalWrite().conditions());

        assertThat(range.write(WriteKind.CONDITIONAL, write).refusedIndex()).isPositive();
    }

    private static PartitionWrite createPart(String note) {
        return createWrite(createTimestamp(1), update(1, DEPOT, "north"), update(1, NOTE, note))
                .withBatchRank(Format4Ranks.createInitialRank(createTimestamp(1), 1, 0));
    }

    private static PartitionWrite createConditionalWrite() {
        Condition exists = new Condition.RowExists(List.of(Values.encodeInt(1)), true);
        return createWrite(createTimestamp(2), update(1, DEPOT, "south"))
                .withConditions(new Conditions(List.of(exists), List.of()));
    }

    private void writeOtherRows(int writeCount) {
        for (int count = 0; count < writeCount; count++) {
            range.write(deleteRow(2));
        }
    }

    private static WriteTimestamp createTimestamp(int sequence) {
        return WriteTimestamp.ofDriver(NOW_MICROS + sequence, 11);
    }

    private void applyWrite(WriteKind kind, PartitionWrite write) {
        range.advanceTime(Duration.ofMillis(1));
        assertThat(range.write(kind, write).failure()).isNull();
    }
}
