package io.rangeview.view.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.rangeview.memory.MemoryAccount;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import io.rangeview.transport.Channel;
import io.rangeview.view.stream.Lane;
import io.rangeview.view.stream.ProbeStamp;
import io.rangeview.view.stream.StreamEvent;
import io.rangeview.view.stream.StreamRequest;
import io.rangeview.view.stream.SubscriberMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node sends to itself. The pool has room for 200 events, so the queue of one stream is full above 100. */
class StreamSenderTest {
    private final Simulator simulator = new Simulator(1);
    private final SimulatedProcess process = new SimulatedProcess(
            new SimulatedNetwork(simulator), SimulatedNetwork.getAddress(0), new SimulatedDisk(simulator), 1);
    private final MemoryAccount pool = new MemoryAccount(200L * StreamEvent.OVERHEAD_BYTES);
    private final StreamSender sender = createSender();
    private final List<SubscriberMessage> messages = new ArrayList<>();

    @BeforeEach
    void receiveMessages() {
        process.getTransport(0)
                .setHandler(Channel.FEED_SUBSCRIBER, (_, reader) -> messages.add(SubscriberMessage.readFrom(reader)));
    }

    @Test
    void sendsNoMoreThanItsCredit() {
        queueEvents(sender, 10);
        grantCredit(0, 3);
        assertThat(messages).flatMap(SubscriberMessage::events).hasSize(3);
        grantCredit(2, 3);
        assertThat(messages).flatMap(SubscriberMessage::events).hasSize(5);
    }

    @Test
    void leavesRoomForOtherStreamsWhenItIsFull() {
        queueEvents(sender, 101);
        StreamSender other = createSender();
        queueEvents(other, 49);
        assertThat(sender.isLiveQueueFull()).isTrue();
        assertThat(other.isLiveQueueFull()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"100, 100, 100", "1, 300, 300", "50, 300, 750", "100, 300, 1500"})
    void reportsStandingQueueAsLagThatRefusesWritesBeforeItIsFull(
            int eventCount, int waitMillis, int expectedLagMillis) {
        queueEvents(sender, eventCount);
        simulator.runFor(Duration.ofMillis(waitMillis));
        grantCredit(0, 1);
        assertThat(messages.getFirst().lagMillis()).isEqualTo(expectedLagMillis);
    }

    @Test
    void failsIfAProofOrCursorWouldPassDeltasThatAreInNoFrameYet() {
        StreamEvent proof = new StreamEvent.Proof(
                ProbeStamp.readClock(process.getShard(0).clock()), new BitSet(), List.of(), new BitSet());
        sender.addOpenFrames(1);

        assertThatIllegalStateException().isThrownBy(() -> sender.sendNow(proof));
        assertThatIllegalStateException().isThrownBy(() -> sender.sendDeferrable(new StreamEvent.Cursors(List.of())));

        sender.addOpenFrames(-1);
        sender.sendNow(proof);
        grantCredit(0, 3);
        assertThat(messages).flatMap(SubscriberMessage::events).containsExactly(proof);
    }

    private StreamSender createSender() {
        return new StreamSender(process.getShard(0), process.getTransport(0), process.getNodeId(), 1, pool, () -> {});
    }

    private static void queueEvents(StreamSender target, int eventCount) {
        for (int feedNumber = 0; feedNumber < eventCount; feedNumber++) {
            target.sendNow(new StreamEvent.Live(feedNumber));
        }
    }

    private void grantCredit(long storedEventCount, long windowEventCount) {
        sender.addCredit(new StreamRequest.Credit(
                Lane.LIVE,
                storedEventCount * StreamEvent.OVERHEAD_BYTES,
                windowEventCount * StreamEvent.OVERHEAD_BYTES));
        simulator.runFor(Duration.ofMillis(1));
    }
}
