package io.rangeview.table.apply;

import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.NOTE;
import static io.rangeview.table.apply.TestRange.NOW_MICROS;
import static io.rangeview.table.apply.TestRange.deleteRow;
import static io.rangeview.table.apply.TestRange.deleteStops;
import static io.rangeview.table.apply.TestRange.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.Attempt;
import io.rangeview.request.Attempt.Confirmation;
import io.rangeview.request.Attempt.Declaration;
import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.ResendHash;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.Column;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import io.rangeview.table.edit.PartitionEditor;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.recent.RecentWrites;
import io.rangeview.table.state.RangeState;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules for writes that have an {@link Attempt}. The replica restarts after each of them. */
final class ChallengedWriteTest {
    private static final long SECOND = 1_000_000;
    private static final long WRITER = 11;
    private static final long OTHER_WRITER = 22;
    private static final int HASH_COUNT = 2048;
    private static final RowOperation NORTH = update(1, DEPOT, "north");
    private static final RowOperation SOUTH = update(1, DEPOT, "south");

    enum Answer {
        APPLIED,
        CHALLENGED,
        INVALID,
        TIMEOUT
    }

    private final ExtendedRange range = new ExtendedRange();
    private Table table = TestRange.TABLE;
    private WriteKind kind = WriteKind.PLAIN;
    private boolean isSinglePartition = true;
    private List<byte[]> partitionKey = TestRange.ROUTE;
    private long resendHash;

    @ParameterizedTest
    @ValueSource(ints = {-30, 0, 30, 3600})
    void firstAttemptIsChallengedAfterItsRetryWasTruncated(int clockLeadSeconds) {
        long micros = NOW_MICROS + clockLeadSeconds * SECOND;
        write(createArrival(WRITER, micros + 1), NORTH);
        evictWrites();
        truncateTable();

        assertThat(write(createArrival(WRITER, micros), SOUTH)).isEqualTo(Answer.CHALLENGED);
        assertThat(write(createArrival(WRITER, micros + 1), SOUTH)).isEqualTo(Answer.CHALLENGED);
        assertThat(range.listRecords(table.id())).isEmpty();
        assertThat(write(confirm(createArrival(WRITER, micros)), SOUTH)).isEqualTo(Answer.APPLIED);
        assertThat(range.listRecords(table.id())).hasSize(1);
    }

    /** The challenge is a timeout for a driver that never retries. */
    @Test
    @ExpectedFailure(message = "[answer to the new write]")
    void newWriteOfASlowClockIsAppliedAfterATruncation() {
        truncateTable();

        assertThat(write(createArrival(WRITER, NOW_MICROS - 30 * SECOND), SOUTH))
                .as("answer to the new write")
                .isEqualTo(Answer.APPLIED);
    }

    @Test
    void attemptWithUsingTimestampIsChallengedAfterATruncation() {
        Attempt attempt = createArrival(WRITER, NOW_MICROS).attempt();
        write(WriteTimestamp.ofExplicit(5).withAttempt(attempt), NORTH);
        truncateTable();

        assertThat(write(WriteTimestamp.ofExplicit(5).withAttempt(attempt), NORTH))
                .isEqualTo(Answer.CHALLENGED);
    }

    @Test
    void attemptFromBeforeATruncationIsChallengedAlthoughTheRangeHasSeenNoOther() {
        range.advanceTime(Duration.ofSeconds(3));
        truncateTable();

        assertThat(write(createArrival(WRITER, NOW_MICROS), NORTH)).isEqualTo(Answer.CHALLENGED);
    }

    @Test
    void speculativeExecutionOfAMonotonicWriterIsChallengedAfterItsFirstAttemptWasTruncated() {
        write(createRetry(Declaration.MONOTONIC, NOW_MICROS), NORTH);
        WriteTimestamp speculation = createRetry(Declaration.MONOTONIC, NOW_MICROS);
        truncateTable();

        assertThat(write(speculation, NORTH)).isEqualTo(Answer.CHALLENGED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void speculativeExecutionWithANewTimestampIsChallengedAfterItsFirstAttemptWasTruncated(boolean isEvicted) {
        write(createArrival(WRITER, NOW_MICROS), NORTH);
        WriteTimestamp speculation = createArrival(WRITER, NOW_MICROS + 1);
        if (isEvicted) {
            evictWrites();
        }
        truncateTable();

        assertThat(write(speculation, NORTH)).isEqualTo(Answer.CHALLENGED);
        assertThat(write(speculation.withIssueTime(IssueTime.UNKNOWN), NORTH)).isEqualTo(Answer.CHALLENGED);
        assertThat(range.listRecords(table.id())).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "BLOCKING, 1200, CHALLENGED",
        "BLOCKING, 2600, CHALLENGED",
        "BLOCKING_BATCH, 1200, CHALLENGED",
        "BLOCKING_BATCH, 2600, TIMEOUT"
    })
    void blockingSpeculationOnANewConnectionRestoresNoTruncatedRow(
            Declaration declaration, int delayMillis, Answer expectedAnswer) {
        long issueMicros = range.getNowMicros();
        range.advanceTime(Duration.ofMillis(80));
        write(createFirstArrival(declaration, issueMicros), NORTH);
        truncateTable();
        range.advanceTime(Duration.ofMillis(delayMillis));

        assertThat(write(createFirstArrival(declaration, issueMicros + 50_000), NORTH))
                .isEqualTo(expectedAnswer);
        assertThat(range.listRecords(table.id())).isEmpty();
    }

    @Test
    void refusalOfAnOvertakenBlockingWriteNamesItsCause() {
        WriteTimestamp lateTimestamp = createBlockingArrival().withIssueTime(new IssueTime(NOW_MICROS, 500));
        range.advanceTime(Duration.ofMillis(1));
        write(createBlockingArrival(), NORTH);
        truncateTable();
        write(createBlockingArrival(), SOUTH);

        assertThat(applyWrite(lateTimestamp, NORTH, update(1, NOTE, "a")).failure())
                .hasMessageContaining("a later write of the same client");
    }

    @Test
    void batchOfASlowClockIsRepeatedOnANewConnectionAfterATruncation() {
        write(createBatchArrival(500), NORTH);
        truncateTable();

        assertThat(write(createBatchArrival(500), NORTH)).isEqualTo(Answer.APPLIED);
    }

    @Test
    @ExpectedFailure(message = "[rows after the speculative execution]")
    void blockingSpeculationOfAFastClockRestoresNoTruncatedRow() {
        long timestampMicros = range.getNowMicros() + 500_000;
        write(createFirstArrival(Declaration.BLOCKING_BATCH, timestampMicros), NORTH);
        truncateTable();
        range.advanceTime(Duration.ofSeconds(1));

        write(createFirstArrival(Declaration.BLOCKING_BATCH, timestampMicros + 50_000), NORTH);

        assertThat(range.listRecords(table.id()))
                .as("rows after the speculative execution")
                .isEmpty();
    }

    @Test
    void otherWriteInFlightDuringATruncationIsChallengedOnlyIfItsResendKeepsTheOrder() {
        write(createArrival(WRITER, NOW_MICROS), NORTH);
        WriteTimestamp timestamp = createArrival(WRITER, NOW_MICROS + 1);
        Attempt attempt = timestamp.attempt();
        WriteTimestamp ofGeneratedKey =
                timestamp.withAttempt(attempt.withConfirmation(Confirmation.DOUBTFUL_WITH_GENERATED_KEY));
        truncateTable();

        assertThat(write(ofGeneratedKey, SOUTH)).isEqualTo(Answer.CHALLENGED);
        assertThat(write(WriteTimestamp.ofExplicit(5).withAttempt(attempt), SOUTH))
                .isEqualTo(Answer.CHALLENGED);
        assertThat(write(timestamp, SOUTH)).isEqualTo(Answer.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstAttemptShowsTheDelayOfASpeculativeExecutionOnANewConnection(boolean isEvicted) {
        write(createSessionArrival(WRITER, NOW_MICROS), NORTH);
        write(createSessionArrival(OTHER_WRITER, range.getNowMicros() - SECOND), NORTH);
        if (isEvicted) {
            evictWrites();
        }
        truncateTable();

        assertThat(write(createSessionArrival(WRITER, NOW_MICROS + 50_000), NORTH))
                .isEqualTo(Answer.CHALLENGED);
        assertThat(write(createSessionArrival(OTHER_WRITER, range.getNowMicros() - SECOND), NORTH))
                .as("answer to the repeated write of a slow clock")
                .isEqualTo(Answer.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anyTimelyWriteOfTheSessionShowsTheDelayOfASpeculativeExecution(boolean isEvicted) {
        write(createSessionArrival(WRITER, NOW_MICROS), update(2, DEPOT, "timely"));
        if (isEvicted) {
            evictWrites();
        }
        range.advanceTime(Duration.ofSeconds(1));
        write(createSessionArrival(WRITER, NOW_MICROS + 1), NORTH);
        truncateTable();

        assertThat(write(createSessionArrival(WRITER, NOW_MICROS + SECOND / 2), NORTH))
                .isEqualTo(Answer.CHALLENGED);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1900, -1, 0, 1, 50, 1000, 1900})
    void writeAfterTheTruncationOfABusyRangeIsNotChallenged(int clockLagMillis) {
        long clockLagMicros = clockLagMillis * 1000L;
        write(createSessionArrival(WRITER, range.getNowMicros() - clockLagMicros), NORTH);
        evictWrites();
        write(createSessionArrival(WRITER, NOW_MICROS + 3600 * 48 * SECOND), update(2, DEPOT, "future"));
        truncateTable();

        assertThat(write(createSessionArrival(WRITER, range.getNowMicros() - clockLagMicros), NORTH))
                .isEqualTo(Answer.APPLIED);
    }

    @Test
    @ExpectedFailure(message = "[answer to the speculative execution]")
    void speculativeExecutionIsChallengedAfterATruncationAlthoughNoAttemptIsTimely() {
        write(createSessionArrival(WRITER, NOW_MICROS - SECOND), NORTH);
        truncateTable();

        assertThat(write(createSessionArrival(WRITER, NOW_MICROS - SECOND / 2), NORTH))
                .as("answer to the speculative execution")
                .isEqualTo(Answer.CHALLENGED);
    }

    @Test
    void declaredAttemptIsChallengedAfterATruncationHoweverShortItsDelay() {
        WriteTimestamp timestamp = createRetry(Declaration.MONOTONIC, range.getNowMicros());
        truncateTable();

        assertThat(write(timestamp, NORTH)).isEqualTo(Answer.CHALLENGED);
        assertThat(write(confirm(timestamp), NORTH)).isEqualTo(Answer.APPLIED);
    }

    @Test
    void writesAfterATruncationAndDeliberateTimestampsAreNotChallenged() {
        write(createArrival(WRITER, NOW_MICROS), NORTH);
        write(createArrival(WRITER, Long.MAX_VALUE / 2), update(2, DEPOT, "future"));
        truncateTable();

        assertThat(write(createArrival(WRITER, NOW_MICROS + 2), NORTH)).isEqualTo(Answer.APPLIED);
        assertThat(write(createArrival(WRITER, NOW_MICROS + 1), update(2, DEPOT, "a")))
                .isEqualTo(Answer.APPLIED);
        assertThat(write(createArrival(OTHER_WRITER, NOW_MICROS - SECOND), update(3, DEPOT, "a")))
                .isEqualTo(Answer.APPLIED);
        assertThat(write(createArrival(WRITER, 1000), update(4, DEPOT, "a"))).isEqualTo(Answer.APPLIED);
    }

    @Test
    void dropOfAnotherTableChallengesNothing() {
        write(createArrival(WRITER, NOW_MICROS), NORTH);
        setTable(table.withId(table.id() + 2).withName(table.keyspace(), "other_stops"), EntryFormat.CURRENT);

        assertThat(write(createArrival(WRITER, NOW_MICROS), NORTH)).isEqualTo(Answer.APPLIED);
    }

    @Test
    void truncationOfFormat4LeavesNoMark() {
        range.advanceTime(Duration.ofSeconds(3));
        setTable(table.withId(table.id() + 2), EntryFormat.FORMAT_4);

        assertThat(write(createArrival(WRITER, NOW_MICROS), NORTH)).isEqualTo(Answer.APPLIED);
    }

    @Test
    void attemptIsChallengedOnceADroppedColumnIsAddedAgain() {
        write(createArrival(WRITER, NOW_MICROS + 1), NORTH);
        Column note = table.findColumn(NOTE);
        setTable(table.withDroppedColumn(note, range.getNowMicros() / 1000), EntryFormat.CURRENT);
        assertThat(write(createArrival(WRITER, NOW_MICROS), update(2, DEPOT, "a")))
                .isEqualTo(Answer.APPLIED);

        int columnId = 40;
        List<Column> columns = table.getColumns();
        columns.add(new Column(columnId, note.name(), note.type(), note.kind(), false));
        setTable(table.withColumns(columns), EntryFormat.CURRENT);

        assertThat(write(createArrival(WRITER, NOW_MICROS), update(3, columnId, "a")))
                .isEqualTo(Answer.CHALLENGED);
    }

    @Test
    void overtakenAttemptIsNotChallengedIfItsResendCouldReplaceTheLaterWrite() {
        write(createArrival(WRITER, NOW_MICROS + 1), NORTH);
        truncateTable();
        write(createArrival(WRITER, NOW_MICROS + 2), SOUTH);
        WriteTimestamp pipelined = createArrival(WRITER, NOW_MICROS).withIssueTime(new IssueTime(NOW_MICROS, 500));

        assertThat(write(pipelined, NORTH)).as("a covered write").isEqualTo(Answer.APPLIED);
        assertThat(write(pipelined, NORTH, update(1, NOTE, "a"))).isEqualTo(Answer.TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 3600, 200_000})
    void higherEventTimeBeatsAnOldTimestampOfAnotherWriter(int ageSeconds) {
        write(createArrival(WRITER, NOW_MICROS), update(2, DEPOT, "current"));
        evictWrites();
        long eventMicros = NOW_MICROS - ageSeconds * SECOND;
        write(createArrival(OTHER_WRITER, eventMicros), NORTH);

        assertThat(write(createArrival(WRITER, eventMicros - 1), deleteRow(1))).isEqualTo(Answer.INVALID);
        assertThat(write(createArrival(WRITER, eventMicros + 1), deleteRow(1))).isEqualTo(Answer.APPLIED);
        assertThat(range.readRows(DEPOT)).containsExactly("current");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 600})
    void attemptIsChallengedIfASlowerClockMayHaveReplacedItsEvictedRetry(int ageMinutes) {
        write(createArrival(WRITER, NOW_MICROS), NORTH);
        write(createArrival(OTHER_WRITER, NOW_MICROS - SECOND), SOUTH);
        for (int generation = 0; generation < 3; generation++) {
            evictWrites();
            range.advanceTime(Duration.ofMinutes(ageMinutes).dividedBy(3));
        }

        assertThat(write(createArrival(WRITER, NOW_MICROS), NORTH)).isEqualTo(Answer.CHALLENGED);
        assertThat(range.readRows(DEPOT)).containsExactly("south");
        assertThat(write(confirm(createArrival(WRITER, NOW_MICROS)), NORTH)).isEqualTo(Answer.APPLIED);
        assertThat(range.readRows(DEPOT)).containsExactly("north");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldAttemptDoesNotRestoreTheExpiredValueOfItsRetry(boolean isRemoved) {
        RowOperation lease = ExtendedRange.withTtl(10, ExtendedRange.assignText(1, DEPOT, "north"));
        write(createArrival(WRITER, NOW_MICROS), lease);
        assertThat(write(createArrival(WRITER, NOW_MICROS), lease)).isEqualTo(Answer.APPLIED);
        range.advanceTime(Duration.ofSeconds(20));
        if (isRemoved) {
            range.expireRows();
        }

        assertThat(write(createArrival(WRITER, NOW_MICROS), lease)).isEqualTo(Answer.CHALLENGED);
        assertThat(range.readRows(DEPOT)).isEmpty();
        assertThat(write(confirm(createArrival(WRITER, NOW_MICROS)), lease)).isEqualTo(Answer.APPLIED);
    }

    @Test
    void conditionalWriteIsChallengedIfItsConnectionShowsADelayOfMinutes() {
        write(createArrival(OTHER_WRITER, NOW_MICROS), SOUTH);
        range.advanceTime(Duration.ofMinutes(2));
        kind = WriteKind.CONDITIONAL;
        WriteTimestamp timestamp = createArrival(WRITER, NOW_MICROS);

        assertThat(write(timestamp.withIssueTime(IssueTime.UNKNOWN), NORTH)).isEqualTo(Answer.CHALLENGED);
        assertThat(write(timestamp, NORTH)).as("a slow clock").isEqualTo(Answer.APPLIED);
    }

    @Test
    void largeDeleteAtAHigherEventTimeIsChallengedAndThenApplied() {
        int rowCount = PartitionEditor.MAX_DELETED_ROWS_PER_ENTRY + 10;
        long eventMicros = NOW_MICROS - 3600 * SECOND;
        write(createArrival(WRITER, NOW_MICROS), update(-5, DEPOT, "current"));
        write(
                createArrival(OTHER_WRITER, eventMicros),
                IntStream.range(0, rowCount)
                        .mapToObj(stop -> update(stop, DEPOT, "old"))
                        .toArray(RowOperation[]::new));
        evictWrites();
        WriteTimestamp timestamp = createArrival(WRITER, eventMicros + 1);

        assertThat(write(timestamp, deleteStops(0, rowCount))).isEqualTo(Answer.CHALLENGED);
        assertThat(write(confirm(timestamp), deleteStops(0, rowCount))).isEqualTo(Answer.APPLIED);
        assertThat(range.readRows(DEPOT)).containsExactly("current");
    }

    @ParameterizedTest
    @EnumSource(names = {"PLAIN", "CHECK", "BATCH_CHECK"})
    void oldWriteToSeveralPartitionsIsRefusedByANewerValue(WriteKind partKind) {
        write(createArrival(OTHER_WRITER, NOW_MICROS), SOUTH);
        kind = partKind;
        isSinglePartition = false;

        assertThat(write(confirm(createArrival(WRITER, NOW_MICROS - 3 * SECOND)), NORTH))
                .isEqualTo(Answer.INVALID);
        assertThat(write(createArrival(WRITER, NOW_MICROS - SECOND), NORTH)).isEqualTo(Answer.APPLIED);
        assertThat(range.readRows(DEPOT)).containsExactly(partKind.isCheck() ? "south" : "north");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeThatHasAgedInTheClusterReplacesANewerValueOnlyIfItIsAwaited(boolean hasOnePartition) {
        WriteTimestamp timestamp = createArrival(WRITER, NOW_MICROS);
        range.advanceTime(Duration.ofSeconds(5));
        write(createArrival(OTHER_WRITER, range.getNowMicros()), SOUTH);
        isSinglePartition = hasOnePartition;

        assertThat(write(timestamp, NORTH)).isEqualTo(Answer.CHALLENGED);
        assertThat(write(confirm(timestamp), NORTH)).isEqualTo(Answer.APPLIED);
        assertThat(range.readRows(DEPOT)).containsExactly("north");
    }

    @Test
    void loggedBatchIsNotRefusedForTheTimeThatItHasWaited() {
        WriteTimestamp timestamp = createArrival(WRITER, NOW_MICROS);
        range.advanceTime(Duration.ofSeconds(5));
        write(createArrival(OTHER_WRITER, range.getNowMicros()), SOUTH);
        kind = WriteKind.BATCH_CHECK;
        isSinglePartition = false;

        assertThat(write(timestamp, NORTH)).isEqualTo(Answer.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryOfAMonotonicWriterLosesToItsLaterWriteAndToWhatFollowedThat(boolean isEvicted) {
        write(createRetry(Declaration.MONOTONIC, NOW_MICROS + 1), SOUTH, update(2, DEPOT, "south"));
        write(createArrival(OTHER_WRITER, range.getNowMicros()), update(2, DEPOT, "other"));
        if (isEvicted) {
            evictWrites();
        }
        range.advanceTime(Duration.ofSeconds(10));
        WriteTimestamp retry = createRetry(Declaration.MONOTONIC, NOW_MICROS);

        // Without the records, only the times of two clocks would tell that the other write has followed the overtake.
        assertThat(write(retry, NORTH, update(2, DEPOT, "north"), update(3, DEPOT, "north")))
                .isEqualTo(isEvicted ? Answer.TIMEOUT : Answer.APPLIED);
        assertThat(range.readRows(DEPOT))
                .isEqualTo(isEvicted ? List.of("south", "other") : List.of("south", "other", "north"));
    }

    @Test
    @ExpectedFailure(message = "[answer to the retry]")
    void retryOfAMonotonicWriterIsAppliedAfterItsOvertakeIsEvicted() {
        write(createRetry(Declaration.MONOTONIC, NOW_MICROS + 1), SOUTH, update(2, DEPOT, "south"));
        write(createArrival(OTHER_WRITER, range.getNowMicros()), update(2, DEPOT, "other"));
        evictWrites();
        range.advanceTime(Duration.ofSeconds(10));
        WriteTimestamp retry = createRetry(Declaration.MONOTONIC, NOW_MICROS);

        assertThat(write(retry, NORTH, update(2, DEPOT, "north"), update(3, DEPOT, "north")))
                .as("answer to the retry")
                .isEqualTo(Answer.APPLIED);
        assertThat(range.readRows(DEPOT)).containsExactly("south", "other", "north");
    }

    @Test
    void monotonicWriteLosesToItsLaterWriteWhateverItsDelay() {
        write(createRetry(Declaration.MONOTONIC, NOW_MICROS + 1), SOUTH);
        range.advanceTime(Duration.ofSeconds(10));
        WriteTimestamp delayed = createTimestamp(WRITER, NOW_MICROS, Declaration.MONOTONIC, NOW_MICROS)
                .withIssueTime(IssueTime.createMonotonic(range.getNowMicros()));

        assertThat(write(delayed, NORTH, update(1, NOTE, "a"))).isEqualTo(Answer.APPLIED);
        assertThat(range.readRows(DEPOT, NOTE)).containsExactly("south a");
    }

    @Test
    void retryOfAMonotonicWriterIsNotRefusedForItsAge() {
        range.advanceTime(Duration.ofSeconds(10));
        write(createArrival(OTHER_WRITER, range.getNowMicros()), SOUTH);
        assertThat(write(createRetry(Declaration.MONOTONIC, NOW_MICROS), NORTH)).isEqualTo(Answer.APPLIED);
        assertThat(range.readRows(DEPOT)).containsExactly("north");

        truncateTable();
        range.advanceTime(Duration.ofSeconds(3));
        assertThat(write(createRetry(Declaration.MONOTONIC, NOW_MICROS + 1), NORTH))
                .isEqualTo(Answer.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void conditionalWriteOfAnOrderedSessionIsChallengedAfterItsSuccessor(boolean isEvicted) {
        WriteTimestamp timestamp = createRetry(Declaration.SEQUENTIAL, NOW_MICROS);
        range.advanceTime(Duration.ofSeconds(1));
        write(createRetry(Declaration.SEQUENTIAL, range.getNowMicros()), update(1, NOTE, "a"));
        if (isEvicted) {
            evictWrites();
        }
        kind = WriteKind.CONDITIONAL;

        assertThat(write(timestamp, NORTH)).isEqualTo(Answer.CHALLENGED);
        assertThat(write(createRetry(Declaration.SEQUENTIAL, range.getNowMicros()), NORTH))
                .isEqualTo(Answer.APPLIED);
    }

    @Test
    void newWriteOfASlowerClockAtTheSameAddressIsChallengedAndThenApplied() {
        fillHashes(WRITER, NOW_MICROS + 30 * SECOND);
        resendHash = ResendHash.createHash(WRITER, NOW_MICROS, -1);
        WriteTimestamp timestamp = createArrival(WRITER, NOW_MICROS);

        assertThat(write(timestamp.withIssueTime(IssueTime.UNKNOWN), NORTH))
                .as("a delayed attempt")
                .isEqualTo(Answer.TIMEOUT);
        assertThat(write(timestamp, NORTH)).isEqualTo(Answer.CHALLENGED);
        assertThat(write(confirm(timestamp), NORTH)).isEqualTo(Answer.APPLIED);
        assertThat(write(confirm(timestamp), update(3, DEPOT, "north")))
                .as("its resend")
                .isEqualTo(Answer.TIMEOUT);
    }

    /** In a bulk load, one coordinator can fall behind the others by more writes than a range has hashes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeBelowEvictedHashesIsAppliedToAnEmptyPartitionUnlessItMayBeClaimed(boolean isClaimed) {
        long firstHash = ResendHash.createHash(WRITER, NOW_MICROS, -1);
        if (isClaimed) {
            resendHash = firstHash;
            write(WriteTimestamp.NONE);
        }
        fillHashes(WRITER, NOW_MICROS);
        partitionKey = List.of(Values.encodeInt(77));
        resendHash = firstHash;

        assertThat(write(createArrival(WRITER, NOW_MICROS), NORTH))
                .isEqualTo(isClaimed ? Answer.CHALLENGED : Answer.APPLIED);
    }

    @Test
    @ExpectedFailure(message = "[answer to the first attempt]")
    void firstAttemptBelowEvictedHashesIsAppliedToAStoredPartition() {
        fillHashes(WRITER, NOW_MICROS);
        resendHash = ResendHash.createHash(WRITER, NOW_MICROS, -1);

        assertThat(write(createArrival(WRITER, NOW_MICROS), NORTH))
                .as("answer to the first attempt")
                .isEqualTo(Answer.APPLIED);
    }

    /** A possible resend is not recorded in the stream, so it must not be acknowledged if it may be a new write. */
    @ParameterizedTest
    @CsvSource({"false, -1, APPLIED", "true, -1, CHALLENGED", "true, 0, APPLIED"})
    void equalValuesBelowEvictedHashesAreChallengedIfAStreamWouldMissThem(
            boolean hasStream, long storedOffsetMicros, Answer expected) {
        setTable(ChangeStreams.setEnabled(table, hasStream), EntryFormat.CURRENT);
        write(createArrival(WRITER, NOW_MICROS + storedOffsetMicros), NORTH);
        fillHashes(WRITER, NOW_MICROS);
        resendHash = ResendHash.createHash(WRITER, NOW_MICROS, -1);

        assertThat(write(createArrival(WRITER, NOW_MICROS), NORTH)).isEqualTo(expected);
    }

    @Test
    void equalWriteOfAnotherHostWithTheSameTimestampIsChallengedAndThenApplied() {
        resendHash = ResendHash.createHash(OTHER_WRITER, NOW_MICROS, -1);
        write(createArrival(OTHER_WRITER, NOW_MICROS), update(2, DEPOT, "event"));
        assertThat(write(createArrival(OTHER_WRITER, NOW_MICROS), NORTH))
                .as("the same host")
                .isEqualTo(Answer.TIMEOUT);
        resendHash = ResendHash.createHash(WRITER, NOW_MICROS, -1);
        WriteTimestamp timestamp = createArrival(WRITER, NOW_MICROS);
        WriteTimestamp speculation = timestamp.withIssueTime(new IssueTime(NOW_MICROS - SECOND / 5, 500));

        assertThat(write(speculation, NORTH)).isEqualTo(Answer.TIMEOUT);
        assertThat(write(timestamp, NORTH)).isEqualTo(Answer.CHALLENGED);
        assertThat(write(confirm(timestamp), NORTH)).isEqualTo(Answer.APPLIED);
    }

    @Test
    void forgottenAttemptIsChallengedAlthoughItIsTheFirstRequestOfItsConnection() {
        long firstHash = ResendHash.createHash(WRITER, NOW_MICROS, -1);
        resendHash = firstHash;
        write(createArrival(WRITER, NOW_MICROS), NORTH);
        fillHashes(OTHER_WRITER, NOW_MICROS);
        range.advanceTime(Duration.ofMinutes(5));

        resendHash = firstHash;
        assertThat(write(createArrival(WRITER, NOW_MICROS), update(3, DEPOT, "north")))
                .isEqualTo(Answer.CHALLENGED);
        resendHash = ResendHash.createHash(WRITER, NOW_MICROS + 1, 1);
        assertThat(write(createArrival(WRITER, NOW_MICROS + 1), update(3, DEPOT, "slow clock")))
                .isEqualTo(Answer.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void speculationOfABlockingDriverIsChallengedAfterAnotherClientsWrite(boolean isFirstAttemptEvicted) {
        write(createBlockingArrival(), NORTH);
        WriteTimestamp speculation = createBlockingArrival();
        if (isFirstAttemptEvicted) {
            evictWrites();
            range.advanceTime(Duration.ofMillis(100));
        }
        range.advanceTime(Duration.ofMillis(1));
        write(createArrival(OTHER_WRITER, range.getNowMicros()), SOUTH);

        assertThat(write(speculation, NORTH)).isEqualTo(Answer.CHALLENGED);
        assertThat(write(confirm(createBlockingArrival()), NORTH)).isEqualTo(Answer.APPLIED);
    }

    @Test
    void blockingDriverSetsAValueBackOrRacesWithANewValueWithoutAChallenge() {
        write(createBlockingArrival(), NORTH);
        write(createArrival(OTHER_WRITER, range.getNowMicros()), SOUTH);
        range.advanceTime(Duration.ofMillis(1));
        assertThat(write(createBlockingArrival(), NORTH)).isEqualTo(Answer.APPLIED);

        WriteTimestamp concurrentWrite = createBlockingArrival();
        write(createArrival(OTHER_WRITER, range.getNowMicros()), SOUTH);
        assertThat(write(concurrentWrite, update(1, DEPOT, "east"))).isEqualTo(Answer.APPLIED);
    }

    @Test
    void blockingDriversValuesWithEqualPolynomialHashesAreDifferentWrites() {
        write(createBlockingArrival(), update(1, DEPOT, "Aa"));
        WriteTimestamp concurrentWrite = createBlockingArrival();
        write(createArrival(OTHER_WRITER, range.getNowMicros()), SOUTH);

        assertThat(write(concurrentWrite, update(1, DEPOT, "BB"))).isEqualTo(Answer.APPLIED);
    }

    @ParameterizedTest
    @CsvSource({
        // A speculative execution, also from a slow clock.
        "0, -10, 100, CHALLENGED",
        "500, -10, 100, CHALLENGED",
        // Awaited batches: without a delay, also from a slow clock, and with a delay.
        "0, 1, 5, APPLIED",
        "500, 1, 5, APPLIED",
        "0, 1, 100, APPLIED",
        "500, 1, 100, APPLIED"
    })
    void blockingBatchIsChallengedOnlyIfItIsDelayedAndPrecedesAnEqualOnesAnswer(
            int clockLagMillis, int sendOffsetMillis, int delayMillis, Answer expected) {
        assertThat(writeRepeatedBatch(clockLagMillis, sendOffsetMillis, delayMillis))
                .isEqualTo(expected);
    }

    @Test
    @ExpectedFailure(message = "[answer to the speculative execution]")
    void speculativeBatchWithAShortDelayIsChallenged() {
        assertThat(writeRepeatedBatch(0, -10, 30))
                .as("answer to the speculative execution")
                .isEqualTo(Answer.CHALLENGED);
    }

    @Test
    @ExpectedFailure(message = "[answer to the awaited batch]")
    void delayedAwaitedBatchBesideAnEqualOneOfAnotherThreadIsApplied() {
        assertThat(writeRepeatedBatch(0, -10, 100))
                .as("answer to the awaited batch")
                .isEqualTo(Answer.APPLIED);
    }

    /**
     * Writes a batch, another client's value, and an equal batch.
     *
     * @param sendOffsetMillis from the time at which the first batch is applied until the second is sent
     * @param delayMillis from then until the second arrives
     */
    private Answer writeRepeatedBatch(int clockLagMillis, int sendOffsetMillis, int delayMillis) {
        write(createBatchArrival(clockLagMillis), update(2, DEPOT, "timely"));
        range.advanceTime(Duration.ofSeconds(1));
        write(createBatchArrival(clockLagMillis + 60), NORTH);
        range.advanceTime(Duration.ofMillis(sendOffsetMillis + delayMillis));
        write(createArrival(OTHER_WRITER, range.getNowMicros()), SOUTH);
        return write(createBatchArrival(clockLagMillis + delayMillis), NORTH);
    }

    /** Returns the timestamp of a batch that arrives now, on a connection that shows no delay. */
    private WriteTimestamp createBatchArrival(int timestampAgeMillis) {
        return createFirstArrival(Declaration.BLOCKING_BATCH, range.getNowMicros() - timestampAgeMillis * 1000L);
    }

    /** Returns the timestamp of a write that arrives now, on a connection that has not measured its client's clock. */
    private WriteTimestamp createFirstArrival(Declaration declaration, long micros) {
        return createTimestamp(WRITER, micros, declaration, micros)
                .withIssueTime(new IssueTime(range.getNowMicros() + 1000, 500));
    }

    private WriteTimestamp createBlockingArrival() {
        long micros = range.getNowMicros();
        return createTimestamp(WRITER, micros, Declaration.BLOCKING, micros)
                .withIssueTime(new IssueTime(micros + 1000, 500));
    }

    /** Returns the timestamp of a stock driver's write that arrives now, on a connection that shows no delay. */
    private WriteTimestamp createArrival(long writerId, long micros) {
        return createTimestamp(writerId, micros, Declaration.NONE, micros)
                .withIssueTime(new IssueTime(range.getNowMicros() + 1000, 500));
    }

    /** As {@link #createArrival}, from a driver with a {@code CLIENT_ID}. */
    private WriteTimestamp createSessionArrival(long writerId, long micros) {
        return createArrival(writerId, micros).withIssueTime(new IssueTime(range.getNowMicros() + 1000, 100_000));
    }

    /** Returns an attempt that is sent now, of a write that was submitted at {@code micros}. */
    private WriteTimestamp createRetry(Declaration declaration, long micros) {
        return createTimestamp(WRITER, micros, declaration, Math.max(micros, range.getNowMicros()))
                .withIssueTime(IssueTime.createMonotonic(micros));
    }

    private WriteTimestamp createTimestamp(long writerId, long micros, Declaration declaration, long sendMicros) {
        boolean isOld = sendMicros < range.getNowMicros() - ClusterClock.TOLERANCE_MICROS;
        return WriteTimestamp.ofDriver(micros, writerId)
                .withAttempt(new Attempt(writerId, sendMicros, declaration, isOld, Confirmation.NONE));
    }

    private static WriteTimestamp confirm(WriteTimestamp timestamp) {
        return timestamp.withAttempt(timestamp.attempt().withConfirmation(Confirmation.AWAITED));
    }

    private void truncateTable() {
        setTable(table.withId(table.id() + 2), EntryFormat.CURRENT);
    }

    private void setTable(Table newTable, EntryFormat format) {
        range.advanceTime(Duration.ofMillis(100));
        table = newTable;
        Schema schema = range.range.state.getSchema().getSchema().withTables(List.of(table));
        byte[] command = Command.encodeSetSchema(range.getNowMicros(), new RangeSchema(schema));
        command[0] = (byte) format.encodeTag(EntryFormat.decodeTag(command[0]));
        range.range.apply(command);
        range.advanceTime(Duration.ofMillis(1));
    }

    private void evictWrites() {
        for (int count = 0; count < RecentWrites.MAX_ROW_COUNT; count++) {
            applyWrite(WriteTimestamp.NONE, deleteRow(-1));
        }
    }

    private void fillHashes(long writerId, long micros) {
        for (int content = 1; content <= HASH_COUNT + 1; content++) {
            resendHash = ResendHash.createHash(writerId, micros + content * 1000L, content);
            applyWrite(createArrival(writerId, micros + content * 1000L), deleteRow(-1));
        }
    }

    private Answer write(WriteTimestamp timestamp, RowOperation... operations) {
        range.advanceTime(Duration.ofMillis(1));
        RequestException failure = applyWrite(timestamp, operations).failure();
        byte[] checkpoint = range.range.state.encodeCheckpoint();
        range.range.state = RangeState.load(range.range.baseStore, TestRange.KEYSPACE);
        assertThat(range.range.state.encodeCheckpoint()).isEqualTo(checkpoint);
        if (failure == null) {
            return Answer.APPLIED;
        }
        return failure.getCode() == RequestException.Code.UNCONFIRMED_ATTEMPT
                ? Answer.CHALLENGED
                : Answer.valueOf(failure.getKind().name());
    }

    private WriteOutcome applyWrite(WriteTimestamp timestamp, RowOperation... operations) {
        long schemaVersion = range.range.state.getSchema().getSchema().version();
        PartitionWrite write = new PartitionWrite(
                table.id(), schemaVersion, partitionKey, List.of(operations), timestamp, isSinglePartition);
        if (kind == WriteKind.CONDITIONAL) {
            Condition exists = new Condition.RowExists(List.of(Values.encodeInt(1)), true);
            write = write.withConditions(new Conditions(List.of(exists), List.of()));
        }
        WriteId id = new WriteId(2, range.createWriteId().sequence(), 0, resendHash);
        List<WriteOutcome> outcomes = range.range.apply(range.encodeWrite(id, kind, write));
        while (range.getPendingWork().hasDeletes()) {
            outcomes = range.range.apply(Command.encodeContinueDelete(range.getNowMicros()));
        }
        return outcomes.getFirst();
    }
}
