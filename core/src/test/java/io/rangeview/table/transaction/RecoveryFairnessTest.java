package io.rangeview.table.transaction;

import static io.rangeview.table.transaction.TestWrites.isInRange;
import static io.rangeview.table.transaction.TestWrites.isRequest;
import static io.rangeview.table.transaction.TestWrites.setDepot;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.transaction.TransactionRequest.Prepare;
import io.rangeview.table.apply.TestRange;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A coordinator dies with many transactions whose home range is unavailable, and one that uses only healthy ranges. */
final class RecoveryFairnessTest {
    private static final int LOST_RANGE = 0;
    private static final int ORPHAN_COUNT = 300;

    private final ScriptedRanges ranges = new ScriptedRanges();

    @Test
    void transactionsOfALostRangeDoNotPreventTheRecoveryOfAnother() {
        for (int index = 1; index <= ORPHAN_COUNT; index++) {
            ranges.startTransaction(createWrite(LOST_RANGE, index), createWrite(2, index));
            ranges.deliverAll(isRequest(Prepare.class));
        }
        ranges.startTransaction(setDepot(1, "a"), setDepot(2, "a"));
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.messages.clear();
        ranges.isCoordinatorReachable = false;
        var write = ranges.write(setDepot(2, "b"));
        assertThat(write).isNotDone();

        for (int round = 0; round < 10; round++) {
            ranges.runFor(Duration.ofSeconds(1), isInRange(LOST_RANGE).negate());
            List<ScriptedRanges.Message> lostMessages = List.copyOf(ranges.messages);
            ranges.messages.clear();
            lostMessages.forEach(message -> message.answer()
                    .completeExceptionally(new RequestException(RequestException.Kind.TIMEOUT, "no answer")));
            ranges.deliverAll(isInRange(LOST_RANGE).negate());
        }

        assertThat(write).as("write to the row of the healthy transaction").isCompleted();
    }

    private static PartitionWrite createWrite(int range, int partitionIndex) {
        return new PartitionWrite(
                TestRange.TABLE_ID,
                1,
                ScriptedRanges.getPartitionKey(range, partitionIndex),
                List.of(TestRange.update(1, TestRange.DEPOT, "a")),
                WriteTimestamp.NONE,
                false);
    }
}
