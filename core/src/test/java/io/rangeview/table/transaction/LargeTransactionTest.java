package io.rangeview.table.transaction;

import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.transaction.TestWrites.STOP;
import static io.rangeview.table.transaction.TestWrites.isRequest;
import static io.rangeview.table.transaction.TestWrites.setDepot;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.PartitionWrite;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.transaction.TransactionRequest.Commit;
import io.rangeview.request.transaction.TransactionRequest.RenewLease;
import io.rangeview.table.apply.TestRange;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Transactions with more parts than a coordinator sends at once. */
final class LargeTransactionTest {
    private static final int PART_COUNT = 200;

    private final ScriptedRanges ranges = new ScriptedRanges();

    @Test
    void slowTransactionIsNotAbortedWhileItMakesProgress() {
        var result = ranges.startTransaction(createParts());
        runRoundTrip();
        var write = ranges.write(setDepot(1, "b"));

        for (int roundTripCount = 0; roundTripCount < 14; roundTripCount++) {
            runRoundTrip();
        }

        assertThat(result).isCompleted();
        assertThat(write).isCompleted();
        ranges.assertNothingIsUnfinished();
    }

    @Test
    void transactionIsNotAbortedIfItsRequestsAreRelayed() {
        ranges.isCoordinatorReachable = false;
        var result = ranges.startTransaction(createParts());
        List.copyOf(ranges.messages).forEach(ranges::deliverMessage);
        ranges.deliverAll(isRequest(RenewLease.class));

        for (int roundTripCount = 0; roundTripCount < 15; roundTripCount++) {
            runRoundTrip();
        }

        assertThat(result).isCompleted();
        ranges.assertNothingIsUnfinished();
    }

    @Test
    void transactionIsAbortedOnceItsCoordinatorHangs() {
        ranges.startTransaction(createParts());
        runRoundTrip();
        runRoundTrip();
        ranges.messages.clear();

        ranges.runFor(Duration.ofSeconds(4), _ -> true);

        assertThat(ranges.readValue(1, STOP, DEPOT)).isNull();
        ranges.assertNothingIsUnfinished();
    }

    @Test
    void commitsDoNotFillTheLimitOfUnfinishedWrites() {
        ranges.startTransaction(createParts());

        ranges.deliverAll(isRequest(Commit.class).negate());

        assertThat(ranges.messages.size()).isEqualTo(64);
    }

    @Test
    void recoveryOfACommittedTransactionSendsAFewRequestsForEachPart() {
        ranges.startTransaction(createParts());
        ranges.deliverAll(isRequest(Commit.class).negate());
        ranges.messages.clear();
        ranges.isCoordinatorReachable = false;
        long earlierMessageCount = ranges.getMessageCount();

        ranges.runFor(Duration.ofMillis(400), _ -> true);

        assertThat(ranges.getMessageCount() - earlierMessageCount).isLessThan(3 * PART_COUNT);
        assertThat(ranges.readValue(1, STOP, DEPOT)).isEqualTo("a");
        ranges.assertNothingIsUnfinished();
    }

    @Test
    void conditionalTransactionsWithPartsInOppositeOrderDoNotDeadlock() {
        PartitionWrite[] parts = createParts();
        parts[0] = TestWrites.requireDepot(parts[0], null);
        var firstResult = ranges.startTransaction(parts);
        var secondResult = ranges.startTransaction(List.of(parts).reversed().toArray(PartitionWrite[]::new));

        ranges.deliverAll();

        assertThat(firstResult).isCompleted();
        assertThat(secondResult).isCompleted();
        ranges.assertNothingIsUnfinished();
    }

    /** Delays the requests in flight by 600 ms. Those of recovery arrive at once. */
    private void runRoundTrip() {
        List<ScriptedRanges.Message> messages = List.copyOf(ranges.messages);
        ranges.runFor(Duration.ofMillis(600), message -> !messages.contains(message));
        messages.forEach(ranges::deliverMessage);
    }

    private static PartitionWrite[] createParts() {
        return IntStream.range(0, PART_COUNT)
                .mapToObj(index -> new PartitionWrite(
                        TestRange.TABLE_ID,
                        1,
                        ScriptedRanges.getPartitionKey(index % 4, index / 4),
                        List.of(TestRange.update(STOP, DEPOT, "a")),
                        WriteTimestamp.NONE,
                        false))
                .toArray(PartitionWrite[]::new);
    }
}
