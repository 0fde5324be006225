package io.rangeview.table.apply;

import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.NOTE;
import static io.rangeview.table.apply.TestRange.NOW_MICROS;
import static io.rangeview.table.apply.TestRange.deleteRow;
import static io.rangeview.table.apply.TestRange.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.BatchRank;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import io.rangeview.table.migration.batchstate.LoggedBatch;
import io.rangeview.table.migration.rank.BatchOrder;
import io.rangeview.table.recent.RecentWrites;
import io.rangeview.table.recent.UnfinishedParts;
import io.rangeview.table.state.RangeState;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Logged batches that each make the same change to one row in two ranges. */
class BatchOrderTest {
    private List<ExtendedRange> ranges = List.of(new ExtendedRange(), new ExtendedRange());
    private long batchCount;

    /** Takes the steps of a coordinator, and of the leader that delivers the parts. */
    private final class Batch {
        final PartitionWrite write;
        final BatchRank initialRank;
        final List<Integer> uncheckedRanges = new ArrayList<>(List.of(0, 1));
        final List<Integer> undeliveredRanges = new ArrayList<>(List.of(0, 1));
        BatchRank rank;

        Batch(WriteTimestamp timestamp, RowOperation... operations) {
            write = ExtendedRange.createWrite(timestamp, operations).toBatchPart(timestamp);
            initialRank = Format4Ranks.createInitialRank(timestamp, batchCount++, 0);
            rank = initialRank;
        }

        Batch checkAllParts() {
            checkPart(0);
            checkPart(1);
            return this;
        }

        void checkPart(int rangeIndex) {
            WriteOutcome outcome = applyWrite(rangeIndex, WriteKind.BATCH_CHECK, write.withBatchRank(initialRank));
            uncheckedRanges.remove(Integer.valueOf(rangeIndex));
            rank = Format4Ranks.addCheckResult(rank, outcome.currentRows());
            if (outcome.failure() != null) {
                cancelParts();
            }
        }

        void cancelParts() {
            undeliveredRanges.forEach(index -> applyWrite(
                    index,
                    WriteKind.BATCH_PART,
                    write.withBatchRank(initialRank).withoutOperations()));
            undeliveredRanges.clear();
        }

        /** Returns false if the part was deferred. */
        boolean deliverPart(int rangeIndex) {
            return applyWrite(rangeIndex, WriteKind.BATCH_PART, write.withBatchRank(rank))
                                    .failure()
                            == null
                    && undeliveredRanges.remove(Integer.valueOf(rangeIndex));
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "2, 0", "2, 50000", "100, 0", "100, 50000"})
    void rangesAgreeAfterAnyInterleaving(int writerCount, int clockOffsetMicros) {
        checkInterleavings(writerCount, clockOffsetMicros, IssueTime.EARLIEST, false);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0", "2, 50000", "3, 50000"})
    void rangesAgreeAfterAnyInterleavingWithUnknownIssueTimes(int writerCount, int clockOffsetMicros) {
        checkInterleavings(writerCount, clockOffsetMicros, IssueTime.UNKNOWN, false);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void rangesAgreeAfterAnyInterleavingIfOtherPartitionsRaiseTheRanks(int writerCount) {
        checkInterleavings(writerCount, 0, IssueTime.EARLIEST, true);
    }

    private void checkInterleavings(int writerCount, int clockOffsetMicros, IssueTime issueTime, boolean raisesRanks) {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            ranges = List.of(new ExtendedRange(), new ExtendedRange());
            List<Batch> batches = new ArrayList<>();
            for (int index = 0; index < 5; index++) {
                int writerId = 1 + random.nextInt(Math.max(1, writerCount));
                long micros = NOW_MICROS + index - (long) (writerId % 2) * clockOffsetMicros;
                batches.add(new Batch(
                        writerCount == 0
                                ? WriteTimestamp.NONE
                                : WriteTimestamp.ofDriver(micros, writerId).withIssueTime(issueTime),
                        generateOperations(random, "value" + index)));
                if (raisesRanks) {
                    batches.getLast().rank = batches.getLast().rank.raiseTo(NOW_MICROS + random.nextInt(6));
                }
            }
            while (!batches.isEmpty()) {
                Batch batch = pickElement(random, batches);
                if (batch.uncheckedRanges.isEmpty()) {
                    batch.deliverPart(pickElement(random, batch.undeliveredRanges));
                } else {
                    batch.checkPart(pickElement(random, batch.uncheckedRanges));
                }
                batches.removeIf(other -> other.undeliveredRanges.isEmpty());
            }
            assertThat(readRows(0)).as("rows of seed %d", seed).isEqualTo(readRows(1));
            assertThat(ranges.getFirst().getNowMicros()).isLessThan(NOW_MICROS + BatchOrder.ABORT_DELAY_MICROS);
        }
    }

    @Test
    void batchFromASlowClockBeatsAnAcknowledgedOne() {
        Batch first = createBatch(1, 1_000_000, update(1, DEPOT, "first")).checkAllParts();
        assertThat(first.deliverPart(0) && first.deliverPart(1)).isTrue();

        assertThat(createBatch(2, 0, update(1, DEPOT, "second")).checkAllParts().deliverPart(0))
                .isTrue();
        assertThat(readRows(0)).containsExactly("second null");
    }

    @Test
    void partWaitsOnlyForACheckedBatchThatItDoesNotCover() {
        Batch first = createBatch(1, 1, update(1, DEPOT, "first"), update(1, NOTE, "first"))
                .checkAllParts();
        Batch second = createBatch(2, 2, update(1, DEPOT, "second")).checkAllParts();

        assertThat(createBatch(3, 3, update(2, DEPOT, "other row"))
                        .checkAllParts()
                        .deliverPart(1))
                .isTrue();
        assertThat(createBatch(4, 4, deleteRow(1)).checkAllParts().deliverPart(1))
                .isTrue();
        assertThat(second.deliverPart(0)).isFalse();
        ranges.getFirst().range.state = RangeState.load(ranges.getFirst().range.baseStore, TestRange.KEYSPACE);
        assertThat(second.deliverPart(0)).isFalse();
        first.cancelParts();
        assertThat(second.deliverPart(0)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"60, 0", "0, 2048"})
    void rangesAgreeAfterAPartIsDelayed(int delaySeconds, int interveningWriteCount) {
        Batch first = createBatch(1, 1, update(1, DEPOT, "first"), update(1, NOTE, "first"))
                .checkAllParts();
        first.deliverPart(0);
        writeOtherRows(interveningWriteCount);
        Batch second = createBatch(2, 2, update(1, DEPOT, "second")).checkAllParts();
        ranges.forEach(range -> range.advanceTime(Duration.ofSeconds(delaySeconds)));

        assertThat(second.deliverPart(0)).isTrue();
        assertThat(second.deliverPart(1)).isFalse();
        assertThat(first.deliverPart(1) && second.deliverPart(1)).isTrue();
        assertThat(readRows(0)).containsExactly("second first").isEqualTo(readRows(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2048})
    void rangesAgreeIfABatchIsCheckedAfterAPartWasDelayed(int interveningWriteCount) {
        Batch first = createBatch(1, 1, update(1, DEPOT, "first"), update(1, NOTE, "first"))
                .checkAllParts();
        first.deliverPart(0);
        ranges.forEach(range -> range.advanceTime(Duration.ofSeconds(60)));
        writeOtherRows(interveningWriteCount);

        assertThat(createBatch(2, 2, update(1, DEPOT, "second")).checkAllParts().undeliveredRanges)
                .as("parts of the batch whose check was deferred")
                .isEmpty();
        assertThat(first.deliverPart(1)).isTrue();
        assertThat(readRows(0)).containsExactly("first first").isEqualTo(readRows(1));

        Batch retry = createBatch(2, 60_000_000, update(1, DEPOT, "second")).checkAllParts();
        assertThat(retry.deliverPart(0) && retry.deliverPart(1)).isTrue();
        assertThat(readRows(0)).containsExactly("second first").isEqualTo(readRows(1));
    }

    @Test
    void checkWaitsForAStalledPartSoThatItsBatchIsNotLeftHalfApplied() {
        Batch first = createBatch(1, 1, update(1, DEPOT, "first"), update(1, NOTE, "first"))
                .checkAllParts();

        assertThat(checkConflictingBatchAfterAStall().refusedIndex()).isPositive();
        first.cancelParts();
        assertThat(checkConflictingBatchAfterAStall().failure()).isNull();
    }

    private WriteOutcome checkConflictingBatchAfterAStall() {
        ranges.forEach(range -> range.advanceTime(Duration.ofSeconds(5)));
        Batch batch = createBatch(2, 2, update(1, DEPOT, "second"));
        return applyWrite(1, WriteKind.BATCH_CHECK, batch.write.withBatchRank(batch.rank));
    }

    @Test
    void coveredPartHasNoEffectAfterTheCoveringPartIsEvicted() {
        Batch first = createBatch(1, 1, update(1, DEPOT, "first")).checkAllParts();
        first.deliverPart(0);
        Batch second = createBatch(2, 2, update(1, DEPOT, "second")).checkAllParts();
        assertThat(second.deliverPart(0) && second.deliverPart(1)).isTrue();
        writeOtherRows(RecentWrites.MAX_ROW_COUNT);

        assertThat(first.deliverPart(1)).isTrue();
        assertThat(readRows(1)).containsExactly("second null").isEqualTo(readRows(0));
    }

    @Test
    void batchFromASlowClockRanksAboveAnEvictedOneThatIsUnfinishedElsewhere() {
        Batch first = createBatch(1, 1000, update(1, DEPOT, "first")).checkAllParts();
        first.deliverPart(0);
        writeOtherRows(RecentWrites.MAX_ROW_COUNT);
        Batch second = createBatch(2, 2, update(1, DEPOT, "second")).checkAllParts();

        assertThat(second.deliverPart(0)).isTrue();
        first.deliverPart(1);
        second.deliverPart(1);
        assertThat(first.undeliveredRanges).isEmpty();
        assertThat(readRows(1)).containsExactly("second null").isEqualTo(readRows(0));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void batchRanksAboveAnEvictedOneOfAFastClock(int otherPartitionCount) {
        Batch first = createBatch(1, 30_000_000, update(1, DEPOT, "first")).checkAllParts();
        first.deliverPart(0);
        for (int index = 1; index <= otherPartitionCount; index++) {
            Batch other = createBatch(1, 30_000_000 + index);
            List<byte[]> key = List.of(Values.encodeInt(-index));
            PartitionWrite part = new PartitionWrite(TestRange.TABLE_ID, 1, key, List.of(), WriteTimestamp.NONE, false);
            applyWrite(0, WriteKind.BATCH_PART, part.withBatchRank(other.rank));
        }
        writeOtherRows(RecentWrites.MAX_ROW_COUNT);
        Batch second = createBatch(2, 2, update(1, DEPOT, "second")).checkAllParts();

        assertThat(second.deliverPart(0)).isTrue();
        assertThat(first.deliverPart(1) && second.deliverPart(1)).isTrue();
        assertThat(readRows(1)).containsExactly("second null").isEqualTo(readRows(0));
    }

    @Test
    void batchOfACorrectedClockRanksAboveItsOldBatchWithAFutureTimestamp() {
        for (int writerId = 1; writerId <= 2; writerId++) {
            Batch batch = createBatch(writerId, Integer.MAX_VALUE, update(1, DEPOT, "future"))
                    .checkAllParts();
            assertThat(batch.deliverPart(0) && batch.deliverPart(1)).isTrue();
        }
        ranges.forEach(range -> range.advanceTime(Duration.ofMinutes(3)));
        long nowMicros = ranges.getFirst().getNowMicros();
        Batch batch = new Batch(
                WriteTimestamp.ofDriver(nowMicros, 1).withIssueTime(new IssueTime(nowMicros, 500)),
                update(1, DEPOT, "corrected"));

        assertThat(batch.checkAllParts().deliverPart(0)).isTrue();
        assertThat(readRows(0)).containsExactly("corrected null");
    }

    @Test
    void plainWriteCancelsAnOrphanedCheckOfItsPartition() {
        WideRange range = new WideRange(1, 0);
        PartitionWrite write = range.createWrite(List.of(WideRange.assignBlobs(0, 1, 1)));
        BatchRank rank = Format4Ranks.createInitialRank(WriteTimestamp.NONE, 1, 0);
        range.applyWrite(WriteKind.BATCH_CHECK, write.withBatchRank(rank));
        range.nowMicros += BatchOrder.ABORT_DELAY_MICROS;
        range.applyWrite(WriteKind.PLAIN, write);
        assertThat(range.lastBatch.cancellations()).isEmpty();

        range.nowMicros += TimeUnit.MINUTES.toMicros(1);
        assertThat(range.applyWrite(WriteKind.PLAIN, write).failure()).isNull();
        assertThat(range.lastBatch.cancellations())
                .extracting(PartitionWrite::batchRank)
                .containsExactly(rank);
    }

    @Test
    @ExpectedFailure(message = "[rows after the three batches]")
    void rangesAgreeIfOnlyOneHasTheLaterBatchOfARaisedBatchsClient() {
        Batch first = createBatch(1, 1, update(1, DEPOT, "first")).checkAllParts();
        first.rank = first.rank.raiseTo(NOW_MICROS + 4);
        Batch second = createBatch(1, 2, update(1, DEPOT, "second"));
        second.checkPart(0);
        Batch other = createBatch(2, 3, update(1, DEPOT, "other")).checkAllParts();
        assertThat(second.deliverPart(0) && other.deliverPart(0) && other.deliverPart(1))
                .isTrue();
        assertThat(first.deliverPart(0) && first.deliverPart(1)).isTrue();

        assertThat(readRows(0)).as("rows after the three batches").isEqualTo(readRows(1));
    }

    @Test
    @ExpectedFailure(message = "[rows after the forgotten check]")
    void rangesAgreeAfterMoreUnfinishedPartsThanARangeRetains() {
        Batch first = createBatch(1, 1, update(1, DEPOT, "first"), update(1, NOTE, "first"))
                .checkAllParts();
        first.deliverPart(0);
        for (int count = 0; count < UnfinishedParts.MAX_ROW_COUNT; count++) {
            createBatch(3, count, deleteRow(2 + count)).checkPart(1);
        }
        Batch second = createBatch(2, 2, update(1, DEPOT, "second")).checkAllParts();

        second.deliverPart(0);
        boolean wasDelivered = second.deliverPart(1);
        assertThat(first.deliverPart(1) && (wasDelivered || second.deliverPart(1)))
                .isTrue();
        assertThat(readRows(0)).as("rows after the forgotten check").isEqualTo(readRows(1));
    }

    @Test
    @ExpectedFailure(message = "[rows after the delayed part]")
    void rangesAgreeAfterMoreWritesToTheCellsOfADelayedPartThanARangeRetains() {
        assertRangesAgreeAfterConflictingWrites(2 * RecentWrites.MAX_ROW_COUNT + 1);
    }

    @Test
    void rangesAgreeAfterFewWritesToTheCellsOfADelayedPart() {
        assertRangesAgreeAfterConflictingWrites(10);
    }

    private void assertRangesAgreeAfterConflictingWrites(int writeCount) {
        Batch first = createBatch(1, 1, update(1, DEPOT, "first"), deleteRow(2)).checkAllParts();
        first.deliverPart(0);
        Batch second =
                createBatch(2, 2, update(1, DEPOT, "second"), deleteRow(2)).checkAllParts();
        assertThat(second.deliverPart(0) && second.deliverPart(1)).isTrue();
        writeOtherRows(writeCount);

        assertThat(first.deliverPart(1)).isTrue();
        assertThat(readRows(1)).as("rows after the delayed part").isEqualTo(readRows(0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void abortSucceedsOnlyBeforeTheBatchIsLogged(boolean isLoggedFirst) {
        Batch batch = createBatch(1, 1, update(1, DEPOT, "first"));
        EncodedWrite abort = new EncodedWrite(WriteKind.BATCH_ABORT, 0, batch.rank.toBytes());
        EncodedWrite log = new EncodedWrite(
                WriteKind.BATCH_LOG,
                1,
                Format4Ranks.rankBatch(new LoggedBatch(List.of(batch.write)), batch.rank)
                        .toBytes());

        if (isLoggedFirst) {
            assertThat(applyToLoggingRange(log)).isEmpty();
            assertThat(applyToLoggingRange(abort).getFirst().currentRows()).isNotNull();
        } else {
            assertThat(applyToLoggingRange(abort).getFirst().currentRows()).isNull();
            assertThat(applyToLoggingRange(log).getFirst().failure())
                    .hasMessage(RequestException.createAbortedBatch().getMessage());
        }
        assertThat(ranges.getFirst().getPendingWork().batches()).hasSize(isLoggedFirst ? 1 : 0);
    }

    private List<WriteOutcome> applyToLoggingRange(EncodedWrite write) {
        ExtendedRange range = ranges.getFirst();
        List<WriteOutcome> outcomes =
                range.range.apply(Command.encodeWrite(range.getNowMicros(), range.createWriteId(), write));
        reloadState(range);
        return outcomes;
    }

    private void writeOtherRows(int writeCount) {
        for (ExtendedRange range : ranges) {
            for (int count = 0; count < writeCount; count++) {
                range.write(deleteRow(2));
            }
            reloadState(range);
        }
    }

    /** Replays the change log, and then passes the state through a checkpoint. */
    private static void reloadState(ExtendedRange range) {
        RangeState state = RangeState.load(range.range.baseStore, TestRange.KEYSPACE);
        assertThat(state.encodeCheckpoint()).isEqualTo(range.range.state.encodeCheckpoint());
        range.range.state = RangeState.decode(TestRange.KEYSPACE, state.encodeCheckpoint(), state.encodeSchema());
    }

    private static RowOperation[] generateOperations(Random random, String value) {
        return switch (random.nextInt(5)) {
            case 0 -> new RowOperation[] {deleteRow(1)};
            case 1 -> new RowOperation[] {update(1, NOTE, value)};
            case 2 -> new RowOperation[] {update(1, DEPOT, value), update(1, NOTE, value)};
            default -> new RowOperation[] {update(1, DEPOT, value)};
        };
    }

    private static <T> T pickElement(Random random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private Batch createBatch(long writerId, long offsetMicros, RowOperation... operations) {
        return new Batch(WriteTimestamp.ofDriver(NOW_MICROS + offsetMicros, writerId), operations);
    }

    private WriteOutcome applyWrite(int rangeIndex, WriteKind kind, PartitionWrite write) {
        ranges.forEach(range -> range.advanceTime(Duration.ofMillis(1)));
        return ranges.get(rangeIndex).write(kind, write);
    }

    private List<String> readRows(int rangeIndex) {
        return ranges.get(rangeIndex).readRows(DEPOT, NOTE);
    }
}
