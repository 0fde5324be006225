package io.rangeview.view.subscriber;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.flow.MaintenanceBucket;
import io.rangeview.flow.MaintenanceBudget;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.metrics.Counters;
import io.rangeview.metrics.ShardStatistics;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.RangeLayout;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.view.gate.ViewGate;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.SegmentState;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class SegmentLifecycleTest {
    private static final ViewRangeId ID = new ViewRangeId(2, 0);

    /** The peer copy writes rows of generation 0, which the new generation of a rebuild would hide. */
    @Test
    void rebuildSkipsASegmentThatAwaitsAPeerCopy() {
        IncomingFeed feed = rebuildStoredSegment(SegmentState.AWAITING_PEER);

        assertThat(feed.computeAwaitingRanges()).isEqualTo(ID.toRangeSet());
        assertThat(feed.getGenerations().isEmpty()).isTrue();
    }

    @Test
    void rebuildGivesAnyOtherSegmentANewGeneration() {
        assertThat(rebuildStoredSegment(SegmentState.COPYING).getGenerations().isEmpty())
                .isFalse();
    }

    /** Returns the stored feed after the request, on a node that knows no source. */
    @SuppressWarnings("NullAway") // A node without a source does not use the metadata service.
    private static IncomingFeed rebuildStoredSegment(SegmentState state) {
        var simulator = new Simulator(1);
        var disk = new SimulatedDisk(simulator);
        var process = new SimulatedProcess(new SimulatedNetwork(simulator), SimulatedNetwork.getAddress(0), disk, 1);
        ShardRuntime runtime = process.getShard(0);
        var identity = new ClusterIdentity(new UUID(0, 1), "test", 1, 1, 1);
        var placement = new RangePlacement(1, 0, List.of(1L), List.of(), null);
        var metadata = new ClusterMetadata(
                1,
                identity,
                List.of(),
                List.of(placement),
                ClusterMetadata.createEmpty(identity).schema(),
                List.of());
        RangeLayout layout = metadata.getLayout();
        StoredFeeds.writeFeed(disk.getViewStore(), layout, ID, 0, FeedPosition.createUnbuilt(state, 0));
        var environment = new SubscriberEnvironment(
                runtime,
                process.getTransport(0),
                () -> metadata,
                null,
                new MaintenanceBudget(
                        new MaintenanceBucket(runtime.clock(), process.getProcessor()), runtime, process.getRaftLog()),
                new Counters(),
                new ShardStatistics(runtime),
                _ -> false,
                _ -> false,
                _ -> false,
                _ -> false,
                new DiskReservations(() -> 1L << 40),
                () -> false,
                new MemoryAccount(1 << 20),
                new MemoryAccount(1 << 20));
        var host = new ViewHost(environment, new ViewStorage(disk.getViewStore(), layout, 1), new ViewGate(1));

        host.rebuildSegments(ID.viewId(), ID.range(), _ -> true);
        simulator.runFor(Duration.ofSeconds(1));

        return IncomingFeed.loadFeeds(disk.getViewStore(), layout, ID.viewId(), ID.viewId())
                .getFirst();
    }
}
