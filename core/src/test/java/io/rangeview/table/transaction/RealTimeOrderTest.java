package io.rangeview.table.transaction;

import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.update;
import static io.rangeview.table.transaction.TestWrites.STOP;
import static io.rangeview.table.transaction.TestWrites.createWrite;
import static io.rangeview.table.transaction.TestWrites.isInRange;
import static io.rangeview.table.transaction.TestWrites.isOfAttempt;
import static io.rangeview.table.transaction.TestWrites.isRequest;
import static io.rangeview.table.transaction.TestWrites.setDepot;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.RequestException;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.transaction.TransactionId;
import io.rangeview.request.transaction.TransactionRequest.Decide;
import io.rangeview.request.transaction.TransactionRequest.Prepare;
import io.rangeview.request.transaction.TransactionRequest.ReserveRank;
import io.rangeview.request.transaction.WriterTimes;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.table.transaction.ScriptedRanges.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T6, whatever the clocks show: no batch is ordered before one that was visible while a read could still miss it. */
final class RealTimeOrderTest {
    private static final int BATCH_COUNT = 6;
    private static final int SEED_COUNT = Integer.getInteger("transactions.count", 1500);

    private final ScriptedRanges ranges = new ScriptedRanges();

    private static final class Batch {
        List<Integer> ranges;
        long rank;
        int lastPrepareStep;
        int decisionStep;
    }

    @ParameterizedTest
    @ValueSource(longs = {-500_000, 0, 25_000, 500_000, 3_600_000_000L})
    void batchIsInvisibleWhileAnOptimisticPredecessorLacksAnIntent(long offsetMicros) {
        ranges.coordinatorOffsetMicros = offsetMicros;
        ranges.startTransaction(setDepot(0, "delayed"), setDepot(2, "delayed"));
        ranges.deliverAll(isInRange(0));
        ranges.startTransaction(setDepot(1, "second"), setDepot(0, "second"));
        ranges.runFor(Duration.ofMillis(600), isOfAttempt(1));
        assertThat(ranges.readValue(1, STOP, DEPOT)).isNull();

        ranges.deliverAll();

        assertThat(ranges.readValue(0, STOP, DEPOT)).isEqualTo("second");
        ranges.assertNothingIsUnfinished();
    }

    @ParameterizedTest
    @ValueSource(longs = {-500_000, 0, 25_000, 500_000, 3_600_000_000L})
    void contendedBatchWithADelayedPrepareFollowsOneThatWasVisibleBefore(long offsetMicros) {
        ranges.coordinatorOffsetMicros = offsetMicros;
        ranges.startTransaction(setDepot(0, "first"), setDepot(3, "first"));
        ranges.startTransaction(setDepot(0, "delayed"), setDepot(2, "delayed"));
        ranges.deliverAll(isInRange(2).negate());
        ranges.startTransaction(setDepot(1, "visible"), setDepot(0, "visible"));
        ranges.deliverAll(isOfAttempt(2));
        assertThat(ranges.readValue(1, STOP, DEPOT)).isEqualTo("visible");
        assertThat(ranges.getIntents(2).hasIntents())
                .as("whether a read of range 2 waits")
                .isFalse();

        ranges.deliverAll();

        assertThat(ranges.readValue(0, STOP, DEPOT)).isEqualTo("delayed");
    }

    @Test
    void readThatAwaitsAStalledPartStartsAgainOnceABatchMayPassThat() {
        ranges.startTransaction(setDepot(0, "stalled"), setDepot(2, "stalled"));
        ranges.deliverAll(isInRange(0));
        ranges.runFor(Duration.ofSeconds(1), _ -> false);
        long startIndex = ranges.getRange(0).getAppliedIndex();
        ranges.startTransaction(
                setDepot(1, "visible"), createWrite(0, WriteTimestamp.NONE, update(STOP + 1, DEPOT, "visible")));
        ranges.deliverAll(isOfAttempt(1).and(isRequest(Prepare.class)));

        KeyRange keys = new KeyRange(ScriptedRanges.getRowKey(0, STOP), ScriptedRanges.getRowKey(0, STOP + 2));
        assertThat(ranges.getIntents(0).getPassedParts().containsPartAfter(startIndex, keys))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void contendedBatchesShareReservationsAndNeedNoSingleRangeForThem(int stoppedRange) {
        var results = IntStream.range(0, 50)
                .mapToObj(index -> ranges.startTransaction(setDepot(3, "d"), setDepot((stoppedRange + 1) % 3, "d")))
                .toList();
        ranges.deliverAll(isInRange(stoppedRange).negate());

        assertThat(results).allSatisfy(result -> assertThat(result).isCompleted());
        assertThat(ranges.messages).isNotEmpty().hasSizeLessThan(10).allMatch(isRequest(ReserveRank.class));
    }

    @Test
    void stoppedRangeHoldsABoundedNumberOfReservations() {
        RankSequencer sequencer = new RankSequencer(ranges, new RangeLayout(4));
        for (int stoppedRange = 0; stoppedRange < 3; stoppedRange++) {
            for (int count = 0; count < 200; count++) {
                var vote = sequencer.reserveRank(new TransactionId(1, count, 0, 0), 1, WriterTimes.NONE);
                ranges.deliverAll(isInRange(stoppedRange).negate());
                assertThat(vote).isCompleted();
            }

            assertThat(ranges.messages).hasSize(RankSequencer.MAX_UNANSWERED_REQUESTS_PER_RANGE);
            ranges.deliverAll();
        }
    }

    @Test
    void reservedRankExceedsAnEarlierOneFromAnotherMajority() {
        TransactionId id = new TransactionId(1, 0, 0, 0);
        ranges.sendRequest(0, new ReserveRank(id, 1000), 0);
        var first = new RankSequencer(ranges, new RangeLayout(4)).reserveRank(id, 1, WriterTimes.NONE);
        ranges.deliverAll(isInRange(2).negate());
        ranges.messages.clear();
        var second = new RankSequencer(ranges, new RangeLayout(4)).reserveRank(id, 1, WriterTimes.NONE);
        ranges.deliverAll(isInRange(0).negate());

        assertThat(second.resultNow().rank()).isGreaterThan(first.resultNow().rank());
    }

    @Test
    void contendedBatchIsRefusedWholeWithoutAMajorityOfTheReservingRanges() {
        ranges.startTransaction(setDepot(2, "first"), setDepot(3, "first"));
        var result = ranges.startTransaction(setDepot(2, "second"), setDepot(3, "second"));
        ranges.deliverAll(isInRange(2).or(isInRange(3)));
        for (Message message : List.copyOf(ranges.messages)) {
            ranges.messages.remove(message);
            message.answer().completeExceptionally(new RequestException(RequestException.Kind.TIMEOUT, "no leader"));
        }
        ranges.deliverAll();

        TransactionTest.assertFailure(result, RequestException.Kind.UNAVAILABLE);
        assertThat(ranges.readValue(3, STOP, DEPOT)).isEqualTo("first");
        ranges.assertNothingIsUnfinished();
    }

    @Test
    void anyInterleavingPreparesAllPredecessorsOfABatchBeforeItsDecision() {
        assertThat(IntStream.range(0, SEED_COUNT).filter(seed -> hasLatePredecessor(runBatches(new Random(seed)))))
                .as("failed seeds")
                .isEmpty();
    }

    /** Each message has a random priority, so that some are delayed for most of the run. */
    private static List<Batch> runBatches(Random random) {
        ScriptedRanges cluster = new ScriptedRanges();
        List<Batch> batches = new ArrayList<>();
        Map<Long, Integer> prioritiesBySequence = new HashMap<>();
        for (int step = 1; batches.size() < BATCH_COUNT || !cluster.messages.isEmpty(); step++) {
            if (batches.size() < BATCH_COUNT && (cluster.messages.isEmpty() || random.nextInt(3) == 0)) {
                int firstRange = random.nextInt(4);
                Batch batch = new Batch();
                batch.ranges = List.of(firstRange, (firstRange + random.nextInt(1, 4)) % 4);
                batches.add(batch);
                cluster.coordinatorOffsetMicros = random.nextLong(-200_000, 2_000_000);
                cluster.startTransaction(setDepot(firstRange, "d"), setDepot(batch.ranges.getLast(), "d"));
                continue;
            }
            cluster.coordinatorOffsetMicros = random.nextLong(-200_000, 2_000_000);
            Message message = Collections.min(
                    cluster.messages,
                    Comparator.comparing((Message candidate) ->
                            prioritiesBySequence.computeIfAbsent(candidate.id().sequence(), _ -> random.nextInt())));
            Batch batch =
                    batches.get((int) message.request().partId().transactionId().nonce());
            if (message.request() instanceof Prepare) {
                batch.lastPrepareStep = step;
            } else if (message.request() instanceof Decide decide) {
                batch.rank = decide.decision().position().rank();
                batch.decisionStep = step;
            }
            cluster.deliverMessage(message);
        }
        assertThat(batches).allMatch(batch -> batch.decisionStep > 0);
        cluster.assertNothingIsUnfinished();
        return batches;
    }

    private static boolean hasLatePredecessor(List<Batch> batches) {
        List<Batch> sortedBatches = batches.stream()
                .sorted(Comparator.comparingLong(batch -> batch.rank))
                .toList();
        for (int index = 0; index < sortedBatches.size(); index++) {
            Batch batch = sortedBatches.get(index);
            Set<Integer> connectedRanges = new HashSet<>(batch.ranges);
            for (Batch lowerBatch : sortedBatches.subList(0, index).reversed()) {
                if (!Collections.disjoint(connectedRanges, lowerBatch.ranges)) {
                    if (lowerBatch.lastPrepareStep > batch.decisionStep) {
                        return true;
                    }
                    connectedRanges.addAll(lowerBatch.ranges);
                }
            }
        }
        return false;
    }
}
