package io.rangeview.table.apply;

import static io.rangeview.table.apply.ExtendedRange.LABELS;
import static io.rangeview.table.apply.ExtendedRange.WAYPOINTS;
import static io.rangeview.table.apply.ExtendedRange.assign;
import static io.rangeview.table.apply.ExtendedRange.assignText;
import static io.rangeview.table.apply.ExtendedRange.createWrite;
import static io.rangeview.table.apply.ExtendedRange.encodeTexts;
import static io.rangeview.table.apply.ExtendedRange.insert;
import static io.rangeview.table.apply.ExtendedRange.updateElements;
import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.NOTE;
import static io.rangeview.table.apply.TestRange.NOW_MICROS;
import static io.rangeview.table.apply.TestRange.deleteRow;
import static io.rangeview.table.apply.TestRange.deleteStops;
import static io.rangeview.table.apply.TestRange.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException.Kind;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Operator;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Values;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import io.rangeview.table.edit.PartitionEditor;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.migration.list.EvictedListEdits;
import io.rangeview.table.recent.RecentWrites;
import io.rangeview.table.state.RangeState;
import io.rangeview.testing.ExpectedFailure;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that reach the log after a later write of their own client. The replica restarts after every entry. */
class OvertakenWriteTest {
    private static final long WRITER = 11;
    private static final long OTHER_WRITER = 22;
    private static final int LARGE_ROW_COUNT = PartitionEditor.MAX_DELETED_ROWS_PER_ENTRY + 10;
    private static final List<byte[]> ROW = List.of(Values.encodeInt(1));
    private static final Condition EXISTS = new Condition.RowExists(ROW, true);
    private static final Condition NOT_EXISTS = new Condition.RowExists(ROW, false);

    private final ExtendedRange range = new ExtendedRange();
    private EntryFormat format = EntryFormat.CURRENT;

    @ParameterizedTest
    @EnumSource
    void lateLargeDeleteIsRefusedInItsFirstStepSinceFormat4(EntryFormat entryFormat) {
        format = entryFormat;
        write(createPipelined(2), updateRows(LARGE_ROW_COUNT));

        Kind failure = write(createDelayed(1), deleteStops(0, LARGE_ROW_COUNT));

        assertThat(failure).isEqualTo(format == EntryFormat.FORMAT_3 ? null : Kind.INVALID);
        assertThat(range.readRows(DEPOT)).hasSize(format == EntryFormat.FORMAT_3 ? 0 : LARGE_ROW_COUNT);
    }

    @ParameterizedTest
    @EnumSource(names = {"PLAIN", "BATCH_CHECK"})
    void lateDeleteIsRefusedWholeForALaterWriteBeyondItsFirstStep(WriteKind kind) {
        write(createPipelined(0), updateRows(LARGE_ROW_COUNT));
        write(createPipelined(2), update(LARGE_ROW_COUNT - 2, DEPOT, "own"));

        WriteOutcome outcome = apply(kind, createWrite(createDelayed(1), deleteStops(0, LARGE_ROW_COUNT)));

        assertThat(outcome.failure()).extracting("kind").isEqualTo(Kind.INVALID);
        assertThat(range.readRows(DEPOT)).hasSize(LARGE_ROW_COUNT);
    }

    @Test
    void rowThatIsWrittenDuringALargeDeleteLosesItsOldViewKey() {
        startPartitionDelete();

        assertThat(range.write(
                                WriteKind.PLAIN,
                                createWrite(createPipelined(3), update(LARGE_ROW_COUNT - 1, NOTE, "new")))
                        .failure())
                .isNull();
        assertThat(range.readViewRows(DEPOT, NOTE)).containsOnly("old null");
    }

    @Test
    void writeThatALargeDeleteHasSupersededWaitsForItsRow() {
        startPartitionDelete();
        PartitionWrite rowDelete = createWrite(createPipelined(1), deleteRow(LARGE_ROW_COUNT - 1));

        assertThat(range.write(WriteKind.PLAIN, rowDelete).refusedIndex()).isPositive();
        applyAndRestart(Command.encodeContinueDelete(range.getNowMicros()));
        assertThat(range.write(WriteKind.PLAIN, rowDelete).failure()).isNull();
        assertThat(range.readViewRows(DEPOT)).isEmpty();
    }

    /** Applies only the first of two steps. */
    private void startPartitionDelete() {
        write(createPipelined(0), updateRows(LARGE_ROW_COUNT));
        applyAndRestart(range.encodeWrite(
                range.createWriteId(),
                WriteKind.PLAIN,
                createWrite(createPipelined(2), new RowOperation.DeleteRow(List.of()))));
    }

    @Test
    void writeWhoseValueWasDeletedSinceIsNotMergedAroundAnExistenceCondition() {
        write(createPipelined(0), assignText(1, DEPOT, "north"));
        write(createPipelined(2), assign(1, NOTE, null));
        assertThat(isApplied(createOfOtherWriter(), EXISTS, assign(1, LABELS, encodeTexts("cold"))))
                .isTrue();

        assertThat(write(
                        createPipelined(1),
                        new RowOperation.Upsert(
                                ROW,
                                false,
                                List.of(
                                        new RowOperation.Assignment(DEPOT, null),
                                        new RowOperation.Assignment(NOTE, Values.encodeText("new"))))))
                .isEqualTo(Kind.INVALID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void largeDeleteWithoutAKnownDelayIsRefusedAfterALaterCondition(boolean isOwnCondition) {
        write(createPipelined(0), updateRows(LARGE_ROW_COUNT));
        Condition exists = new Condition.RowExists(List.of(Values.encodeInt(LARGE_ROW_COUNT - 1)), true);
        assertThat(isApplied(
                        isOwnCondition ? createPipelined(2) : createOfOtherWriter(),
                        exists,
                        update(LARGE_ROW_COUNT - 1, NOTE, "new")))
                .isTrue();
        range.advanceTime(Duration.ofSeconds(isOwnCondition ? 0 : 5));

        assertThat(write(isOwnCondition ? createPipelined(1) : createOfSlowClock(1), deleteStops(0, LARGE_ROW_COUNT)))
                .isEqualTo(Kind.INVALID);
        assertThat(range.readRows(DEPOT, NOTE)).hasSize(LARGE_ROW_COUNT).endsWith("old new");
    }

    @Test
    void oldLoggedDeleteIsRefusedAlthoughItsDelayIsUnknown() {
        write(createPipelined(0), updateRows(LARGE_ROW_COUNT));
        write(createPipelined(1000), update(LARGE_ROW_COUNT - 1, DEPOT, "later"));
        range.advanceTime(Duration.ofSeconds(5));
        PartitionWrite part = createWrite(createOfSlowClock(1), deleteStops(0, LARGE_ROW_COUNT));

        assertThat(apply(WriteKind.BATCH_CHECK, part).failure())
                .extracting("kind")
                .isEqualTo(Kind.INVALID);
    }

    @Test
    void loggedDeleteOfASlowClockRemovesEarlierRowsBeyondItsFirstStep() {
        write(createPipelined(0), updateRows(LARGE_ROW_COUNT));
        write(createPipelined(1000), update(LARGE_ROW_COUNT - 1, DEPOT, "faster clock"));
        PartitionWrite part = createWrite(createOfSlowClock(1), deleteStops(0, LARGE_ROW_COUNT));

        assertThat(apply(WriteKind.BATCH_CHECK, part).failure()).isNull();
        assertThat(apply(WriteKind.BATCH_PART, part).failure()).isNull();
        assertThat(range.readRows(DEPOT)).isEmpty();
    }

    @Test
    void laterStepOfALateDeleteKeepsEvictedLaterWritesAndTimesOut() {
        write(createPipelined(0), updateRows(LARGE_ROW_COUNT));
        write(createPipelined(2), update(LARGE_ROW_COUNT - 2, DEPOT, "own"));
        write(createOfOtherWriter(), update(LARGE_ROW_COUNT - 1, DEPOT, "other"));
        evictWrites();

        assertThat(write(createOfSlowClock(1), deleteStops(0, LARGE_ROW_COUNT))).isEqualTo(Kind.TIMEOUT);
        assertThat(range.readRows(DEPOT)).containsExactly("own", "other");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedDeleteKeepsTheCellThatALaterConditionHasRead(boolean isEvicted) {
        write(createPipelined(0), updateRows(LARGE_ROW_COUNT));
        Condition exists = new Condition.RowExists(List.of(Values.encodeInt(LARGE_ROW_COUNT - 1)), true);
        assertThat(isApplied(createOfOtherWriter(), exists, update(LARGE_ROW_COUNT - 1, NOTE, "new")))
                .isTrue();
        if (isEvicted) {
            evictWrites();
        }
        range.advanceTime(Duration.ofSeconds(5));

        assertThat(write(createDelayed(1), deleteStops(0, LARGE_ROW_COUNT))).isEqualTo(Kind.INVALID);
        assertThat(range.readRows(DEPOT, NOTE)).hasSize(LARGE_ROW_COUNT).endsWith("old new");
    }

    @ParameterizedTest
    @EnumSource
    void laterStepsOfAnOldDeleteKeepNewerRowsOfOtherWritersSinceFormat4(EntryFormat entryFormat) {
        format = entryFormat;

        Kind failure = deleteAfterOtherWriter(Duration.ofSeconds(5), true);

        assertThat(range.readRows(DEPOT))
                .isEqualTo(format == EntryFormat.FORMAT_3 ? List.of() : List.of("step2", "step3"));
        assertThat(failure).isEqualTo(format == EntryFormat.FORMAT_3 ? null : Kind.TIMEOUT);
        range.checkDigestsAndView();
    }

    /** The first request of a connection has no earlier one that would reveal its delay. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedWriteOfAFastClockDoesNotUndoAnotherWriterAfterTheEviction(boolean isFirstRequest) {
        int leadMicros = 30_000_000;
        write(createPipelined(leadMicros + 2), update(1, DEPOT, "north"));
        write(createOfOtherWriter(), update(1, DEPOT, "south"));
        evictWrites();

        WriteTimestamp timestamp = isFirstRequest ? createOfSlowClock(leadMicros + 1) : createDelayed(leadMicros + 1);
        assertThat(write(timestamp, update(1, DEPOT, "east"))).isEqualTo(Kind.INVALID);
        assertThat(range.readRows(DEPOT)).containsExactly("south");
        assertThat(write(createOfSlowClock(3), update(1, DEPOT, "corrected clock")))
                .isNull();
        assertThat(range.readRows(DEPOT)).containsExactly("corrected clock");
    }

    @Test
    void writeThatCannotRemoveItsRowIsMergedAroundAnExistenceCondition() {
        write(createPipelined(3), update(1, DEPOT, "south"));
        assertThat(isApplied(createPipelined(4), EXISTS, insert(1))).isTrue();

        assertThat(write(
                        createPipelined(1),
                        update(1, DEPOT, "north"),
                        updateElements(1, WAYPOINTS, ElementUpdate.Kind.ADD, null, encodeTexts("added"))))
                .isNull();
        List<RowOperation.Assignment> assignments = List.of(
                new RowOperation.Assignment(DEPOT, Values.encodeText("east")), new RowOperation.Assignment(NOTE, null));
        assertThat(write(createPipelined(2), new RowOperation.Upsert(ROW, false, assignments)))
                .isNull();
        assertThat(range.readRows(DEPOT, WAYPOINTS)).containsExactly("south [added]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedConditionRefusesOnlyAWriteOfItsColumn(boolean writesColumn) {
        write(createPipelined(0), update(1, NOTE, "old"));
        write(createPipelined(2), update(1, DEPOT, "south"));
        assertThat(isApplied(createPipelined(3), createNullCondition(NOTE), insert(1)))
                .isFalse();

        RowOperation operation = writesColumn ? update(1, NOTE, null) : assign(1, LABELS, encodeTexts("cold"));
        assertThat(write(createPipelined(1), update(1, DEPOT, "north"), operation))
                .isEqualTo(writesColumn ? Kind.INVALID : null);
    }

    @Test
    void failedInsertDoesNotRefuseAWriteOfAColumnThatItOnlyReturns() {
        write(createPipelined(2), update(1, DEPOT, "south"));
        Conditions conditions = new Conditions(List.of(NOT_EXISTS), List.of(DEPOT, NOTE));
        apply(WriteKind.CONDITIONAL, createWrite(createPipelined(3), insert(1)).withConditions(conditions));

        assertThat(write(createPipelined(1), update(1, DEPOT, "north"), update(1, NOTE, "new")))
                .isNull();
        assertThat(range.readRows(DEPOT, NOTE)).containsExactly("south new");
    }

    @Test
    void laterStepsOfARecentDeleteRemoveNewerRowsOfOtherWriters() {
        assertThat(deleteAfterOtherWriter(Duration.ofSeconds(1), false)).isNull();
        assertThat(range.readRows(DEPOT)).isEmpty();
    }

    @Test
    void oldLargeDeleteWithoutNewerRowsSucceeds() {
        write(WriteTimestamp.ofDriver(NOW_MICROS, OTHER_WRITER), updateRows(LARGE_ROW_COUNT));
        range.advanceTime(Duration.ofSeconds(5));

        assertThat(write(createDelayed(1), deleteStops(0, LARGE_ROW_COUNT))).isNull();
        assertThat(range.readRows(DEPOT)).isEmpty();
    }

    @Test
    void listAssignmentPrecedesTheAppendThatOvertookIt() {
        assertThat(assignListAfterUpdate(ElementUpdate.Kind.ADD))
                .as("list after both writes")
                .containsExactly("[assigned,added]");
    }

    @Test
    void pipelinedAppendsKeepTheirOrder() {
        write(createPipelined(2), updateElements(1, WAYPOINTS, ElementUpdate.Kind.ADD, null, encodeTexts("second")));
        write(createPipelined(1), updateElements(1, WAYPOINTS, ElementUpdate.Kind.ADD, null, encodeTexts("first")));

        assertThat(range.readRows(WAYPOINTS)).as("list after both appends").doesNotContain("[second,first]");
    }

    @Test
    void indexWriteBetweenReorderedAppendsIsAppliedOrRefused() {
        assertThat(write(createPipelined(3), parseListEdit("ADD third"))).isNull();
        assertThat(write(createPipelined(1), parseListEdit("ADD first"))).isNull();

        Kind failure = write(createPipelined(2), parseListEdit("SET second"));

        assertThat(range.readRows(WAYPOINTS).getFirst())
                .as("list after the index write")
                .contains(failure == null ? "second" : "first");
    }

    @Test
    void overtakenListAssignmentAndAnIndexWriteHaveAnOrder() {
        write(createPipelined(0), assign(1, WAYPOINTS, encodeTexts("old")));
        write(
                createPipelined(2),
                updateElements(1, WAYPOINTS, ElementUpdate.Kind.SET, Values.encodeInt(0), Values.encodeText("set")));
        write(createPipelined(1), assign(1, WAYPOINTS, encodeTexts("assigned")));

        assertThat(range.readRows(WAYPOINTS).getFirst())
                .as("list after the index write")
                .isIn("[set]", "[assigned]");
    }

    @Test
    void listAssignmentFollowsAPrependAfterARemovedAppend() {
        write(createPipelined(2), updateList(ElementUpdate.Kind.ADD, "removed"));
        write(createPipelined(3), updateList(ElementUpdate.Kind.PREPEND, "prepended"));
        write(createPipelined(4), updateList(ElementUpdate.Kind.REMOVE, "removed"));

        assertThat(write(createPipelined(1), assign(1, WAYPOINTS, encodeTexts("assigned"))))
                .isNull();
        assertThat(range.readRows(WAYPOINTS)).containsExactly("[prepended,assigned]");
    }

    @Test
    void listAssignmentAndItsOwnAppendPrecedeALaterAppend() {
        write(createPipelined(2), updateList(ElementUpdate.Kind.ADD, "later"));
        write(
                createPipelined(1),
                assign(1, WAYPOINTS, encodeTexts("assigned")),
                updateList(ElementUpdate.Kind.ADD, "own"));

        assertThat(range.readRows(WAYPOINTS)).containsExactly("[assigned,own,later]");
    }

    @Test
    void listAssignmentIsRefusedAfterOneWriteThatAppendsAndPrependsInFormat4() {
        format = EntryFormat.FORMAT_4;
        write(
                createPipelined(2),
                updateList(ElementUpdate.Kind.ADD, "last"),
                updateList(ElementUpdate.Kind.PREPEND, "first"));

        assertThat(write(createPipelined(1), assign(1, WAYPOINTS, encodeTexts("assigned"))))
                .isEqualTo(Kind.INVALID);
        assertThat(range.readRows(WAYPOINTS)).containsExactly("[first,last]");
    }

    @Test
    void listAssignmentIsRefusedAfterAnEvictedPrependInFormat4() {
        format = EntryFormat.FORMAT_4;
        write(createPipelined(2), updateList(ElementUpdate.Kind.PREPEND, "first"));
        evictWrites();

        assertThat(write(createPipelined(1), assign(1, WAYPOINTS, encodeTexts("assigned"))))
                .isEqualTo(Kind.INVALID);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "ADD d; REMOVE d; INVALID; [a,b,c]",
                "SET d; REMOVE d; INVALID; [a,b,c]",
                "SET d; SET; INVALID; [b,c]",
                "REMOVE a; SET d; INVALID; [d,b,c]",
                "SET d; PREPEND e; INVALID; [e,a,b,c]",
                "ADD d; REMOVE a; ; [b,c,d]",
                "ADD d; SET e; ; [e,b,c,d]",
                "REMOVE a; ADD a; ; [b,c,a]",
                "SET; SET; ; [c]"
            })
    void overtakenListEditIsRefusedOnlyIfARemovalOrIndexDependsOnTheOrderInFormat4(
            String first, String second, Kind expectedFailure, String expectedList) {
        format = EntryFormat.FORMAT_4;
        write(createPipelined(0), assign(1, WAYPOINTS, encodeTexts("a", "b", "c")));
        write(createPipelined(2), parseListEdit(second));

        assertThat(write(createPipelined(1), parseListEdit(first))).isEqualTo(expectedFailure);
        assertThat(range.readRows(WAYPOINTS)).containsExactly(expectedList);
    }

    @ParameterizedTest
    @CsvSource({
        "ADD d, REMOVE d, INVALID",
        "SET d, REMOVE a, INVALID",
        "SET d, PREPEND e, INVALID",
        "REMOVE a, SET d, INVALID",
        "PREPEND e, SET d, INVALID",
        "ADD d, REMOVE a,",
        "ADD d, SET e,",
        "ADD d, PREPEND e,",
        "REMOVE a, REMOVE b,"
    })
    void listEditIsRefusedOnlyIfAnEvictedOneMayDependOnTheOrderInFormat4(
            String first, String second, Kind expectedFailure) {
        format = EntryFormat.FORMAT_4;
        write(createPipelined(0), assign(1, WAYPOINTS, encodeTexts("a", "b", "c")));
        write(createPipelined(2), parseListEdit(second));
        evictWrites();
        write(createOfOtherWriter(), deleteRow(-1));
        write(createOfOtherWriter(), deleteRow(-1));

        assertThat(write(createPipelined(1), parseListEdit(first))).isEqualTo(expectedFailure);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void evictedRemovalsOfOtherWritersRefuseAnOvertakenAppendOnlyIfTheyDisplaceOneInFormat4(boolean hasOwnRemoval) {
        format = EntryFormat.FORMAT_4;
        write(createPipelined(2), hasOwnRemoval ? parseListEdit("REMOVE d") : update(1, DEPOT, "south"));
        for (int count = 0; count < EvictedListEdits.MAX_PARTITION_COUNT; count++) {
            write(WriteTimestamp.ofDriver(NOW_MICROS + 3, OTHER_WRITER + count), parseListEdit("REMOVE e"));
        }
        range.advanceTime(Duration.ofSeconds(31));
        evictWrites();
        evictWrites();

        assertThat(write(createPipelined(1), parseListEdit("ADD d"))).isEqualTo(hasOwnRemoval ? Kind.INVALID : null);
        assertThat(write(createPipelined(4), parseListEdit("ADD d"))).isNull();
    }

    @ParameterizedTest
    @CsvSource({"29,", "31, INVALID"})
    void evictedRemovalRefusesAnyOvertakenAppendAfter30SecondsInFormat4(int ageSeconds, Kind expectedFailure) {
        format = EntryFormat.FORMAT_4;
        write(createPipelined(2), parseListEdit("REMOVE a"));
        range.advanceTime(Duration.ofSeconds(ageSeconds));
        write(createOfOtherWriter(), deleteRow(-1));
        evictWrites();

        assertThat(write(createPipelined(1), parseListEdit("ADD d"))).isEqualTo(expectedFailure);
    }

    @Test
    void listAssignmentIsRefusedAfterTheRemovalOfOneOfItsElementsInFormat4() {
        format = EntryFormat.FORMAT_4;
        write(createPipelined(2), parseListEdit("REMOVE a"));

        assertThat(write(createPipelined(1), assign(1, WAYPOINTS, encodeTexts("a", "b"))))
                .isEqualTo(Kind.INVALID);
    }

    @Test
    void overtakenAppendIsAppliedAfterTheRemovalOfManyOtherValues() {
        String[] values = IntStream.range(0, 400).mapToObj(String::valueOf).toArray(String[]::new);
        String[] addedValues = Arrays.copyOf(values, 200);
        byte[] removedValues = encodeTexts(Arrays.copyOfRange(values, 200, 400));
        write(createPipelined(2), updateElements(1, WAYPOINTS, ElementUpdate.Kind.REMOVE, null, removedValues));

        assertThat(write(
                        createPipelined(1),
                        updateElements(1, WAYPOINTS, ElementUpdate.Kind.ADD, null, encodeTexts(addedValues))))
                .isNull();
        assertThat(range.readRows(WAYPOINTS)).containsExactly("[" + String.join(",", addedValues) + "]");
    }

    @Test
    void overtakenAppendIsRefusedAfterTheRemovalOfAnEquivalentDecimalInFormat4() {
        format = EntryFormat.FORMAT_4;
        CollectionType type = CollectionType.ofList(ScalarType.DECIMAL);
        int columnId = range.addColumn(type);
        byte[] added = type.encodeElements(List.of(Values.encodeDecimal(new BigDecimal("1.0"))));
        byte[] removed = type.encodeElements(List.of(Values.encodeDecimal(new BigDecimal("1.00"))));
        write(createPipelined(2), updateElements(1, columnId, ElementUpdate.Kind.REMOVE, null, removed));

        assertThat(write(createPipelined(1), updateElements(1, columnId, ElementUpdate.Kind.ADD, null, added)))
                .isEqualTo(Kind.INVALID);
    }

    @Test
    void overtakenAppendIsRefusedAfterARemovalOfMoreValuesThanAreRetained() {
        byte[] values =
                encodeTexts(IntStream.range(0, 400).mapToObj(String::valueOf).toArray(String[]::new));
        write(createPipelined(2), updateElements(1, WAYPOINTS, ElementUpdate.Kind.REMOVE, null, values));

        assertThat(write(createPipelined(1), parseListEdit("ADD 399"))).isEqualTo(Kind.INVALID);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "REMOVE d; ADD d; INVALID; [a,b,c,d]",
                "SET; PREPEND d; INVALID; [d,b,c]",
                "SET e; PREPEND d; INVALID; [d,e,b,c]",
                "REMOVE a; ADD d; ; [b,c,d,d]"
            })
    void equalListEditIsRefusedOnlyIfItMayNameAnElementOfTheOtherInFormat4(
            String firstEdit, String secondEdit, Kind expectedFailure, String expectedList) {
        format = EntryFormat.FORMAT_4;
        RowOperation[] batch = {parseListEdit(firstEdit), parseListEdit(secondEdit)};
        write(createPipelined(0), assign(1, WAYPOINTS, encodeTexts("a", "b", "c")));
        write(createPipelined(2), batch);

        assertThat(write(createPipelined(1), batch)).isEqualTo(expectedFailure);
        assertThat(range.readRows(WAYPOINTS)).containsExactly(expectedList);
    }

    @Test
    void overtakenAppendDoesNotFollowItsEvictedRemoval() {
        write(createPipelined(0), assign(1, WAYPOINTS, encodeTexts("a")));
        write(createPipelined(2), parseListEdit("REMOVE d"));
        evictWrites();
        write(createPipelined(1), parseListEdit("ADD d"));

        assertThat(range.readRows(WAYPOINTS))
                .as("list after the append and its removal")
                .containsExactly("[a]");
    }

    @Test
    void indexWriteWaitsForACheckedAssignmentOfItsWriter() {
        write(createPipelined(0), assign(1, WAYPOINTS, encodeTexts("old")));
        PartitionWrite part = createWrite(createPipelined(1), assign(1, WAYPOINTS, encodeTexts("first", "second")))
                .withBatchRank(Format4Ranks.createInitialRank(createPipelined(1), 1, 0));
        RowOperation indexWrite =
                updateElements(1, WAYPOINTS, ElementUpdate.Kind.SET, Values.encodeInt(0), Values.encodeText("set"));
        apply(WriteKind.BATCH_CHECK, part);

        assertThat(apply(WriteKind.PLAIN, createWrite(createPipelined(2), indexWrite))
                        .refusedIndex())
                .isPositive();
        apply(WriteKind.BATCH_PART, part);
        assertThat(write(createPipelined(2), indexWrite)).isNull();
        assertThat(range.readRows(WAYPOINTS)).containsExactly("[set,second]");
    }

    @Test
    void listAssignmentFollowsThePrependThatOvertookIt() {
        assertThat(assignListAfterUpdate(ElementUpdate.Kind.PREPEND)).containsExactly("[added,assigned]");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"ADD;PREPEND;[3,assigned,2,4]", "PREPEND;ADD;[4,2,assigned,3]"})
    void listAssignmentStandsBetweenTheInsertionsThatOvertookIt(
            ElementUpdate.Kind evenKind, ElementUpdate.Kind oddKind, String expectedList) {
        write(createPipelined(0), assign(1, WAYPOINTS, encodeTexts("old")));
        for (int sequence = 2; sequence <= 4; sequence++) {
            ElementUpdate.Kind kind = sequence % 2 == 0 ? evenKind : oddKind;
            write(
                    createPipelined(sequence),
                    updateElements(1, WAYPOINTS, kind, null, encodeTexts(String.valueOf(sequence))));
        }

        assertThat(write(createPipelined(1), assign(1, WAYPOINTS, encodeTexts("assigned"))))
                .isNull();
        assertThat(range.readRows(WAYPOINTS)).containsExactly(expectedList);
    }

    @Test
    void largeDeleteThatWasPipelinedBeforeAWriteSucceedsAndKeepsIt() {
        write(createPipelined(0), updateRows(LARGE_ROW_COUNT));
        write(createPipelined(2), update(0, DEPOT, "first"), update(LARGE_ROW_COUNT - 1, DEPOT, "last"));

        assertThat(write(createPipelined(1), deleteStops(0, LARGE_ROW_COUNT))).isNull();
        assertThat(range.readRows(DEPOT)).containsExactly("first", "last");
    }

    @Test
    void lateDeleteKeepsTheLaterTombstoneOfItsWriter() {
        write(createPipelined(3), deleteStops(0, 5));
        write(createDelayed(1), deleteStops(0, 9));

        assertThat(write(createPipelined(2), insert(1))).isNull();
        assertThat(range.readRows(DEPOT)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void oldRangeDeleteKeepsANewerTombstoneOfAnotherWriterSinceFormat4(EntryFormat entryFormat) {
        format = entryFormat;
        write(createOfOtherWriter(), deleteStops(0, 5));
        range.advanceTime(Duration.ofSeconds(5));
        assertThat(write(createDelayed(1), deleteStops(0, 9))).isNull();

        assertThat(write(createDelayed(2).toExplicit(NOW_MICROS + 2), insert(1)))
                .isNull();
        assertThat(range.readRows(DEPOT)).hasSize(format == EntryFormat.FORMAT_3 ? 1 : 0);
    }

    @ParameterizedTest
    @EnumSource(names = {"PLAIN", "BATCH_PART"})
    void oldRangeDeleteOfSeveralPartitionsKeepsANewerTombstoneOfAnotherWriter(WriteKind kind) {
        write(createOfOtherWriter(), deleteStops(0, 5));
        range.advanceTime(Duration.ofSeconds(5));
        WriteTimestamp timestamp = createDelayed(1);
        apply(kind, createWrite(timestamp, deleteStops(0, 9)).toBatchPart(timestamp));

        write(timestamp.toExplicit(NOW_MICROS + 2), insert(1));
        assertThat(range.readRows(DEPOT)).isEmpty();
    }

    @Test
    void loggedDeleteWithAnUnknownIssueTimeKeepsAWriteThatFollowedItsCheck() {
        write(createPipelined(0), updateRows(LARGE_ROW_COUNT));
        PartitionWrite part = createWrite(createDelayed(1), deleteStops(0, LARGE_ROW_COUNT));
        assertThat(apply(WriteKind.BATCH_CHECK, part).failure()).isNull();
        write(createPipelined(2), update(LARGE_ROW_COUNT - 1, DEPOT, "later"));

        apply(WriteKind.BATCH_PART, part);
        assertThat(range.readRows(DEPOT)).containsExactly("later");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void futureTimestampInAnIdleRangeStopsRefusingTheCorrectedClock(boolean isEvicted) {
        write(createPipelined(Integer.MAX_VALUE), update(1, DEPOT, "future"));
        write(createOfOtherWriter(), update(1, DEPOT, "other"));
        if (isEvicted) {
            evictWrites();
        }
        range.advanceTime(Duration.ofSeconds(181));

        assertThat(write(createDelayed(180_000_000), update(1, DEPOT, "delayed")))
                .isEqualTo(Kind.INVALID);
        assertThat(write(createOfSlowClock(180_000_000), update(1, DEPOT, "corrected")))
                .isNull();
        assertThat(range.readRows(DEPOT)).containsExactly("corrected");
    }

    @Test
    void collectionReplacementBeatsThePreviousMicrosecondOfItsWriter() {
        write(createPipelined(2), assign(1, LABELS, encodeTexts("fragile")));

        assertThat(write(createPipelined(1), insert(1), assign(1, LABELS, encodeTexts("cold"))))
                .isNull();
        assertThat(range.readRows(LABELS)).containsExactly("[fragile]");
    }

    @Test
    void coveredWriteHasNoEffectAfterAnotherWriterReplacedTheStamp() {
        write(createPipelined(2), deleteRow(1));
        write(createOfOtherWriter(), deleteRow(1));

        assertThat(write(createPipelined(1), update(1, DEPOT, "north"))).isNull();
        assertThat(range.readRows(DEPOT)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateAttemptDoesNotUndoAnotherWriter(boolean isEvicted) {
        write(createPipelined(2), update(1, DEPOT, "north"));
        write(createOfOtherWriter(), update(1, DEPOT, "south"));
        for (int count = 0; isEvicted && count < RecentWrites.MAX_ROW_COUNT; count++) {
            range.write(deleteRow(2));
        }

        assertThat(write(createDelayed(1), update(1, DEPOT, "north"))).isEqualTo(Kind.INVALID);
        assertThat(write(createDelayed(2), update(1, DEPOT, "north"))).isEqualTo(Kind.TIMEOUT);
        assertThat(write(createDelayed(1), update(1, NOTE, "unrelated"))).isNull();
        assertThat(range.readRows(DEPOT, NOTE)).containsExactly("south unrelated");
    }

    @Test
    void repeatedAssignmentKeepsTheListEditOfAnotherWriter() {
        RowOperation assignment = assign(1, WAYPOINTS, encodeTexts("first", "second"));
        assertThat(write(createPipelined(1), assignment)).isNull();
        assertThat(write(createOfOtherWriter(), parseListEdit("ADD added"))).isNull();

        write(createPipelined(1), assignment);

        assertThat(range.readRows(WAYPOINTS))
                .as("list after the second attempt")
                .containsExactly("[first,second,added]");
    }

    @Test
    void pipelinedWriteLosesTheCellsThatAnotherWriterHasChangedSinceTheOvertake() {
        write(createPipelined(2), update(1, DEPOT, "south"));
        write(createOfOtherWriter(), update(1, DEPOT, "east"));

        assertThat(write(createPipelined(1), update(1, DEPOT, "north"), update(1, NOTE, "new")))
                .isNull();
        assertThat(range.readRows(DEPOT, NOTE)).containsExactly("east new");
    }

    @Test
    @ExpectedFailure(message = "[row after a read without the earlier write]")
    void readNeverSeesALaterWriteWithoutAnEarlierOneThatItFollows() {
        write(createPipelined(2), update(1, DEPOT, "south"));
        assertThat(range.readRows(DEPOT, NOTE)).containsExactly("south null");

        write(createPipelined(1), update(1, DEPOT, "north"), update(1, NOTE, "new"));
        assertThat(range.readRows(DEPOT, NOTE))
                .as("row after a read without the earlier write")
                .doesNotContain("south new");
    }

    @Test
    @ExpectedFailure(message = "[value after the awaited write]")
    void awaitedWriteIsStoredOrRefusedAfterASmallStepOfItsClock() {
        write(createPipelined(20_000), update(1, DEPOT, "south"));
        range.advanceTime(Duration.ofMillis(21));
        WriteTimestamp steppedTimestamp =
                createPipelined(1000).withIssueTime(new IssueTime(NOW_MICROS + 1000, IssueTime.MIN_UNCERTAINTY_MICROS));

        boolean isRefused = write(steppedTimestamp, update(1, DEPOT, "north")) != null;

        assertThat(range.readRows(DEPOT))
                .as("value after the awaited write")
                .containsExactly(isRefused ? "south" : "north");
    }

    @Test
    void writeBeforeAnOvertakenWriteLosesWhereThatOneHasLost() {
        write(createPipelined(3), update(1, NOTE, "third"));
        write(createOfOtherWriter(), update(1, DEPOT, "other"));
        write(createPipelined(2), update(1, DEPOT, "second"), update(1, NOTE, "second"));

        assertThat(write(createPipelined(1), update(1, DEPOT, "first"))).isNull();
        assertThat(range.readRows(DEPOT, NOTE)).containsExactly("other third");
    }

    @Test
    void speculativeExecutionWithANewTimestampDoesNotUndoAnotherWriter() {
        WriteTimestamp secondAttempt = createPipelined(2).withIssueTime(new IssueTime(NOW_MICROS, 0));
        range.advanceTime(Duration.ofSeconds(1));
        write(createPipelined(1), update(1, DEPOT, "north"));
        WriteTimestamp repetition = createPipelined(3).withIssueTime(new IssueTime(range.getNowMicros() + 1, 0));
        write(createOfOtherWriter(), update(1, DEPOT, "south"));
        range.advanceTime(Duration.ofMillis(500));

        assertThat(write(secondAttempt, update(1, DEPOT, "north"))).isEqualTo(Kind.TIMEOUT);
        assertThat(range.readRows(DEPOT)).containsExactly("south");
        assertThat(write(repetition, update(1, DEPOT, "north"))).isNull();
        assertThat(range.readRows(DEPOT)).containsExactly("north");
    }

    @Test
    void conditionalWriteThatOnlyALaterWriteEnablesDoesNotReplaceIt() {
        write(createPipelined(2), update(1, DEPOT, "south"));
        writeIf(createPipelined(1), EXISTS, update(1, DEPOT, "north"));

        assertThat(range.readRows(DEPOT)).as("value after both writes").containsExactly("south");
    }

    @Test
    void conditionalWriteMayFollowALaterWriteOfAnotherProcessOfItsHost() {
        write(createPipelined(0), insert(1));
        write(createPipelined(2), update(1, DEPOT, "south"));
        WriteTimestamp timestamp = createPipelined(1);
        IssueTime issueTime = new IssueTime(timestamp.issueTime().latestMicros(), IssueTime.MIN_UNCERTAINTY_MICROS);

        assertThat(isApplied(timestamp.withIssueTime(issueTime), EXISTS, update(1, DEPOT, "north")))
                .isTrue();
        assertThat(range.readRows(DEPOT)).containsExactly("north");
    }

    @Test
    @ExpectedFailure(message = "[value after both conditional writes]")
    void conditionalWriteDoesNotReplaceALaterConditionalOne() {
        write(createPipelined(0), insert(1));
        writeIf(createPipelined(2), EXISTS, update(1, DEPOT, "south"));
        writeIf(createPipelined(1), EXISTS, update(1, DEPOT, "north"));

        assertThat(range.readRows(DEPOT))
                .as("value after both conditional writes")
                .containsExactly("south");
    }

    @Test
    void overtakenWriteReplacesWhatAnotherWriterStoredBeforeTheOvertake() {
        write(createOfOtherWriter(), update(1, NOTE, "old"));
        write(createPipelined(2), update(1, DEPOT, "south"));

        assertThat(write(createPipelined(1), update(1, DEPOT, "north"), update(1, NOTE, "new")))
                .isNull();
        assertThat(range.readRows(DEPOT, NOTE)).containsExactly("south new");
    }

    @ParameterizedTest
    @EnumSource(names = {"PLAIN", "BATCH_PART"})
    void conditionalWriteBeatsAnEarlierWriteOfItsWriter(WriteKind kind) {
        write(createPipelined(0), insert(1));
        assertThat(isApplied(createPipelined(2), EXISTS, update(1, DEPOT, "south")))
                .isTrue();

        assertThat(apply(kind, createWrite(createPipelined(1), update(1, DEPOT, "north")))
                        .failure())
                .isNull();
        assertThat(range.readRows(DEPOT)).containsExactly("south");
    }

    @Test
    void partKeepsALaterConditionalWriteOfItsWriterThatDoesNotCoverIt() {
        write(createPipelined(0), insert(1));
        assertThat(isApplied(createPipelined(2), EXISTS, update(1, DEPOT, "south")))
                .isTrue();

        apply(WriteKind.BATCH_PART, createWrite(createPipelined(1), update(1, DEPOT, "north"), update(1, NOTE, "new")));
        assertThat(range.readRows(DEPOT, NOTE)).containsExactly("south new");
    }

    @Test
    void conditionSeesAnEarlierCheckedBatchOfItsWriter() {
        PartitionWrite part = createWrite(createPipelined(1), update(1, DEPOT, "north"))
                .withBatchRank(Format4Ranks.createInitialRank(createPipelined(1), 1, 0));
        apply(WriteKind.BATCH_CHECK, part);
        boolean wasApplied = isApplied(createPipelined(2), createNullCondition(DEPOT), update(1, DEPOT, "south"));
        apply(WriteKind.BATCH_PART, part);

        assertThat(range.readRows(DEPOT)).containsExactly("north");
        assertThat(wasApplied).as("condition after the checked batch").isFalse();
    }

    @Test
    void earlierWriteThatWouldHaveFailedTheConditionIsRefused() {
        write(createPipelined(0), insert(1));
        assertThat(isApplied(createPipelined(2), createNullCondition(DEPOT), update(1, DEPOT, "south")))
                .isTrue();

        assertThat(write(createPipelined(1), update(1, DEPOT, "north"))).isEqualTo(Kind.INVALID);
        assertThat(range.readRows(DEPOT)).containsExactly("south");
    }

    @Test
    void writeIsNotMergedAroundAConditionThatReadItsCells() {
        write(createPipelined(2), update(1, DEPOT, "south"));
        assertThat(isApplied(createOfOtherWriter(), createNullCondition(NOTE), insert(1)))
                .isTrue();

        assertThat(write(createPipelined(1), update(1, DEPOT, "north"), update(1, NOTE, "loaded")))
                .isEqualTo(Kind.INVALID);
        assertThat(range.readRows(DEPOT, NOTE)).containsExactly("south null");
    }

    @Test
    void overtakenConditionalWriteIsNotReportedAsApplied() {
        write(createPipelined(0), insert(1));
        write(createPipelined(3), update(1, DEPOT, "south"));

        assertThat(writeIf(createPipelined(1), EXISTS, update(1, DEPOT, "north"))
                        .failure()
                        .getKind())
                .isEqualTo(Kind.INVALID);
        assertThat(range.readRows(DEPOT)).containsExactly("south");
    }

    @Test
    void conditionalInsertsThatADeleteOvertookAreRefused() {
        write(createPipelined(3), deleteRow(1));

        assertThat(writeIf(createPipelined(1), NOT_EXISTS, insert(1)).failure().getKind())
                .isEqualTo(Kind.INVALID);
        assertThat(writeIf(createPipelined(2), NOT_EXISTS, insert(1)).failure().getKind())
                .isEqualTo(Kind.INVALID);
        assertThat(range.readRows(DEPOT)).isEmpty();
    }

    @Test
    void conditionalWriteFromASlowerClockAtTheSameAddressWins() {
        write(createPipelined(2), update(1, DEPOT, "north"));

        assertThat(isApplied(createDelayed(1), EXISTS, update(1, DEPOT, "south")))
                .isTrue();
        assertThat(range.readRows(DEPOT)).containsExactly("south");
    }

    /** Applies a delete of four steps, whose second and third meet a higher timestamp, and returns its failure. */
    private Kind deleteAfterOtherWriter(Duration delay, boolean isEvicted) {
        int rowCount = 3 * LARGE_ROW_COUNT;
        write(createPipelined(0), updateRows(rowCount));
        write(
                createOfOtherWriter(),
                update(LARGE_ROW_COUNT, DEPOT, "step2"),
                update(2 * LARGE_ROW_COUNT, DEPOT, "step3"));
        if (isEvicted) {
            evictWrites();
        }
        range.advanceTime(delay);
        return write(isEvicted ? createOfSlowClock(1) : createDelayed(1), deleteStops(0, rowCount));
    }

    /** Takes a kind and an element. {@code SET} names index 0, and deletes it without an element. */
    private static RowOperation parseListEdit(String text) {
        String[] words = text.split(" ", 2);
        ElementUpdate.Kind kind = ElementUpdate.Kind.valueOf(words[0]);
        return kind == ElementUpdate.Kind.SET
                ? updateElements(
                        1, WAYPOINTS, kind, Values.encodeInt(0), words.length == 1 ? null : Values.encodeText(words[1]))
                : updateList(kind, words[1]);
    }

    private static RowOperation updateList(ElementUpdate.Kind kind, String element) {
        return updateElements(1, WAYPOINTS, kind, null, encodeTexts(element));
    }

    private void evictWrites() {
        for (int count = 0; count < RecentWrites.MAX_ROW_COUNT; count++) {
            range.write(deleteRow(-1));
        }
    }

    /** Returns a timestamp of {@link #WRITER} that was issued just now. */
    private WriteTimestamp createOfSlowClock(int sequence) {
        return createPipelined(sequence).withIssueTime(new IssueTime(range.getNowMicros() + 1000, 500));
    }

    /** Applies a list update and then the assignment that was issued before it, and returns the rows. */
    private List<String> assignListAfterUpdate(ElementUpdate.Kind kind) {
        assertThat(write(createPipelined(2), updateElements(1, WAYPOINTS, kind, null, encodeTexts("added"))))
                .isNull();
        assertThat(write(createPipelined(1), assign(1, WAYPOINTS, encodeTexts("assigned"))))
                .isNull();
        return range.readRows(WAYPOINTS);
    }

    /** Returns a timestamp of {@link #WRITER} that was issued before any write was proposed. */
    private static WriteTimestamp createPipelined(int sequence) {
        return WriteTimestamp.ofDriver(NOW_MICROS + sequence, WRITER);
    }

    /** Returns a timestamp of {@link #WRITER} that may have been issued after any write was acknowledged. */
    private static WriteTimestamp createDelayed(int sequence) {
        return createPipelined(sequence).withIssueTime(IssueTime.UNKNOWN);
    }

    private WriteTimestamp createOfOtherWriter() {
        return WriteTimestamp.ofDriver(range.getNowMicros() + 100, OTHER_WRITER);
    }

    private static Condition createNullCondition(int columnId) {
        return new Condition.ColumnMatches(ROW, columnId, null, Operator.EQUAL, Arrays.asList(new byte[1][]));
    }

    private static RowOperation[] updateRows(int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToObj(stop -> update(stop, DEPOT, "old"))
                .toArray(RowOperation[]::new);
    }

    /** Returns the kind of the write's failure, or null. */
    private Kind write(WriteTimestamp timestamp, RowOperation... operations) {
        WriteOutcome outcome = apply(WriteKind.PLAIN, createWrite(timestamp, operations));
        return outcome.failure() == null ? null : outcome.failure().getKind();
    }

    private boolean isApplied(WriteTimestamp timestamp, Condition condition, RowOperation operation) {
        WriteOutcome outcome = writeIf(timestamp, condition, operation);
        return outcome.failure() == null && outcome.currentRows() == null;
    }

    private WriteOutcome writeIf(WriteTimestamp timestamp, Condition condition, RowOperation operation) {
        Conditions conditions = new Conditions(List.of(condition), List.of());
        return apply(WriteKind.CONDITIONAL, createWrite(timestamp, operation).withConditions(conditions));
    }

    private WriteOutcome apply(WriteKind kind, PartitionWrite write) {
        range.advanceTime(Duration.ofMillis(1));
        List<WriteOutcome> outcomes = applyAndRestart(range.encodeWrite(range.createWriteId(), kind, write));
        while (range.getPendingWork().hasDeletes()) {
            outcomes = applyAndRestart(Command.encodeContinueDelete(range.getNowMicros()));
        }
        return outcomes.getFirst();
    }

    private List<WriteOutcome> applyAndRestart(byte[] command) {
        command[0] = (byte) format.encodeTag(EntryFormat.decodeTag(command[0]));
        List<WriteOutcome> outcomes = range.range.apply(command);
        byte[] checkpoint = range.range.state.encodeCheckpoint();
        RangeState replayedState = RangeState.load(range.range.baseStore, TestRange.KEYSPACE);
        assertThat(replayedState.encodeCheckpoint()).isEqualTo(checkpoint);
        range.range.state = range.range.getAppliedIndex() % 2 == 0
                ? replayedState
                : RangeState.decode(TestRange.KEYSPACE, checkpoint, replayedState.encodeSchema());
        return outcomes;
    }
}
