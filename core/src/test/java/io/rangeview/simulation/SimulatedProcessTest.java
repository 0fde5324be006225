package io.rangeview.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SimulatedProcessTest {
    private static final Duration SHORT_DURATION = Duration.ofMillis(300);

    private final Simulator simulator = new Simulator(1);
    private final SimulatedNetwork network = new SimulatedNetwork(simulator);
    private final SimulatedProcess sender = startProcess(0, new SimulatedDisk(simulator));
    private final SimulatedProcess receiver = startProcess(1, new SimulatedDisk(simulator));
    private final List<Integer> received = new ArrayList<>();
    private final List<Boolean> reachabilityChanges = new ArrayList<>();

    @BeforeEach
    void connect() {
        receiver.getTransport(0).setHandler(Channel.RAFT, (_, reader) -> received.add(reader.readInt()));
        sender.getTransport(0).setPeerAddresses(List.of(receiver.getAddress()));
        simulator.runFor(SHORT_DURATION);
        receiver.getTransport(0).addPeerListener((_, isReachable) -> reachabilityChanges.add(isReachable));
    }

    @Test
    void deliversInOrderDespiteRandomDelays() {
        network.setMaxDelayNanos(100_000_000);
        for (int number = 0; number < 100; number++) {
            send(number);
            simulator.runFor(Duration.ofMillis(1));
        }
        simulator.runFor(SHORT_DURATION);

        assertThat(received).isEqualTo(IntStream.range(0, 100).boxed().toList());
    }

    @Test
    void oneWayPartitionMakesOnlyTheSourceUnreachable() {
        network.blockLink(sender.getAddress(), receiver.getAddress());
        send(1);
        simulator.runFor(Duration.ofSeconds(2));

        assertThat(received).isEmpty();
        assertThat(reachabilityChanges).containsExactly(false);
        assertThat(sender.getTransport(0).getReachablePeers()).containsExactly(receiver.getNodeId());
    }

    @Test
    void pausedProcessHandlesMessagesAfterResuming() {
        receiver.pause();
        send(1);
        simulator.runFor(Duration.ofSeconds(2));
        assertThat(received).isEmpty();
        assertThat(sender.getTransport(0).getReachablePeers()).isEmpty();

        receiver.resume();
        simulator.runFor(SHORT_DURATION);

        assertThat(received).containsExactly(1);
    }

    @Test
    void killIsNoticedAtOnce() {
        sender.kill();
        simulator.runFor(Duration.ofMillis(2));

        assertThat(reachabilityChanges).containsExactly(false);
    }

    @Test
    void restartAfterPowerLossIsReportedAsLostConnection() {
        sender.cutPower();
        simulator.runFor(SHORT_DURATION);
        assertThat(reachabilityChanges).isEmpty();

        startProcess(0, sender.getDisk()).getTransport(0).setPeerAddresses(List.of(receiver.getAddress()));
        simulator.runFor(SHORT_DURATION);

        assertThat(reachabilityChanges).containsExactly(false, true);
    }

    @Test
    void copiedDiskHoldsOnlyWhatWasSyncedThen() {
        sender.getRaftLog().saveNodeValue(1, 1);
        sender.getRaftLog().requestSync(sender.getShard(0).loop(), () -> {});
        simulator.runFor(SHORT_DURATION);
        SimulatedDisk oldDisk = sender.getDisk().copy();
        sender.getRaftLog().saveNodeValue(1, 2);
        sender.getRaftLog().requestSync(sender.getShard(0).loop(), sender::kill);
        simulator.runFor(SHORT_DURATION);

        assertThat(startProcess(0, oldDisk).getRaftLog().getNodeValues()).containsEntry(1L, 1L);
        assertThat(startProcess(2, sender.getDisk()).getRaftLog().getNodeValues())
                .containsEntry(1L, 2L);
    }

    private SimulatedProcess startProcess(int machineIndex, SimulatedDisk disk) {
        return new SimulatedProcess(network, SimulatedNetwork.getAddress(machineIndex), disk, 1);
    }

    private void send(int number) {
        sender.getTransport(0).send(receiver.getNodeId(), Channel.RAFT, writer -> writer.writeInt(number));
    }
}
