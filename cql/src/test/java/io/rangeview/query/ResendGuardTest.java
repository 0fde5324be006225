package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.RequestOrigin;
import io.rangeview.query.plan.Failures;
import io.rangeview.request.Attempt;
import io.rangeview.request.Attempt.Confirmation;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.schema.Schema;
import io.rangeview.testing.ExpectedFailure;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResendGuardTest {
    private static final String KEY = "00000000-0000-1000-8000-000000000001";
    private static final String OTHER_KEY = "00000000-0000-1000-8000-000000000002";
    private static final String INSERT = "INSERT INTO t (id, event) VALUES (" + KEY + ", now())";
    private static final long MICROS = QueryFixture.NOW.toEpochMilli() * 1000;

    private final QueryFixture fixture =
            new QueryFixture("CREATE TABLE t (id uuid PRIMARY KEY, event timeuuid, stops list<int>)");
    private long attemptMicros = MICROS;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET stops = stops + [1] WHERE id = " + KEY,
                "UPDATE t USING TIMESTAMP 5 SET stops = stops + [1] WHERE id = " + KEY,
                "UPDATE t SET stops = stops + [1] WHERE id IN (" + KEY + ", " + OTHER_KEY + ")",
                "INSERT INTO t (id) VALUES (" + KEY + ") IF NOT EXISTS",
                "INSERT INTO t (id, event) VALUES (" + KEY + ", now())",
                "INSERT INTO t (id) VALUES (uuid())",
                "INSERT INTO t (id) VALUES (now()) IF NOT EXISTS",
                "BEGIN BATCH INSERT INTO t (id) VALUES (uuid()); INSERT INTO t (id) VALUES (uuid()); APPLY BATCH"
            })
    void resendThatWouldChangeAValueTimesOut(String statement) {
        sendRequest(statement, 1);
        List<List<Object>> expectedRows = fixture.selectRows("SELECT * FROM t");
        assertThat(expectedRows).isNotEmpty();

        QueryFixture.assertRefused(() -> sendRequest(statement, 1), QueryException.Kind.WRITE_TIMEOUT, "earlier one");
        assertThat(fixture.selectRows("SELECT * FROM t")).isEqualTo(expectedRows);
    }

    @Test
    void resendDoesNotReportAnErrorThatItsFirstAttemptCaused() {
        String condition = " WHERE id IN (" + KEY + ", " + OTHER_KEY + ")";
        fixture.executeQuery("UPDATE t SET stops = [1]" + condition);
        String deletion = "DELETE stops[0] FROM t" + condition;
        sendRequest(deletion, 1);

        QueryFixture.assertRefused(() -> sendRequest(deletion, 1), QueryException.Kind.WRITE_TIMEOUT, "earlier one");
        QueryFixture.assertRefused(() -> sendRequest(deletion, 2), QueryException.Kind.INVALID, "index");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE hits SET n = n + 1 WHERE id = 1",
                "BEGIN COUNTER BATCH UPDATE hits SET n = n + 1 WHERE id IN (1, 2) APPLY BATCH"
            })
    void equalIncrementCountsOnlyIfItAnswersAChallenge(String statement) {
        fixture.executeQuery("CREATE TABLE hits (id int PRIMARY KEY, n counter)");
        sendRequest(statement, 1);
        assertThat(catchThrowable(() -> sendRequest(statement, 1))).isInstanceOf(QueryException.Challenge.class);
        assertThat(fixture.selectValues("SELECT n FROM hits")).containsOnly(1L);

        var attempt = new Attempt(1, MICROS, Attempt.Declaration.NONE, false, Attempt.Confirmation.AWAITED);
        fixture.client =
                QueryFixture.SUPERUSER.withOrigin(new RequestOrigin(IssueTime.UNKNOWN, 1, 0, 0, attempt, getSchema()));
        fixture.executeQuery(statement, new QueryOptions(List.of(), null, false, 0, null, MICROS));

        QueryFixture.assertRefused(() -> sendRequest(statement, 1), QueryException.Kind.WRITE_TIMEOUT, "resend");
        sendRequest(statement, 2);
        assertThat(fixture.selectValues("SELECT n FROM hits")).containsOnly(3L);
    }

    @Test
    void resendOfAnIncrementThatAnsweredAChallengeIsRecognized() {
        String increment = "UPDATE hits SET n = n + 1 WHERE id = 1";
        fixture.executeQuery("CREATE TABLE hits (id int PRIMARY KEY, n counter)");
        var attempt = new Attempt(1, MICROS, Attempt.Declaration.NONE, false, Attempt.Confirmation.AWAITED);
        fixture.client =
                QueryFixture.SUPERUSER.withOrigin(new RequestOrigin(IssueTime.UNKNOWN, 1, 0, 0, attempt, getSchema()));
        fixture.executeQuery(increment, new QueryOptions(List.of(), null, false, 0, null, MICROS));

        assertChallenged(() -> sendRequest(increment, 1));
        assertThat(fixture.selectValues("SELECT n FROM hits")).containsExactly(1L);
    }

    @Test
    void resentIncrementCountsOnceWithoutANodeFailure() {
        String increment = "UPDATE hits SET n = n + 1 WHERE id = 1";
        fixture.executeQuery("CREATE TABLE hits (id int PRIMARY KEY, n counter)");
        sendRequest(increment, 1);

        var _ = catchThrowable(() -> sendRequest(increment, 1));

        assertThat(fixture.selectValues("SELECT n FROM hits"))
                .as("count after a resend")
                .containsExactly(1L);
    }

    @Test
    void incrementCountsAfterATruncationOnlyIfItWasConfirmedSince() {
        fixture.executeQuery("CREATE TABLE hits (id int PRIMARY KEY, n counter)");
        Schema earlierSchema = getSchema();
        fixture.executeQuery("TRUNCATE hits");
        attemptMicros = MICROS - 5_000_000;

        String increment = "UPDATE hits SET n = n + 1 WHERE id IN (1, 2)";

        assertChallenged(() -> sendAttempt(increment, Confirmation.NONE, earlierSchema));
        assertThat(fixture.selectValues("SELECT n FROM hits")).isEmpty();

        sendAttempt(increment, Confirmation.AWAITED, getSchema());

        assertThat(fixture.selectValues("SELECT n FROM hits")).containsExactly(1L, 1L);
    }

    /** The table is truncated between the writes to the two partitions. */
    @Test
    @ExpectedFailure(message = "the write is confirmed in 1 of 2 partitions")
    void onlyAttemptOfAnUnloggedBatchSucceedsAcrossATruncation() {
        String batch = "BEGIN UNLOGGED BATCH INSERT INTO t (id) VALUES (" + KEY + "); INSERT INTO t (id) VALUES ("
                + OTHER_KEY + "); APPLY BATCH";
        var requestCount = new AtomicInteger();
        fixture.database.failureRule = _ -> {
            if (requestCount.incrementAndGet() == 2) {
                fixture.client = QueryFixture.SUPERUSER;
                fixture.executeQuery("TRUNCATE t");
            }
            return null;
        };

        sendRequest(batch, 1);

        assertThat(fixture.selectRows("SELECT id FROM t")).isNotEmpty();
    }

    @Test
    void resendIsRecognizedAfterATruncation() {
        fixture.executeQuery("CREATE TABLE u (id int PRIMARY KEY)");
        String batch =
                "BEGIN BATCH INSERT INTO t (id) VALUES (" + KEY + "); INSERT INTO u (id) VALUES (1); APPLY BATCH";
        sendRequest(batch, 1);
        fixture.executeQuery("TRUNCATE t");

        QueryFixture.assertRefused(() -> sendRequest(batch, 1), QueryException.Kind.WRITE_TIMEOUT, "earlier one");
        assertThat(fixture.selectRows("SELECT * FROM t")).isEmpty();
        assertThat(fixture.database.loggedBatches.stream()
                        .map(parts -> parts.getFirst().resendHash())
                        .distinct())
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE t",
                "DROP TABLE t;CREATE TABLE t (id uuid PRIMARY KEY, event timeuuid)",
                "ALTER TABLE t DROP event;ALTER TABLE t ADD event timeuuid"
            })
    void attemptIsAppliedAfterARemovalOnlyIfItWasConfirmedSince(String statements) {
        Schema oldSchema = getSchema();
        sendAttempt(INSERT, Confirmation.NONE, oldSchema);
        List.of(statements.split(";", -1)).forEach(fixture::executeQuery);

        assertChallenged(() -> sendAttempt(INSERT, Confirmation.NONE, getSchema()));
        assertChallenged(() -> sendAttempt(INSERT, Confirmation.AWAITED, oldSchema));
        assertThat(fixture.selectValues("SELECT count(event) FROM t")).containsExactly(0L);

        Schema challengeSchema = getSchema();
        fixture.executeQuery("CREATE TABLE u (id int PRIMARY KEY)");
        sendAttempt(INSERT, Confirmation.AWAITED, challengeSchema);
        assertThat(fixture.selectValues("SELECT count(event) FROM t")).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE t ADD author text",
                "ALTER TABLE t DROP stops",
                "ALTER TABLE t WITH default_time_to_live = 60"
            })
    void attemptIsAppliedAfterAChangeThatRemovesNoneOfItsValues(String statement) {
        Schema oldSchema = getSchema();
        sendAttempt(INSERT, Confirmation.NONE, oldSchema);
        fixture.executeQuery(statement);

        sendAttempt(INSERT.replace(KEY, OTHER_KEY), Confirmation.NONE, oldSchema);
        assertThat(fixture.selectValues("SELECT count(event) FROM t")).containsExactly(2L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET stops = [1] WHERE id IN (" + KEY + ", " + OTHER_KEY + ")",
                "DELETE FROM t WHERE id IN (" + KEY + ", " + OTHER_KEY + ")",
                "BEGIN UNLOGGED BATCH DELETE FROM t WHERE id = " + KEY + "; DELETE FROM t WHERE id = " + OTHER_KEY
                        + "; APPLY BATCH"
            })
    void oldWriteToSeveralPartitionsIsRefusedWhole(String statement) {
        fixture.executeQuery("UPDATE t USING TIMESTAMP 1 SET stops = [2] WHERE id = " + KEY);
        fixture.executeQuery("UPDATE t SET stops = [2] WHERE id = " + OTHER_KEY);
        attemptMicros -= 3_600_000_000L;

        QueryFixture.assertRefused(
                () -> sendAttempt(statement, Confirmation.NONE, getSchema()), QueryException.Kind.INVALID, "behind");
        assertThat(fixture.selectValues("SELECT stops FROM t")).containsExactly(List.of(2), List.of(2));
    }

    @Test
    void writeToSeveralPartitionsIsCheckedFirstOnlyJustAfterAChangeOfItsTable() {
        String statement = "UPDATE t SET stops = stops + [1] WHERE id IN (" + KEY + ", " + OTHER_KEY + ")";
        Schema oldSchema = getSchema();
        sendAttempt(statement, Confirmation.NONE, oldSchema);
        assertThat(fixture.database.checkCount).isZero();
        fixture.executeQuery("TRUNCATE t");
        attemptMicros++;

        sendAttempt(statement.replace("[1]", "[2]"), Confirmation.NONE, oldSchema);
        assertThat(fixture.database.checkCount).isEqualTo(2);
        assertThat(fixture.selectValues("SELECT stops FROM t")).containsExactly(List.of(2), List.of(2));
    }

    @Test
    void lateAttemptChangesNoPartitionAfterAnotherOneWasRefused() {
        String condition = " WHERE id IN (" + KEY + ", " + OTHER_KEY + ")";
        String deletion = "DELETE stops[0] FROM t" + condition;
        QueryFixture.assertRefused(() -> sendRequest(deletion, 1), QueryException.Kind.INVALID, "index");
        sendRequest("UPDATE t SET stops = [1]" + condition, 2);

        QueryFixture.assertRefused(() -> sendRequest(deletion, 1), QueryException.Kind.WRITE_TIMEOUT, "earlier one");
        assertThat(fixture.selectValues("SELECT stops FROM t")).containsExactly(List.of(1), List.of(1));
    }

    @Test
    void differentRequestsAndThoseOfOtherDriversAreAllApplied() {
        for (long requestHash : new long[] {1, 2, 0, 0}) {
            sendRequest("UPDATE t SET stops = stops + [1] WHERE id = " + KEY, requestHash);
        }
        assertThat(fixture.selectValues("SELECT stops FROM t")).containsExactly(List.of(1, 1, 1, 1));
        assertThat(fixture.database.writes)
                .extracting(PartitionWrite::resendHash)
                .hasSize(4)
                .endsWith(0L, 0L);
    }

    @Test
    void attemptWithAGeneratedKeyIsChallengedIfItWasSentJustBeforeATruncation() {
        Schema earlierSchema = getSchema();
        fixture.executeQuery("TRUNCATE t");

        assertChallenged(() -> sendAttempt("INSERT INTO t (id) VALUES (uuid())", Confirmation.NONE, earlierSchema));
        assertThat(fixture.selectRows("SELECT * FROM t")).isEmpty();
        sendAttempt("INSERT INTO t (id) VALUES (uuid())", Confirmation.AWAITED, getSchema());
        sendAttempt("INSERT INTO t (id) VALUES (" + KEY + ")", Confirmation.NONE, earlierSchema);
        assertThat(fixture.selectRows("SELECT * FROM t")).hasSize(2);
    }

    private Schema getSchema() {
        return fixture.database.getMetadata().schema();
    }

    private static void assertChallenged(ThrowingCallable request) {
        assertThat(Failures.getCause(catchThrowable(request))).isInstanceOf(QueryException.Challenge.class);
    }

    private void sendAttempt(String statement, Confirmation confirmation, Schema earlierSchema) {
        Attempt attempt = new Attempt(7, attemptMicros, Attempt.Declaration.NONE, attemptMicros < MICROS, confirmation);
        fixture.client = QueryFixture.SUPERUSER.withOrigin(
                new RequestOrigin(IssueTime.UNKNOWN, 0, 0, 0, attempt, earlierSchema));
        try {
            fixture.executeQuery(statement, new QueryOptions(List.of(), null, false, 0, null, attemptMicros));
        } finally {
            fixture.client = QueryFixture.SUPERUSER;
        }
    }

    private void sendRequest(String statement, long requestHash) {
        fixture.client = QueryFixture.SUPERUSER.withOrigin(new RequestOrigin(IssueTime.UNKNOWN, requestHash, 0));
        fixture.executeQuery(statement, new QueryOptions(List.of(), null, false, 0, null, MICROS));
    }
}
