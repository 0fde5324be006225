package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.response.error.ReadTimeout;
import com.datastax.oss.protocol.internal.response.error.Unprepared;
import com.datastax.oss.protocol.internal.response.error.WriteTimeout;
import io.netty.channel.embedded.EmbeddedChannel;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.codec.DecodingException;
import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.RequestOrigin;
import io.rangeview.request.Attempt;
import io.rangeview.request.IssueTime;
import io.rangeview.request.SessionSequence;
import io.rangeview.testing.ExpectedFailure;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RequestTrackerTest {
    private static final long SECOND = 1_000_000;
    private static final long GENERATOR_ID = 99;
    private static final ClientState CLIENT = new ClientState(null, 7, null);
    private static final byte[] PREPARED_ID = {1};

    private final QueryException.Challenge cause = new QueryException.Challenge("late");
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final FakeDatabase database =
            new FakeDatabase(ClusterMetadata.createEmpty(new ClusterIdentity(new UUID(0, 0), "test", 64, 1, 1)));
    private long nowMicros = 1_000_000 * SECOND;
    private final Challenges challenges = new Challenges(() -> nowMicros * 1000);
    private final List<ClientState> startedClients = new ArrayList<>();
    private RequestTracker tracker = createTracker(Driver.JAVA);

    @ParameterizedTest
    @CsvSource({
        "JAVA, true, Unprepared",
        "JAVA, false, ReadTimeout",
        "NODE, true, Unprepared",
        "NODE, false, ReadTimeout",
        "PYTHON, true, WriteTimeout",
        "PYTHON, false, WriteTimeout",
        "OTHER, true, Unprepared",
        "OTHER, false, WriteTimeout"
    })
    void challengeIsAnErrorThatTheDriverRetriesOnTheSameNode(Driver driver, boolean isPrepared, String expectedError) {
        tracker = createTracker(driver);
        Message response = challenge(createRequest(isPrepared ? PREPARED_ID : "text", nowMicros));

        assertThat(response.getClass().getSimpleName()).isEqualTo(expectedError);
        switch (response) {
            case Unprepared error -> assertThat(error.id).isEqualTo(PREPARED_ID);
            case ReadTimeout error ->
                assertThat(error.received >= error.blockFor && !error.dataPresent)
                        .isTrue();
            default -> assertThat(((WriteTimeout) response).writeType).isEqualTo("BATCH_LOG");
        }
    }

    @ParameterizedTest
    @CsvSource({"PYTHON, false", "NODE, true"})
    void resendIsConfirmedOnceAndKeepsTheOriginOfItsFirstAttempt(Driver driver, boolean usesOtherConnection) {
        tracker = createTracker(driver);
        Batch request = createRequest("text", nowMicros);
        long arrivalMicros = nowMicros;
        ClientState firstClient = exchange(request);
        nowMicros += 5 * SECOND;
        tracker.startChallenge(request, firstClient, cause);
        assertThat(isConfirmed(createRequest("other text", arrivalMicros))).isFalse();
        assertThat(isConfirmed(createRequest("text", arrivalMicros + 1))).isFalse();

        if (usesOtherConnection) {
            tracker = createTracker(driver);
        }
        ClientState resendClient = exchange(request);
        RequestOrigin origin = resendClient.origin();

        assertThat(origin.attempt())
                .isEqualTo(firstClient.origin().attempt().withConfirmation(Attempt.Confirmation.AWAITED));
        assertThat(origin.issueTime()).isEqualTo(firstClient.origin().issueTime());
        assertThat(origin.connectionMicros()).isEqualTo(nowMicros);
        assertThat(tracker.startChallenge(request, resendClient, cause))
                .as("a second challenge")
                .isNull();
        assertThat(isConfirmed(request)).isFalse();
    }

    @Test
    void pythonSessionsWithEqualRequestsEachAnswerTheirOwnChallenge() {
        Batch request = createRequest("increment", nowMicros);
        List<RequestTracker> connections =
                Stream.generate(() -> createTracker(Driver.PYTHON)).limit(3).toList();
        for (RequestTracker connection : connections) {
            tracker = connection;
            assertThat(challenge(request)).as("response to a first attempt").isInstanceOf(WriteTimeout.class);
        }

        for (RequestTracker connection : connections) {
            tracker = connection;
            assertThat(isConfirmed(request)).isTrue();
        }
    }

    @Test
    void secondLateAttemptOfAPreparedStatementIsNoAnswer() {
        Batch request = createRequest(PREPARED_ID, nowMicros);
        challenge(request);
        assertThat(challenge(request)).isInstanceOf(Unprepared.class);

        exchange(new Prepare("text"));
        tracker = createTracker(Driver.JAVA);
        assertThat(isConfirmed(request)).as("the resend, on another connection").isTrue();
    }

    @Test
    @ExpectedFailure(message = "[the second late attempt is confirmed]")
    void secondLateAttemptOfATextStatementIsNoAnswer() {
        Batch request = createRequest("text", nowMicros);
        challenge(request);

        assertThat(isConfirmed(request))
                .as("the second late attempt is confirmed")
                .isFalse();
    }

    @Test
    void challengeExpires() {
        Batch request = createRequest("text", nowMicros);
        challenge(request);
        nowMicros += TimeUnit.MICROSECONDS.convert(Challenges.LIFETIME);

        assertThat(isConfirmed(request)).isFalse();
    }

    @Test
    void javaResendWithANewTimestampIsConfirmedUnlessItIsDelayed() {
        exchange(createRequest("other text", nowMicros));
        long backlogMicros = nowMicros;
        nowMicros += 20 * SECOND;
        challenge(createRequest("text", backlogMicros + 1));

        assertThat(isConfirmed(createRequest("text", backlogMicros + 2))).isFalse();
        assertThat(isConfirmed(createRequest("text", nowMicros))).isTrue();
    }

    @Test
    void resendOfAnotherDriverWithANewTimestampIsConfirmedByItsPreparation() {
        tracker = createTracker(Driver.OTHER);
        challenge(createRequest(PREPARED_ID, nowMicros));
        assertThat(isConfirmed(createRequest(PREPARED_ID, ++nowMicros))).isFalse();

        exchange(new Prepare("text"));
        assertThat(isConfirmed(createRequest(PREPARED_ID, ++nowMicros))).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void timestampBelowAnAnsweredOneIsAShortDelayIfTheDriverIsMonotonic(Driver driver) {
        tracker = createTracker(driver);
        long issueMicros = nowMicros;
        nowMicros += 50_000;
        exchange(createRequest("later", nowMicros));

        assertThat(exchange(createRequest("earlier", issueMicros))
                        .origin()
                        .issueTime()
                        .latestMicros())
                .isEqualTo(driver.isSupported() ? issueMicros : nowMicros);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void longerFallIsADelayOnlyIfTheNextRequestIsTimely(boolean hasClockStepped) {
        channel.freezeTime();
        tracker.startWrite(createRequest("unanswered", nowMicros), CLIENT, _ -> {});
        exchange(createRequest("later", nowMicros));
        long fallenMicros = nowMicros - SECOND / 2;
        startedClients.clear();
        tracker.startWrite(createRequest("earlier", fallenMicros), CLIENT, startedClients::add);
        channel.runScheduledPendingTasks();
        assertThat(startedClients).isEmpty();

        tracker.startRead(createRequest("next", hasClockStepped ? fallenMicros + 1 : nowMicros), CLIENT);
        assertThat(startedClients).hasSize(hasClockStepped ? 0 : 1);
        channel.advanceTimeBy(RequestTracker.MAX_HOLD_MILLIS, TimeUnit.MILLISECONDS);
        channel.runScheduledPendingTasks();

        assertThat(startedClients)
                .extracting(client -> client.origin().issueTime().latestMicros())
                .containsExactly(hasClockStepped ? nowMicros : fallenMicros);
    }

    @Test
    void pipelinedWriteOfADelayedFirstBurstPrecedesItsClientsNextWrite() {
        long issueMicros = nowMicros;
        nowMicros += SECOND;
        tracker.startWrite(createRequest("first", issueMicros), CLIENT, _ -> {});

        IssueTime issueTime =
                exchange(createRequest("second", issueMicros + 100)).origin().issueTime();

        assertThat(issueTime.isConcurrentWith(issueMicros + 1000, 100)).isTrue();
    }

    @Test
    @ExpectedFailure(message = "[the delayed first request is concurrent]")
    void delayedFirstRequestOfAConnectionPrecedesItsClientsNextWrite() {
        long issueMicros = nowMicros;
        nowMicros += SECOND;

        IssueTime issueTime =
                exchange(createRequest("first", issueMicros)).origin().issueTime();

        assertThat(issueTime.isConcurrentWith(issueMicros + 1000, 100))
                .as("the delayed first request is concurrent")
                .isTrue();
    }

    @Test
    void declaredRetryIsAsOldAsItsAttemptAndHasNoEstimate() {
        long timestampMicros = nowMicros - 10 * SECOND;
        OrderPayload payload = new OrderPayload(GENERATOR_ID, timestampMicros, 10 * SECOND, true);

        RequestOrigin origin = exchange(new DeclaredBatch(createRequest("text", timestampMicros), payload))
                .origin();

        assertThat(origin.issueTime()).isEqualTo(IssueTime.createMonotonic(timestampMicros));
        assertThat(origin.attempt())
                .isEqualTo(new Attempt(
                        GENERATOR_ID, nowMicros, Attempt.Declaration.SEQUENTIAL, false, Attempt.Confirmation.NONE));
    }

    @ParameterizedTest
    @ValueSource(ints = {-10, 10})
    void timestampOfTheApplicationIsNotDeclaredAndIsOfAnotherWriterIfItIsAhead(int leadSeconds) {
        long timestampMicros = nowMicros + leadSeconds * SECOND;
        OrderPayload payload = new OrderPayload(GENERATOR_ID, nowMicros, 0, false);
        long expectedWriterId = leadSeconds > 0 ? CLIENT.writerId() : GENERATOR_ID;

        assertThat(exchange(new DeclaredBatch(createRequest("text", timestampMicros), payload))
                        .origin()
                        .attempt())
                .isEqualTo(new Attempt(
                        expectedWriterId,
                        timestampMicros,
                        Attempt.Declaration.NONE,
                        leadSeconds < 0,
                        Attempt.Confirmation.NONE));
    }

    @Test
    void orderedWriteWithoutATimestampKeepsItsSequenceAndFence() {
        SessionSequence sequence = new SessionSequence(5, nowMicros);
        OrderPayload payload = new OrderPayload(0, QueryOptions.NO_TIMESTAMP, 0, false, sequence, List.of("k.t"));

        RequestOrigin origin = exchange(new DeclaredBatch(createRequest("text", QueryOptions.NO_TIMESTAMP), payload))
                .origin();

        assertThat(origin.attempt().sequence()).isEqualTo(sequence);
        assertThat(origin.fencedTableNames()).containsExactly("k.t");
    }

    @Test
    void decodesBothFormsOfThePayloadAndRefusesOthers() {
        assertThat(decodePayload(5)).isEqualTo(new OrderPayload(5, QueryOptions.NO_TIMESTAMP, 0, false));
        assertThat(decodePayload(5, 6, 7)).isEqualTo(new OrderPayload(5, 6, 7, false));
        assertThatThrownBy(() -> decodePayload(5, 6))
                .isInstanceOf(DecodingException.class)
                .hasMessageContaining("got 16");
        assertThatThrownBy(() -> decodePayload(5, 6, -1))
                .isInstanceOf(DecodingException.class)
                .hasMessageContaining("got -1");
    }

    @Test
    void decodesTheSequenceWithoutADeclarationAndRefusesAnotherLength() {
        ByteBuffer sequence = ByteBuffer.allocate(16).putLong(0, 5).putLong(8, 6);
        OrderPayload payload = OrderPayload.decodePayload(Map.of(
                OrderPayload.SEQUENCE_KEY, sequence, OrderPayload.FENCE_KEY, StandardCharsets.UTF_8.encode("k.a,k.b")));

        assertThat(payload.sequence()).isEqualTo(new SessionSequence(5, 6));
        assertThat(payload.fencedTableNames()).containsExactly("k.a", "k.b");
        assertThatThrownBy(() -> OrderPayload.decodePayload(Map.of(OrderPayload.SEQUENCE_KEY, ByteBuffer.allocate(8))))
                .isInstanceOf(DecodingException.class)
                .hasMessageContaining("got 8");
    }

    @ParameterizedTest
    @EnumSource
    void onlyTheNodeDriverSpeculatesWithOneTimestamp(Driver driver) {
        tracker = createTracker(driver);

        assertThat(exchange(createRequest("text", nowMicros)).origin().attempt().mayBeSpeculative())
                .isEqualTo(driver == Driver.NODE);
    }

    @ParameterizedTest
    @CsvSource({
        "'', BLOCKING_BATCH",
        "github.com/gocql/gocql, BLOCKING_BATCH",
        "DataStax Java Driver, NONE",
        "C# Driver, NONE"
    })
    void onlyGocqlBlocksInEachCall(String driverName, Attempt.Declaration expected) {
        tracker = createTracker(Driver.parseName(driverName));

        assertThat(exchange(createRequest("text", nowMicros)).origin().attempt().declaration())
                .isEqualTo(expected);
    }

    @Test
    void batchOfGocqlIsChallengedOnlyIfItsClockIsSlow() {
        tracker = createTracker(Driver.GOCQL);
        assertThat(challenge(createRequest(PREPARED_ID, nowMicros))).isNull();

        tracker = createTracker(Driver.GOCQL);
        assertThat(challenge(createRequest(PREPARED_ID, nowMicros - 30 * SECOND)))
                .isInstanceOf(Unprepared.class);
    }

    @Test
    void batchOfGocqlHasASteadyIssueTimeOnceItsConnectionHasAnswered() {
        tracker = createTracker(Driver.GOCQL);
        exchange(createRequest("first", nowMicros - SECOND));
        long issueMicros = nowMicros + 1000;
        nowMicros += SECOND / 2;

        Attempt delayed =
                exchange(createRequest("second", issueMicros - SECOND)).origin().attempt();

        assertThat(delayed.steadyIssueMicros()).isEqualTo(issueMicros);
    }

    @ParameterizedTest
    @CsvSource({"-500000, 0", "20000, 20000"})
    void firstBatchOfGocqlIsIssuedAtItsTimestampButNotBeforeItsConnection(long leadMicros, long expectedLeadMicros) {
        tracker = createTracker(Driver.GOCQL);
        long connectionMicros = nowMicros;
        nowMicros += SECOND / 10;

        Attempt first = exchange(createRequest("first", connectionMicros + leadMicros))
                .origin()
                .attempt();

        assertThat(first.steadyIssueMicros()).isEqualTo(connectionMicros + expectedLeadMicros);
    }

    @Test
    void challengeOfGocqlConfirmsOnlyOneRequest() {
        tracker = createTracker(Driver.GOCQL);
        long clientMicros = nowMicros - 30 * SECOND;
        challenge(createRequest(PREPARED_ID, clientMicros));
        assertThat(isConfirmed(createRequest(PREPARED_ID, clientMicros + 1))).isFalse();
        exchange(new Prepare("text"));

        assertThat(isConfirmed(createRequest(PREPARED_ID, clientMicros + 2))).isTrue();
        assertThat(isConfirmed(createRequest(PREPARED_ID, clientMicros + 3))).isFalse();
    }

    private static OrderPayload decodePayload(long... numbers) {
        ByteBuffer value = ByteBuffer.allocate(numbers.length * Long.BYTES);
        value.asLongBuffer().put(numbers);
        return OrderPayload.decodePayload(Map.of(OrderPayload.ORDER_KEY, value));
    }

    /** Returns the tracker of a new connection. */
    private RequestTracker createTracker(Driver driver) {
        database.clusterClock = () -> nowMicros;
        RequestTracker newTracker = new RequestTracker(
                database.createNodeView(1),
                challenges,
                new SettledSchema(0),
                channel.eventLoop(),
                () -> nowMicros * 1000);
        newTracker.setDriver(driver, true);
        return newTracker;
    }

    private static Batch createRequest(Object textOrId, long timestampMicros) {
        return new Batch(
                (byte) 0, List.of(textOrId), List.of(List.of()), 1, 8, timestampMicros, null, Integer.MIN_VALUE);
    }

    private Message challenge(Message request) {
        return tracker.startChallenge(request, exchange(request), cause);
    }

    private boolean isConfirmed(Message request) {
        return exchange(request).origin().attempt().isConfirmed();
    }

    private ClientState exchange(Message request) {
        startedClients.clear();
        tracker.startWrite(request, CLIENT, startedClients::add);
        tracker.finishRequest(request);
        return startedClients.getFirst();
    }
}
