package io.rangeview.table.apply;

import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.update;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.ResendHash;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import io.rangeview.table.edit.PartitionEditor;
import io.rangeview.table.recent.RecentHashes;
import io.rangeview.table.state.RangeState;
import io.rangeview.testing.ExpectedFailure;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResentWriteTest {
    private static final long HOST = 7;
    private static final long HASH = ResendHash.createHash(HOST, TestRange.NOW_MICROS, -1);

    private final TestRange range = new TestRange();
    private long sequence;
    private long nowMicros = TestRange.NOW_MICROS;
    private boolean isFormat1;
    private IssueTime issueTime = IssueTime.EARLIEST;
    private Conditions conditions;

    @Test
    void acknowledgesAResendOnlyIfItChangesNoValue() {
        sendWrite(HASH, update(1, DEPOT, "first"));
        assertThat(findFailureKind(HASH, update(1, DEPOT, "first"))).isNull();

        // A generator that repeats its timestamp makes the third statement equal to a resend of the first.
        sendWrite(HASH - 1, update(1, DEPOT, "second"));
        assertThat(findFailureKind(HASH, update(1, DEPOT, "first"))).isEqualTo(RequestException.Kind.TIMEOUT);
        assertThat(range.readValue(1, DEPOT)).isEqualTo("second");
    }

    @Test
    void doesNotApplyAResendAfterItsHashIsEvictedAndTheReplicaRestarts() {
        sendWrite(HASH, update(1, DEPOT, "first"));
        range.write(WriteTimestamp.NONE, update(1, DEPOT, "second"));
        for (int content = 1; content <= RecentHashes.MAX_HASH_COUNT; content++) {
            sendWrite(ResendHash.createHash(HOST + 1, nowMicros, content), update(2, DEPOT, "other"));
        }
        restartReplica();
        nowMicros += TimeUnit.MINUTES.toMicros(3);
        assertThat(findFailureKind(HASH, update(1, DEPOT, "first"))).isEqualTo(RequestException.Kind.TIMEOUT);
        restartReplica();
        assertThat(findFailureKind(HASH, update(1, DEPOT, "first"))).isEqualTo(RequestException.Kind.TIMEOUT);
        assertThat(range.readValue(1, DEPOT)).isEqualTo("second");

        long laterHash = ResendHash.createHash(HOST, TestRange.NOW_MICROS + 1_000, 1);
        assertThat(findFailureKind(laterHash, update(3, DEPOT, "third"))).isNull();
        long otherHostHash = ResendHash.createHash(HOST + 2, TestRange.NOW_MICROS - 1_000, 1);
        assertThat(findFailureKind(otherHostHash, update(4, DEPOT, "fourth"))).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotApplyADelayedAttemptAfterItsEvictionIsForgotten(boolean isDelayedInCoordinator) {
        sendAndForgetWrite();

        issueTime = isDelayedInCoordinator ? new IssueTime(TestRange.NOW_MICROS, 500) : IssueTime.UNKNOWN;
        assertThat(findFailureKind(HASH, update(3, DEPOT, "first"))).isEqualTo(RequestException.Kind.TIMEOUT);
        issueTime = new IssueTime(nowMicros, 0);
        assertThat(findFailureKind(HASH - 1, update(3, DEPOT, "slow clock"))).isNull();
    }

    @Test
    void appliesAReorderedWriteOfASlowHostBesideABusyOne() {
        for (int content = 1; content <= RecentHashes.MAX_HASH_COUNT; content++) {
            sendWrite(ResendHash.createHash(HOST + 1, nowMicros + 1_500_000, content), update(2, DEPOT, "other"));
        }
        sendWrite(ResendHash.createHash(HOST, nowMicros - 10_000, 1), update(3, DEPOT, "earlier"));

        issueTime = new IssueTime(nowMicros, 0);
        assertThat(findFailureKind(HASH, update(1, DEPOT, "new"))).isNull();
    }

    /** Such a request has no resend hash. */
    @Test
    @ExpectedFailure(message = "[row of the second attempt]")
    void doesNotApplyAResendWithoutADriverTimestamp() {
        sendWrite(0, update(1, DEPOT, "first"));
        sendWrite(0, update(3, DEPOT, "first"));

        assertThat(range.readValue(3, DEPOT)).as("row of the second attempt").isNull();
    }

    @Test
    void appliesTheResendOfARefusedWriteAndTimesOutThatOfAnUnfinishedOne() {
        int lastStop = PartitionEditor.MAX_DELETED_ROWS_PER_ENTRY;
        for (int stop = 0; stop <= lastStop; stop++) {
            range.write(WriteTimestamp.NONE, update(stop, DEPOT, "old"));
        }
        RowOperation delete = TestRange.deleteStops(0, lastStop + 1);
        assertThat(sendWrite(1, delete)).isEmpty();
        assertThat(findFailureKind(1, delete)).isEqualTo(RequestException.Kind.TIMEOUT);
        assertThat(findFailureKind(HASH, update(lastStop, DEPOT, "new"))).isNotNull();

        range.apply(Command.encodeContinueDelete(TestRange.NOW_MICROS));
        sendWrite(HASH, update(lastStop, DEPOT, "new"));
        assertThat(findFailureKind(1, delete)).isEqualTo(RequestException.Kind.TIMEOUT);
        assertThat(range.readValue(lastStop, DEPOT)).isEqualTo("new");
    }

    @Test
    void doesNotApplyAnAttemptAfterAnotherOneHasFailedItsCondition() {
        conditions = new Conditions(List.of(new Condition.RowExists(List.of(Values.encodeInt(1)), false)), List.of());
        range.write(WriteTimestamp.NONE, update(1, DEPOT, "owner"));
        assertThat(sendWrite(HASH, update(1, DEPOT, "claim")).getFirst().currentRows())
                .isNotNull();
        range.write(WriteTimestamp.NONE, TestRange.deleteRow(1));
        restartReplica();

        assertThat(findFailureKind(HASH, update(1, DEPOT, "claim"))).isEqualTo(RequestException.Kind.TIMEOUT);
        assertThat(range.readValue(1, DEPOT)).isNull();
    }

    @Test
    void doesNotApplyAnAttemptAfterAnotherOneWasInvalid() {
        issueTime = IssueTime.UNKNOWN;
        range.write(WriteTimestamp.ofDriver(TestRange.NOW_MICROS, HOST + 1), update(1, DEPOT, "higher"));
        nowMicros += TimeUnit.SECONDS.toMicros(3);
        assertThat(findFailureKind(HASH, update(1, DEPOT, "late"))).isEqualTo(RequestException.Kind.INVALID);
        range.write(WriteTimestamp.ofDriver(TestRange.NOW_MICROS - 2, HOST + 2), update(1, DEPOT, "lower"));

        assertThat(findFailureKind(HASH, update(1, DEPOT, "late"))).isEqualTo(RequestException.Kind.TIMEOUT);
        assertThat(range.readValue(1, DEPOT)).isEqualTo("lower");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recognizesAResendFromAnotherAddress(boolean isEvicted) {
        sendWrite(ResendHash.createHash(HOST + 1, TestRange.NOW_MICROS, -1), update(2, DEPOT, "first"));
        for (int content = 1; isEvicted && content <= RecentHashes.MAX_HASH_COUNT; content++) {
            sendWrite(ResendHash.createHash(HOST + 2, nowMicros, content), update(2, DEPOT, "other"));
        }
        issueTime = isEvicted ? new IssueTime(nowMicros, 0) : IssueTime.EARLIEST;

        // As with a clustering key from now(), the attempts write different rows.
        assertThat(findFailureKind(HASH, update(1, DEPOT, "first"))).isEqualTo(RequestException.Kind.TIMEOUT);
        assertThat(range.readValue(1, DEPOT)).isNull();
    }

    @Test
    void replaysAResendOfFormat1AsItsReleaseDid() {
        isFormat1 = true;
        sendWrite(HASH, update(1, DEPOT, "first"));
        range.write(WriteTimestamp.NONE, update(1, DEPOT, "second"));
        restartReplica();
        assertThat(findFailureKind(HASH, update(1, DEPOT, "first"))).isNull();
        assertThat(range.readValue(1, DEPOT)).isEqualTo("second");

        for (int hash = 1; hash <= RecentHashes.MAX_HASH_COUNT; hash++) {
            sendWrite(hash, update(2, DEPOT, "other"));
        }
        sendWrite(HASH, update(1, DEPOT, "first"));
        assertThat(range.readValue(1, DEPOT)).isEqualTo("first");
    }

    /** As with a clustering key from now(), a later attempt writes another row. */
    private void sendAndForgetWrite() {
        sendWrite(HASH, update(1, DEPOT, "first"));
        for (int content = 1; content <= RecentHashes.MAX_HASH_COUNT; content++) {
            sendWrite(ResendHash.createHash(HOST + 1, nowMicros, content), update(2, DEPOT, "other"));
        }
        nowMicros += TimeUnit.MINUTES.toMicros(5);
    }

    private void restartReplica() {
        byte[] expectedCheckpoint = range.state.encodeCheckpoint();
        range.state = RangeState.load(range.baseStore, TestRange.KEYSPACE);
        assertThat(range.state.encodeCheckpoint()).isEqualTo(expectedCheckpoint);
    }

    private RequestException.Kind findFailureKind(long resendHash, RowOperation operation) {
        RequestException failure = sendWrite(resendHash, operation).getFirst().failure();
        return failure == null ? null : failure.getKind();
    }

    /** Each attempt has another id, as it has through another coordinator. */
    private List<WriteOutcome> sendWrite(long resendHash, RowOperation operation) {
        sequence++;
        var timestamp =
                new WriteTimestamp(WriteTimestamp.Source.DRIVER, TestRange.NOW_MICROS - 1, HOST, issueTime, isFormat1);
        var write = new PartitionWrite(
                TestRange.TABLE_ID, TestRange.PLANNED_VERSION, TestRange.ROUTE, List.of(operation), timestamp, true);
        return range.apply(Command.encodeWrite(
                nowMicros,
                new WriteId(2, sequence, sequence, resendHash),
                conditions == null
                        ? EncodedWrite.create(WriteKind.PLAIN, write)
                        : EncodedWrite.create(WriteKind.CONDITIONAL, write.withConditions(conditions))));
    }
}
