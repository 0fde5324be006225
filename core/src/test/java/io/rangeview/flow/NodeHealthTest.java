package io.rangeview.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.LocalSite;
import io.rangeview.cluster.metadata.MetadataFixture;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import io.rangeview.transport.Channel;
import io.rangeview.transport.rpc.RpcChannel;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeHealthTest {
    private final Simulator simulator = new Simulator(1);
    private final SimulatedNetwork network = new SimulatedNetwork(simulator);

    @ParameterizedTest
    @CsvSource({"750, 0, false", "1000, 0, true", "1500, 500, false", "2250, 500, true"})
    void countsOnlyALongApplyBacklogThatThePeerDoesNotShareAsSlowness(
            long backlogMillis, long peerBacklogMillis, boolean isSlowExpected) {
        SimulatedProcess process = startProcess(0);
        SimulatedProcess peer = startProcess(1);
        process.getTransport(0).setPeerAddresses(List.of(peer.getAddress()));
        HealthDirectory health = createHealth(process, backlogMillis);
        HealthDirectory peerHealth = createHealth(peer, peerBacklogMillis);

        simulator.runFor(Duration.ofSeconds(5));

        assertThat(health.isSlow(process.getNodeId())).isEqualTo(isSlowExpected);
        assertThat(peerHealth.isSlow(process.getNodeId())).isEqualTo(isSlowExpected);
    }

    @Test
    void doesNotCountTheRoundTripToItsOnlyPeer() {
        SimulatedProcess process = startProcess(0);
        SimulatedProcess peer = startProcess(1);
        process.getTransport(0).setPeerAddresses(List.of(peer.getAddress()));
        HealthDirectory health = createHealth(process, 0);
        // An overloaded peer answers late, with the delay that it measured before the overload.
        var channel = new RpcChannel<HealthMessage>(peer.getShard(0), peer.getTransport(0), Channel.HEALTH);
        channel.startServer(
                HealthMessage.class,
                (caller, _) -> peer.schedule(
                        Duration.ofSeconds(1).toNanos(),
                        () -> channel.sendResponse(caller, new HealthMessage.PingReply(0, 0, 0))));

        simulator.runFor(Duration.ofSeconds(5));

        assertThat(health.isSlow(process.getNodeId())).isFalse();
    }

    private SimulatedProcess startProcess(int index) {
        return new SimulatedProcess(network, SimulatedNetwork.getAddress(index), new SimulatedDisk(simulator), 1);
    }

    private static HealthDirectory createHealth(SimulatedProcess process, long backlogMillis) {
        QueueProbe probe = new QueueProbe(process.getShard(0), process.getRaftLog());
        ClusterMetadata metadata = new MetadataFixture("abc", 1).getMetadata();
        var distances = new SiteDistances(new LocalSite(1, () -> metadata));
        var directory = new HealthDirectory();
        new NodeHealth(
                process.getShard(0),
                process.getTransport(0),
                distances,
                probe,
                new FixedBacklog(backlogMillis),
                directory);
        return directory;
    }

    private record FixedBacklog(long backlogMillis) implements NodeHealth.ShardWork {
        @Override
        public long measureApplyBacklogNanos() {
            return Duration.ofMillis(backlogMillis).toNanos();
        }

        @Override
        public List<Integer> listBehindRanges(boolean isSlow) {
            return List.of(0);
        }

        @Override
        public boolean isCpuSaturated() {
            return false;
        }

        @Override
        public int countClientRequests() {
            return 0;
        }
    }
}
