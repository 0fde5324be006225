package io.rangeview.protocol;

import static io.rangeview.query.api.IssueSchema.EXPIRED;
import static io.rangeview.query.api.IssueSchema.NOT_LATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.IssueSchema;
import io.rangeview.schema.Schema;
import io.rangeview.testing.ExpectedFailure;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LateRequestDetectorTest {
    private static final long SECOND = 1_000_000;

    private final LateRequestDetector detector = new LateRequestDetector();

    private final ClientClock connection = new ClientClock();

    @Test
    void oldTimestampIsLateOnlyIfItsConnectionShowsTheDelay() {
        recordTicks(0, 1000);

        assertThat(findSchema(1000, 3600, 0)).isEqualTo(NOT_LATE);
        assertThat(findSchema(1000, 13, 13)).isEqualTo(createIssueSchema(987));
        assertThat(findSchema(1000, 90, 90)).isEqualTo(createIssueSchema(910));
        sendHeartbeats(1000);
        assertThat(sendRequest(connection, 1000, 950))
                .as("a deliberately old timestamp")
                .isEqualTo(NOT_LATE);
        assertThat(findSchema(1000, 0, 90)).as("a corrected clock").isEqualTo(NOT_LATE);
    }

    @Test
    void pauseShowsTheDelayUntilItsBacklogIsRead() {
        recordTicks(0, 10);
        assertThat(findSchema(280, 265, 0)).isEqualTo(EXPIRED);

        recordTicks(280, 281);
        assertThat(findSchema(281, 265, 0)).isEqualTo(EXPIRED);
        assertThat(findSchema(281, 13, 0)).isEqualTo(createIssueSchema(10));
        assertThat(findSchema(281, 1, 0)).isEqualTo(NOT_LATE);

        recordTicks(282, 300);
        assertThat(findSchema(300, 265, 0)).isEqualTo(NOT_LATE);
    }

    @Test
    void offsetFromBeforeAPauseTellsASlowClockFromTheBacklog() {
        recordTicks(0, 10);
        sendRequest(connection, 10, 100);
        recordTicks(280, 281);

        assertThat(sendRequest(connection, 281, 365)).isEqualTo(EXPIRED);
        assertThat(sendRequest(connection, 281, 113)).isEqualTo(createIssueSchema(10));
        assertThat(sendRequest(connection, 281, 100)).isEqualTo(NOT_LATE);
    }

    @Test
    void sequentialRequestsAfterAPauseTellASlowClockFromTheBacklog() {
        recordTicks(0, 10);
        recordTicks(30, 33);
        sendRequest(connection, 30, 19);
        connection.addAnswer(11 * SECOND);

        assertThat(sendRequest(connection, 31, 5)).isEqualTo(createIssueSchema(10));
        connection.addAnswer(26 * SECOND);
        assertThat(sendRequest(connection, 32, 5)).isEqualTo(NOT_LATE);
    }

    @Test
    void firstRequestsAreLateUnlessTheirTimestampsPrecedeTheConnection() {
        recordTicks(0, 31);

        assertThat(sendRequest(connection, 30, 20)).isEqualTo(createIssueSchema(10));
        assertThat(sendRequest(connection, 30, 19)).isEqualTo(createIssueSchema(11));
        assertThat(sendRequest(connection, 31, 19)).isEqualTo(NOT_LATE);
        assertThat(detector.findIssueSchema(recordFirstArrival(20, 19), 30 * SECOND))
                .isEqualTo(NOT_LATE);
    }

    @Test
    void firstRequestsStayLateIfAnArrivalIntervalEqualsThatOfTheirTimestamps() {
        recordTicks(0, 31);
        sendRequest(connection, 30, 20);
        connection.addAnswer(10 * SECOND);
        long timestampMicros = 10 * SECOND + 200;
        long arrivalMicros = 30 * SECOND + 200;
        connection.addRequest(timestampMicros, arrivalMicros);

        LateRequestDetector.Arrival arrival =
                detector.recordArrival(connection, timestampMicros, arrivalMicros, 20 * SECOND, arrivalMicros);

        assertThat(detector.findIssueSchema(arrival, arrivalMicros)).isEqualTo(createIssueSchema(10));
    }

    @Test
    @ExpectedFailure(message = "[schema of the delayed request]")
    void firstRequestsStayLateIfTheirBacklogArrivesSlowly() {
        recordTicks(0, 31);
        sendRequest(connection, 30, 20);

        assertThat(sendRequest(connection, 31, 21))
                .as("schema of the delayed request")
                .isNotEqualTo(NOT_LATE);
    }

    @Test
    void sequentialRequestsAreTimelyWhileACorrectedClockStopsTheirTimestamps() {
        recordTicks(0, 50);

        for (int second = 10; second < 40; second++) {
            assertThat(sendSequentialRequest(second, 40 * SECOND + second)).isEqualTo(NOT_LATE);
        }
        assertThat(sendSequentialRequest(45, 45 * SECOND))
                .as("after the clock has caught up")
                .isEqualTo(NOT_LATE);
        assertThat(sendSequentialRequest(50, 46 * SECOND)).as("a later delay").isNotEqualTo(NOT_LATE);
    }

    @Test
    void backlogOfStalledTimestampsStaysLateAfterASilence() {
        recordTicks(0, 30);
        sendSequentialRequest(10, 40 * SECOND);

        for (int second = 20; second < 30; second++) {
            assertThat(sendSequentialRequest(second, 40 * SECOND + second)).isEqualTo(createIssueSchema(10));
        }
    }

    @Test
    void slowBacklogOfAFastClockBecomesLate() {
        recordTicks(0, 20);

        for (int second = 10; second < 20; second++) {
            assertThat(sendSequentialRequest(second, 40 * SECOND + 50L * second))
                    .isEqualTo(second <= 12 ? NOT_LATE : createIssueSchema(10));
        }
    }

    @Test
    @ExpectedFailure(message = "[schema of the timely request]")
    void requestWithAStalledTimestampIsTimelyAfterAnIdlePeriod() {
        recordTicks(0, 15);
        sendSequentialRequest(10, 40 * SECOND);

        assertThat(sendSequentialRequest(15, 40 * SECOND + 1))
                .as("schema of the timely request")
                .isEqualTo(NOT_LATE);
    }

    @Test
    void requestBecomesLateAfterItsArrival() {
        recordTicks(0, 10);
        LateRequestDetector.Arrival arrival = recordArrival(connection, 10, 0);
        recordTicks(23, 24);

        assertThat(detector.findIssueSchema(arrival, 11 * SECOND)).isEqualTo(NOT_LATE);
        assertThat(detector.findIssueSchema(arrival, 24 * SECOND)).isEqualTo(createIssueSchema(10));
        assertThat(detector.findIssueSchema(arrival, 280 * SECOND)).isEqualTo(EXPIRED);
    }

    @Test
    @ExpectedFailure(message = "[schema of the delayed request]")
    void detectsADelayOfOneSecond() {
        recordTicks(0, 300);

        assertThat(findSchema(300, 1, 1)).as("schema of the delayed request").isNotEqualTo(NOT_LATE);
    }

    @Test
    void retryWithAFixedTimestampExpiresOnlyInTheBacklogOfASilentConnection() {
        recordTicks(0, 500);
        sendHeartbeats(200);

        assertThat(sendRequest(connection, 200, 190)).isEqualTo(createIssueSchema(10));
        assertThat(sendRequest(connection, 400, 390)).isEqualTo(EXPIRED);
        assertThat(sendRequest(connection, 401, 0)).isEqualTo(NOT_LATE);
        assertThat(sendRequest(connection, 410, 400)).isEqualTo(createIssueSchema(10));
    }

    @Test
    void withheldAttemptExpiresAlthoughItsTimestampPrecedesItsConnection() {
        recordTicks(0, 300);
        sendRequest(connection, 0, 0);

        assertThat(sendRequest(connection, 260, 330)).isEqualTo(EXPIRED);
    }

    @Test
    void requestExpiresAfterTwentyMinutesInTheNetwork() {
        recordTicks(300, 1300);

        assertThat(findSchema(1300, 1200, 1200))
                .as("schema of the delayed request")
                .isEqualTo(EXPIRED);
    }

    @Test
    void requestExpiresAfterMinutesInTheNetwork() {
        recordTicks(0, 300);

        assertThat(findSchema(300, 270, 270))
                .as("schema of the delayed request")
                .isEqualTo(EXPIRED);
    }

    /** The request was issued at second 10, by a clock that is 15 s slow. */
    @Test
    @ExpectedFailure(message = "[schema of the delayed request]")
    void firstRequestIsLateIfASlowClockDatesItBeforeTheConnection() {
        recordTicks(0, 30);

        assertThat(sendRequest(connection, 30, 35))
                .as("schema of the delayed request")
                .isNotEqualTo(NOT_LATE);
    }

    /** The requests were issued a second apart, and arrive 20 s apart. */
    @Test
    @ExpectedFailure(message = "[schema of the delayed request]")
    void requestExpiresAfterMinutesOnAConnectionThatIsNeverSilent() {
        recordTicks(0, 300);
        for (int issueSeconds = 0; issueSeconds < 15; issueSeconds++) {
            sendRequest(connection, 20 * issueSeconds, 19 * issueSeconds);
        }

        assertThat(sendRequest(connection, 300, 285))
                .as("schema of the delayed request")
                .isEqualTo(EXPIRED);
    }

    @Test
    @ExpectedFailure(message = "[schema of the timely request]")
    void requestIsTimelyAfterACorrectedClockLowersItsTimestamp() {
        recordTicks(0, 51);
        assertThat(sendSequentialRequest(50, 80 * SECOND)).isEqualTo(NOT_LATE);

        assertThat(sendSequentialRequest(51, 51 * SECOND))
                .as("schema of the timely request")
                .isEqualTo(NOT_LATE);
    }

    /** They follow a timely request at second 0. */
    private void sendHeartbeats(int endSeconds) {
        sendRequest(connection, 0, 0);
        for (int second = 30; second < endSeconds; second += 30) {
            connection.recordFrame(second * SECOND);
        }
    }

    private IssueSchema sendSequentialRequest(int nowSeconds, long timestampMicros) {
        long nowMicros = nowSeconds * SECOND;
        connection.detectStall(timestampMicros, nowMicros, nowMicros - timestampMicros);
        connection.addRequest(timestampMicros, nowMicros);
        LateRequestDetector.Arrival arrival =
                detector.recordArrival(connection, timestampMicros, nowMicros, nowMicros - timestampMicros, nowMicros);
        connection.addAnswer(timestampMicros);
        return detector.findIssueSchema(arrival, nowMicros);
    }

    private static IssueSchema createIssueSchema(int version) {
        return new IssueSchema(version, 1, new BitSet(), Map.of());
    }

    /** The schema version equals the second. */
    private void recordTicks(int firstSecond, int lastSecond) {
        for (int second = firstSecond; second <= lastSecond; second++) {
            detector.recordTick(second * SECOND, new Schema(second, List.of(), List.of(), 1));
        }
    }

    private LateRequestDetector.Arrival recordFirstArrival(int ageSeconds, int connectionAgeSeconds) {
        ClientClock clock = new ClientClock();
        long timestampMicros = (30 - ageSeconds) * SECOND;
        clock.addRequest(timestampMicros, 30 * SECOND);
        return detector.recordArrival(
                clock, timestampMicros, 30 * SECOND, ageSeconds * SECOND, connectionAgeSeconds * SECOND);
    }

    /** Uses a new connection. */
    private IssueSchema findSchema(int nowSeconds, int ageSeconds, int connectionDelaySeconds) {
        ClientClock clock = new ClientClock();
        clock.addRequest((connectionDelaySeconds - ageSeconds) * SECOND, 0);
        return sendRequest(clock, nowSeconds, ageSeconds);
    }

    private IssueSchema sendRequest(ClientClock clock, int nowSeconds, int ageSeconds) {
        return detector.findIssueSchema(recordArrival(clock, nowSeconds, ageSeconds), nowSeconds * SECOND);
    }

    /** The connection was opened at second 0. */
    private LateRequestDetector.Arrival recordArrival(ClientClock clock, int nowSeconds, int ageSeconds) {
        long timestampMicros = (nowSeconds - ageSeconds) * SECOND;
        clock.addRequest(timestampMicros, nowSeconds * SECOND);
        return detector.recordArrival(
                clock, timestampMicros, nowSeconds * SECOND, ageSeconds * SECOND, nowSeconds * SECOND);
    }
}
