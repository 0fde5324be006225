package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.request.Batch;
import io.netty.channel.embedded.EmbeddedChannel;
import io.rangeview.query.AppliedStatements;
import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.DriverTraits;
import io.rangeview.query.api.QueryException;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Resent and delayed writes, from the {@link RequestTracker} of their connection to the stored row. All times are simulated. */
final class AppliedAttemptTest {
    private static final long WRITER = 7;
    private static final long OTHER_WRITER = 8;
    private static final String APPEND = "UPDATE t SET stops = stops + [%d] WHERE id = 1";
    private static final String ASSIGNMENT = "UPDATE t SET owner = '%s' WHERE id = 1";
    private static final Duration STEP = Duration.ofMillis(5);

    private final AppliedStatements statements =
            new AppliedStatements("CREATE TABLE t (id int PRIMARY KEY, owner text, stops list<int>)");
    private final EmbeddedChannel channel = new EmbeddedChannel();

    @Test
    void resendOfThePythonDriverAppendsOnce() {
        assertResendAppendsOnce(Driver.PYTHON);
    }

    @ParameterizedTest
    @EnumSource(names = {"GOCQL", "OTHER"})
    @ExpectedFailure(message = "[list after the resend]")
    void resendOfAnotherDriverAppendsOnce(Driver driver) {
        assertResendAppendsOnce(driver);
    }

    @ParameterizedTest
    @EnumSource(names = {"PYTHON", "OTHER"})
    void resendWithTheSameTimestampKeepsALaterWrite(Driver driver) {
        assertResendKeepsALaterWrite(driver);
    }

    @Test
    @ExpectedFailure(message = "[owner after the resend]")
    void resendOfGocqlKeepsALaterWrite() {
        assertResendKeepsALaterWrite(Driver.GOCQL);
    }

    @Test
    void appendThatIsLateByASecondDoesNotFollowTheNextOne() {
        assertLateAppendKeepsItsOrder(Duration.ZERO, Duration.ofSeconds(1));
    }

    @Test
    @ExpectedFailure(message = "[list after the late append]")
    void appendThatIsLateByOverAMinuteDoesNotFollowTheNextOne() {
        assertLateAppendKeepsItsOrder(Duration.ZERO, Duration.ofSeconds(70));
    }

    @Test
    @ExpectedFailure(message = "[list after the late append]")
    void appendOnAConnectionThatIsAlwaysSlowDoesNotFollowTheNextOne() {
        assertLateAppendKeepsItsOrder(Duration.ofSeconds(3), Duration.ofSeconds(3));
    }

    /** The late attempt also assigns null to the added column, so its values differ from those of its retry. */
    @ParameterizedTest
    @EnumSource(names = {"PYTHON", "NODE"})
    void lateJsonInsertRestoresNoRowAfterATruncationAndAnAddedColumn(Driver driver) {
        String insert = "INSERT INTO t JSON '{\"id\": 1, \"owner\": \"first\"}'";
        long firstMicros = statements.getNowMicros();
        Connection slowConnection = new Connection(driver, WRITER);
        assertThat(new Connection(driver, WRITER).sendWrite(insert, firstMicros))
                .isTrue();
        for (String change : List.of("TRUNCATE t", "ALTER TABLE t ADD note text")) {
            new Connection(driver, OTHER_WRITER).sendWrite(change, statements.getNowMicros());
        }
        assertThat(statements.selectValues("SELECT note FROM t")).isEmpty();

        slowConnection.answersChallenges = false;
        slowConnection.sendWrite(insert, firstMicros);

        assertThat(statements.selectValues("SELECT owner FROM t"))
                .as("rows after the late attempt")
                .isEmpty();
    }

    private void assertResendAppendsOnce(Driver driver) {
        long firstMicros = statements.getNowMicros();
        new Connection(driver, WRITER).sendWrite(APPEND.formatted(1), firstMicros);

        resendWrite(driver, APPEND.formatted(1), firstMicros);

        assertThat(readColumn("stops")).as("list after the resend").isEqualTo(List.of(1));
    }

    private void assertResendKeepsALaterWrite(Driver driver) {
        long firstMicros = statements.getNowMicros();
        new Connection(driver, WRITER).sendWrite(ASSIGNMENT.formatted("first"), firstMicros);
        assertThat(readColumn("owner")).isEqualTo("first");
        new Connection(driver, OTHER_WRITER).sendWrite(ASSIGNMENT.formatted("second"), statements.getNowMicros());
        assertThat(readColumn("owner")).isEqualTo("second");

        resendWrite(driver, ASSIGNMENT.formatted("first"), firstMicros);

        assertThat(readColumn("owner")).as("owner after the resend").isEqualTo("second");
    }

    /** The connection of the first attempt has broken before its response. Only gocql takes a new timestamp. */
    private void resendWrite(Driver driver, String text, long firstMicros) {
        new Connection(driver, WRITER)
                .sendWrite(text, driver == Driver.GOCQL ? statements.getNowMicros() : firstMicros);
    }

    /**
     * A Python session pipelines two appends through two nodes. The range may refuse the first.
     *
     * @param usualDelay the delay of the earlier request on the first append's connection
     */
    private void assertLateAppendKeepsItsOrder(Duration usualDelay, Duration delay) {
        Connection slowConnection = new Connection(Driver.PYTHON, WRITER);
        long earlierMicros = statements.getNowMicros();
        statements.advanceTime(usualDelay);
        slowConnection.sendWrite(ASSIGNMENT.formatted("first"), earlierMicros);
        long issueMicros = statements.getNowMicros();
        new Connection(Driver.PYTHON, WRITER).sendWrite(APPEND.formatted(2), issueMicros + 1);
        statements.advanceTime(delay);

        boolean isAcknowledged = slowConnection.sendWrite(APPEND.formatted(1), issueMicros);

        assertThat(readColumn("stops"))
                .as("list after the late append")
                .isEqualTo(isAcknowledged ? List.of(1, 2) : List.of(2));
    }

    private Object readColumn(String name) {
        return statements.selectValues("SELECT " + name + " FROM t").getFirst();
    }

    private long getNowNanos() {
        return TimeUnit.MICROSECONDS.toNanos(statements.getNowMicros());
    }

    /** A connection without a client id, to a node of its own. By default, its driver answers one challenge for each write. */
    private final class Connection {
        private final RequestTracker tracker;
        private final ClientState client;
        private boolean answersChallenges = true;

        Connection(Driver driver, long writerId) {
            tracker = new RequestTracker(
                    statements.getDatabase(),
                    new Challenges(AppliedAttemptTest.this::getNowNanos),
                    new SettledSchema(0),
                    channel.eventLoop(),
                    AppliedAttemptTest.this::getNowNanos);
            tracker.setDriver(driver, false);
            client = AppliedStatements.createClient(writerId)
                    .withDriverTraits(driver.getTraits("", DriverTraits.UNKNOWN.pageTimeout()));
        }

        /** Returns whether the write is acknowledged. */
        boolean sendWrite(String text, long timestampMicros) {
            var request = new Batch(
                    (byte) 0, List.of(text), List.of(List.of()), 1, 8, timestampMicros, null, Integer.MIN_VALUE);
            List<ClientState> startedClients = new ArrayList<>();
            tracker.startWrite(request, client, startedClients::add);
            try {
                statements.executeWrite(text, timestampMicros, startedClients.getFirst());
                return true;
            } catch (QueryException.Challenge challenge) {
                return answersChallenges
                        && tracker.startChallenge(request, startedClients.getFirst(), challenge) != null
                        && sendWrite(text, timestampMicros);
            } catch (QueryException _) {
                return false;
            } finally {
                tracker.finishRequest(request);
                statements.advanceTime(STEP);
            }
        }
    }
}
