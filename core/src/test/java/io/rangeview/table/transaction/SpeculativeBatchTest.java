package io.rangeview.table.transaction;

import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.NOTE;
import static io.rangeview.table.apply.TestRange.update;
import static io.rangeview.table.transaction.TestWrites.STOP;
import static io.rangeview.table.transaction.TestWrites.createWrite;
import static io.rangeview.table.transaction.TestWrites.isRequest;
import static io.rangeview.table.transaction.TestWrites.setDepot;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.Attempt;
import io.rangeview.request.IssueTime;
import io.rangeview.request.RequestException;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.transaction.TransactionRequest.Prepare;
import io.rangeview.testing.ExpectedFailure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SpeculativeBatchTest {
    private static final long CLIENT = 5;
    private static final long OTHER_CLIENT = 6;
    private static final long DELAY_MICROS = 60_000;

    private final ScriptedRanges ranges = new ScriptedRanges();

    @Test
    void attemptOfABlockingDriverIsChallengedBehindAnotherClientsUnfinishedBatch() {
        assertSpeculationIsChallenged(DELAY_MICROS);
    }

    @Test
    @ExpectedFailure(message = "[values after the speculative execution]")
    void attemptWithoutADelayIsChallengedBehindAnotherClientsUnfinishedBatch() {
        assertSpeculationIsChallenged(0);
    }

    private void assertSpeculationIsChallenged(long delayMicros) {
        WriteTimestamp first = issueTimestamp(CLIENT);
        WriteTimestamp speculation = issueTimestamp(CLIENT);
        startBatch(first, "first");
        ranges.deliverAll();
        startBatch(issueTimestamp(OTHER_CLIENT), "later");
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.advanceTime(delayMicros);

        CompletableFuture<?> result = startBatch(speculation, "first");
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.deliverAll();

        assertThat(List.of(ranges.readValue(0, STOP, DEPOT), ranges.readValue(1, STOP, DEPOT)))
                .as("values after the speculative execution")
                .containsOnly("later");
        assertThat(TransactionAttempt.getCause(result.exceptionNow()))
                .matches(failure -> RequestException.hasCode(failure, RequestException.Code.UNCONFIRMED_ATTEMPT));
    }

    /** Its connection shows the delay only as a lack of certainty, and the range has no timely write of its client. */
    @Test
    void attemptWhoseFirstExecutionWasDelayedTooIsChallenged() {
        WriteTimestamp first = issueTimestamp(CLIENT);
        ranges.advanceTime(50_000);
        WriteTimestamp speculation = issueTimestamp(CLIENT);
        ranges.advanceTime(150_000);
        startBatch(first.withIssueTime(new IssueTime(ranges.getNowMicros(), 0)), "first");
        ranges.deliverAll();
        startBatch(issueTimestamp(OTHER_CLIENT), "later");
        ranges.deliverAll();
        ranges.advanceTime(500_000);

        startBatch(speculation.withIssueTime(new IssueTime(ranges.getNowMicros(), 0)), "first");
        ranges.deliverAll();

        assertThat(List.of(ranges.readValue(0, STOP, DEPOT), ranges.readValue(1, STOP, DEPOT)))
                .containsOnly("later");
    }

    @ParameterizedTest
    @CsvSource({"0, false", "300000, true"})
    void speculationOnANewConnectionOrOfAFastClockReplacesNoWrite(long leadMicros, boolean isMeasured) {
        long issueMicros = ranges.getNowMicros();
        ranges.advanceTime(200_000);
        startBatch(createArrival(issueMicros + leadMicros, isMeasured ? issueMicros : 0), "first");
        ranges.deliverAll();
        startBatch(issueTimestamp(OTHER_CLIENT), "later");
        ranges.deliverAll();
        ranges.advanceTime(700_000);

        issueMicros += 50_000;
        startBatch(createArrival(issueMicros + leadMicros, isMeasured ? issueMicros : 0), "first");
        ranges.deliverAll();

        assertThat(ranges.readValue(0, STOP, DEPOT)).isEqualTo("later");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 300_000, -500_000})
    void speculationWithTheDelayOfItsFirstExecutionReplacesNoWrite(long leadMicros) {
        long issueMicros = ranges.getNowMicros();
        ranges.advanceTime(200_000);
        startBatch(createArrival(issueMicros + leadMicros, issueMicros), "first");
        ranges.deliverAll();
        startBatch(issueTimestamp(OTHER_CLIENT), "later");
        ranges.deliverAll();
        ranges.advanceTime(50_000);

        issueMicros += 50_000;
        startBatch(createArrival(issueMicros + leadMicros, issueMicros), "first");
        ranges.deliverAll();

        assertThat(ranges.readValue(0, STOP, DEPOT)).isEqualTo("later");
    }

    /** The driver would answer a challenge with a timely resend, although its call has returned. */
    @Test
    void speculationOnANewConnectionTimesOutIfItIsOld() {
        WriteTimestamp first = issueTimestamp(CLIENT);
        long micros = issueTimestamp(CLIENT).micros();
        startBatch(first, "first");
        ranges.deliverAll();
        startBatch(issueTimestamp(OTHER_CLIENT), "later");
        ranges.deliverAll();
        ranges.advanceTime(2_500_000);
        Attempt attempt =
                new Attempt(CLIENT, micros, Attempt.Declaration.BLOCKING_BATCH, true, Attempt.Confirmation.NONE);

        CompletableFuture<?> result = startBatch(createArrival(micros, 0).withAttempt(attempt), "first");
        ranges.deliverAll();

        assertTimeout(result);
        assertThat(ranges.readValue(0, STOP, DEPOT)).isEqualTo("later");
    }

    /** A retry policy of gocql answers the failure with a new timestamp, although its call has returned. */
    @Test
    @ExpectedFailure(message = "[value after the retry]")
    void retryOfAStoppedSpeculationReplacesNoWrite() {
        assertSpeculationIsChallenged(DELAY_MICROS);

        startBatch(issueTimestamp(CLIENT), "first");
        ranges.deliverAll();

        assertThat(ranges.readValue(0, STOP, DEPOT)).as("value after the retry").isEqualTo("later");
    }

    /** Its connection was open before the equal batch, and has not measured its clock. */
    @Test
    @ExpectedFailure(message = "[result of the delayed batch]")
    void delayedBatchOfASlowClockIsRepeatedOnANewConnection() {
        startBatch(createArrival(ranges.getNowMicros() - 1_900_000, 0), "first");
        ranges.deliverAll();
        startBatch(issueTimestamp(OTHER_CLIENT), "other");
        ranges.deliverAll();
        long micros = ranges.getNowMicros() - 1_900_000;
        ranges.advanceTime(150_000);
        Attempt attempt =
                new Attempt(CLIENT, micros, Attempt.Declaration.BLOCKING_BATCH, true, Attempt.Confirmation.NONE);

        CompletableFuture<?> result = startBatch(createArrival(micros, 0).withAttempt(attempt), "first");
        ranges.deliverAll();

        assertThat(result).as("result of the delayed batch").isCompleted();
    }

    @Test
    void awaitedBatchIsRepeatedWithASlowClockAndADelay() {
        assertAwaitedBatchIsRepeated(0, 500_000, 150_000);
    }

    /** The range receives the same attempts as in {@link #speculationWithTheDelayOfItsFirstExecutionReplacesNoWrite}. */
    @Test
    @ExpectedFailure(message = "[result of the repeated batch]")
    void awaitedBatchIsRepeatedAfterAStep() {
        assertAwaitedBatchIsRepeated(200_000, 0, 0);
    }

    private void assertAwaitedBatchIsRepeated(long stepMicros, long lagMicros, long delayMicros) {
        long issueMicros = ranges.getNowMicros() - stepMicros;
        startBatch(createArrival(issueMicros - lagMicros, issueMicros), "first");
        ranges.deliverAll();
        startBatch(issueTimestamp(OTHER_CLIENT), "other");
        ranges.deliverAll();
        issueMicros = ranges.getNowMicros() - stepMicros;
        ranges.advanceTime(delayMicros);

        CompletableFuture<?> result = startBatch(createArrival(issueMicros - lagMicros, issueMicros), "first");
        ranges.deliverAll();

        assertThat(result).as("result of the repeated batch").isCompleted();
    }

    @Test
    void awaitedBatchRepeatsItsValuesBehindAnotherClientsUnfinishedBatch() {
        startBatch(issueTimestamp(CLIENT), "first");
        ranges.deliverAll();
        startBatch(issueTimestamp(OTHER_CLIENT), "other");
        ranges.deliverAll(isRequest(Prepare.class));

        CompletableFuture<?> result = startBatch(issueTimestamp(CLIENT), "first");
        ranges.deliverAll(isRequest(Prepare.class));
        ranges.deliverAll();

        assertThat(result).isCompleted();
    }

    @Test
    void refusalOfABlockingDriversBatchIsNotDefinite() {
        assertBatchRefusalIsNotDefinite(Attempt.Declaration.BLOCKING_BATCH);
    }

    /** The stock Java driver gives each speculative execution a new timestamp too. */
    @Test
    @ExpectedFailure(message = "[kind of the failure]")
    void refusalOfAnUndeclaredBatchIsNotDefinite() {
        assertBatchRefusalIsNotDefinite(Attempt.Declaration.NONE);
    }

    private void assertBatchRefusalIsNotDefinite(Attempt.Declaration declaration) {
        WriteTimestamp first = issueTimestamp(CLIENT, declaration);
        ranges.write(setDepot(0, issueTimestamp(CLIENT, declaration), "later"));
        ranges.write(setDepot(1, issueTimestamp(OTHER_CLIENT), "other"));
        CompletableFuture<?> firstResult = startBatch(first, "first");
        WriteTimestamp speculation = issueTimestamp(CLIENT, declaration);
        ranges.deliverAll();

        startBatch(speculation, "first");
        ranges.deliverAll();

        assertThat(ranges.readValue(1, STOP, DEPOT)).isEqualTo("first");
        assertTimeout(firstResult);
    }

    @Test
    void refusalOfABlockingDriversSingleWriteIsNotDefinite() {
        WriteTimestamp first = issueTimestamp(CLIENT, Attempt.Declaration.BLOCKING);
        ranges.write(createWrite(0, issueTimestamp(CLIENT, Attempt.Declaration.BLOCKING), update(STOP, NOTE, "later")));
        ranges.write(setDepot(0, WriteTimestamp.ofExplicit(ranges.getNowMicros()), "other"));
        WriteTimestamp speculation = issueTimestamp(CLIENT, Attempt.Declaration.BLOCKING);

        CompletableFuture<?> firstResult = ranges.write(setDepot(0, first, "first"));
        ranges.write(setDepot(0, speculation, "first"));

        assertThat(ranges.readValue(0, STOP, DEPOT)).isEqualTo("first");
        assertTimeout(firstResult);
    }

    /** A challenge costs two more round trips. */
    @Test
    @ExpectedFailure(message = "[result of the second goroutine's write]")
    void equalWritesOfTwoGoroutinesAreNotChallenged() {
        WriteTimestamp first = issueTimestamp(CLIENT, Attempt.Declaration.BLOCKING);
        WriteTimestamp second = issueTimestamp(CLIENT, Attempt.Declaration.BLOCKING);
        ranges.write(setDepot(0, first, "first"));
        ranges.write(setDepot(0, issueTimestamp(OTHER_CLIENT), "other"));

        assertThat(ranges.write(setDepot(0, second, "first")))
                .as("result of the second goroutine's write")
                .isCompleted();
    }

    private static void assertTimeout(CompletableFuture<?> result) {
        RequestException failure = (RequestException) TransactionAttempt.getCause(result.exceptionNow());
        assertThat(failure.getKind()).as("kind of the failure").isEqualTo(RequestException.Kind.TIMEOUT);
    }

    private CompletableFuture<?> startBatch(WriteTimestamp timestamp, String depot) {
        return ranges.startTransaction(setDepot(0, timestamp, depot), setDepot(1, timestamp, depot));
    }

    /** Returns a batch of {@link #CLIENT} that arrives now. A connection that has measured its clock shows it as delayed. */
    private WriteTimestamp createArrival(long micros, long steadyIssueMicros) {
        return WriteTimestamp.ofDriver(micros, CLIENT)
                .withIssueTime(new IssueTime(
                        ranges.getNowMicros(), steadyIssueMicros == 0 ? IssueTime.MIN_UNCERTAINTY_MICROS : 0))
                .withAttempt(new Attempt(
                        CLIENT,
                        micros,
                        Attempt.Declaration.BLOCKING_BATCH,
                        false,
                        Attempt.Confirmation.NONE,
                        null,
                        0,
                        false,
                        steadyIssueMicros));
    }

    private WriteTimestamp issueTimestamp(long client) {
        return issueTimestamp(client, Attempt.Declaration.BLOCKING_BATCH);
    }

    private WriteTimestamp issueTimestamp(long client, Attempt.Declaration declaration) {
        ranges.advanceTime(10);
        long micros = ranges.getNowMicros();
        return WriteTimestamp.ofDriver(micros, client)
                .withIssueTime(new IssueTime(micros, IssueTime.MIN_UNCERTAINTY_MICROS))
                .withAttempt(new Attempt(client, micros, declaration, false, Attempt.Confirmation.NONE));
    }
}
