package io.rangeview.table.apply;

import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.NOTE;
import static io.rangeview.table.apply.TestRange.NOW_MICROS;
import static io.rangeview.table.apply.TestRange.deleteRow;
import static io.rangeview.table.apply.TestRange.deleteStops;
import static io.rangeview.table.apply.TestRange.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.storage.Family;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each row of the conflict table of invariant I3. */
class WriteOrderTest {
    private static final long WRITER = 11;
    private static final long OTHER_WRITER = 22;
    private static final WriteTimestamp AHEAD = WriteTimestamp.ofDriver(NOW_MICROS + 60_000_000, WRITER);

    private final TestRange range = new TestRange();

    @Test
    void writeWithoutTimestampWinsByLogOrder() {
        range.write(AHEAD, update(1, DEPOT, "first"));
        range.write(WriteTimestamp.NONE, update(1, DEPOT, "second"));
        assertThat(range.readValue(1, DEPOT)).isEqualTo("second");
    }

    @Test
    void olderWriteOfSameWriterLosesOnlyTheConflictingCell() {
        range.write(AHEAD, update(1, DEPOT, "issued last"));
        WriteTimestamp older =
                WriteTimestamp.ofDriver(AHEAD.micros() - 1, WRITER).withIssueTime(new IssueTime(NOW_MICROS, 0));
        assertThat(range.write(older, update(1, DEPOT, "issued first"), update(1, NOTE, "kept")))
                .isNull();
        assertThat(range.readValue(1, DEPOT)).isEqualTo("issued last");
        assertThat(range.readValue(1, NOTE)).isEqualTo("kept");
    }

    @ParameterizedTest
    @CsvSource({"1, 0, true", "1, 2000, false", "1500, 2000, true", "60000000, 2000, true"})
    void olderWriteOfSameWriterThatWasIssuedLaterIsRefused(long gapMicros, int uncertaintyMicros, boolean isRefused) {
        range.write(AHEAD, update(1, DEPOT, "acknowledged"));
        WriteTimestamp fallen = AHEAD.withMicros(AHEAD.micros() - gapMicros)
                .withIssueTime(new IssueTime(NOW_MICROS + 1_000, uncertaintyMicros));
        RequestException failure = range.write(fallen, update(1, NOTE, "no conflict"), update(1, DEPOT, "conflict"));

        assertThat(failure == null ? null : failure.getKind())
                .isEqualTo(isRefused ? RequestException.Kind.INVALID : null);
        assertThat(range.readValue(1, DEPOT)).isEqualTo("acknowledged");
        assertThat(range.readValue(1, NOTE)).isEqualTo(isRefused ? null : "no conflict");
    }

    @Test
    void fallenTimestampRefusesAStatementOnSeveralPartitionsAndMakesALoggedPartLose() {
        ExtendedRange extended = new ExtendedRange();
        extended.write(WriteKind.PLAIN, extended.createWrite(AHEAD, update(1, DEPOT, "acknowledged")));
        WriteTimestamp fallen = AHEAD.withMicros(NOW_MICROS).withIssueTime(IssueTime.UNKNOWN);
        PartitionWrite part =
                extended.createWrite(fallen, update(1, DEPOT, "later")).toBatchPart(fallen);

        assertThat(extended.write(WriteKind.BATCH_CHECK, part).failure()).hasMessageContaining("clock went back");
        assertThat(extended.write(WriteKind.BATCH_PART, part).failure()).isNull();
        assertThat(extended.range.readValue(1, DEPOT)).isEqualTo("acknowledged");
    }

    @Test
    void recentWriteOfOtherWriterWinsAndStoresItsOwnTimestamp() {
        range.write(AHEAD, update(1, DEPOT, "fast clock"));
        range.write(WriteTimestamp.ofDriver(NOW_MICROS - 2_000_000, OTHER_WRITER), update(1, DEPOT, "slow clock"));
        BaseRow row = BaseRow.decode(range.baseStore.get(Family.ROWS, TestRange.getRowKey(1)));
        assertThat(range.readValue(1, DEPOT)).isEqualTo("slow clock");
        assertThat(Cell.find(row.cells(), DEPOT).stamp().micros()).isEqualTo(NOW_MICROS - 2_000_000);
    }

    @Test
    void oldWriteOfOtherWriterIsRefusedWhole() {
        range.write(AHEAD, update(1, DEPOT, "stored"));
        WriteTimestamp old = WriteTimestamp.ofDriver(NOW_MICROS - 2_000_001, OTHER_WRITER);
        RequestException failure = range.write(old, update(1, NOTE, "no conflict"), update(1, DEPOT, "conflict"));
        assertThat(failure.getKind()).isEqualTo(RequestException.Kind.INVALID);
        assertThat(failure)
                .hasMessageContainingAll(
                        String.valueOf(old.micros()), String.valueOf(AHEAD.micros()), "USING TIMESTAMP");
        assertThat(range.readValue(1, DEPOT)).isEqualTo("stored");
        assertThat(range.readValue(1, NOTE)).isNull();
    }

    @Test
    void winnerStaysVisibleUnderHigherTombstones() {
        range.write(AHEAD, deleteRow(1), deleteStops(0, 5));
        range.write(WriteTimestamp.ofDriver(NOW_MICROS, OTHER_WRITER), update(1, DEPOT, "after the deletes"));
        assertThat(range.readValue(1, DEPOT)).isEqualTo("after the deletes");
    }

    @Test
    void explicitTimestampLosesToHigherCellsAndTombstones() {
        range.write(
                WriteTimestamp.ofExplicit(10),
                update(1, DEPOT, "stored"),
                deleteRow(2),
                deleteStops(3, 4),
                update(4, DEPOT, null));
        for (int stop = 1; stop <= 5; stop++) {
            range.write(WriteTimestamp.ofExplicit(9), update(stop, DEPOT, "older"));
        }
        assertThat(IntStream.rangeClosed(1, 5).mapToObj(stop -> range.readValue(stop, DEPOT)))
                .containsExactly("stored", null, null, null, "older");
    }

    @Test
    void explicitTieGoesToTheTombstoneAndThenToTheGreaterValue() {
        WriteTimestamp tie = WriteTimestamp.ofExplicit(10);
        range.write(tie, update(1, DEPOT, "b"));
        range.write(tie, update(1, DEPOT, "a"));
        assertThat(range.readValue(1, DEPOT)).isEqualTo("b");
        range.write(tie, update(1, DEPOT, null));
        range.write(tie, update(1, DEPOT, "c"));
        assertThat(range.readValue(1, DEPOT)).isNull();
    }
}
