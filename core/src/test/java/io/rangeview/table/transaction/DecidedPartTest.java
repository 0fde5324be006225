package io.rangeview.table.transaction;

import static io.rangeview.table.transaction.TestWrites.isRequest;
import static io.rangeview.table.transaction.TestWrites.setDepot;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.transaction.TransactionRequest.Decide;
import io.rangeview.request.transaction.TransactionRequest.Prepare;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The entry of a decision commits the home part, and does not apply it. */
final class DecidedPartTest {
    private static final int HOME_RANGE = 1;

    private final ScriptedRanges ranges = new ScriptedRanges();

    @Test
    void homeRangeLogsOnlyThePrepareTheDecisionTheCommitAndItsRemoval() {
        long startIndex = ranges.getRange(HOME_RANGE).getAppliedIndex();
        var transaction = ranges.startTransaction(setDepot(HOME_RANGE, "a"), setDepot(2, "a"));

        ranges.deliverAll();

        assertThat(transaction).isCompleted();
        assertThat(ranges.getIntents(HOME_RANGE).hasIntents()).isFalse();
        assertThat(ranges.getRange(HOME_RANGE).getAppliedIndex()).isEqualTo(startIndex + 4);
    }

    @Test
    void tickAppliesAHomePartWhoseCommitIsLost() {
        ranges.startTransaction(setDepot(HOME_RANGE, "a"), setDepot(2, "a"));
        ranges.deliverAll(isRequest(Prepare.class).or(isRequest(Decide.class)));
        ranges.messages.clear();

        ranges.runFor(Duration.ofMillis(200), _ -> false);

        assertThat(ranges.getIntents(HOME_RANGE).getDecisions()).hasSize(1);
        assertThat(ranges.getIntents(HOME_RANGE).hasIntents()).isFalse();
    }
}
