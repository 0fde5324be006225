package io.rangeview.table.transaction;

import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.NOTE;
import static io.rangeview.table.apply.TestRange.update;
import static io.rangeview.table.transaction.ScriptedRanges.TAGS;
import static io.rangeview.table.transaction.TestWrites.STOP;
import static io.rangeview.table.transaction.TestWrites.createWrite;
import static io.rangeview.table.transaction.TestWrites.isInRange;
import static io.rangeview.table.transaction.TestWrites.isOfAttempt;
import static io.rangeview.table.transaction.TestWrites.isRequest;
import static io.rangeview.table.transaction.TestWrites.requireDepot;
import static io.rangeview.table.transaction.TestWrites.setDepot;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.Attempt;
import io.rangeview.request.Condition;
import io.rangeview.request.ConditionalBatchResult;
import io.rangeview.request.Conditions;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.SessionSequence;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.transaction.TransactionId;
import io.rangeview.request.transaction.TransactionRequest.Decide;
import io.rangeview.request.transaction.TransactionRequest.Prepare;
import io.rangeview.request.transaction.TransactionRequest.Refuse;
import io.rangeview.request.transaction.TransactionRequest.Reject;
import io.rangeview.request.transaction.TransactionRequest.ReserveRank;
import io.rangeview.request.transaction.TransactionRequest.Resolve;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Operator;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Values;
import io.rangeview.table.apply.TestRange;
import io.rangeview.testing.ExpectedFailure;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One history for each rule of write order. All clients declare their timestamps, as the client jar does. */
final class LateWriteTest {
    private static final long CLIENT = 5;
    private static final long OTHER_CLIENT = 6;

    enum Answer {
        SUCCESS,
        INVALID,
        TIMEOUT,
        CHALLENGE
    }

    private final ScriptedRanges ranges = new ScriptedRanges();

    @Test
    void lateWriteDoesNotRestoreARowThatWasDeletedAfterItsOvertakeInOtherCells() {
        WriteTimestamp late = issueTimestamp(CLIENT);
        ranges.write(setNote(0, issueTimestamp(CLIENT), "later"));
        ranges.write(createWrite(
                0, issueTimestamp(OTHER_CLIENT), new RowOperation.DeleteRow(List.of(Values.encodeInt(STOP)))));

        assertThat(getAnswer(ranges.write(setDepot(0, late, "late")))).isEqualTo(Answer.SUCCESS);
        assertThat(readDepot(0)).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"fast coordinator", "fast leader", "USING TIMESTAMP", "duplicate"})
    void lateWriteReplacesAWriteThatPrecedesItsOvertakeWhateverItsTime(String cause) {
        WriteTimestamp earlier = cause.equals("USING TIMESTAMP")
                ? WriteTimestamp.ofExplicit(ranges.getNowMicros() + 1_000_000)
                : WriteTimestamp.ofDriver(ranges.getNowMicros(), OTHER_CLIENT);
        ranges.coordinatorOffsetMicros = cause.equals("fast coordinator") ? 100_000 : 0;
        ranges.leaderOffsetsMicros[0] = cause.equals("fast leader") ? 100_000 : 0;
        runBatch(setDepot(0, earlier, "earlier"), setDepot(1, earlier, "earlier"));
        ranges.leaderOffsetsMicros[0] = 0;
        WriteTimestamp late = issueTimestamp(CLIENT);
        ranges.write(setNote(0, issueTimestamp(CLIENT), "later"));
        if (cause.equals("duplicate")) {
            ranges.write(setDepot(0, earlier, "earlier"));
        }

        var result = ranges.write(createWrite(0, late, update(STOP, DEPOT, "late"), update(STOP, NOTE, "late")));

        assertThat(getAnswer(result)).isEqualTo(Answer.SUCCESS);
        assertThat(List.of(readDepot(0), ranges.readValue(0, STOP, NOTE))).containsExactly("late", "later");
    }

    /** The leader's lead stands for the error of the issue bound, which a round trip between the nodes causes too. */
    @Test
    void lateBatchReplacesAnAcknowledgedBatchThatWasAppliedWithinTheErrorOfItsIssueBound() {
        ranges.leaderOffsetsMicros[1] = 3_000;
        WriteTimestamp other = issueTimestamp(OTHER_CLIENT);
        var otherResult = ranges.startTransaction(setDepot(2, other, "other"), setDepot(1, other, "other"));
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.advanceTime(5_000);
        ranges.deliverAll();
        assertThat(otherResult).isCompleted();
        WriteTimestamp late = issueTimestamp(CLIENT);
        ranges.write(setNote(0, issueTimestamp(CLIENT), "later"));

        assertThat(runBatch(setDepot(0, late, "late"), setDepot(1, late, "late")))
                .isEqualTo(Answer.SUCCESS);
        assertThat(readDepot(1)).isEqualTo("late");
    }

    @Test
    void lateBatchIsRefusedAfterABatchThatStartedBeforeItsIssueAndFollowedItsOvertake() {
        WriteTimestamp other = issueTimestamp(OTHER_CLIENT);
        ranges.startTransaction(setDepot(1, other, "other"), setNote(0, other, "other"));
        ranges.deliverAll(message -> message.range() == 1);
        ranges.advanceTime(5_000);
        WriteTimestamp late = issueTimestamp(CLIENT);
        ranges.write(setNote(0, issueTimestamp(CLIENT), "later"));
        ranges.deliverAll();
        assertThat(ranges.readValue(0, STOP, NOTE)).isEqualTo("other");

        assertThat(runBatch(setDepot(0, late, "late"), setDepot(1, late, "late")))
                .isEqualTo(Answer.INVALID);
    }

    /** The 200 keys cover all bits of an element mask. The client has deleted the row before, which changes all its elements. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateBatchSucceedsAfterConditionalBatchesOfItsClientOnOtherElements(boolean deletesRowFirst) {
        ranges.addMapColumn();
        if (deletesRowFirst) {
            ranges.write(createWrite(
                    0, issueTimestamp(CLIENT), new RowOperation.DeleteRow(List.of(Values.encodeInt(STOP)))));
        }
        WriteTimestamp late = issueTimestamp(CLIENT);
        for (int key = TAGS + 1; key <= TAGS + 200; key++) {
            runConditionalBatch(TestWrites.createTagUpdate(STOP, key, "conditional"));
        }

        assertThat(runEditBatch(late, TestWrites.createTagUpdate(STOP, TAGS, "late")))
                .isEqualTo(Answer.SUCCESS);
        assertThat(List.of(ranges.readValue(0, STOP, TAGS), ranges.readValue(0, STOP, TAGS + 1)))
                .containsExactly("late", "conditional");
    }

    @Test
    void lateBatchIsRefusedAfterAnotherClientHasSetItsElement() {
        ranges.addMapColumn();
        WriteTimestamp late = issueTimestamp(CLIENT);
        ranges.write(setNote(0, issueTimestamp(CLIENT), "later"));
        runEditBatch(issueTimestamp(OTHER_CLIENT), TestWrites.createTagUpdate(STOP, TAGS, "other"));

        assertThat(runEditBatch(late, TestWrites.createTagUpdate(STOP, TAGS, "late")))
                .isEqualTo(Answer.INVALID);
    }

    @Test
    @ExpectedFailure(message = "[answer to the late batch]")
    void lateBatchSucceedsAfterAConditionalBatchOfItsClientOnTheSameList() {
        ranges.addListColumn();
        WriteTimestamp late = issueTimestamp(CLIENT);
        runConditionalBatch(TestWrites.createAppend(STOP, "b"));

        assertThat(runEditBatch(late, TestWrites.createAppend(STOP, "a")))
                .as("answer to the late batch")
                .isEqualTo(Answer.SUCCESS);
        assertThat(ranges.readValue(0, STOP, ScriptedRanges.WAYPOINTS)).isEqualTo("ab");
    }

    @Test
    @ExpectedFailure(message = "[answer to the late batch]")
    void lateBatchSucceedsAfterAConditionalBatchOfItsClientOnASharedColumn() {
        ranges.addMapColumn();
        WriteTimestamp late = issueTimestamp(CLIENT);
        runConditionalBatch(
                update(STOP, NOTE, "conditional"), TestWrites.createTagUpdate(STOP, TAGS + 1, "conditional"));

        assertThat(runEditBatch(late, update(STOP, NOTE, "late"), TestWrites.createTagUpdate(STOP, TAGS, "late")))
                .as("answer to the late batch")
                .isEqualTo(Answer.SUCCESS);
        assertThat(List.of(ranges.readValue(0, STOP, NOTE), ranges.readValue(0, STOP, TAGS)))
                .containsExactly("conditional", "late");
    }

    @Test
    void lateBatchSucceedsAfterAnotherClientHasSetAnotherElement() {
        ranges.addMapColumn();

        assertThat(runLateBatchAfterOtherElement(false, TestWrites.createTagUpdate(STOP, TAGS, "late")))
                .isEqualTo(Answer.SUCCESS);
    }

    @Test
    @ExpectedFailure(message = "[answer to the late batch]")
    void lateBatchSucceedsAfterAnotherClientHasSetItsKeyInAnotherRow() {
        ranges.addMapColumn();

        assertThat(runLateBatchAfterOtherElement(
                        false,
                        TestWrites.createTagUpdate(STOP, TAGS, "late"),
                        TestWrites.createTagUpdate(STOP + 1, TAGS + 1, "late")))
                .as("answer to the late batch")
                .isEqualTo(Answer.SUCCESS);
    }

    @Test
    @ExpectedFailure(message = "[answer to the late batch]")
    void lateBatchSucceedsAfterAnotherClientHasSetAnotherElementUsingATimestamp() {
        ranges.addMapColumn();

        assertThat(runLateBatchAfterOtherElement(true, TestWrites.createTagUpdate(STOP, TAGS, "late")))
                .as("answer to the late batch")
                .isEqualTo(Answer.SUCCESS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1.5", "1.50"})
    void lateConditionalWriteIsRefusedAfterItsClientHasSetAnEqualKey(String laterKey) {
        CollectionType type = CollectionType.ofMap(ScalarType.DECIMAL, ScalarType.TEXT);
        ranges.addColumn(new Column(TAGS, "rates", type, ColumnKind.REGULAR, false));
        WriteTimestamp late = issueTimestamp(CLIENT);
        ranges.write(createCollectionWrite(issueTimestamp(CLIENT), createRateUpdate(laterKey, "later")));

        var result = ranges.write(requireDepot(createCollectionWrite(late, createRateUpdate("1.5", "late")), null));

        assertThat(getAnswer(result)).isEqualTo(Answer.INVALID);
    }

    @Test
    void lateWriteIsRefusedAfterAWriteWithUsingTimestamp() {
        WriteTimestamp late = issueTimestamp(CLIENT);
        ranges.write(setNote(0, issueTimestamp(CLIENT), "later"));
        ranges.write(setDepot(0, WriteTimestamp.ofExplicit(ranges.getNowMicros()), "explicit"));

        assertThat(getAnswer(ranges.write(setDepot(0, late, "late")))).isEqualTo(Answer.INVALID);
        assertThat(readDepot(0)).isEqualTo("explicit");
    }

    @Test
    void lateWriteIsRefusedIfItsClientsEarlierWriteHasReplacedHalfOfAnotherClients() {
        WriteTimestamp first = issueTimestamp(CLIENT);
        WriteTimestamp second = issueTimestamp(CLIENT);
        ranges.write(createWrite(0, issueTimestamp(CLIENT), update(2, DEPOT, "third")));
        ranges.write(createWrite(
                0, issueTimestamp(OTHER_CLIENT), update(STOP, DEPOT, "other"), update(STOP, NOTE, "other")));
        ranges.write(setDepot(0, first, "first"));

        var result = ranges.write(createWrite(
                0, second, update(STOP, DEPOT, "second"), update(STOP, NOTE, "second"), update(2, DEPOT, "second")));

        assertThat(getAnswer(result)).isEqualTo(Answer.INVALID);
    }

    @Test
    void lateWriteOfSeveralRowsIsRefusedIfABatchMayTakeItBeforeAnotherClientsWrite() {
        WriteTimestamp first = issueTimestamp(CLIENT);
        WriteTimestamp second = issueTimestamp(CLIENT);
        WriteTimestamp third = issueTimestamp(CLIENT);
        ranges.write(setDepot(2, issueTimestamp(CLIENT), "fourth"));
        ranges.write(createWrite(0, issueTimestamp(OTHER_CLIENT), update(2, DEPOT, "other")));
        runBatch(setDepot(0, second, "second"), setDepot(1, second, "second"));
        assertThat(runBatch(setDepot(1, third, "third"), setNote(2, third, "third")))
                .isEqualTo(Answer.SUCCESS);

        var result = ranges.write(createWrite(0, first, update(STOP, NOTE, "first"), update(2, DEPOT, "first")));

        assertThat(getAnswer(result)).isEqualTo(Answer.INVALID);
    }

    @Test
    void lateWriteIsRefusedAfterAnotherClientsWriteOfUnknownPosition() {
        WriteTimestamp delayed = WriteTimestamp.ofDriver(ranges.getNowMicros(), OTHER_CLIENT);
        ranges.write(setDepot(0, delayed, "earlier"));
        ranges.evictRecentWrites(0);
        WriteTimestamp late = issueTimestamp(CLIENT);
        ranges.write(setNote(0, issueTimestamp(CLIENT), "later"));
        ranges.write(setDepot(0, delayed, "earlier"));

        assertThat(getAnswer(ranges.write(setDepot(0, late, "late")))).isEqualTo(Answer.INVALID);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateBatchIsRefusedIfAnotherClientHasWrittenItsOtherPartition(boolean isEvicted) {
        WriteTimestamp late = issueTimestamp(CLIENT);
        ranges.write(setDepot(0, issueTimestamp(CLIENT), "later"));
        ranges.write(setDepot(1, issueTimestamp(OTHER_CLIENT), "other"));
        if (isEvicted) {
            ranges.evictRecentWrites(0);
            ranges.evictRecentWrites(1);
        }

        assertThat(runBatch(setDepot(0, late, "late"), setDepot(1, late, "late")))
                .isEqualTo(isEvicted ? Answer.TIMEOUT : Answer.INVALID);
        assertThat(List.of(readDepot(0), readDepot(1))).containsExactly("later", "other");
    }

    @Test
    void lateWriteIsRefusedAfterAConditionHasFailedWithoutIt() {
        WriteTimestamp late = issueTimestamp(CLIENT);
        ranges.write(setNote(0, issueTimestamp(CLIENT), "later"));
        ranges.write(requireDepot(setDepot(0, "conditional"), "late"));

        assertThat(getAnswer(ranges.write(setDepot(0, late, "late")))).isEqualTo(Answer.INVALID);
    }

    @Test
    void lateBatchIsRefusedAfterAnEvictedConditionHasFailedWithoutIt() {
        WriteTimestamp late = issueTimestamp(CLIENT);
        ranges.write(setDepot(0, issueTimestamp(CLIENT), "later"));
        ranges.write(requireDepot(setDepot(1, "conditional"), "late"));
        ranges.evictRecentWrites(1);

        assertThat(runBatch(setDepot(0, late, "late"), setDepot(1, late, "late")))
                .isEqualTo(Answer.INVALID);
    }

    /** Without a declaration, only a stamp in the batch's cells shows an evicted overtake. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void evictedOvertakeMakesABatchLate(boolean isDeclared) {
        WriteTimestamp late =
                isDeclared ? issueTimestamp(CLIENT) : WriteTimestamp.ofDriver(ranges.getNowMicros(), CLIENT);
        ranges.write(createWrite(0, issueTimestamp(CLIENT), update(STOP, isDeclared ? NOTE : DEPOT, "later")));
        ranges.evictRecentWrites(0);
        ranges.write(setDepot(1, issueTimestamp(OTHER_CLIENT), "other"));

        assertThat(runBatch(setDepot(0, late, "late"), setDepot(1, late, "late")))
                .isEqualTo(isDeclared ? Answer.TIMEOUT : Answer.INVALID);
    }

    @Test
    void lateBatchOmitsAPartThatItsClientHasOverwritten() {
        WriteTimestamp late = issueTimestamp(CLIENT);
        ranges.write(setDepot(0, issueTimestamp(CLIENT), "later"));
        ranges.write(setDepot(0, issueTimestamp(OTHER_CLIENT), "other"));

        assertThat(runBatch(setDepot(0, late, "late"), setDepot(1, late, "late")))
                .isEqualTo(Answer.SUCCESS);
        assertThat(List.of(readDepot(0), readDepot(1))).containsExactly("other", "late");
    }

    @Test
    void lateBatchIgnoresAnEvictedConditionOfAnotherPartition() {
        WriteTimestamp late = issueTimestamp(CLIENT);
        ranges.write(setDepot(0, issueTimestamp(CLIENT), "later"));
        PartitionWrite unrelated = requireDepot(setDepot(1, "unrelated"), null);
        ranges.write(new PartitionWrite(
                        unrelated.tableId(),
                        1,
                        ScriptedRanges.getPartitionKey(1, 2),
                        unrelated.operations(),
                        WriteTimestamp.NONE,
                        false)
                .withConditions(unrelated.conditions()));
        ranges.evictRecentWrites(1);

        assertThat(runBatch(setDepot(0, late, "late"), setDepot(1, late, "late")))
                .isEqualTo(Answer.SUCCESS);
        assertThat(List.of(readDepot(0), readDepot(1))).containsExactly("later", "late");
    }

    /** The other client's batch follows the fourth write, and precedes the first batch. No partition has more than two of them. */
    @ParameterizedTest
    @ValueSource(strings = {"applied", "undecided", "evicted"})
    void lateBatchIsRefusedIfItsClientsEarlierBatchesFollowAnotherClient(String firstBatchState) {
        WriteTimestamp first = issueTimestamp(CLIENT);
        WriteTimestamp second = issueTimestamp(CLIENT);
        WriteTimestamp third = issueTimestamp(CLIENT);
        ranges.write(setDepot(3, issueTimestamp(CLIENT), "fourth"));
        WriteTimestamp other = issueTimestamp(OTHER_CLIENT);
        runBatch(setDepot(3, other, "other"), setDepot(0, other, "other"));
        // This batch makes the first one reserve a rank, so that it is not optimistic.
        ranges.startTransaction(
                createWrite(0, WriteTimestamp.NONE, update(2, DEPOT, "unrelated")),
                createWrite(1, WriteTimestamp.NONE, update(2, DEPOT, "unrelated")));
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.startTransaction(setDepot(0, first, "first"), setDepot(1, first, "first"));
        ranges.deliverAll(isOfAttempt(2).and(isRequest(Prepare.class)));
        ranges.deliverAll(isRequest(ReserveRank.class).negate());
        ranges.deliverAll(isRequest(ReserveRank.class).or(_ -> !firstBatchState.equals("undecided")));
        ranges.startTransaction(setDepot(1, second, "second"), setDepot(2, second, "second"));
        ranges.deliverAll(isOfAttempt(3));
        if (firstBatchState.equals("evicted")) {
            ranges.evictRecentWrites(2);
        }

        var result = ranges.startTransaction(setDepot(2, third, "third"), setDepot(3, third, "third"));
        ranges.deliverAll(isOfAttempt(2).negate());
        ranges.deliverAll();

        assertThat(getAnswer(result)).isEqualTo(Answer.INVALID);
        assertThat(List.of(readDepot(0), readDepot(1), readDepot(2), readDepot(3)))
                .containsExactly("first", "second", "second", "other");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void batchesOnAHotRowOrOnEqualRowsDoNotAwaitEachOthersDecisions(boolean hasEqualRows) {
        ranges.write(setDepot(0, issueTimestamp(OTHER_CLIENT), "other"));
        for (int index = 0; index < 10; index++) {
            WriteTimestamp timestamp = issueTimestamp(CLIENT);
            ranges.startTransaction(
                    setDepot(0, timestamp, "hot"),
                    createWrite(1, timestamp, update(hasEqualRows ? STOP : STOP + index, DEPOT, "other")));
        }

        assertThat(countDecisionRounds()).isLessThanOrEqualTo(3);
    }

    @Test
    void overlappingBatchesDoNotAwaitEachOthersDecisionsWithoutAForeignWrite() {
        for (int index = 0; index < 10; index++) {
            WriteTimestamp timestamp = issueTimestamp(CLIENT);
            ranges.startTransaction(
                    setDepot(0, timestamp, "first"),
                    createWrite(1, timestamp, update(STOP, DEPOT, "second"), update(2 + index, DEPOT, "third")));
        }

        assertThat(countDecisionRounds()).isLessThanOrEqualTo(2);
    }

    @Test
    void lateBatchIgnoresAnotherClientsWriteToOtherCells() {
        WriteTimestamp late = issueTimestamp(CLIENT);
        ranges.write(setDepot(0, issueTimestamp(CLIENT), "later"));
        ranges.write(setNote(1, issueTimestamp(OTHER_CLIENT), "other"));

        assertThat(runBatch(setDepot(0, late, "late"), setDepot(1, late, "late")))
                .isEqualTo(Answer.SUCCESS);
    }

    /** The other client's batches contend with each other, in rows that the client does not use. */
    @ParameterizedTest
    @ValueSource(strings = {"unrelated batches", "unrelated conditional batches", "acknowledged write"})
    void overlappingBatchesDoNotAwaitEachOthersDecisionsBesideAForeignWriteThatTheyDoNotRace(String foreignWrites) {
        if (foreignWrites.equals("acknowledged write")) {
            ranges.write(setDepot(0, issueTimestamp(OTHER_CLIENT), "other"));
            ranges.advanceTime(100_000);
        }
        for (int index = 0; index < 10; index++) {
            WriteTimestamp timestamp = issueTimestamp(CLIENT);
            ranges.startTransaction(
                    setDepot(0, timestamp, "first"),
                    createWrite(1, timestamp, update(STOP, DEPOT, "second"), update(2 + index, DEPOT, "third")));
        }
        List<ScriptedRanges.Message> prepares = List.copyOf(ranges.messages);
        for (int index = 0; index < 2 && foreignWrites.startsWith("unrelated"); index++) {
            WriteTimestamp timestamp = issueTimestamp(OTHER_CLIENT + index);
            PartitionWrite part = setDepot(2, timestamp, "other");
            ranges.startTransaction(
                    foreignWrites.contains("conditional") ? requireDepot(part, null) : part,
                    setDepot(3, timestamp, "other"));
        }
        ranges.deliverAll(message -> !prepares.contains(message));

        assertThat(countDecisionRounds()).isLessThanOrEqualTo(2);
    }

    /** The client's clock is a second ahead, and only its later write reaches a node without delay. */
    @ParameterizedTest
    @CsvSource({"false, true, SUCCESS", "false, false, INVALID", "true, true, INVALID"})
    void lateBatchReplacesAForeignWriteOnlyIfAllNodesStateThatItPrecededTheLaterWrite(
            boolean followsLaterWrite, boolean answersSurveys, Answer expectedAnswer) {
        ranges.answersSurveys = answersSurveys;
        ranges.write(setDepot(1, issueTimestamp(OTHER_CLIENT), "other"));
        ranges.advanceTime(50_000);
        WriteTimestamp late = createTimestamp(CLIENT, ranges.getNowMicros() + 1_000_000);
        ranges.write(setDepot(0, createTimestamp(CLIENT, late.micros() + 1), "later"));
        if (followsLaterWrite) {
            ranges.write(setDepot(1, issueTimestamp(OTHER_CLIENT), "other"));
        }
        ranges.advanceTime(50_000);

        assertThat(runBatch(setDepot(0, late, "late"), setDepot(1, late, "late")))
                .isEqualTo(expectedAnswer);
        assertThat(readDepot(1)).isEqualTo(expectedAnswer == Answer.SUCCESS ? "late" : "other");
    }

    @ParameterizedTest
    @CsvSource({"true, SUCCESS, late", "false, INVALID, other"})
    void lateWriteBeforeABatchReplacesAnAcknowledgedWriteIfAllNodesAnswer(
            boolean answersSurveys, Answer expectedAnswer, String expectedDepot) {
        ranges.answersSurveys = answersSurveys;
        ranges.write(setDepot(0, issueTimestamp(OTHER_CLIENT), "other"));
        ranges.advanceTime(50_000);
        WriteTimestamp late = issueTimestamp(CLIENT);
        WriteTimestamp later = issueTimestamp(CLIENT);
        runBatch(setNote(0, later, "later"), setNote(1, later, "later"));

        assertThat(getAnswer(ranges.write(setDepot(0, late, "late")))).isEqualTo(expectedAnswer);
        assertThat(readDepot(0)).isEqualTo(expectedDepot);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateConditionalWriteSucceedsWithoutEffectBeforeALaterWriteThatCoversIt(boolean isLaterConditional) {
        ranges.write(setDepot(0, "old"));
        PartitionWrite late = requireRow(setDepot(0, issueTimestamp(CLIENT), "late"));
        PartitionWrite later = setDepot(0, issueTimestamp(CLIENT), "later");
        ranges.write(isLaterConditional ? requireRow(later) : later);

        assertThat(ranges.write(late)).isCompletedWithValue(null);
        assertThat(getAnswer(ranges.write(late))).as("answer to a duplicate").isEqualTo(Answer.TIMEOUT);
        assertThat(readDepot(0)).isEqualTo("later");
    }

    @ParameterizedTest
    @ValueSource(strings = {"creates the row", "sets one of its cells", "sets its tested cell"})
    void lateConditionalWriteIsRefusedIfItCannotPrecedeALaterConditionalOne(String laterEffect) {
        if (!laterEffect.equals("creates the row")) {
            ranges.write(setDepot(0, "old"));
        }
        WriteTimestamp timestamp = issueTimestamp(CLIENT);
        PartitionWrite late = switch (laterEffect) {
            case "creates the row" -> requireRow(setDepot(0, timestamp, "late"));
            case "sets one of its cells" ->
                requireRow(createWrite(0, timestamp, update(STOP, DEPOT, "late"), update(STOP, NOTE, "late")));
            default -> requireDepot(setDepot(0, timestamp, "late"), "later");
        };
        PartitionWrite later = setDepot(0, issueTimestamp(CLIENT), "later");
        ranges.write(laterEffect.equals("creates the row") ? requireNoNote(later) : requireRow(later));

        assertThat(getAnswer(ranges.write(late))).isEqualTo(Answer.INVALID);
        assertThat(readDepot(0)).isEqualTo("later");
    }

    /** The coordinator runs an aborted batch again, which then meets the record of its own failed condition. */
    @Test
    @ExpectedFailure(message = "[answer to the only attempt]")
    void onlyAttemptOfABatchIsAnsweredIfItIsAbortedAfterItsConditionHasFailed() {
        WriteTimestamp timestamp = issueTimestamp(CLIENT);
        var result = ranges.startTransaction(requireRow(setDepot(0, timestamp, "new")), setDepot(1, timestamp, "new"));
        ranges.deliverAll(isRequest(Reject.class).negate());
        Reject rejection = (Reject) ranges.findMessage(isRequest(Reject.class)).request();
        ranges.sendRequest(0, new Resolve(rejection.transactionId()), 0);
        ranges.deliverAll(isRequest(Resolve.class));
        ranges.deliverAll();

        assertThat(getAnswer(result)).as("answer to the only attempt").isEqualTo(Answer.SUCCESS);
    }

    @Test
    void conditionalWritesThatOnlyTestAValueMayPassEachOther() {
        ranges.write(setDepot(0, "old"));
        PartitionWrite late = requireDepot(setDepot(0, issueTimestamp(CLIENT), "old"), "old");
        ranges.write(requireDepot(setDepot(0, issueTimestamp(CLIENT), "old"), "old"));

        assertThat(ranges.write(late)).isCompletedWithValue(null);
    }

    /** The last write overwrites the part that has caused the refusal. */
    @ParameterizedTest
    @CsvSource({"0, false, TIMEOUT", "0, true, TIMEOUT", "20, false, CHALLENGE", "20, true, SUCCESS"})
    void speculativeExecutionOfARefusedBatchIsAppliedOnlyIfItsClientAwaitsItMuchLater(
            int delaySeconds, boolean isAwaited, Answer expectedAnswer) {
        WriteTimestamp late = issueSpeculativeTimestamp();
        ranges.write(setNote(0, issueSpeculativeTimestamp(), "later"));
        ranges.write(setDepot(0, issueTimestamp(OTHER_CLIENT), "other"));
        assertThat(runBatch(setDepot(1, late, "late"), setDepot(0, late, "late")))
                .isEqualTo(Answer.INVALID);
        ranges.write(setDepot(0, issueSpeculativeTimestamp(), "last"));
        ranges.advanceTime(delaySeconds * 1_000_000L);
        WriteTimestamp second =
                isAwaited ? late.withAttempt(late.attempt().withConfirmation(Attempt.Confirmation.AWAITED)) : late;

        assertThat(runBatch(setDepot(1, second, "late"), setDepot(0, second, "late")))
                .isEqualTo(expectedAnswer);
        assertThat(readDepot(1)).isEqualTo(expectedAnswer == Answer.SUCCESS ? "late" : null);
    }

    /** Only the coordinator of the second execution can tell its delay from a step of the client's clock. */
    @Test
    void speculativeExecutionOfARefusedWriteIsNotApplied() {
        WriteTimestamp late = issueSpeculativeTimestamp();
        ranges.write(setNote(0, issueSpeculativeTimestamp(), "later"));
        PartitionWrite write = createWrite(0, late, update(STOP, DEPOT, "late"), update(STOP, NOTE, "late"));
        assertThat(getAnswer(ranges.write(write.withTimestamp(late.withIssueTime(IssueTime.UNKNOWN)))))
                .isEqualTo(Answer.INVALID);

        assertThat(getAnswer(ranges.write(write))).isEqualTo(Answer.TIMEOUT);
        assertThat(readDepot(0)).isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "false, false, SUCCESS, late",
        "true, false, SUCCESS, late",
        "false, true, SUCCESS, other",
        "true, true, INVALID, other"
    })
    void rangeDeleteOvertakesOnlyTheWritesOfItsRows(
            boolean isBatch, boolean includesRow, Answer expectedAnswer, String expectedDepot) {
        WriteTimestamp late = issueTimestamp(CLIENT);
        KeyRange keys = new KeyRange(
                ScriptedRanges.getRowKey(0, includesRow ? STOP : STOP + 1), ScriptedRanges.getRowKey(0, STOP + 5));
        ranges.write(createWrite(0, issueTimestamp(CLIENT), new RowOperation.DeleteRange(keys)));
        ranges.write(setDepot(0, issueTimestamp(OTHER_CLIENT), "other"));
        PartitionWrite write = createWrite(0, late, update(STOP, DEPOT, "late"), update(STOP, NOTE, "late"));

        Answer answer = isBatch ? runBatch(write, setDepot(1, late, "late")) : getAnswer(ranges.write(write));

        assertThat(answer).isEqualTo(expectedAnswer);
        assertThat(readDepot(0)).isEqualTo(expectedDepot);
        assertThat(ranges.readValue(0, STOP, NOTE)).isEqualTo(includesRow ? null : "late");
    }

    /** The other client's batch reaches the first one's partition after that has voted, and reserves the lower rank. */
    @Test
    void lateBatchIsRefusedIfAnotherClientHasPassedItsClientsEarlierBatch() {
        WriteTimestamp first = issueTimestamp(CLIENT);
        WriteTimestamp second = issueTimestamp(CLIENT);
        WriteTimestamp third = issueTimestamp(CLIENT);
        ranges.write(setDepot(3, issueTimestamp(CLIENT), "fourth"));
        ranges.startTransaction(
                createWrite(0, WriteTimestamp.NONE, update(2, DEPOT, "unrelated")),
                createWrite(1, WriteTimestamp.NONE, update(2, DEPOT, "unrelated")));
        ranges.startTransaction(setDepot(0, first, "first"), setDepot(1, first, "first"));
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.deliverAll(isRequest(ReserveRank.class).negate());
        WriteTimestamp other = issueTimestamp(OTHER_CLIENT);
        ranges.startTransaction(setDepot(3, other, "other"), setDepot(0, other, "other"));
        ranges.deliverAll(isOfAttempt(2));
        ranges.deliverAll(isRequest(Decide.class).negate());
        ranges.startTransaction(setDepot(1, second, "second"), setDepot(2, second, "second"));
        ranges.deliverAll(isOfAttempt(3));

        var result = ranges.startTransaction(setDepot(2, third, "third"), setDepot(3, third, "third"));
        ranges.deliverAll(isOfAttempt(1).negate());
        ranges.deliverAll();

        assertThat(getAnswer(result)).isEqualTo(Answer.INVALID);
        assertThat(List.of(readDepot(0), readDepot(1), readDepot(2), readDepot(3)))
                .containsExactly("first", "second", "second", "other");
    }

    /** The later batch has the time of its start, which precedes the estimated issue of the first. */
    @Test
    void batchWithAHiddenDelayAppendsBeforeALaterOneThatWasUndecidedAtItsArrival() {
        ranges.addListColumn();
        long micros = ranges.getNowMicros();
        WriteTimestamp later = WriteTimestamp.ofDriver(micros + 1, CLIENT);
        ranges.startTransaction(appendWaypoint(0, later, "b"), appendWaypoint(1, later, "b"));
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.advanceTime(50_000);
        WriteTimestamp first = WriteTimestamp.ofDriver(micros, CLIENT)
                .withIssueTime(new IssueTime(ranges.getNowMicros(), IssueTime.MIN_UNCERTAINTY_MICROS));

        var result = ranges.startTransaction(appendWaypoint(0, first, "a"), appendWaypoint(1, first, "a"));
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.deliverAll();

        assertThat(getAnswer(result)).isEqualTo(Answer.SUCCESS);
        assertThat(ranges.readValue(0, STOP, ScriptedRanges.WAYPOINTS)).isEqualTo("ab");
    }

    private static PartitionWrite appendWaypoint(int range, WriteTimestamp timestamp, String element) {
        return new PartitionWrite(
                TestRange.TABLE_ID,
                2,
                ScriptedRanges.getPartitionKey(range),
                List.of(TestWrites.createAppend(STOP, element)),
                timestamp,
                false);
    }

    private static PartitionWrite requireRow(PartitionWrite write) {
        return write.withConditions(
                new Conditions(List.of(new Condition.RowExists(List.of(Values.encodeInt(STOP)), true)), List.of()));
    }

    private static PartitionWrite requireNoNote(PartitionWrite write) {
        return write.withConditions(new Conditions(
                List.of(new Condition.ColumnMatches(
                        List.of(Values.encodeInt(STOP)), NOTE, null, Operator.EQUAL, Collections.singletonList(null))),
                List.of()));
    }

    private WriteTimestamp issueSpeculativeTimestamp() {
        ranges.advanceTime(10);
        long micros = ranges.getNowMicros();
        return WriteTimestamp.ofDriver(micros, CLIENT)
                .withAttempt(new Attempt(
                        CLIENT, micros, Attempt.Declaration.NONE, false, Attempt.Confirmation.NONE, null, 0, true, 0));
    }

    private int countDecisionRounds() {
        int roundCount = 0;
        for (ranges.deliverAll(isRequest(Decide.class).negate()); !ranges.messages.isEmpty(); roundCount++) {
            List.copyOf(ranges.messages).forEach(ranges::deliverMessage);
            ranges.deliverAll(isRequest(Decide.class).negate());
        }

        return roundCount;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void duplicateSucceedsAfterAConditionHasChangedItsCells(boolean isBatch) {
        WriteTimestamp timestamp = issueTimestamp(CLIENT);
        Supplier<Answer> attempt = () -> isBatch
                ? runBatch(setDepot(0, timestamp, "first"), setDepot(1, timestamp, "first"))
                : getAnswer(ranges.write(setDepot(0, timestamp, "first")));
        assertThat(attempt.get()).isEqualTo(Answer.SUCCESS);
        ranges.write(requireDepot(setDepot(0, "conditional"), "first"));

        assertThat(attempt.get()).isEqualTo(Answer.SUCCESS);
        assertThat(readDepot(0)).isEqualTo("conditional");
    }

    @Test
    void undeclaredDuplicateOfAConditionalWriteIsChallenged() {
        long micros = ranges.getNowMicros();
        WriteTimestamp timestamp = WriteTimestamp.ofDriver(micros, CLIENT)
                .withAttempt(new Attempt(CLIENT, micros, Attempt.Declaration.NONE, false, Attempt.Confirmation.NONE));
        PartitionWrite conditional = requireDepot(setDepot(0, timestamp, "conditional"), "other");
        ranges.write(conditional);
        ranges.write(setDepot(0, issueTimestamp(OTHER_CLIENT), "other"));

        assertThat(getAnswer(ranges.write(conditional))).isEqualTo(Answer.CHALLENGE);
    }

    @Test
    void refusalAbortsAnAttemptThatHasAllItsVotes() {
        WriteTimestamp timestamp = issueTimestamp(CLIENT);
        var result = ranges.startTransaction(setDepot(0, timestamp, "first"), setDepot(1, timestamp, "first"));
        ranges.deliverAll(isRequest(Prepare.class));

        var refusal = ranges.sendRequest(0, new Refuse(new TransactionId(2, 9, 0, 0), createWrite(0, timestamp)), 0);
        ranges.deliverAll(isRequest(Refuse.class));
        ranges.deliverAll();

        assertThat(List.of(getAnswer(refusal), getAnswer(result))).containsExactly(Answer.SUCCESS, Answer.TIMEOUT);
        assertThat(readDepot(1)).isNull();
    }

    @Test
    void duplicateOfAnUndecidedBatchHasNoEffect() {
        WriteTimestamp timestamp = issueTimestamp(CLIENT);
        List<CompletableFuture<?>> results = new ArrayList<>();
        for (int attempt = 0; attempt < 2; attempt++) {
            results.add(ranges.startTransaction(setDepot(0, timestamp, "first"), setDepot(1, timestamp, "first")));
        }
        ranges.deliverAll(isRequest(Prepare.class));
        WriteTimestamp other = issueTimestamp(OTHER_CLIENT);
        ranges.deliverAll(isOfAttempt(0));
        ranges.startTransaction(setDepot(0, other, "other"), setDepot(1, other, "other"));
        ranges.deliverAll(isOfAttempt(2));
        ranges.deliverAll();

        assertThat(results).map(LateWriteTest::getAnswer).containsOnly(Answer.SUCCESS);
        assertThat(List.of(readDepot(0), readDepot(1))).containsOnly("other");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void duplicateOfAFailedConditionalWriteIsNotEvaluatedAgain(boolean isEvicted) {
        PartitionWrite conditional = requireDepot(setDepot(0, issueTimestamp(CLIENT), "conditional"), "other");
        assertThat(ranges.write(conditional).join()).isNotNull();
        ranges.write(setDepot(0, issueTimestamp(OTHER_CLIENT), "other"));
        if (isEvicted) {
            ranges.evictRecentWrites(0);
        }

        assertThat(getAnswer(ranges.write(conditional))).isEqualTo(isEvicted ? Answer.CHALLENGE : Answer.TIMEOUT);
        assertThat(readDepot(0)).isEqualTo("other");
    }

    /** The last write overwrites the part that has caused the refusal. */
    @Test
    void duplicateOfARefusedBatchIsNotApplied() {
        WriteTimestamp late = issueTimestamp(CLIENT);
        ranges.write(setNote(0, issueTimestamp(CLIENT), "later"));
        ranges.write(setDepot(0, issueTimestamp(OTHER_CLIENT), "other"));
        assertThat(runBatch(setDepot(1, late, "late"), setDepot(0, late, "late")))
                .isEqualTo(Answer.INVALID);
        ranges.write(setDepot(0, issueTimestamp(CLIENT), "last"));

        assertThat(runBatch(setDepot(1, late, "late"), setDepot(0, late, "late")))
                .isEqualTo(Answer.TIMEOUT);
        assertThat(readDepot(1)).isNull();
    }

    @Test
    void duplicateOfARefusedWriteIsNotApplied() {
        PartitionWrite write = setDepot(0, issueTimestamp(CLIENT), "refused");
        ranges.write(setNote(0, issueTimestamp(CLIENT), "later"));
        ranges.write(setDepot(0, WriteTimestamp.ofExplicit(1), "explicit"));
        assertThat(getAnswer(ranges.write(write))).isEqualTo(Answer.INVALID);

        assertThat(getAnswer(ranges.write(write))).isEqualTo(Answer.TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"retained", "evicted", "prepared"})
    void writeOfAnOrderedSessionDoesNotFollowItsSuccessorWhateverTheirTimestamps(String successorState) {
        WriteTimestamp first = issueOrderedTimestamp(WriteTimestamp.ofExplicit(2));
        WriteTimestamp second = issueOrderedTimestamp(WriteTimestamp.ofExplicit(1));
        ranges.startTransaction(createWrite(0, second, update(2, DEPOT, "second")), setDepot(2, second, "second"));
        ranges.deliverAll(isInRange(0).or(_ -> !successorState.equals("prepared")));
        if (successorState.equals("evicted")) {
            ranges.evictRecentWrites(0);
        }

        assertThat(runBatch(setDepot(1, first, "first"), setDepot(0, first, "first")))
                .isEqualTo(successorState.equals("evicted") ? Answer.CHALLENGE : Answer.TIMEOUT);
        assertThat(readDepot(1)).isNull();
    }

    @Test
    void batchOfAnOrderedSessionDoesNotFollowASuccessorThatOverwritesOnePart() {
        WriteTimestamp first = issueOrderedTimestamp(issueTimestamp(CLIENT));
        ranges.write(setDepot(0, issueOrderedTimestamp(issueTimestamp(CLIENT)), "second"));

        assertThat(runBatch(setDepot(0, first, "first"), setDepot(1, first, "first")))
                .isEqualTo(Answer.TIMEOUT);
        assertThat(readDepot(1)).isNull();
    }

    @Test
    void confirmedWriteOfAnOrderedSessionDoesNotFollowAnEvictedSuccessor() {
        WriteTimestamp first = issueTimestamp(CLIENT);
        Attempt confirmed = new Attempt(
                CLIENT,
                first.micros(),
                Attempt.Declaration.SEQUENTIAL,
                false,
                Attempt.Confirmation.AWAITED,
                new SessionSequence(CLIENT, first.micros()));
        ranges.write(setNote(0, issueOrderedTimestamp(issueTimestamp(CLIENT)), "second"));
        ranges.evictRecentWrites(0);

        assertThat(getAnswer(ranges.write(setDepot(0, first.withAttempt(confirmed), "first"))))
                .isEqualTo(Answer.TIMEOUT);
    }

    @Test
    void batchOfAnOrderedSessionIsNotRaisedAboveItsSuccessor() {
        WriteTimestamp other = issueTimestamp(OTHER_CLIENT);
        ranges.startTransaction(setDepot(1, other, "other"), setDepot(3, other, "other"));
        WriteTimestamp first = issueOrderedTimestamp(WriteTimestamp.ofExplicit(1));
        var result = ranges.startTransaction(setDepot(0, first, "first"), setNote(1, first, "first"));
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.confirmOptimisticParts();
        WriteTimestamp second = issueOrderedTimestamp(WriteTimestamp.ofExplicit(2));
        ranges.startTransaction(setNote(0, second, "second"), setDepot(2, second, "second"));
        ranges.deliverAll(isOfAttempt(2));
        ranges.deliverAll();

        assertThat(getAnswer(result)).isEqualTo(Answer.TIMEOUT);
    }

    @Test
    void successorInAnOrderedSessionDoesNotPassAStalledBatchInOtherRows() {
        WriteTimestamp first = issueOrderedTimestamp(WriteTimestamp.ofExplicit(1));
        ranges.startTransaction(setDepot(1, first, "first"), setDepot(0, first, "first"));
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.runFor(Duration.ofMillis(1200), _ -> false);

        var result = ranges.write(
                createWrite(0, issueOrderedTimestamp(WriteTimestamp.ofExplicit(2)), update(2, DEPOT, "second")));

        assertThat(result).isNotDone();
        ranges.deliverAll();
        assertThat(getAnswer(result)).isEqualTo(Answer.SUCCESS);
    }

    private WriteTimestamp issueTimestamp(long client) {
        ranges.advanceTime(10);
        return createTimestamp(client, ranges.getNowMicros());
    }

    private static WriteTimestamp createTimestamp(long client, long micros) {
        return WriteTimestamp.ofDriver(micros, client)
                .withIssueTime(IssueTime.createMonotonic(micros))
                .withAttempt(
                        new Attempt(client, micros, Attempt.Declaration.MONOTONIC, false, Attempt.Confirmation.NONE));
    }

    private WriteTimestamp issueOrderedTimestamp(WriteTimestamp timestamp) {
        ranges.advanceTime(10);
        long micros = ranges.getNowMicros();
        return timestamp.withAttempt(new Attempt(
                CLIENT,
                micros,
                Attempt.Declaration.NONE,
                false,
                Attempt.Confirmation.NONE,
                new SessionSequence(CLIENT, micros)));
    }

    private static PartitionWrite setNote(int range, WriteTimestamp timestamp, String note) {
        return createWrite(range, timestamp, update(STOP, NOTE, note));
    }

    /** Its condition is on a partition that no other write uses. */
    private void runConditionalBatch(RowOperation... edits) {
        WriteTimestamp timestamp = issueTimestamp(CLIENT);
        var result = ranges.startTransaction(
                createCollectionWrite(timestamp, edits).withConditions(new Conditions(List.of(), List.of())),
                requireDepot(setNote(2, timestamp, "conditional"), null));
        ranges.deliverAll();
        assertThat(result).isCompletedWithValue(ConditionalBatchResult.APPLIED);
    }

    /** Before the batch arrives, another client sets the key {@code TAGS + 1} in the row {@code STOP}. */
    private Answer runLateBatchAfterOtherElement(boolean usesExplicitTimestamp, RowOperation... edits) {
        WriteTimestamp late = issueTimestamp(CLIENT);
        ranges.write(setNote(0, issueTimestamp(CLIENT), "later"));
        WriteTimestamp other =
                usesExplicitTimestamp ? WriteTimestamp.ofExplicit(ranges.getNowMicros()) : issueTimestamp(OTHER_CLIENT);
        ranges.write(createCollectionWrite(other, TestWrites.createTagUpdate(STOP, TAGS + 1, "other")));
        return runEditBatch(late, edits);
    }

    private Answer runEditBatch(WriteTimestamp timestamp, RowOperation... edits) {
        return runBatch(createCollectionWrite(timestamp, edits), setDepot(1, timestamp, "batch"));
    }

    private static RowOperation createRateUpdate(String key, String value) {
        ElementUpdate update = new ElementUpdate(
                TAGS, ElementUpdate.Kind.SET, Values.encodeDecimal(new BigDecimal(key)), Values.encodeText(value));
        return new RowOperation.Upsert(List.of(Values.encodeInt(STOP)), false, List.of(), List.of(update), 0);
    }

    private static PartitionWrite createCollectionWrite(WriteTimestamp timestamp, RowOperation... edits) {
        return new PartitionWrite(
                TestRange.TABLE_ID, 2, ScriptedRanges.getPartitionKey(0), List.of(edits), timestamp, false);
    }

    private Answer runBatch(PartitionWrite... parts) {
        var result = ranges.startTransaction(parts);
        ranges.deliverAll();
        return getAnswer(result);
    }

    private String readDepot(int range) {
        return ranges.readValue(range, STOP, DEPOT);
    }

    private static Answer getAnswer(CompletableFuture<?> result) {
        assertThat(result).isDone();
        if (!result.isCompletedExceptionally()) {
            return Answer.SUCCESS;
        }
        RequestException failure = (RequestException) TransactionAttempt.getCause(result.exceptionNow());
        return failure.getCode() == RequestException.Code.UNCONFIRMED_ATTEMPT
                ? Answer.CHALLENGE
                : Answer.valueOf(failure.getKind().name());
    }
}
