package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.IssueTime;
import org.junit.jupiter.api.Test;

class ClientClockTest {
    private static final long SECOND = 1_000_000;
    private static final long LATENCY_MICROS = 100;

    private final ClientClock clock = new ClientClock();
    private long nowMicros = 1_000 * SECOND;
    private long clientOffsetMicros = -3600 * SECOND;

    @Test
    void subtractsTheDelayWhateverTheOffsetOfTheClock() {
        exchangeRequests(8);
        long issueMicros = nowMicros;
        assertThat(sendRequest(SECOND / 20)).isEqualTo(new IssueTime(issueMicros + LATENCY_MICROS, 500));
    }

    @Test
    void assumesNoLongDelayForAClientThatWaitsForEachAnswer() {
        exchangeRequests(8);
        clientOffsetMicros -= SECOND / 5;
        assertThat(sendRequest(0)).isEqualTo(new IssueTime(nowMicros, 0));
    }

    @Test
    void allowsNoUnmeasuredLatencyForAWriterThatMayHaveSeveralClocks() {
        sendRequest(0);
        long otherLogMicros = nowMicros - 2_000;

        assertThat(sendRequest(0).isConcurrentWith(otherLogMicros, 15_000)).isFalse();
    }

    @Test
    void assumesADelayUpToTheToleranceForAClientThatPipelines() {
        clock.describeWriter(true, false);
        assertThat(sendRequest(0)).isEqualTo(new IssueTime(nowMicros, 500));
        assertThat(sendRequest(SECOND)).isEqualTo(new IssueTime(nowMicros - SECOND, 32_000));
        assertThat(sendRequest(4 * SECOND)).isEqualTo(new IssueTime(nowMicros, 0));
    }

    @Test
    void allowsALatencyBelowAnyStepForOneMonotonicClock() {
        clock.describeWriter(true, true);
        exchangeRequests(20);
        IssueTime issueTime = sendRequest(0);

        assertThat(issueTime.isConcurrentWith(nowMicros - 20_000, 5_000)).isTrue();
        assertThat(issueTime.isConcurrentWith(nowMicros - 20_000, 100_000)).isFalse();
    }

    @Test
    void assumesNoDelayForATimestampBelowAnAnsweredOne() {
        exchangeRequests(8);
        nowMicros -= SECOND;
        clientOffsetMicros -= 1_000;
        assertThat(sendRequest(0)).isEqualTo(new IssueTime(nowMicros, 0));
    }

    @Test
    void forgetsTheOffsetFromBeforeAStep() {
        exchangeRequests(8);
        clientOffsetMicros -= SECOND / 20;
        exchangeRequests(21);
        assertThat(sendRequest(0).latestMicros()).isEqualTo(nowMicros);
    }

    @Test
    void reportsADelayOfMinutesButNotACorrectionOfTheClock() {
        clientOffsetMicros = 300 * SECOND;
        exchangeRequests(8);
        clientOffsetMicros = 0;
        assertThat(sendRequest(0)).isEqualTo(new IssueTime(nowMicros, 0));
        exchangeRequests(30);
        assertThat(sendRequest(300 * SECOND)).isEqualTo(IssueTime.UNKNOWN);
    }

    /** Sends requests one after another, a second apart. */
    private void exchangeRequests(int count) {
        for (int index = 0; index < count; index++) {
            long timestampMicros = nowMicros + clientOffsetMicros;
            sendRequest(0);
            clock.addAnswer(timestampMicros);
            nowMicros += SECOND;
        }
    }

    private IssueTime sendRequest(long delayMicros) {
        long timestampMicros = nowMicros + clientOffsetMicros;
        nowMicros += LATENCY_MICROS + delayMicros;
        clock.addRequest(timestampMicros, nowMicros);
        return clock.estimateIssueTime(timestampMicros, nowMicros, nowMicros, false);
    }
}
