package io.rangeview.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.memory.MemoryAccounts;
import io.rangeview.request.stream.ChangeCursor;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.table.stream.ResultChange;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many consumers read a large change through a coordinator that holds no replica of its range. */
final class ChangeReplyMemoryTest {
    private static final long QUEUE_BYTES = 3 << 19;
    private static final int MANIFEST_BYTES = 6 << 20;
    private static final int CONSUMER_COUNT = 32;
    private static final Duration LINK_DELAY = Duration.ofMillis(150);

    private final ShipmentCluster cluster =
            new ShipmentCluster(1, 4, 1, QUEUE_BYTES, ShipmentCluster.LARGE_LOG_OPTIONS);
    private final Machine leader = ClusterFixtures.findReplica(cluster, 0, 0);
    private final Machine coordinator = ClusterFixtures.listOthers(
                    cluster,
                    leader,
                    ClusterFixtures.findReplica(cluster, 0, 1),
                    ClusterFixtures.findReplica(cluster, 0, 2))
            .getFirst();
    private long replyBytes;

    @Test
    void repliesInFlightFitInTheMemoryOfTheCoordinator() {
        Table table = ChangeStreams.setEnabled(Shipments.TABLE, true);
        cluster.waitFor(cluster.call(
                leader, node -> node.getDatabase().changeSchema(schema -> schema.withTables(List.of(table)))));
        cluster.writeRows(leader, 1, 1, MANIFEST_BYTES);
        cluster.runFor(Duration.ofSeconds(2));
        Schema schema = coordinator.getMetadata().schema();
        ChangeCursor cursor =
                ResultChange.createEarliestCursor(schema, schema.findTable(table.id()), new RangeLayout(1), 0);
        ChangeRequest request = ResultChange.createRequest(schema, Shipments.TABLE, cursor, 10);
        SimulatedNetwork network = cluster.getCluster().getNetwork();
        network.setSlowLink(coordinator.getAddress(), LINK_DELAY.toNanos(), 0);
        network.setFilter((_, receiverId, channel, bytes) -> {
            replyBytes += channel == Channel.REQUEST && receiverId == ClusterFixtures.getNodeId(coordinator)
                    ? bytes.length
                    : 0;
            return false;
        });

        var reads = IntStream.range(0, CONSUMER_COUNT)
                .mapToObj(_ ->
                        cluster.call(coordinator, node -> node.getDatabase().readChanges(request)))
                .toList();
        cluster.waitUntil("the first large reply is sent", () -> replyBytes >= MANIFEST_BYTES);
        // No reply arrives within this time.
        cluster.runFor(LINK_DELAY.dividedBy(2));

        assertThat(replyBytes)
                .as("bytes of the replies in flight")
                .isLessThan(MemoryAccounts.computeShardBytes(QUEUE_BYTES));

        cluster.waitUntil("all reads end", () -> reads.stream().allMatch(CompletableFuture::isDone));
        assertThat(reads)
                .anyMatch(read ->
                        !read.isCompletedExceptionally() && read.resultNow().rows().length >= MANIFEST_BYTES);
        // A leaked reservation would block this read.
        assertThat(cluster.waitFor(cluster.call(
                                coordinator, node -> node.getDatabase().readChanges(request)))
                        .rows()
                        .length)
                .isGreaterThanOrEqualTo(MANIFEST_BYTES);
    }
}
