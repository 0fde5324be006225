package io.rangeview.table.transaction;

import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.NOTE;
import static io.rangeview.table.apply.TestRange.update;
import static io.rangeview.table.transaction.TestWrites.STOP;
import static io.rangeview.table.transaction.TestWrites.createWrite;
import static io.rangeview.table.transaction.TestWrites.isInRange;
import static io.rangeview.table.transaction.TestWrites.isOfAttempt;
import static io.rangeview.table.transaction.TestWrites.isRequest;
import static io.rangeview.table.transaction.TestWrites.requireDepot;
import static io.rangeview.table.transaction.TestWrites.setDepot;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.Condition;
import io.rangeview.request.ConditionalBatchResult;
import io.rangeview.request.Conditions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.transaction.PartId;
import io.rangeview.request.transaction.TransactionRequest.Abort;
import io.rangeview.request.transaction.TransactionRequest.Commit;
import io.rangeview.request.transaction.TransactionRequest.Confirm;
import io.rangeview.request.transaction.TransactionRequest.Decide;
import io.rangeview.request.transaction.TransactionRequest.Prepare;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Values;
import io.rangeview.table.apply.TestRange;
import io.rangeview.table.command.Command;
import io.rangeview.table.edit.PartitionEditor;
import io.rangeview.table.entry.RangeSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Transactions without failures, and their locks. */
final class TransactionTest {
    private static final int LAST_STOP = PartitionEditor.MAX_DELETED_ROWS_PER_ENTRY + 1;

    private final ScriptedRanges ranges = new ScriptedRanges();

    @Test
    void answersOnlyAfterEveryPartIsApplied() {
        var result = ranges.startTransaction(setDepot(0, "a"), setDepot(1, "a"));
        ranges.deliverAll(isRequest(Commit.class).and(isInRange(1)).negate());
        assertThat(readDepots()).containsExactly("a", null);
        assertThat(result).isNotDone();

        ranges.deliverAll();

        assertThat(result).isCompletedWithValue(ConditionalBatchResult.APPLIED);
        assertThat(readDepots()).containsExactly("a", "a");
        ranges.assertNothingIsUnfinished();
    }

    @Test
    void rowAdmitsALimitedNumberOfPartsWithConditions() {
        for (int count = 0; count < PartitionQueue.MAX_CONDITIONAL_PART_COUNT + 10; count++) {
            ranges.startTransaction(setDepot(0, "a"), requireDepot(setDepot(1, "a"), "a"));
        }
        ranges.deliverAll(isRequest(Prepare.class));
        assertThat(ranges.getIntents(1).getIntents().size()).isEqualTo(PartitionQueue.MAX_CONDITIONAL_PART_COUNT);

        ranges.startTransaction(setDepot(2, "a"), setDepot(1, "without conditions"));
        ranges.deliverAll(isRequest(Prepare.class));

        assertThat(ranges.getIntents(1).getIntents().size()).isEqualTo(PartitionQueue.MAX_CONDITIONAL_PART_COUNT + 1);
    }

    @Test
    void uncontendedTransactionNeedsNoConfirmation() {
        var result = ranges.startTransaction(setDepot(0, "a"), setDepot(1, "a"));
        ranges.deliverAll(isRequest(Confirm.class).negate());
        assertThat(result).isCompleted();
    }

    @Test
    void laterTransactionInAnotherPartitionOfTheRangeRaisesNoRank() {
        ranges.startTransaction(setDepot(0, "a"), setDepot(1, "a"));
        long rank = ranges.getNowMicros();
        ranges.deliverAll();
        PartitionToken partition = PartitionToken.fromWrite(setDepot(1, "a"));

        assertThat(ranges.getIntents(1).getNextRank(partition)).isGreaterThan(rank);
        assertThat(ranges.getIntents(1).getNextRank(new PartitionToken(partition.tableId(), partition.token() + 1)))
                .isLessThan(rank);
    }

    @Test
    void batchOnOtherRowsPassesAStalledPartAndItsWaiters() {
        ranges.startTransaction(setDepot(0, "stalled"), setDepot(1, "stalled"));
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.runFor(Duration.ofSeconds(1), isInRange(0).negate());
        var sameRow = ranges.startTransaction(setDepot(2, "same"), setDepot(1, "same"));
        var otherRow = ranges.startTransaction(
                setDepot(3, "other"), createWrite(1, WriteTimestamp.NONE, update(STOP + 1, DEPOT, "other")));
        ranges.deliverAll(isInRange(0).negate());

        assertThat(otherRow).isCompleted();
        assertThat(sameRow).isNotDone();
        ranges.deliverAll();
        assertThat(readDepots()).containsExactly("stalled", "same");
    }

    @Test
    void readStartsAgainIfABatchPassesALaterPart() {
        ranges.startTransaction(setDepot(0, "first"), setDepot(1, "first"));
        ranges.deliverAll(isRequest(Prepare.class));
        long startIndex = ranges.getMonitor(1).findFirstPart().index();
        KeyRange keys = new KeyRange(ScriptedRanges.getRowKey(1, STOP), ScriptedRanges.getRowKey(1, STOP + 3));
        ranges.startTransaction(
                setDepot(2, "passed"), createWrite(1, WriteTimestamp.NONE, update(STOP + 1, DEPOT, "passed")));
        ranges.deliverAll(isRequest(Prepare.class));
        var passing = ranges.startTransaction(
                setDepot(3, "passing"), createWrite(1, WriteTimestamp.NONE, update(STOP + 2, DEPOT, "passing")));
        PassedParts passedParts = ranges.getIntents(1).getPassedParts();
        assertThat(passedParts.containsPartAfter(startIndex, keys)).isFalse();
        ranges.runFor(Duration.ofMillis(1200), isOfAttempt(2));

        assertThat(passing).isCompleted();
        assertThat(passedParts.containsPartAfter(startIndex, keys)).isTrue();
    }

    @Test
    void writeToAnotherRowPassesOnlyAStalledPartAndRepeatsOnlyOlderReadsOfItsRows() {
        ranges.startTransaction(setDepot(0, "stalled"), setDepot(1, "stalled"));
        ranges.deliverAll(isRequest(Prepare.class));
        long partIndex = ranges.getMonitor(1).findFirstPart().index();
        var write = ranges.write(createWrite(1, WriteTimestamp.NONE, update(STOP + 1, DEPOT, "write")));
        assertThat(write).isNotDone();

        ranges.runFor(Duration.ofMillis(1200), isInRange(0).negate());

        assertThat(write).isCompleted();
        PassedParts passedParts = ranges.getIntents(1).getPassedParts();
        KeyRange lockedKeys = KeyRange.ofPrefix(ScriptedRanges.getRowKey(1, STOP));
        KeyRange otherKeys = KeyRange.ofPrefix(ScriptedRanges.getRowKey(1, STOP + 1));
        assertThat(passedParts.containsPartAfter(partIndex - 1, lockedKeys)).isTrue();
        assertThat(passedParts.containsPartAfter(partIndex, lockedKeys)).isFalse();
        assertThat(passedParts.containsPartAfter(partIndex - 1, otherKeys)).isFalse();
    }

    @Test
    void queueOfAnUnlockedRowDoesNotGrowWhileTheLeadersStepsAreInFlight() {
        ranges.startTransaction(setDepot(0, "a"), setDepot(1, "a"));
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.write(setDepot(1, "queued"));
        ranges.delaysSteps = true;
        ranges.deliverAll();
        IntStream.range(0, 10).forEach(index -> ranges.write(setDepot(1, "d" + index)));

        assertThat(ranges.getIntents(1).getIntents()).hasSize(1);
        assertThat(ranges.getMonitor(1).findFirstPart())
                .as("part that delays a backup")
                .isNull();
        ranges.delaysSteps = false;
        ranges.deliverAll();
        assertThat(readDepots()).containsExactly("a", "d9");
    }

    @Test
    void readOfSeveralRowsShowsNoWriteWithoutTheBatchThatPrecededIt() {
        ranges.startTransaction(setDepot(2, "first"), setDepot(1, "first"));
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.confirmOptimisticParts();
        CompletableFuture<String> read = new CompletableFuture<>();
        KeyRange keys = new KeyRange(ScriptedRanges.getRowKey(1, STOP), ScriptedRanges.getRowKey(1, STOP + 2));
        ranges.getMonitor(1)
                .awaitUnlocked(
                        keys,
                        _ -> read.complete(
                                ranges.readValue(1, STOP, DEPOT) + " " + ranges.readValue(1, STOP + 1, DEPOT)));
        ranges.startTransaction(setDepot(0, "second"), setDepot(1, "second"));
        ranges.deliverAll(isOfAttempt(1));
        assertThat(ranges.readValue(0, STOP, DEPOT)).isEqualTo("second");
        ranges.write(createWrite(1, WriteTimestamp.NONE, update(STOP + 1, DEPOT, "write")));
        ranges.deliverAll();

        assertThat(read).isCompleted();
        assertThat(read.join()).as("rows of the read").isNotEqualTo("first write");
    }

    @Test
    void refusedPartAbortsTheOthers() {
        var result = ranges.startTransaction(setDepot(0, "a"), setDepot(1, "a".repeat(70_000)));
        ranges.deliverAll();

        assertFailure(result, RequestException.Kind.INVALID);
        assertThat(readDepots()).containsOnlyNulls();
        ranges.assertNothingIsUnfinished();
    }

    @Test
    void transactionsWithoutConditionsShareTheirLocks() {
        var results = IntStream.range(0, 50)
                .mapToObj(index -> ranges.startTransaction(setDepot(0, "d" + index), setDepot(1, "d" + index)))
                .toList();
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.confirmOptimisticParts();
        ranges.deliverAll(isRequest(Commit.class).negate());
        assertThat(ranges.getIntents(0).getDecisions()).hasSize(50);

        while (!ranges.messages.isEmpty()) {
            ranges.deliverMessage(ranges.messages.getLast());
        }

        assertThat(results).allMatch(result -> result.join().isApplied());
        assertThat(readDepots()).containsExactly("d49", "d49");
    }

    @Test
    void failedConditionsReturnTheirRowsAndChangeNothing() {
        ranges.write(setDepot(1, "old"));
        var result = ranges.startTransaction(
                requireDepot(setDepot(0, "a"), null), requireDepot(setDepot(1, "a"), "other"), setDepot(2, "a"));
        ranges.deliverAll();

        assertThat(result.join().failuresByPartIndex()).containsOnlyKeys(1);
        assertThat(result.join().failuresByPartIndex().get(1).rows().getFirst())
                .containsExactly(Values.encodeText("old"));
        assertThat(readDepots()).containsExactly(null, "old");
        ranges.assertNothingIsUnfinished();
    }

    @Test
    void conditionsOnAbsentRowsExcludeWriteSkewWithoutADeadlock() {
        var first = ranges.startTransaction(setDepot(0, "a"), requireDepot(createWrite(1, WriteTimestamp.NONE), null));
        var second = ranges.startTransaction(setDepot(1, "b"), requireDepot(createWrite(0, WriteTimestamp.NONE), null));
        ranges.deliverAll(isOfAttempt(0).and(isInRange(0)));
        ranges.deliverAll(isOfAttempt(1).and(isInRange(1)));
        ranges.deliverAll();

        assertThat(List.of(first.join().isApplied(), second.join().isApplied())).containsExactlyInAnyOrder(true, false);
        ranges.assertNothingIsUnfinished();
    }

    @Test
    void writesToALockedRowWaitAndKeepTheirOrder() {
        ranges.startTransaction(setDepot(0, "a"), setDepot(1, "a"));
        ranges.deliverAll(isRequest(Prepare.class));
        List<CompletableFuture<ReadResult>> writes = List.of(
                ranges.write(requireDepot(setDepot(1, "b"), "a")),
                ranges.write(setDepot(1, "c")),
                ranges.write(requireDepot(setDepot(1, "d"), "c")));
        assertThat(writes).noneMatch(CompletableFuture::isDone);

        ranges.deliverAll();

        assertThat(writes).allSatisfy(write -> assertThat(write).isCompletedWithValue(null));
        assertThat(readDepots()).containsExactly("a", "d");
        ranges.assertNothingIsUnfinished();
    }

    @Test
    void queuedWriteDoesNotChangeARowThatALaterTransactionHasTested() {
        ranges.startTransaction(setDepot(2, "x"), createWrite(0, WriteTimestamp.NONE, update(STOP + 1, DEPOT, "x")));
        ranges.deliverAll(isRequest(Prepare.class).and(isInRange(0)));
        ranges.confirmOptimisticParts();
        var write = ranges.write(
                createWrite(0, WriteTimestamp.NONE, update(STOP, DEPOT, "write"), update(STOP + 1, DEPOT, "write")));
        var conditional = ranges.startTransaction(setDepot(1, "a"), requireDepot(setDepot(0, "a"), null));
        ranges.deliverAll(isOfAttempt(1).and(isRequest(Decide.class).negate()));
        ranges.messages.removeIf(isOfAttempt(0));
        ranges.sendRequest(0, new Abort(findFirstPart(0)), 0);
        ranges.deliverAll(isOfAttempt(0));
        assertThat(write).isNotDone();

        ranges.deliverAll();

        assertThat(conditional.join().isApplied()).isTrue();
        assertThat(readDepots()).containsExactly("write", "a");
    }

    @Test
    void failedConditionThatSeesABatchAlsoSeesTheWriteQueuedBeforeIt() {
        queueWriteBeforeBatch();
        var conditional = ranges.startTransaction(
                requireDepot(setDepot(1, "a"), "other"), requireDepot(setDepot(0, "a"), "other"));
        ranges.deliverAll(isOfAttempt(2));
        ranges.deliverAll();

        assertThat(ranges.readValue(0, STOP + 1, DEPOT)).isEqualTo("batch");
        assertThat(conditional.join().failuresByPartIndex().values())
                .map(failure -> failure.rows().getFirst().getFirst())
                .containsExactly(Values.encodeText("batch"), Values.encodeText("write"));
    }

    @Test
    void batchDoesNotPassAStalledPartAndTheWriteQueuedBeforeIt() {
        queueWriteBeforeBatch();
        ranges.startTransaction(setDepot(1, "last"), setDepot(0, "last"));
        ranges.runFor(Duration.ofMillis(1200), isOfAttempt(2));
        ranges.deliverAll(isOfAttempt(0));
        ranges.deliverAll();

        assertThat(ranges.readValue(0, STOP + 1, DEPOT)).isEqualTo("batch");
        assertThat(readDepots()).containsExactly("last", "last");
    }

    /** Range 0 gets an undecided part, a write that waits for it, and a part of a batch that is applied in range 1. */
    private void queueWriteBeforeBatch() {
        ranges.write(setDepot(0, "old"));
        ranges.startTransaction(setDepot(2, "x"), createWrite(0, WriteTimestamp.NONE, update(STOP + 2, DEPOT, "x")));
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.confirmOptimisticParts();
        ranges.write(createWrite(
                0,
                WriteTimestamp.NONE,
                update(STOP, DEPOT, "write"),
                update(STOP + 1, DEPOT, "write"),
                update(STOP + 2, DEPOT, "write")));
        ranges.startTransaction(
                setDepot(1, "batch"), createWrite(0, WriteTimestamp.NONE, update(STOP + 1, DEPOT, "batch")));
        ranges.deliverAll(
                isOfAttempt(1).and(isRequest(Commit.class).and(isInRange(0)).negate()));
        assertThat(readDepots()).containsExactly("old", "batch");
    }

    @Test
    void rangeDeleteLocksItsIntervalOnly() {
        RowOperation deletion = new RowOperation.DeleteRange(
                new KeyRange(ScriptedRanges.getRowKey(1, 5), ScriptedRanges.getRowKey(1, 8)));
        ranges.startTransaction(setDepot(0, "a"), createWrite(1, WriteTimestamp.NONE, deletion));
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.runFor(Duration.ofMillis(1200), isInRange(0).negate());

        assertThat(IntStream.of(4, 5, 7, 8)
                        .mapToObj(stop -> ranges.write(createWrite(1, WriteTimestamp.NONE, update(stop, DEPOT, "b")))
                                .isDone()))
                .containsExactly(true, false, false, true);
    }

    @Test
    void readWaitsOnlyForTheEarlierIntentsOfItsRows() {
        ranges.startTransaction(setDepot(0, "a"), setDepot(1, "a"));
        ranges.deliverAll(isRequest(Prepare.class));
        List<String> depots = new ArrayList<>();
        for (int stop : List.of(STOP, STOP + 1)) {
            ranges.getMonitor(1)
                    .awaitUnlocked(
                            KeyRange.ofPrefix(ScriptedRanges.getRowKey(1, stop)),
                            isUnlocked -> depots.add(isUnlocked + " " + ranges.readValue(1, stop, DEPOT)));
        }
        ranges.startTransaction(setDepot(0, "b"), setDepot(1, "b"));
        ranges.deliverAll(isRequest(Prepare.class));

        ranges.deliverAll(isOfAttempt(0));

        assertThat(depots).containsExactly("true null", "true a");
    }

    @Test
    void proofWaitsForAPartBeforeAndAfterItsConditionsAreTested() {
        ranges.startTransaction(requireDepot(setDepot(0, "a"), null), setDepot(1, "a"));
        ranges.deliverAll(isRequest(Prepare.class));
        List<String> depots = new ArrayList<>();
        ranges.getMonitor(1).awaitParts(_ -> true, _ -> depots.add(ranges.readValue(1, STOP, DEPOT)));
        ranges.deliverAll(isRequest(Confirm.class));
        ranges.getMonitor(1).awaitParts(_ -> true, _ -> depots.add(ranges.readValue(1, STOP, DEPOT)));

        ranges.deliverAll();

        assertThat(depots).containsExactly("a", "a");
    }

    @Test
    void proofWaitsForAQueuedConditionalWrite() {
        ranges.startTransaction(setDepot(0, "a"), setDepot(1, "a"));
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.write(requireDepot(setDepot(1, "b"), "a"));
        List<String> depots = new ArrayList<>();
        ranges.getMonitor(1).awaitParts(_ -> true, _ -> depots.add(ranges.readValue(1, STOP, DEPOT)));

        ranges.deliverAll();

        assertThat(depots).containsExactly("b");
    }

    @Test
    void failedStaticConditionReturnsAFirstRowWithTheEarlierTransactions() {
        ranges.write(setDepot(1, "old"));
        ranges.startTransaction(setDepot(0, "new"), setDepot(1, "new"));
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.confirmOptimisticParts();
        ranges.deliverAll(isRequest(Commit.class).and(isInRange(1)).negate());
        assertThat(readDepots()).containsExactly("new", "old");

        var conditions = new Conditions(List.of(new Condition.RowExists(List.of(), true)), List.of(DEPOT));
        var result = ranges.startTransaction(
                setDepot(2, "a"),
                createWrite(1, WriteTimestamp.NONE, update(STOP + 1, NOTE, "a")).withConditions(conditions));
        ranges.deliverAll(isOfAttempt(1));
        ranges.deliverAll();

        assertThat(result.join().failuresByPartIndex().get(1).rows())
                .map(row -> Values.decodeText(row.getFirst()))
                .containsExactly("new");
        ranges.assertNothingIsUnfinished();
    }

    @Test
    void delayedPartHasTheTimestampAndExpiryOfTheOthers() {
        ranges.startTransaction(setExpiringNote(0, 60), setExpiringNote(1, 60));
        ranges.deliverAll(isRequest(Commit.class).and(isInRange(1)).negate());
        ranges.runFor(Duration.ofSeconds(5), _ -> false);
        ranges.deliverAll();

        assertThat(ranges.readRow(1, STOP).cells().getFirst().stamp())
                .isEqualTo(ranges.readRow(0, STOP).cells().getFirst().stamp());
    }

    @Test
    void queuedConditionalWriteKeepsAValueThatALaterPartMustSee() {
        for (int range = 0; range < 2; range++) {
            var assignment = new RowOperation.Assignment(DEPOT, Values.encodeText("lease"));
            ranges.write(createWrite(
                    range,
                    WriteTimestamp.NONE,
                    new RowOperation.Upsert(
                            List.of(Values.encodeInt(STOP)), false, List.of(assignment), List.of(), 1)));
        }
        PartitionWrite note = createWrite(1, WriteTimestamp.NONE, update(STOP, NOTE, "note"));
        ranges.startTransaction(setDepot(2, "first"), note);
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.confirmOptimisticParts();
        ranges.write(note.withConditions(
                new Conditions(List.of(new Condition.RowExists(List.of(Values.encodeInt(STOP)), true)), List.of())));
        var result =
                ranges.startTransaction(requireDepot(setDepot(0, "a"), "lease"), requireDepot(setDepot(1, "a"), null));
        ranges.deliverAll(isOfAttempt(1));

        ranges.runFor(Duration.ofSeconds(1), _ -> false);
        ranges.deliverAll();

        assertThat(result.join().isApplied())
                .as("batch that needs one of two simultaneous expiries")
                .isFalse();
    }

    @Test
    void expiryKeepsAValueThatAConditionMustSee() {
        RowOperation lease = new RowOperation.Upsert(
                List.of(Values.encodeInt(STOP)),
                false,
                List.of(new RowOperation.Assignment(DEPOT, Values.encodeText("lease"))),
                List.of(),
                1);
        ranges.write(createWrite(1, WriteTimestamp.NONE, lease));
        var result = ranges.startTransaction(setDepot(0, "a"), requireDepot(setDepot(1, "a"), "lease"));
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.applyCommand(1, Command.encodeExpireRows(ranges.getNowMicros() + TimeUnit.SECONDS.toMicros(2)));
        ranges.deliverAll();

        assertThat(result.join().isApplied()).isTrue();
    }

    @Test
    void largeDeleteDelaysItsAnswerButNoLaterPartInItsRows() {
        ranges.write(createWrite(
                1,
                WriteTimestamp.NONE,
                IntStream.rangeClosed(0, 2 * LAST_STOP)
                        .mapToObj(stop -> update(stop, NOTE, "old"))
                        .toArray(RowOperation[]::new)));
        var deletion = ranges.startTransaction(
                setDepot(0, "a"), createWrite(1, WriteTimestamp.NONE, new RowOperation.DeleteRow(List.of())));
        var update = ranges.startTransaction(
                setDepot(0, "b"), createWrite(1, WriteTimestamp.NONE, update(2 * LAST_STOP, DEPOT, "b")));
        ranges.deliverAll();
        assertThat(deletion).isNotDone();
        assertThat(update).isCompleted();
        assertThat(ranges.readValue(1, 2 * LAST_STOP, NOTE)).isNull();

        ranges.applyCommand(1, Command.encodeContinueDelete(ranges.getNowMicros()));
        ranges.deliverAll();

        assertThat(List.of(deletion, update)).allMatch(result -> result.isDone());
        assertThat(ranges.readValue(1, 2 * LAST_STOP, DEPOT)).isEqualTo("b");
        for (int stop = 0; stop <= 2 * LAST_STOP; stop++) {
            assertThat(ranges.readValue(1, stop, NOTE)).isNull();
        }
        ranges.assertNothingIsUnfinished();
    }

    @Test
    void partOfATableThatIsDroppedAfterItsPrepareLeavesNoIntent() {
        var result = ranges.startTransaction(setDepot(0, "a"), setDepot(1, "a"));
        ranges.deliverAll(isRequest(Prepare.class));
        Schema emptySchema = new Schema(2, List.of(), List.of(), 3);
        ranges.applyCommand(1, Command.encodeSetSchema(ranges.getNowMicros(), new RangeSchema(emptySchema)));
        ranges.deliverAll();

        assertThat(result).isCompleted();
        assertThat(readDepots()).containsExactly("a", null);
        ranges.assertNothingIsUnfinished();
    }

    @Test
    void fullPartitionRefusesNewIntentsAndKeepsTheOthers() {
        String note = "n".repeat(TransactionCoordinator.MAX_BYTES - 1000);
        var results = IntStream.rangeClosed(0, (int) (IntentTable.MAX_PARTITION_BYTES / note.length()) + 1)
                .mapToObj(stop -> ranges.startTransaction(
                        setDepot(0, "a"), createWrite(1, WriteTimestamp.NONE, update(stop, NOTE, note))))
                .toList();
        ranges.deliverAll();

        assertFailure(results.getLast(), RequestException.Kind.OVERLOADED);
        assertThat(results.subList(0, results.size() - 1))
                .allMatch(result -> result.join().isApplied());
        ranges.assertNothingIsUnfinished();
    }

    @Test
    void driversResendIsNeitherAppliedNorReportedAsAFailedCondition() {
        WriteTimestamp timestamp = WriteTimestamp.ofDriver(ranges.getNowMicros(), 5);
        PartitionWrite[] writes = {
            requireDepot(setDepot(0, timestamp, "a"), null).withResendHash(77), setDepot(1, timestamp, "a")
        };
        ranges.startTransaction(writes);
        ranges.deliverAll();
        var failingResend = ranges.startTransaction(writes);
        ranges.deliverAll();
        ranges.write(setDepot(0, null));
        var passingResend = ranges.startTransaction(writes);
        ranges.deliverAll();

        assertFailure(failingResend, RequestException.Kind.TIMEOUT);
        assertFailure(passingResend, RequestException.Kind.TIMEOUT);
        assertThat(readDepots()).containsExactly(null, "a");
        ranges.assertNothingIsUnfinished();
    }

    static void assertFailure(CompletableFuture<?> result, RequestException.Kind expectedKind) {
        assertThat(result).isCompletedExceptionally();
        assertThat(((RequestException) result.exceptionNow()).getKind()).isEqualTo(expectedKind);
    }

    private PartId findFirstPart(int range) {
        return ranges.getIntents(range).getIntents().iterator().next().getPartId();
    }

    private static PartitionWrite setExpiringNote(int range, int ttlSeconds) {
        List<RowOperation.Assignment> assignments = List.of(new RowOperation.Assignment(NOTE, Values.encodeText("n")));
        return createWrite(
                range,
                WriteTimestamp.NONE,
                new RowOperation.Upsert(List.of(Values.encodeInt(STOP)), false, assignments, List.of(), ttlSeconds));
    }

    private List<String> readDepots() {
        return IntStream.of(0, 1)
                .mapToObj(range -> ranges.readValue(range, STOP, TestRange.DEPOT))
                .toList();
    }
}
