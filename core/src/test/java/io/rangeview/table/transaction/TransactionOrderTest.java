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

import io.rangeview.request.ConditionalBatchResult;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.transaction.TransactionRequest.Prepare;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Concurrent transactions take effect in one serial order, which keeps the order of each client. */
final class TransactionOrderTest {
    private static final long CLIENT = 5;
    private static final long OTHER_CLIENT = 6;
    private static final int RANGE_COUNT = 3;
    private static final int SEED_COUNT = Integer.getInteger("transactions.count", 1500);

    private final ScriptedRanges ranges = new ScriptedRanges();
    private int refusedBatchCount;

    /** @param columnsByRange the written columns of each partition */
    private record Batch(String value, WriteTimestamp timestamp, Map<Integer, List<Integer>> columnsByRange) {}

    @Test
    void batchOfASlowClockReplacesAnAcknowledgedOne() {
        startBatch(createTimestamp(OTHER_CLIENT, 1_000_000), "first", 0, 1);
        ranges.deliverAll();
        ranges.coordinatorOffsetMicros = -100_000;
        startBatch(createTimestamp(CLIENT, 0), "second", 0, 1);
        ranges.deliverAll();

        assertThat(readDepots()).containsExactly("second", "second");
    }

    @Test
    void overtakenBatchLosesEverywhereToTheBatchThatFollowedItsClientsLaterOne() {
        startBatch(createTimestamp(CLIENT, 0), "overtaken", 0, 1);
        startBatch(createTimestamp(CLIENT, 1), "later", 0, 2);
        ranges.deliverAll(isOfAttempt(1));
        startBatch(createTimestamp(OTHER_CLIENT, 0), "other", 0, 1);
        ranges.deliverAll(isOfAttempt(2));
        ranges.deliverAll();

        assertThat(readDepots()).containsExactly("other", "other");
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void overtakenWriteLosesToABatchThatStartedBeforeItsClientsLaterWriteAndFollowedIt(boolean isLaterWriteQueued) {
        startBatch(createTimestamp(OTHER_CLIENT, 0), "first batch", 0, 1);
        ranges.deliverAll(isInRange(0).or(_ -> !isLaterWriteQueued));
        WriteTimestamp overtakenTimestamp = createTimestamp(CLIENT, 0);
        startBatch(createTimestamp(OTHER_CLIENT, 0), "second batch", 0, 1);
        ranges.runFor(Duration.ofMillis(200), _ -> false);
        ranges.write(setDepot(0, createTimestamp(CLIENT, 0), "later"));
        ranges.deliverAll();

        var write = ranges.write(
                createWrite(0, overtakenTimestamp, update(STOP, DEPOT, "overtaken"), update(STOP, NOTE, "overtaken")));

        assertThat(write).isCompleted();
        assertThat(readDepots()).containsExactly("second batch", "second batch");
    }

    @Test
    void batchThatAnotherPartitionRaisesAboveItsClientsLaterOneStaysBeforeIt() {
        startBatch(createTimestamp(CLIENT, 0), "raised", 0, 1);
        ranges.deliverAll(isInRange(0));
        startBatch(createTimestamp(CLIENT, 1), "later", 0, 2);
        startBatch(createTimestamp(OTHER_CLIENT, 0), "other", 0, 1);
        ranges.deliverAll(isOfAttempt(0).negate());
        ranges.deliverAll();

        assertThat(readDepots()).containsExactly("other", "other");
    }

    @Test
    void batchThatItsAwaitRaisesAboveItsClientsLaterOneStaysBeforeIt() {
        ranges.coordinatorOffsetMicros = 20_000;
        startBatch(createTimestamp(OTHER_CLIENT, 0), "optimistic", 0, 3);
        ranges.coordinatorOffsetMicros = 0;
        startBatch(createTimestamp(CLIENT, 0), "raised", 0, 1);
        startBatch(createTimestamp(CLIENT, 0), "later", 0, 2);
        startBatch(createTimestamp(OTHER_CLIENT, 0), "other", 0, 1);
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.deliverAll(isOfAttempt(1).and(isInRange(0)).negate());
        ranges.deliverAll();

        assertThat(readDepots()).containsExactly("other", "other");
    }

    @Test
    void overtakenBatchIsRefusedAfterAConditionThatHasNotSeenIt() {
        var result = startBatch(createTimestamp(CLIENT, 0), "overtaken", 0, 1);
        ranges.write(setDepot(0, createTimestamp(CLIENT, 1), "later"));
        assertThat(ranges.write(requireDepot(setDepot(1, "conditional"), null))).isCompletedWithValue(null);
        ranges.deliverAll();

        assertRefused(result);
        assertThat(readDepots()).containsExactly("later", "conditional");
    }

    @Test
    void conditionalWriteSeesItsClientsPreparedBatch() {
        startBatch(createTimestamp(CLIENT, 0), "batch", 0, 1);
        ranges.deliverAll(isInRange(1));
        var write = ranges.write(requireDepot(setDepot(1, createTimestamp(CLIENT, 1), "conditional"), "batch"));
        ranges.deliverAll();

        assertThat(write).isCompletedWithValue(null);
        assertThat(readDepots()).containsExactly("batch", "conditional");
    }

    @Test
    void batchIsRefusedAfterItsClientsLaterConditionHasFailedWithoutIt() {
        var result = ranges.startTransaction(
                setDepot(0, createTimestamp(CLIENT, 0), "batch"), setDepot(1, createTimestamp(CLIENT, 0), "batch"));
        var write = ranges.write(requireDepot(setDepot(1, createTimestamp(CLIENT, 1), "conditional"), "batch"));
        assertThat(write.join()).isNotNull();
        ranges.deliverAll();

        assertThat(result).as("result of the earlier batch").isCompletedExceptionally();
    }

    @Test
    void partitionsAgreeAfterThousandsOfRowsOfOtherUnfinishedBatches() {
        startBatch(createTimestamp(CLIENT, 0), "first", 0, 1);
        ranges.deliverAll(isRequest(Prepare.class));
        for (int index = 0; index < 2 * IntentTable.MAX_INTERVAL_COUNT / 1000; index++) {
            RowOperation[] operations = IntStream.range(1000 * index + 2, 1000 * index + 1002)
                    .mapToObj(stop -> update(stop, NOTE, "bulk"))
                    .toArray(RowOperation[]::new);
            ranges.startTransaction(setDepot(2, "bulk"), createWrite(1, WriteTimestamp.NONE, operations));
        }
        startBatch(createTimestamp(OTHER_CLIENT, 0), "second", 0, 1);
        ranges.deliverAll(isOfAttempt(0).and(isInRange(1)).negate());
        ranges.deliverAll();

        assertThat(readDepots()).containsExactly("second", "second");
        ranges.assertNothingIsUnfinished();
    }

    @ParameterizedTest
    @CsvSource({"3, 2, 6", "5, 1, 0", "4, 2, 12", "5, 5, 0"})
    void anyInterleavingEndsAsASerialOrderThatKeepsEachClientsOrder(
            int batchCount, int clientCount, int maxRefusedPercent) {
        List<Integer> failedSeeds = IntStream.range(0, SEED_COUNT)
                .filter(seed -> !isInterleavingSerial(new Random(seed), batchCount, clientCount, 0))
                .boxed()
                .toList();

        assertThat(failedSeeds).isEmpty();
        assertRefusalsAreAtMost(maxRefusedPercent, batchCount);
    }

    @Test
    @ExpectedFailure(message = "[refused batches]")
    void noInterleavingRefusesABatch() {
        assertThat(IntStream.range(0, 100)).allMatch(seed -> isInterleavingSerial(new Random(seed), 4, 2, 0));

        assertThat(refusedBatchCount).as("refused batches").isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, false, true", "30, false, false", "0, true, true", "30, true, true", "3000, true, false"})
    void overtakenBatchReplacesOnlyWhatCertainlyPrecededItInItsOvertakesPartition(
            int pauseMillis, boolean isNodeSilent, boolean isRefused) {
        ranges.answersSurveys = !isNodeSilent;
        ranges.coordinatorOffsetMicros = 20_000;
        startBatch(createTimestamp(OTHER_CLIENT, 0), "acknowledged", 0, 3);
        ranges.deliverAll();
        ranges.advanceTime(1000L * pauseMillis);
        ranges.coordinatorOffsetMicros = 0;
        var result = startBatch(createTimestamp(CLIENT, 0), "overtaken", 0, 1);
        WriteTimestamp timestamp = createTimestamp(CLIENT, 0);
        ranges.startTransaction(
                createWrite(0, timestamp, update(STOP, NOTE, "later")), setDepot(2, timestamp, "later"));
        ranges.deliverAll(isOfAttempt(2));
        ranges.deliverAll();

        if (isRefused) {
            assertRefused(result);
            assertThat(readDepots()).containsExactly("acknowledged", null);
        } else {
            assertThat(result).isCompleted();
            assertThat(readDepots()).containsExactly("overtaken", "overtaken");
        }
    }

    /** In this seed, the overtake is a part that has only a provisional rank. */
    @Test
    void batchThatAnUnconfirmedOneOvertakesKeepsASerialOrder() {
        assertThat(isInterleavingSerial(new Random(5074), 5, 2, 20_000))
                .as("whether a serial order exists")
                .isTrue();
    }

    @Test
    void anyInterleavingIsSerialWithSkewedCoordinators() {
        assertThat(IntStream.range(0, SEED_COUNT).filter(seed -> !isInterleavingSerial(new Random(seed), 5, 2, 20_000)))
                .isEmpty();
        assertRefusalsAreAtMost(20, 5);
    }

    @ParameterizedTest
    @CsvSource({"0, false, true", "30, false, false", "0, true, true", "30, true, true", "3000, true, false"})
    void overtakenBatchOfASlowCoordinatorReplacesAnAcknowledgedOneOrIsRefused(
            int pauseMillis, boolean isNodeSilent, boolean isRefused) {
        ranges.answersSurveys = !isNodeSilent;
        startBatch(createTimestamp(OTHER_CLIENT, 0), "acknowledged", 1, 3);
        ranges.deliverAll();
        ranges.advanceTime(1000L * pauseMillis);
        ranges.coordinatorOffsetMicros = -20_000;
        var result = startBatch(createTimestamp(CLIENT, 0), "overtaken", 0, 1);
        startBatch(createTimestamp(CLIENT, 0), "later", 0, 2);
        ranges.deliverAll(isOfAttempt(2));
        ranges.deliverAll();

        if (isRefused) {
            assertRefused(result);
        }
        assertThat(readDepots()).containsExactly("later", isRefused ? "acknowledged" : "overtaken");
    }

    /** The other client's batch shares the partition of the overtake, or only the other one. */
    @ParameterizedTest
    @CsvSource({"0", "1"})
    void overtakenBatchReplacesWhatWasAcknowledgedJustBeforeItsIssue(int sharedRange) {
        startBatch(createTimestamp(OTHER_CLIENT, 0), "acknowledged", sharedRange, 3);
        ranges.deliverAll();
        var result = startBatch(createTimestamp(CLIENT, 0), "overtaken", 0, 1);
        WriteTimestamp timestamp = createTimestamp(CLIENT, 0);
        ranges.startTransaction(
                createWrite(0, timestamp, update(STOP, NOTE, "later")), setDepot(2, timestamp, "later"));
        ranges.deliverAll(isOfAttempt(2));
        ranges.deliverAll();

        assertThat(result).as("result of the overtaken batch").isCompleted();
        assertThat(readDepots()).containsExactly("overtaken", "overtaken");
    }

    private void assertRefusalsAreAtMost(int maxPercent, int batchCountPerSeed) {
        assertThat(refusedBatchCount)
                .as("refused batches")
                .isLessThanOrEqualTo(SEED_COUNT * batchCountPerSeed * maxPercent / 100);
    }

    private boolean isInterleavingSerial(Random random, int batchCount, int clientCount, long maxOffsetMicros) {
        ScriptedRanges cluster = new ScriptedRanges();
        List<Batch> batches = new ArrayList<>();
        List<CompletableFuture<ConditionalBatchResult>> results = new ArrayList<>();
        while (batches.size() < batchCount || !cluster.messages.isEmpty()) {
            cluster.coordinatorOffsetMicros =
                    maxOffsetMicros == 0 ? 0 : random.nextLong(-maxOffsetMicros, maxOffsetMicros);
            if (batches.size() < batchCount && (cluster.messages.isEmpty() || random.nextInt(3) == 0)) {
                long client = 1L + (clientCount == batchCount ? batches.size() : random.nextInt(clientCount));
                // Each client's clock has another offset.
                WriteTimestamp timestamp = WriteTimestamp.ofDriver(cluster.getNowMicros() + 700 * client, client);
                batches.add(createRandomBatch(random, "batch" + batches.size(), timestamp));
                results.add(cluster.startTransaction(createWrites(batches.getLast())));
            } else {
                cluster.deliverRandomMessage(random);
            }
        }
        List<Batch> appliedBatches = new ArrayList<>();
        for (int index = 0; index < batchCount; index++) {
            if (mayBeRefused(batches.get(index), batches) && results.get(index).isCompletedExceptionally()) {
                assertRefused(results.get(index));
                refusedBatchCount++;
            } else {
                assertThat(results.get(index)).isCompleted();
                appliedBatches.add(batches.get(index));
            }
        }
        cluster.assertNothingIsUnfinished();
        Map<String, String> values = new TreeMap<>();
        for (Batch batch : batches) {
            batch.columnsByRange()
                    .forEach((range, columns) -> columns.forEach(
                            column -> values.put(range + "." + column, cluster.readValue(range, STOP, column))));
        }
        values.values().removeIf(Objects::isNull);
        return hasSerialOrder(appliedBatches, Map.of(), values);
    }

    /** A refusal takes a later batch of its client in one of its rows, and another client's write to a cell of it or of its client's earlier batches. */
    private static boolean mayBeRefused(Batch batch, List<Batch> batches) {
        List<Batch> ownBatches = batches.stream()
                .filter(other ->
                        other.timestamp().writerId() == batch.timestamp().writerId())
                .toList();
        List<String> cells = ownBatches.stream()
                .filter(own -> own.timestamp().micros() <= batch.timestamp().micros())
                .flatMap(own -> listCells(own).stream())
                .toList();
        return ownBatches.stream()
                        .anyMatch(own ->
                                own.timestamp().micros() > batch.timestamp().micros()
                                        && !Collections.disjoint(
                                                own.columnsByRange().keySet(),
                                                batch.columnsByRange().keySet()))
                && batches.stream()
                        .anyMatch(
                                other -> !ownBatches.contains(other) && !Collections.disjoint(listCells(other), cells));
    }

    /** Tries each order of {@code batches} in which a client's batches follow each other wherever they share a cell. */
    private static boolean hasSerialOrder(
            List<Batch> batches, Map<String, String> values, Map<String, String> expected) {
        for (Batch batch : batches) {
            List<Batch> others =
                    batches.stream().filter(other -> !other.equals(batch)).toList();
            if (others.stream().noneMatch(other -> mustPrecede(other, batch))) {
                Map<String, String> newValues = new TreeMap<>(values);
                listCells(batch).forEach(cell -> newValues.put(cell, batch.value()));
                if (hasSerialOrder(others, newValues, expected)) {
                    return true;
                }
            }
        }
        return batches.isEmpty() && values.equals(expected);
    }

    private static boolean mustPrecede(Batch first, Batch second) {
        return first.timestamp().writerId() == second.timestamp().writerId()
                && first.timestamp().micros() < second.timestamp().micros()
                && listCells(first).stream().anyMatch(listCells(second)::contains);
    }

    private static List<String> listCells(Batch batch) {
        return batch.columnsByRange().entrySet().stream()
                .flatMap(part -> part.getValue().stream().map(column -> part.getKey() + "." + column))
                .toList();
    }

    private static Batch createRandomBatch(Random random, String value, WriteTimestamp timestamp) {
        List<List<Integer>> columnChoices = List.of(List.of(DEPOT), List.of(NOTE), List.of(DEPOT, NOTE));
        Map<Integer, List<Integer>> columnsByRange = new TreeMap<>();
        int omittedRange = random.nextInt(RANGE_COUNT + 1);
        for (int range = 0; range < RANGE_COUNT; range++) {
            if (range != omittedRange) {
                columnsByRange.put(range, columnChoices.get(random.nextInt(columnChoices.size())));
            }
        }
        return new Batch(value, timestamp, columnsByRange);
    }

    private static PartitionWrite[] createWrites(Batch batch) {
        return batch.columnsByRange().entrySet().stream()
                .map(part -> createWrite(
                        part.getKey(),
                        batch.timestamp(),
                        part.getValue().stream()
                                .map(column -> update(STOP, column, batch.value()))
                                .toArray(RowOperation[]::new)))
                .toArray(PartitionWrite[]::new);
    }

    private WriteTimestamp createTimestamp(long client, long offsetMicros) {
        return WriteTimestamp.ofDriver(ranges.getNowMicros() + offsetMicros, client);
    }

    private static void assertRefused(CompletableFuture<?> result) {
        assertThat(TransactionAttempt.getCause(result.exceptionNow()))
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.getKind()).isEqualTo(RequestException.Kind.INVALID));
    }

    private CompletableFuture<ConditionalBatchResult> startBatch(
            WriteTimestamp timestamp, String depot, int firstRange, int secondRange) {
        return ranges.startTransaction(setDepot(firstRange, timestamp, depot), setDepot(secondRange, timestamp, depot));
    }

    private List<String> readDepots() {
        return IntStream.of(0, 1)
                .mapToObj(range -> ranges.readValue(range, STOP, DEPOT))
                .toList();
    }
}
