package io.rangeview.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.EpollChannelOption;
import io.rangeview.flow.ReadBacklog;
import io.rangeview.protocol.codec.FrameHeader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class LateResponseGuardTest {
    static final CqlLimits LIMITS = CqlLimits.createForHeap(1 << 30);
    private static final int RESULT_BYTES = 1000;

    private final Map<ChannelOption<?>, Object> socketOptions = new HashMap<>();
    private final EmbeddedChannel channel = EmbeddedChannel.builder()
            .config(new DefaultChannelConfig(new EmbeddedChannel()) {
                @Override
                public <T> boolean setOption(ChannelOption<T> option, T value) {
                    socketOptions.put(option, value);
                    return true;
                }
            })
            .build();
    private final InFlightUsage usage = InFlightUsage.createForNode(LIMITS).createForConnection(LIMITS);
    private final List<String> writtenResponses = new ArrayList<>();
    private int nextIdIndex;
    private long clientMicros = 1_000_000_000;
    private LinkProbe.Result probeResult = LinkProbe.Result.CONFIRMED;
    private final LateResponseGuard guard = new LateResponseGuard(channel, usage, () -> probeResult);

    @BeforeEach
    void enableGuard() {
        channel.freezeTime();
        guard.enableChecks();
        guard.submitResponse(sendRequest(0, 0), 0, () -> {});
    }

    @Test
    void writesATimelyResponseAtOnce() {
        FrameHeader request = sendRequest(1, 0);
        advanceMillis(7_900);

        answerRequest(request, "timely");

        assertThat(writtenResponses).containsExactly("timely");
    }

    @Test
    void omitsAHeldResponseWhoseIdArrivesAgain() {
        FrameHeader request = sendRequest(1, 0);
        advanceMillis(9_900);
        answerRequest(request, "late");
        assertThat(usage.getResponseBytes()).isEqualTo(RESULT_BYTES);
        advanceMillis(200);

        answerRequest(sendRequest(1, 0), "timely");
        advanceMillis(20_000);

        assertThat(writtenResponses).containsExactly("timely");
        assertThat(usage.getResponseBytes()).isZero();
    }

    @Test
    void answersAClientWithALongerTimeoutOnceTheDefaultOneIsOver() {
        FrameHeader request = sendRequest(0, 0);
        IntStream.range(1, 512).forEach(streamId -> sendRequest(streamId, 0));
        advanceMillis(8_000);
        answerRequest(request, "late");

        advanceMillis(3_900);
        assertThat(writtenResponses).isEmpty();
        advanceMillis(100);
        assertThat(writtenResponses).containsExactly("late");
    }

    @Test
    void answersAnIdleClientWithManyFreeIdsBeforeItsTimeout() {
        FrameHeader request = sendRequest(1, 0);
        advanceMillis(8_500);
        answerRequest(request, "late");

        advanceMillis(300);

        assertThat(writtenResponses).containsExactly("late");
    }

    @Test
    void holdsAResponseOnlyAroundTheTurnOfItsId() {
        FrameHeader request = sendRequest(0, 0);
        sendAnsweredRequests(1_100, 10);
        answerRequest(request, "late");

        sendAnsweredRequests(380, 10);
        assertThat(writtenResponses).isEmpty();
        sendAnsweredRequests(40, 10);
        assertThat(writtenResponses).containsExactly("late");
    }

    @Test
    void takesNoShortStallForIdlenessAfterATimeout() {
        FrameHeader request = sendRequest(0, 0);
        IntStream.range(1, 512).forEach(streamId -> sendRequest(streamId, 0));
        advanceMillis(11_000);
        sendRequest(1, 0);
        advanceMillis(3_000);
        answerRequest(request, "late");

        advanceMillis(1_900);
        assertThat(writtenResponses).isEmpty();
        advanceMillis(300);
        assertThat(writtenResponses).containsExactly("late");
    }

    @Test
    void answersASteadyClientLongBeforeTheTurnOfTheId() {
        FrameHeader request = sendRequest(0, 0);
        sendAnsweredRequests(200, 50);
        answerRequest(request, "late");

        sendAnsweredRequests(3, 50);

        assertThat(writtenResponses).containsExactly("late");
    }

    @Test
    void doesNotTakeAStoppedClockOfTheClientForADelay() {
        long timestampMicros = clientMicros + 1_000;
        for (int second = 0; second < 15; second++) {
            FrameHeader header = new FrameHeader(4, 0, second + 1, Opcode.EXECUTE, 0);
            guard.addRequest(header, timestampMicros++);
            answerRequest(header, "timely");
            assertThat(writtenResponses).hasSize(second + 1);
            advanceMillis(1_000);
        }
    }

    @Test
    void countsTheTimeBehindUnsentResponses() {
        FrameHeader request = sendRequest(1, 0);
        usage.addResponseBytes(RESULT_BYTES);
        advanceMillis(5_000);

        assertThat(guard.isLate(request)).isTrue();
        usage.addResponseBytes(-RESULT_BYTES);
        assertThat(guard.isLate(request)).isFalse();
    }

    @Test
    void letsTheKernelRetransmitOnlyUntilTheTimeout() {
        assertThat(socketOptions).containsEntry(EpollChannelOption.TCP_USER_TIMEOUT, 9_000);
        FrameHeader request = sendRequest(1, 0);
        advanceMillis(7_500);

        answerRequest(request, "timely");
        answerRequest(sendRequest(2, 0), "immediate");
        assertThat(socketOptions).containsEntry(EpollChannelOption.TCP_USER_TIMEOUT, 1_000);

        advanceMillis(10_000);
        answerRequest(sendRequest(3, 0), "immediate");
        assertThat((int) socketOptions.get(EpollChannelOption.TCP_USER_TIMEOUT)).isBetween(8_000, 9_000);
    }

    @Test
    void keepsTheConnectionOfAClientWhoseReceiveWindowIsClosed() {
        var isWindowClosed = new AtomicBoolean(true);
        new DeliveryTimeout(channel, isWindowClosed::get).limitDeliveryTime(MILLISECONDS.toNanos(2_000));

        advanceMillis(500);
        assertThat(socketOptions).containsEntry(EpollChannelOption.TCP_USER_TIMEOUT, 0);
        isWindowClosed.set(false);
        advanceMillis(500);
        assertThat(socketOptions).containsEntry(EpollChannelOption.TCP_USER_TIMEOUT, 1_000);
    }

    @Test
    void holdsTheResponseToARequestThatWaitedInTheSocket() {
        answerRequest(sendRequest(1, 15_000), "late");

        answerRequest(sendRequest(1, 1_000), "timely");
        advanceMillis(20_000);

        assertThat(writtenResponses).containsExactly("timely");
    }

    @Test
    void doesNotTakeALastingBacklogForTheClientsClock() {
        for (int second = 0; second < 60; second++) {
            guard.submitResponse(sendRequest(1, 7_000), 0, () -> {});
            advanceMillis(1_000);
        }

        assertThat(guard.isLate(sendRequest(1, 9_000))).isTrue();
    }

    @Test
    void holdsOnlyOneResponseAfterABackwardStepOfTheClientsClock() {
        answerRequest(sendRequest(1, 3_600_000), "first");
        advanceMillis(300);

        answerRequest(sendRequest(1, 3_600_000), "second");

        assertThat(writtenResponses).containsExactly("first", "second");
    }

    @Test
    void holdsResponsesWhileTheSocketIsNotRead() {
        channel.config().setAutoRead(false);
        answerRequest(sendRequest(1, 15_000), "late");

        advanceMillis(5_000);
        assertThat(writtenResponses).isEmpty();
        channel.config().setAutoRead(true);
        advanceMillis(300);
        assertThat(writtenResponses).containsExactly("late");
    }

    @Test
    void usesAShorterTimeoutForAMinuteAfterItHasExpired() {
        sendRequest(1, 0);
        advanceMillis(2_000);
        FrameHeader request = sendRequest(1, 0);

        assertThat(guard.getWaitPolicy(request).isOverdue()).isFalse();
        advanceMillis(1_100);
        assertThat(guard.getWaitPolicy(request).isOverdue()).isTrue();
        assertThat(guard.isLate(request)).isFalse();
        advanceMillis(600);
        assertThat(guard.isLate(request)).isTrue();

        advanceMillis(60_000);
        assertThat(guard.isLate(sendRequest(2, 1_900))).isFalse();
    }

    @Test
    void learnsNoTimeoutFromARequestThatWaitedForItsId() {
        advanceMillis(5_000);
        answerRequest(sendRequest(1, 4_000), "first");
        advanceMillis(3_000);

        FrameHeader request = sendRequest(1, 4_000);

        assertThat(guard.isLate(request)).isFalse();
        assertThat(guard.getWaitPolicy(request).isOverdue()).isFalse();
    }

    @Test
    void runsARequestThatMayHaveReceivedItsPredecessorsResponse() {
        FrameHeader predecessor = sendRequest(1, 0);
        sendRequest(2, 0);
        advanceMillis(1_000);
        answerRequest(predecessor, "unread at the timeout");
        advanceMillis(1_000);
        var policy = guard.getWaitPolicy(sendRequest(1, 0));
        var otherPolicy = guard.getWaitPolicy(sendRequest(2, 0));

        advanceMillis(100);
        FrameHeader successor = sendRequest(1, 0);
        advanceMillis(1_000);

        assertThat(policy.mayBeAcknowledged()).isTrue();
        assertThat(otherPolicy.mayBeAcknowledged()).isFalse();
        assertThat(guard.isLate(successor)).as("late by a timeout of 100 ms").isFalse();
    }

    @Test
    void runsTheTwoWritesThatFollowASuccessOnItsIdBeforeAnyTimeoutIsKnown() {
        answerRequest(sendRequest(1, 0), "unread at the timeout");
        advanceMillis(100);

        List<Boolean> flags = IntStream.range(0, 3)
                .mapToObj(_ -> guard.getWaitPolicy(sendRequest(1, 0)).mayBeAcknowledged())
                .toList();

        assertThat(flags).containsExactly(true, true, false);
    }

    @Test
    void checksTheAgeOfAResponseAgainOnceTheSocketHasRoom() {
        usage.addResponseBytes(1 << 20);
        answerRequest(sendRequest(1, 7_900), "late by then");
        answerRequest(sendRequest(2, 0), "abandoned");
        answerRequest(sendRequest(3, 0), "timely");
        advanceMillis(200);
        sendRequest(2, 0);
        assertThat(writtenResponses).isEmpty();

        usage.addResponseBytes(-(1 << 20));
        guard.handleSentBytes();
        channel.runPendingTasks();

        assertThat(writtenResponses).containsExactly("timely");
        guard.discardResponses();
        assertThat(usage.getResponseBytes()).isZero();
    }

    @Test
    void takesNoOutageOfTheLinkForIdleness() {
        answerRequest(sendRequest(1, 13_000), "late");
        probeResult = LinkProbe.Result.PENDING;
        advanceMillis(2_500);
        probeResult = new LinkProbe.Result(LinkProbe.State.LOSSY, 0);
        advanceMillis(2_500);
        probeResult = LinkProbe.Result.CONFIRMED;

        advanceMillis(4_900);
        assertThat(writtenResponses).as("while the client may still retransmit").isEmpty();
        advanceMillis(500);
        assertThat(writtenResponses).containsExactly("late");
    }

    @Test
    void assumesNoBackoffForARetransmissionBeforeTheRequest() {
        FrameHeader request = sendRequest(1, 0);
        advanceMillis(15_000);
        answerRequest(request, "slow");
        probeResult = new LinkProbe.Result(LinkProbe.State.LOSSY, MILLISECONDS.toNanos(18_000));
        advanceMillis(100);
        probeResult = LinkProbe.Result.CONFIRMED;

        advanceMillis(400);

        assertThat(writtenResponses).containsExactly("slow");
    }

    @Test
    void takesNoClientWithAnIncompleteRequestForIdle() {
        assertThat(new LinkProbe(channel, null, () -> true).probeLink()).isEqualTo(LinkProbe.Result.PENDING);
        assertThat(new LinkProbe(channel, null, () -> false).probeLink()).isEqualTo(LinkProbe.Result.CONFIRMED);
    }

    @Test
    void mayDropAWriteThatFollowsAnErrorAndAnyRead() {
        FrameHeader refusedWrite = sendRequest(1, 0);
        guard.recordFailure(refusedWrite);
        answerRequest(refusedWrite, "error");
        FrameHeader read = sendRequest(0, 0);
        guard.recordRead(read);

        assertThat(guard.getWaitPolicy(sendRequest(1, 0)).mayBeAcknowledged()).isFalse();
        assertThat(guard.getWaitPolicy(read).mayBeAcknowledged()).isFalse();
    }

    @Test
    void heldResponsesDelayNoOtherRead() {
        guard.submitResponse(sendRequest(1, 9_000), 3 << 20, () -> {});

        new ReadWindow(channel, usage, () -> ReadBacklog.NONE)
                .submitRead(2, () -> false, () -> writtenResponses.add("timely"), _ -> {});

        assertThat(writtenResponses).containsExactly("timely");
    }

    @Test
    void startsNoWaitingReadWhoseIdHasArrivedAgain() {
        ReadWindow window = new ReadWindow(channel, usage, () -> ReadBacklog.NONE);
        usage.addResponseBytes(3 << 20);
        for (String name : List.of("abandoned", "timely")) {
            FrameHeader header = sendRequest(1, 0);
            window.submitRead(1, () -> guard.isAbandoned(header), () -> writtenResponses.add(name), _ -> {});
        }

        usage.addResponseBytes(-(3 << 20));
        window.requestStart();
        advanceMillis(10);

        assertThat(writtenResponses).containsExactly("timely");
    }

    @Test
    void releasesTheMemoryOfAClosedConnection() {
        answerRequest(sendRequest(1, 9_000), "late");

        guard.discardResponses();

        assertThat(usage.getResponseBytes()).isZero();
        assertThat(writtenResponses).isEmpty();
    }

    /** Uses the ids from 1 to 299 in turn. */
    private void sendAnsweredRequests(int count, int intervalMillis) {
        for (int index = 0; index < count; index++) {
            guard.submitResponse(sendRequest(1 + nextIdIndex++ % 299, 0), 0, () -> {});
            advanceMillis(intervalMillis);
        }
    }

    private FrameHeader sendRequest(int streamId, int delayMillis) {
        FrameHeader header = new FrameHeader(4, 0, streamId, Opcode.EXECUTE, 0);
        guard.recordStreamId(streamId);
        clientMicros += 20;
        guard.addRequest(header, clientMicros - MILLISECONDS.toMicros(delayMillis));
        return header;
    }

    private void answerRequest(FrameHeader header, String response) {
        guard.submitResponse(header, RESULT_BYTES, () -> writtenResponses.add(response));
    }

    private void advanceMillis(int millis) {
        for (int step = 0; step < millis / 10; step++) {
            clientMicros += MILLISECONDS.toMicros(10);
            channel.advanceTimeBy(10, MILLISECONDS);
            channel.runPendingTasks();
        }
    }
}
