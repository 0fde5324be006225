package io.rangeview.table.apply;

import static io.rangeview.table.apply.ExtendedRange.WAYPOINTS;
import static io.rangeview.table.apply.ExtendedRange.createWrite;
import static io.rangeview.table.apply.ExtendedRange.updateElements;
import static io.rangeview.table.apply.ExtendedRange.withTtl;
import static io.rangeview.table.apply.TestRange.NOW_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.Attempt;
import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RequestException.Kind;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Operator;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Values;
import io.rangeview.table.recent.RecentWrites;
import io.rangeview.testing.ExpectedFailure;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cases of list order that {@link ListOrderModelTest} does not generate, or in which it would accept a refusal. */
class ListOrderTest {
    private static final long WRITER = 11;
    private static final long OTHER_WRITER = 22;
    private static final int ROW = 1;

    private ExtendedRange range = new ExtendedRange();

    @BeforeEach
    void assignList() {
        write(0, "assign a b c");
    }

    /** The range's recent writes are evicted between the two, so only the list orders them. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "append d; append e; ; [a,b,c,d,e]",
                "prepend d; prepend e; ; [e,d,a,b,c]",
                "append d e; remove d; ; [a,b,c,e]",
                "assign d e; remove d; ; [e]",
                "assign d; append e & prepend f; ; [f,d,e]",
                "set 0 d; prepend e; ; [e,d,b,c]",
                "set 0 d; set 1 e; ; [d,e,c]",
                "append d; set 2 e; ; [a,b,e,d]",
                "append d; delete 0; ; [b,c,d]",
                "delete 0; delete 0; ; [c]",
                "append d & delete 0; append e & delete 0; ; [c,d,e]",
                "remove a; append a; ; [b,c,a]",
                "set 5 d; assign e; ; [e]",
                "set 3 d; append e; INVALID; [a,b,c,e]",
                "prepend d; set 0 e; INVALID; [e,b,c]",
                "set 0 d; remove b; INVALID; [a,c]",
                "delete 0; delete 1; INVALID; [a,c]",
                "clear; set 0 e; INVALID; [e,b,c]",
                "deleteRow; set 0 e; INVALID; [e,b,c]"
            })
    void earlierWriteArrivesLast(String first, String second, Kind expectedFailure, String expectedList) {
        assertThat(write(2, second)).isNull();
        evictRecentWrites();

        assertThat(write(1, first)).isEqualTo(expectedFailure);
        assertThat(readList()).isEqualTo(expectedList);
    }

    @Test
    void appendPrecedesALaterElementThatWasReplaced() {
        write(2, "append e");
        writeAsOther("set 3 f");

        assertThat(write(1, "append d")).isNull();
        assertThat(readList()).isEqualTo("[a,b,c,d,f]");
    }

    /** A refusal of the assignment would be right too. */
    @Test
    void lateAssignmentKeepsNoValueThatAnotherClientHasRemovedSince() {
        write(2, "append e");
        writeAsOther("remove d");

        Kind refusal = write(1, "assign d");

        assertThat(readList()).as("list after the late assignment").isEqualTo(refusal == null ? "[e]" : "[a,b,c,e]");
    }

    /** The other client's edit follows the later write, and so the earlier one too. */
    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "assign d f; append e; remove d; ; [f,e]",
                "assign d f d; prepend e; remove d a; ; [e,f]",
                "assign d f g; remove f; remove d; ; [g]",
                "append d f; append e; remove d; ; [a,b,c,f,e]",
                "prepend d f; append e; remove d; ; [f,a,b,c,e]",
                "assign d; append e; remove a; ; [d,e]",
                "assign d; append e; delete 0; INVALID; [b,c,e]"
            })
    void earlierWriteArrivesAfterTheRemovalOfAnotherClient(
            String first, String second, String removal, Kind expectedFailure, String expectedList) {
        for (String variant : List.of("recent", "evicted", "without timestamp")) {
            range = new ExtendedRange();
            assignList();
            assertThat(write(2, second)).isNull();
            if (variant.equals("without timestamp")) {
                range.advanceTime(Duration.ofMillis(1));
                assertThat(range.write(ListProgram.parseWrite(ROW, removal)).failure())
                        .isNull();
            } else {
                writeAsOther(removal);
            }
            if (variant.equals("evicted")) {
                evictRecentWrites();
            }

            assertThat(write(1, first)).as(variant).isEqualTo(expectedFailure);
            assertThat(readList()).as(variant).isEqualTo(expectedList);
        }
    }

    @Test
    void lateAssignmentKeepsAValueThatAnotherClientHadRemovedBefore() {
        writeAsOther("remove d");
        write(2, "append e");

        assertThat(write(1, "assign d")).isNull();
        assertThat(readList()).isEqualTo("[d,e]");
    }

    @Test
    void appendThatMayBeDelayedOrOfAnotherHostBehindTheAddressIsRefused() {
        write(2, "append d");
        WriteTimestamp timestamp = createTimestamp(1)
                .withIssueTime(new IssueTime(range.getNowMicros() + 1000, IssueTime.MIN_UNCERTAINTY_MICROS));

        assertThat(write(timestamp, "append e")).isEqualTo(Kind.INVALID);
        assertThat(readList()).isEqualTo("[a,b,c,d]");
    }

    /** The previous test has the safe answer to this input. The append is valid, so the right answer is to store it. */
    @Test
    @ExpectedFailure(message = "[refusal of the earlier append]")
    void pipelinedAppendThatIsDelayedByAMillisecondIsStored() {
        write(2, "append e");
        WriteTimestamp timestamp = createTimestamp(1)
                .withIssueTime(new IssueTime(range.getNowMicros() + 1000, IssueTime.MIN_UNCERTAINTY_MICROS));

        assertThat(write(timestamp, "append d"))
                .as("refusal of the earlier append")
                .isNull();
        assertThat(readList()).isEqualTo("[a,b,c,d,e]");
    }

    @Test
    void appendOfAnotherHostBehindTheAddressKeepsTheLogOrder() {
        write(2, "append d");
        range.advanceTime(Duration.ofSeconds(3));
        WriteTimestamp slowTimestamp = createTimestamp(1)
                .withIssueTime(new IssueTime(range.getNowMicros() + 1000, IssueTime.MIN_UNCERTAINTY_MICROS));

        assertThat(write(slowTimestamp, "append e")).isNull();
        assertThat(readList()).isEqualTo("[a,b,c,d,e]");
    }

    /** The uncertainties are those of an implausible delay, and of the first request of a connection. */
    @ParameterizedTest
    @CsvSource({
        "append d, append e, 0",
        "append d, append e, 100000",
        "append a, remove a, 0",
        "prepend d, prepend e, 0"
    })
    void writeWhoseDelayIsUnknownDoesNotFollowALaterOne(String first, String second, int uncertaintyMicros) {
        write(2, second);
        String expectedList = readList();
        IssueTime arrivalTime = new IssueTime(range.getNowMicros() + 500_000, uncertaintyMicros);

        assertThat(write(createTimestamp(1).withIssueTime(arrivalTime), first)).isEqualTo(Kind.INVALID);
        assertThat(readList()).isEqualTo(expectedList);
    }

    @Test
    void appendsWithUsingTimestampKeepTheLogOrder() {
        write(WriteTimestamp.ofExplicit(NOW_MICROS + 9), "append d");
        write(WriteTimestamp.ofExplicit(NOW_MICROS + 8), "append e");

        assertThat(readList()).isEqualTo("[a,b,c,d,e]");
    }

    @Test
    void appendPrecedesALaterConditionalAppend() {
        writeIf(2, new Condition.RowExists(List.of(Values.encodeInt(ROW)), true), "append e");

        assertThat(write(1, "append d")).isNull();
        assertThat(readList()).isEqualTo("[a,b,c,d,e]");
    }

    @Test
    void appendIsRefusedIfALaterConditionHasReadTheList() {
        List<byte[]> operands = List.of(ExtendedRange.encodeTexts("a", "b", "c"));
        writeIf(
                2,
                new Condition.ColumnMatches(List.of(Values.encodeInt(ROW)), WAYPOINTS, null, Operator.EQUAL, operands),
                "append e");

        assertThat(write(1, "append d")).isEqualTo(Kind.INVALID);
        assertThat(readList()).isEqualTo("[a,b,c,e]");
    }

    @Test
    void expiryKeepsTheSideAndTheInsertionOfEachElement() {
        write(createTimestamp(1), withTtl(1, (RowOperation.Upsert) ListProgram.parseWrite(ROW, "prepend x y")[0]));
        write(4, "prepend q & append e");
        writeAsOther("set 6 f");
        range.advanceTime(Duration.ofSeconds(2));
        range.expireRows();

        assertThat(write(3, "prepend p & append d")).isNull();
        assertThat(readList()).isEqualTo("[q,p,a,b,c,d,f]");
        range.checkDigestsAndView();
    }

    @ParameterizedTest
    @CsvSource({
        "assign d e, remove e, TIMEOUT",
        "assign d e, set 0 f, TIMEOUT",
        "assign d e, append f,",
        "set 1 d, remove a, TIMEOUT",
        "set 1 d, append f,"
    })
    void secondAttemptKeepsTheEditOfAnotherClient(String repeated, String edit, Kind expectedFailure) {
        write(1, repeated);
        writeAsOther(edit);
        String expectedList = readList();

        assertThat(write(1, repeated)).isEqualTo(expectedFailure);
        assertThat(readList()).isEqualTo(expectedList);
    }

    @Test
    void secondAttemptIsRecognizedInASummary() {
        write(1, "set 1 d");
        write(2, "set 0 e");
        range.advanceTime(Duration.ofMinutes(1));
        writeAsOther("remove e");

        assertThat(write(1, "set 1 d")).isEqualTo(Kind.TIMEOUT);
        assertThat(readList()).isEqualTo("[d,c]");
    }

    @Test
    void writesOfACoarseClockApplyInLogOrder() {
        for (String write : List.of("assign d", "append e", "assign d", "append e f", "delete 0", "delete 0")) {
            assertThat(write(1, write)).isNull();
        }
        assertThat(readList()).isEqualTo("[f]");
    }

    @Test
    void appendOmitsAnEquivalentDecimalThatWasRemovedLater() {
        CollectionType type = CollectionType.ofList(ScalarType.DECIMAL);
        int columnId = range.addColumn(type);
        byte[] added = type.encodeElements(List.of(Values.encodeDecimal(new BigDecimal("1.0"))));
        byte[] removed = type.encodeElements(List.of(Values.encodeDecimal(new BigDecimal("1.00"))));
        write(createTimestamp(2), updateElements(ROW, columnId, ElementUpdate.Kind.REMOVE, null, removed));

        assertThat(write(createTimestamp(1), updateElements(ROW, columnId, ElementUpdate.Kind.ADD, null, added)))
                .isNull();
        assertThat(range.readRows(columnId)).containsExactly("null");
    }

    @Test
    void summaryOfRemovalsRefusesOnlyTheEarlierInsertionsOfItsWriter() {
        write(2, "remove d");
        String values = IntStream.range(0, 200).mapToObj(String::valueOf).collect(Collectors.joining(" "));
        for (int count = 0; count < 20; count++) {
            writeAsOther("remove " + values);
        }

        assertThat(write(1, "append d")).isEqualTo(Kind.INVALID);
        assertThat(write(4, "append f")).isNull();
        assertThat(write(3, "append e")).isNull();
        assertThat(readList()).isEqualTo("[a,b,c,e,f]");
    }

    @Test
    void historyOfManyWritersIsBoundedAndStillRefuses() {
        write(2, "remove d");
        for (int writer = 100; writer < 1100; writer++) {
            range.advanceTime(Duration.ofMillis(100));
            write(WriteTimestamp.ofDriver(range.getNowMicros(), writer), "remove z");
        }
        range.advanceTime(Duration.ofSeconds(31));
        writeAsOther("remove z");

        assertThat(range.listRecords(TestRange.TABLE_ID).getLast()).hasSizeLessThan(2048);
        assertThat(write(1, "append d")).isEqualTo(Kind.INVALID);
        assertThat(write(WriteTimestamp.ofDriver(NOW_MICROS, 33), "append e")).isNull();
    }

    @Test
    void historyOfAnEmptyListIsPurgedWithItsTombstones() {
        write(1, "remove a b c");
        range.advanceTime(Duration.ofDays(11));

        range.write(TestRange.update(ROW, TestRange.DEPOT, "north"));
        range.write(ExtendedRange.assign(ROW, TestRange.DEPOT, null));
        range.write(TestRange.update(ROW + 1, TestRange.DEPOT, "north"));
        range.write(ExtendedRange.assign(ROW + 1, TestRange.DEPOT, null));

        List<byte[]> records = range.listRecords(TestRange.TABLE_ID);
        assertThat(records.getFirst()).isEqualTo(records.getLast());
    }

    private void evictRecentWrites() {
        for (int count = 0; count < RecentWrites.MAX_ROW_COUNT; count++) {
            range.write(TestRange.deleteRow(-1));
        }
    }

    private String readList() {
        return range.readRows(WAYPOINTS).getFirst();
    }

    private static WriteTimestamp createTimestamp(int sequence) {
        return WriteTimestamp.ofDriver(NOW_MICROS + 2L * sequence, WRITER);
    }

    private Kind write(int sequence, String text) {
        return write(createTimestamp(sequence), text);
    }

    private void writeAsOther(String text) {
        assertThat(write(WriteTimestamp.ofDriver(range.getNowMicros() + 1000, OTHER_WRITER), text))
                .isNull();
    }

    private Kind write(WriteTimestamp timestamp, String text) {
        return write(timestamp, ListProgram.parseWrite(ROW, text));
    }

    private Kind write(WriteTimestamp timestamp, RowOperation... operations) {
        range.advanceTime(Duration.ofMillis(1));
        // A range challenges an old attempt, which its driver then sends again.
        var attempt = new Attempt(
                timestamp.writerId(),
                timestamp.micros(),
                Attempt.Declaration.NONE,
                false,
                Attempt.Confirmation.AWAITED);
        boolean isExplicit = timestamp.source() == WriteTimestamp.Source.EXPLICIT;
        RequestException failure = range.write(
                        WriteKind.PLAIN,
                        createWrite(isExplicit ? timestamp : timestamp.withAttempt(attempt), operations))
                .failure();
        return failure == null ? null : failure.getKind();
    }

    private void writeIf(int sequence, Condition condition, String text) {
        range.advanceTime(Duration.ofMillis(1));
        PartitionWrite write = createWrite(createTimestamp(sequence), ListProgram.parseWrite(ROW, text))
                .withConditions(new Conditions(List.of(condition), List.of()));
        assertThat(range.write(WriteKind.CONDITIONAL, write).currentRows()).isNull();
    }
}
